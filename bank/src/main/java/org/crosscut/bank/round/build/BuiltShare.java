package org.crosscut.bank.round.build;

import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.crosscut.bank.rings.Payments;
import org.crosscut.base.Refusal;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;

/**
 * A share with what ties it to the ledger.
 *
 * @param payments the directed pairs that this rank read
 */
public record BuiltShare(Share share, Payments payments) {
  /**
   * Collective. So is {@code hashes}, which gives the {@link AccountHashes} by owned place.
   *
   * @param roomBytes the heap that this rank may use for the whole round
   * @throws Refusal on each rank that would need more, before it does
   */
  public static BuiltShare of(
      Team team,
      int banks,
      Places places,
      IntFunction<EdgeList> shards,
      Supplier<long[]> hashes,
      long roomBytes) {
    Numbered numbered = number(team, banks, places, PayerRows.read(team, places, shards), hashes);
    Payments payments = numbered.payments;
    long beside = ShareMemory.besideShare(payments.payer().length, payments.payee().length);
    Balance balance = Balance.of(team, numbered.runs, payments);
    ShareMemory.require(team, beside + balance.bytes()[team.rank()], roomBytes);
    Graph graph = Graph.build(team, balance.partition(), List.of(payments.edges()));
    long real = ShareMemory.bytes(graph.owned(), graph.slots() - graph.owned(), graph.entries());
    ShareMemory.require(team, beside + real, roomBytes);
    return new BuiltShare(new Share(graph, numbered.runs), payments);
  }

  /** All that outlives the numbering. Its halo and labels are let go before the rows are sorted. */
  private record Numbered(Runs runs, Payments payments) {}

  private static Numbered number(
      Team team, int banks, Places places, PayerRows.Unlinked read, Supplier<long[]> hashes) {
    long[] hash = hashes.get();
    PayerRows payers = read.link(team, places);
    int[] degree = payers.degrees();
    int[] neighbourhood = Neighbourhoods.find(payers, hash, degree);
    Numbering numbering = Numbering.of(team, banks, hash, degree, neighbourhood);
    return new Numbered(numbering.runs(), payers.renumberInPlace(numbering.vertex()));
  }
}
