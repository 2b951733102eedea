package org.crosscut.protocol.outcome;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.base.codec.Envelope;
import org.crosscut.protocol.wire.SymbolReader;
import org.crosscut.protocol.wire.SymbolWriter;
import org.jspecify.annotations.Nullable;

/**
 * What a round found, apart from the labels. Every site stores the same bytes.
 *
 * <pre>
 * Outcome = Envelope("outcome", 6, Symbols(round k {@link ClusterTable Table}
 *                                          count {@link Candidate}{count} {@link Lineage} {@link Trail Trails}
 *                                          {@link BankChanges} {@link Listing Listings} {@link FlowTable Flows}))
 * round   = high low                               the bits from 31 up, and those below
 * </pre>
 *
 * <p>Version 2 has no trails. Version 3 has no candidate's rest, and no trail's kin. Version 4 has
 * no listings or flows, and no trail's return. Version 5 has no changes of banks, and no trail's
 * uncertainty.
 *
 * @param clusters the k clusters and then the islands, so that a row's place is its id
 * @param candidates the best first, so that a candidate's rank is its place plus one
 * @param trails one for each candidate, or none if a release before 0.3 stored it
 * @param unlisted the rings of earlier rounds whose ids are remembered, the last listed first
 * @param bankChanges null in a round below {@link org.crosscut.base.Levels#GUARDS}
 */
public record Outcome(
    long round,
    int k,
    ClusterTable clusters,
    List<Candidate> candidates,
    Lineage lineage,
    List<Trail> trails,
    List<Listing> unlisted,
    FlowTable flows,
    @Nullable BankChanges bankChanges) {
  public static final String TOPIC = "outcome";

  static final int VERSION_WITH_KIN = 4;
  static final int VERSION_WITH_UNLISTED = 5;
  static final int VERSION_WITH_BANK_CHANGES = 6;
  private static final int VERSION = VERSION_WITH_BANK_CHANGES;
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
    this(round, k, clusters, candidates, lineage, trails, unlisted, FlowTable.NONE, null);
  }

  /**
   * With its counts in the order of a later round's banks. After those, rings and flows have the
   * banks that have {@link #departed} by then, and clusters the sum of those.
   */
  public Outcome among(List<String> banksThen, List<String> banksNow) {
    if (banksThen.equals(banksNow)) return this;
    List<String> allThen = withDeparted(banksThen);
    List<String> gone = allThen.stream().filter(bank -> !banksNow.contains(bank)).toList();
    List<String> allNow = Stream.concat(banksNow.stream(), gone.stream()).toList();
    Function<Spread, List<Long>> moved = group -> group.accountsAmong(allThen, allNow);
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
            flows.unlisted().stream().map(one -> one.spread(moved.apply(one))).toList()),
        new BankChanges(gone, Collections.nCopies(candidates.size(), List.of())));
  }

  /** As {@link BankChanges#departed}. */
  public List<String> departed() {
    return bankChanges == null ? List.of() : bankChanges.departed();
  }

  /** The names for a {@link Listing}'s counts, given the round's banks. */
  public List<String> withDeparted(List<String> banks) {
    return Stream.concat(banks.stream(), departed().stream()).toList();
  }

  /** Of a candidate that is not new, when it was last listed. Empty if that was not noted. */
  public Optional<Boolean> hadAccountsAt(int rank, int bank) {
    boolean has = candidates.get(rank - 1).accountsByBank().get(bank) > 0;
    return Optional.ofNullable(bankChanges)
        .map(changes -> has != changes.turned().get(rank - 1).contains(bank));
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
    int version = bankChanges == null ? VERSION_WITH_UNLISTED : VERSION;
    SymbolWriter out = new SymbolWriter();
    putRound(out, 0, round);
    out.put(0, k);
    clusters.write(out);
    out.put(0, candidates.size());
    candidates.forEach(candidate -> candidate.write(out));
    lineage.write(out);
    Trail.write(trails, out, version);
    if (bankChanges != null) bankChanges.write(out);
    Listing.write(unlisted, clusters.banks() + departed().size(), out, version);
    flows.write(out, clusters.banks() + departed().size(), version);
    return out.seal(TOPIC, version);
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
    BankChanges changes =
        version >= VERSION_WITH_BANK_CHANGES ? BankChanges.read(in, candidates.size()) : null;
    int banksEver = clusters.banks() + (changes == null ? 0 : changes.departed().size());
    List<Listing> unlisted =
        version >= VERSION_WITH_UNLISTED ? Listing.read(in, banksEver, version) : List.of();
    FlowTable flows =
        version >= VERSION_WITH_UNLISTED
            ? FlowTable.read(in, clusters.banks(), banksEver, version)
            : FlowTable.NONE;
    in.expectEnd();
    return new Outcome(
        round, k, clusters, List.copyOf(candidates), lineage, trails, unlisted, flows, changes);
  }

  static void putRound(SymbolWriter out, int context, long round) {
    out.put(context, Math.toIntExact(round >> LOW_BITS));
    out.put(context, (int) round & Integer.MAX_VALUE);
  }

  static long getRound(SymbolReader in, int context) {
    return (long) in.get(context) << LOW_BITS | in.get(context);
  }
}
