package org.crosscut.bank.round.build;

import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.crosscut.bank.rings.Payments;
import org.crosscut.base.Column;
import org.crosscut.base.Depot;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.jspecify.annotations.Nullable;

/**
 * A share with what ties it to the ledger. Rank 0 only turns names into {@link AccountHashes},
 * while the others read their shards; all the rest is shared among the team.
 *
 * @param payments the directed pairs that this rank read
 */
public record BuiltShare(Share share, Payments payments, Places places) {
  /** What rank 0 alone knows: the dictionary's size, and the badges of ids in it. */
  public record Source(int accounts, Function<int[], long[]> badges, Depot depot) {}

  /** Collective. {@code source} is null except at rank 0. */
  public static BuiltShare of(
      Team team, int banks, IntFunction<EdgeList> shards, @Nullable Source source) {
    Places places =
        new Places(team, (int) Collectives.max(team, source == null ? 0L : source.accounts));
    long[] badge =
        source == null ? new long[0] : places.send(source.badges, source.depot.sliceLength());
    PayerRows.Unlinked read = PayerRows.read(team, places, shards);
    if (source == null) {
      badge = places.receive();
    }
    PayerRows payers = read.link(team, places);
    int[] degree = payers.degrees();
    int[] neighbourhood = Neighbourhoods.find(payers, badge, degree);
    Numbering numbering = Numbering.of(team, banks, badge, degree, neighbourhood);
    Payments payments = payers.renumberInPlace(numbering.vertex());
    Graph graph = Graph.build(team, numbering.balance(team, degree), List.of(payments.edges()));
    return new BuiltShare(new Share(graph, numbering.runs()), payments, places);
  }

  /**
   * At rank 0, each dictionary id's vertex, or -1. It is gathered for each alignment, so that rank
   * 0 need not keep it. Collective.
   */
  public Column vertexOfAccount(Depot depot) {
    return places.toRankZero(payments.payer(), depot);
  }
}
