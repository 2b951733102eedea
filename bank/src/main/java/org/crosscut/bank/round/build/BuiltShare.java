package org.crosscut.bank.round.build;

import java.util.List;
import java.util.Optional;
import org.crosscut.base.Aside;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Graph;
import org.jspecify.annotations.Nullable;

/**
 * A share with what ties it to the ledger.
 *
 * @param vertexOfPlace for each owned place, its vertex, or -1 if it has no edge
 * @param foundBlocks this rank's file of {@link KeptBlocks}, unless it used an earlier round's.
 */
public record BuiltShare(
    Share share, Places places, int[] vertexOfPlace, byte @Nullable [] foundBlocks) {
  /**
   * Collective.
   *
   * @param roomBytes the heap that this rank may use for the whole round
   */
  public static BuiltShare of(
      Team team, int banks, Places places, ShareSource source, long roomBytes) {
    Numbered numbered = number(team, banks, places, source);
    Payments payments = numbered.payments;
    long beside = ShareMemory.besideShare(payments.payer().length, payments.payee().length);
    Balance balance = Balance.of(team, numbered.runs, payments);
    long expected = beside + balance.bytes()[team.rank()];
    source.numbered(payments.payer(), Math.max(0, roomBytes - expected));
    Graph graph = Graph.build(team, balance.partition(), List.of(payments.edges()));
    return new BuiltShare(
        new Share(graph, numbered.runs), places, payments.payer(), numbered.foundBlocks);
  }

  /** All that outlives the numbering. Its halo and labels are let go before the rows are sorted. */
  private record Numbered(Runs runs, Payments payments, byte @Nullable [] foundBlocks) {}

  private static Numbered number(Team team, int banks, Places places, ShareSource source) {
    Optional<KeptBlocks> kept;
    long[] hash;
    PayerRows payers;
    int rank = team.rank();
    try (var reading = new Aside<>("pairs", () -> PayerRows.read(rank, places, source::shard))) {
      kept = source.keptBlocks();
      hash = source.hashes();
      payers = reading.await().link(team, places);
    }
    int[] degree = payers.degrees();
    Optional<int[]> resumed =
        kept.flatMap(blocks -> Neighbourhoods.resume(payers, hash, degree, blocks));
    int[] neighbourhood = resumed.orElseGet(() -> Neighbourhoods.find(payers, hash, degree));
    Numbering numbering = Numbering.of(team, banks, hash, degree, neighbourhood);
    Runs runs = numbering.runs();
    Payments payments = payers.renumberInPlace(numbering.vertex());
    return new Numbered(
        runs,
        payments,
        resumed.isEmpty()
            ? KeptBlocks.of(team, source.round(), runs, payments, hash).encode(places)
            : null);
  }
}
