package org.crosscut.bank.round;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Parallel;
import org.crosscut.graph.Partition;
import org.crosscut.graph.Team;
import org.crosscut.ledger.Snapshot;
import org.crosscut.protocol.stage.Tables;

/**
 * A snapshot's pairs as the ledger keeps them: one row for each payer.
 *
 * <p>Dictionary ids are renumbered shard by shard, so each rank owns just the payers of the shards
 * that it read, and no edge has to travel or be sorted. The rows borrow {@link Graph} for its halo
 * alone. They are directed and unordered, so no algorithm for graphs may be given them.
 */
final class PayerRows {
  private static final int GRAIN = 1 << 13;

  private final Graph rows;
  private final int accounts;

  private PayerRows(Graph rows, int accounts) {
    this.rows = rows;
    this.accounts = accounts;
  }

  /**
   * Each rank reads a range of the shards. {@code accounts} is the dictionary's size. Collective.
   */
  static PayerRows read(Team team, IntFunction<EdgeList> shards, int accounts) {
    Partition readers = Partition.even(Snapshot.SHARDS, team.size());
    int first = readers.first(team.rank());
    List<EdgeList> lists = Parallel.map(readers.count(team.rank()), i -> shards.apply(first + i));
    int[] offset = new int[lists.size() + 1];
    for (int i = 0; i < lists.size(); i++) {
      offset[i + 1] = Math.addExact(offset[i], lists.get(i).size());
    }
    int perShard = Math.ceilDiv(accounts, Snapshot.SHARDS);
    int[] start = new int[lists.size() * perShard + 1];
    int[] target = new int[offset[lists.size()]];
    float[] weight = new float[target.length];
    Parallel.forEach(
        lists.size(),
        i -> {
          EdgeList pairs = lists.get(i);
          System.arraycopy(pairs.weight(), 0, weight, offset[i], pairs.size());
          for (int payer = 0, pair = 0; payer < perShard; payer++) {
            pair = copyRow(pairs, pair, payer, perShard, target, offset[i]);
            start[i * perShard + payer + 1] = offset[i] + pair;
          }
        });
    Partition payers =
        new Partition(Arrays.stream(readers.starts()).map(s -> s * perShard).toArray());
    return new PayerRows(Graph.ofRows(team, payers, start, target, weight), accounts);
  }

  /** Copies the payees of the shard's {@code payer}-th payer, and returns the next pair. */
  private static int copyRow(
      EdgeList pairs, int firstPair, int payer, int perShard, int[] target, int offset) {
    int pair = firstPair;
    for (; pair < pairs.size() && pairs.from()[pair] / Snapshot.SHARDS == payer; pair++) {
      target[offset + pair] = place(pairs.to()[pair], perShard);
    }
    return pair;
  }

  private static int place(int id, int perShard) {
    return id % Snapshot.SHARDS * perShard + id / Snapshot.SHARDS;
  }

  Graph rows() {
    return rows;
  }

  /** By slot, the values that rank 0 gives for dictionary ids, and -1 for none. Collective. */
  int[] fromRankZero(IntUnaryOperator valueOfId) {
    int[] table = new int[rows.team().rank() == 0 ? rows.partition().total() : 0];
    int perShard = rows.partition().total() / Snapshot.SHARDS;
    Arrays.fill(table, -1);
    Parallel.forRange(
        rows.team().rank() == 0 ? accounts : 0,
        GRAIN,
        (from, to) -> {
          for (int id = from; id < to; id++) {
            table[place(id, perShard)] = valueOfId.applyAsInt(id);
          }
        });
    return Tables.toSlots(rows, table);
  }

  /** At rank 0 and by dictionary id, the values that all ranks give by slot. Collective. */
  int[] toRankZero(int[] bySlot) {
    int[] table = Tables.fromSlots(rows, bySlot);
    int perShard = rows.partition().total() / Snapshot.SHARDS;
    int[] byId = new int[rows.team().rank() == 0 ? accounts : 0];
    Arrays.parallelSetAll(byId, id -> table[place(id, perShard)]);
    return byId;
  }

  /** For each owned slot, the number of pairs in which it pays or is paid. Collective. */
  int[] degrees() {
    int[] degree = new int[rows.slots()];
    for (int payee : rows.target()) {
      degree[payee]++;
    }
    rows.combineHaloIntoOwners(degree, Integer::sum);
    for (int v = 0; v < rows.owned(); v++) {
      degree[v] += rows.start()[v + 1] - rows.start()[v];
    }
    return degree;
  }

  /** The undirected graph on new ids, which are given by slot. It uses the rows up. Collective. */
  Graph renumber(int[] vertex, Partition partition) {
    int[] start = rows.start();
    int[] to = rows.target();
    int[] from = new int[to.length];
    Parallel.forRange(
        rows.owned(),
        GRAIN,
        (first, end) -> {
          for (int v = first; v < end; v++) {
            Arrays.fill(from, start[v], start[v + 1], vertex[v]);
          }
          for (int e = start[first]; e < start[end]; e++) {
            to[e] = vertex[to[e]];
          }
        });
    return Graph.build(
        rows.team(), partition, List.of(new EdgeList(from, to, rows.weight(), to.length)));
  }
}
