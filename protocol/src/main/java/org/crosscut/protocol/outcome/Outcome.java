package org.crosscut.protocol.outcome;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.crosscut.base.codec.Envelope;
import org.crosscut.protocol.wire.SymbolReader;
import org.crosscut.protocol.wire.SymbolWriter;

/**
 * What a round found, apart from the labels. Every site stores the same bytes.
 *
 * <pre>
 * Outcome = Envelope("outcome", 5, Symbols(round k {@link ClusterTable Table}
 *                                          count {@link Candidate}{count} {@link Lineage} {@link Trail Trails}
 *                                          {@link Listing Listings} {@link FlowTable Flows}))
 * round   = high low                               the bits from 31 up, and those below
 * </pre>
 *
 * <p>Version 2 has no trails. Version 3 has no candidate's rest, and no trail's kin. Version 4 has
 * no listings or flows, and no trail's return.
 *
 * @param clusters the k clusters and then the islands, so that a row's place is its id
 * @param candidates the best first, so that a candidate's rank is its place plus one
 * @param trails one for each candidate, or none if a release before 0.3 stored it
 * @param unlisted the rings of earlier rounds whose ids are remembered, the last listed first
 */
public record Outcome(
    long round,
    int k,
    ClusterTable clusters,
    List<Candidate> candidates,
    Lineage lineage,
    List<Trail> trails,
    List<Listing> unlisted,
    FlowTable flows) {
  public static final String TOPIC = "outcome";

  static final int VERSION_WITH_KIN = 4;
  static final int VERSION_WITH_UNLISTED = 5;
  private static final int VERSION = VERSION_WITH_UNLISTED;
  private static final int VERSION_WITHOUT_TRAILS = 2;
  private static final int LOW_BITS = Integer.SIZE - 1;

  /** With no flows. */
  public Outcome(
      long round,
      int k,
      ClusterTable clusters,
      List<Candidate> candidates,
      Lineage lineage,
      List<Trail> trails,
      List<Listing> unlisted) {
    this(round, k, clusters, candidates, lineage, trails, unlisted, FlowTable.NONE);
  }

  /**
   * With its clusters, rings and flows {@linkplain Spread#accountsAmong as a later round} compares
   * them.
   */
  public Outcome among(List<String> banksThen, List<String> banksNow) {
    if (banksThen.equals(banksNow)) return this;
    Function<Spread, List<Long>> moved = group -> group.accountsAmong(banksThen, banksNow);
    return new Outcome(
        round,
        k,
        clusters.among(banksThen, banksNow),
        candidates.stream().map(one -> one.spread(moved.apply(one))).toList(),
        lineage,
        trails,
        unlisted.stream().map(one -> one.spread(moved.apply(one))).toList(),
        new FlowTable(
            flows.searched(),
            flows.flows().stream().map(one -> one.spread(moved.apply(one))).toList(),
            flows.trails(),
            flows.unlisted().stream().map(one -> one.spread(moved.apply(one))).toList()));
  }

  /** The rank of a group in a bank's label table; empty if raw edges showed it to be no ring. */
  public Optional<Integer> rankOf(int group) {
    return IntStream.rangeClosed(1, candidates.size())
        .filter(rank -> candidates.get(rank - 1).group() == group)
        .boxed()
        .findFirst();
  }

  public Optional<Trail> trail(int rank) {
    return trails.isEmpty() ? Optional.empty() : Optional.of(trails.get(rank - 1));
  }

  /** Its candidates by rank, and then its unlisted rings. Banks name a ring by its place here. */
  public List<Listing> known() {
    List<Listing> known = new ArrayList<>();
    for (int rank = 1; rank <= candidates.size(); rank++) {
      Trail trail = trail(rank).orElse(Trail.begin(new Trail.Night(round, null), rank));
      known.add(new Listing(trail, round, rank, candidates.get(rank - 1).accountsByBank(), 0));
    }
    known.addAll(unlisted);
    return known;
  }

  /** The round in which a candidate that is not new had its earlier rank. */
  public long earlierRound(Trail trail) {
    return trail.returnedFrom() > 0 ? trail.returnedFrom() : lineage.since();
  }

  /** The remembered rings that have merged into a candidate. */
  public List<Listing> mergedInto(Trail heir) {
    return heir.absorbed().isEmpty()
        ? List.of()
        : unlisted.stream().filter(ring -> heir.absorbed().contains(ring.trail().ownId())).toList();
  }

  public byte[] encode() {
    SymbolWriter out = new SymbolWriter();
    putRound(out, 0, round);
    out.put(0, k);
    clusters.write(out);
    out.put(0, candidates.size());
    candidates.forEach(candidate -> candidate.write(out));
    lineage.write(out);
    Trail.write(trails, out);
    Listing.write(unlisted, clusters.banks(), out);
    flows.write(out, clusters.banks());
    return out.seal(TOPIC, VERSION);
  }

  public static Outcome decode(byte[] bytes) {
    int version = Math.clamp(Envelope.version(bytes), VERSION_WITHOUT_TRAILS, VERSION);
    SymbolReader in = SymbolReader.open(TOPIC, version, bytes);
    long round = getRound(in, 0);
    int k = in.get(0);
    ClusterTable clusters = ClusterTable.read(in);
    List<Candidate> candidates = new ArrayList<>();
    for (int left = in.getCount(0); left > 0; left--) {
      candidates.add(Candidate.read(in, clusters, version));
    }
    Lineage lineage = Lineage.read(in, clusters.size());
    List<Trail> trails =
        version > VERSION_WITHOUT_TRAILS ? Trail.read(in, candidates.size(), version) : List.of();
    List<Listing> unlisted =
        version >= VERSION_WITH_UNLISTED ? Listing.read(in, clusters.banks(), version) : List.of();
    FlowTable flows =
        version >= VERSION_WITH_UNLISTED
            ? FlowTable.read(in, clusters.banks(), version)
            : FlowTable.NONE;
    in.expectEnd();
    return new Outcome(
        round, k, clusters, List.copyOf(candidates), lineage, trails, unlisted, flows);
  }

  static void putRound(SymbolWriter out, int context, long round) {
    out.put(context, Math.toIntExact(round >> LOW_BITS));
    out.put(context, (int) round & Integer.MAX_VALUE);
  }

  static long getRound(SymbolReader in, int context) {
    return (long) in.get(context) << LOW_BITS | in.get(context);
  }
}
