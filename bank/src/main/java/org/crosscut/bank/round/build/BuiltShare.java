package org.crosscut.bank.round.build;

import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.crosscut.bank.rings.Payments;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;

/**
 * A share with what ties it to the ledger.
 *
 * @param payments the directed pairs that this rank read
 */
public record BuiltShare(Share share, Payments payments) {
  /** Collective. So is {@code hashes}, which gives the {@link AccountHashes} by owned place. */
  public static BuiltShare of(
      Team team, int banks, Places places, IntFunction<EdgeList> shards, Supplier<long[]> hashes) {
    PayerRows.Unlinked read = PayerRows.read(team, places, shards);
    long[] badge = hashes.get();
    PayerRows payers = read.link(team, places);
    int[] degree = payers.degrees();
    int[] neighbourhood = Neighbourhoods.find(payers, badge, degree);
    Numbering numbering = Numbering.of(team, banks, badge, degree, neighbourhood);
    Payments payments = payers.renumberInPlace(numbering.vertex());
    Graph graph = Graph.build(team, numbering.balance(team, degree), List.of(payments.edges()));
    return new BuiltShare(new Share(graph, numbering.runs()), payments);
  }
}
