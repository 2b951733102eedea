package org.crosscut.bank.round;

import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.crosscut.graph.Collectives;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Hashing;
import org.crosscut.graph.Partition;
import org.crosscut.graph.Team;
import org.crosscut.ledger.Accounts;
import org.jspecify.annotations.Nullable;

/**
 * One rank's part of the pairs that a bank owns at its cut. It needs no word from any peer.
 *
 * @param ghostStarts each bank's first ghost, then the number of vertices
 * @param numbering at rank 0; elsewhere {@link Numbering#NONE}
 */
record Share(Graph graph, int[] ghostStarts, Numbering numbering) {
  private static final int[] NOTHING = new int[0];

  /** What rank 0 alone knows. The seed is secret, as the hub sees blocks that follow from it. */
  record Names(Accounts accounts, int banks, int bank, long seed) {
    int hash(int id) {
      return (int) Hashing.mix(accounts.hash(id, seed), accounts.bank(id));
    }

    private int tag(int id) {
      return accounts.bank(id) == bank ? hash(id) >>> 1 : -1;
    }
  }

  /** The number of the bank's own accounts among the vertices. They come first. */
  int own() {
    return ghostStarts[0];
  }

  /** Collective. {@code names} is null except at rank 0. */
  static Share build(Team team, IntFunction<EdgeList> shards, @Nullable Names names) {
    int size = (int) Collectives.max(team, names == null ? 0L : names.accounts.size());
    PayerRows payers = PayerRows.read(team, shards, size);
    int[] tag = payers.fromRankZero(names == null ? IntUnaryOperator.identity() : names::tag);
    int[] degreeOfSlot = payers.degrees();
    int[] neighbourhood = payers.toRankZero(Neighbourhoods.find(payers, tag, degreeOfSlot));
    int[] degree = payers.toRankZero(degreeOfSlot);

    Numbering numbering = Numbering.NONE;
    int[] starts = NOTHING;
    if (names != null) {
      numbering = Numbering.of(names, degree, neighbourhood);
      starts = numbering.balance(degree, team.size()).starts();
    }
    int[] vertexOfId = numbering.vertexOfAccount(degree.length);
    int[] vertex = payers.fromRankZero(id -> vertexOfId[id]);
    Graph graph = payers.renumber(vertex, new Partition(Collectives.broadcast(team, starts)));
    return new Share(graph, Collectives.broadcast(team, numbering.ghostStarts()), numbering);
  }
}
