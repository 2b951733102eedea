package org.crosscut.protocol.outcome;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.crosscut.base.codec.Envelope;
import org.crosscut.protocol.wire.SymbolReader;
import org.crosscut.protocol.wire.SymbolWriter;

/**
 * What a round found, apart from the labels. Every site stores the same bytes.
 *
 * <pre>
 * Outcome = Envelope("outcome", 4, Symbols(round k {@link ClusterTable Table}
 *                                          count {@link Candidate}{count} {@link Lineage} {@link Trail Trails}))
 * round   = high low                               the bits from 31 up, and those below
 * </pre>
 *
 * <p>Version 2 has no trails. Version 3 has no candidate's rest, and no trail's kin.
 *
 * @param clusters the k clusters and then the islands, so that a row's place is its id
 * @param candidates the best first, so that a candidate's rank is its place plus one
 * @param trails one for each candidate, or none if a release before 0.3 stored it
 */
public record Outcome(
    long round,
    int k,
    ClusterTable clusters,
    List<Candidate> candidates,
    Lineage lineage,
    List<Trail> trails) {
  public static final String TOPIC = "outcome";

  private static final int VERSION = 4;
  private static final int VERSION_WITHOUT_TRAILS = 2;
  private static final int LOW_BITS = Integer.SIZE - 1;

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

  public byte[] encode() {
    SymbolWriter out = new SymbolWriter();
    putRound(out, 0, round);
    out.put(0, k);
    clusters.write(out);
    out.put(0, candidates.size());
    candidates.forEach(candidate -> candidate.write(out));
    lineage.write(out);
    Trail.write(trails, out);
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
      candidates.add(Candidate.read(in, clusters, version == VERSION));
    }
    Lineage lineage = Lineage.read(in, clusters.size());
    List<Trail> trails =
        version > VERSION_WITHOUT_TRAILS
            ? Trail.read(in, candidates.size(), version == VERSION)
            : List.of();
    in.expectEnd();
    return new Outcome(round, k, clusters, List.copyOf(candidates), lineage, trails);
  }

  static void putRound(SymbolWriter out, int context, long round) {
    out.put(context, Math.toIntExact(round >> LOW_BITS));
    out.put(context, (int) round & Integer.MAX_VALUE);
  }

  static long getRound(SymbolReader in, int context) {
    return (long) in.get(context) << LOW_BITS | in.get(context);
  }
}
