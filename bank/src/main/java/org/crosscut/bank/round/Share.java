package org.crosscut.bank.round;

import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.crosscut.graph.Collectives;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Hashing;
import org.crosscut.graph.Parallel;
import org.crosscut.graph.Partition;
import org.crosscut.graph.Team;
import org.crosscut.ledger.Accounts;
import org.crosscut.ledger.Snapshot;
import org.crosscut.protocol.stage.Tables;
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
    private int hash(int id) {
      return (int) Hashing.mix(accounts.hash(id, seed), accounts.bank(id));
    }

    private int[] tags() {
      int[] tags = new int[accounts.size()];
      IntUnaryOperator tag = id -> accounts.bank(id) == bank ? hash(id) >>> 1 : Neighbourhoods.NONE;
      Arrays.parallelSetAll(tags, tag);
      return tags;
    }
  }

  /** The number of the bank's own accounts among the vertices. They come first. */
  int own() {
    return ghostStarts[0];
  }

  /** Collective. {@code names} is null except at rank 0. */
  static Share build(Team team, IntFunction<EdgeList> shards, @Nullable Names names) {
    int size = (int) Collectives.max(team, names == null ? 0L : names.accounts.size());
    Graph raw = read(team, shards, Partition.even(size, team.size()));
    int[] tag = Collectives.scatter(team, raw.partition(), names == null ? NOTHING : names.tags());
    int[] neighbourhood = Tables.fromSlots(raw, Neighbourhoods.find(raw, tag));
    int[] ownedDegree = new int[raw.owned()];
    Arrays.setAll(ownedDegree, v -> raw.start()[v + 1] - raw.start()[v]);
    int[] degree = Collectives.gather(team, ownedDegree);

    Numbering numbering = Numbering.NONE;
    int[] starts = NOTHING;
    if (names != null) {
      numbering = Numbering.of(names.accounts, names.banks, degree, neighbourhood, names::hash);
      starts = numbering.balance(degree, team.size()).starts();
    }
    int[] vertex = Tables.toSlots(raw, numbering.vertexOfAccount(degree.length));
    Graph graph = raw.contract(vertex, new Partition(Collectives.broadcast(team, starts)));
    return new Share(graph, Collectives.broadcast(team, numbering.ghostStarts()), numbering);
  }

  /** The pairs between dictionary ids. Each rank reads a range of the shards. */
  private static Graph read(Team team, IntFunction<EdgeList> shards, Partition accounts) {
    Partition readers = Partition.even(Snapshot.SHARDS, team.size());
    int first = readers.first(team.rank());
    return Graph.build(
        team, accounts, Parallel.map(readers.count(team.rank()), i -> shards.apply(first + i)));
  }
}
