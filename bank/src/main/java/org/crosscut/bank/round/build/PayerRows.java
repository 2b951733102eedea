package org.crosscut.bank.round.build;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntBinaryOperator;
import java.util.function.IntFunction;
import org.crosscut.base.Counts;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.ledger.Snapshot;

/**
 * A snapshot's pairs as the ledger keeps them: one row for each payer, between {@link Places}.
 *
 * <p>The rows borrow {@link Graph} for its halo alone. They are directed and unordered, so no
 * algorithm for graphs may be given them.
 */
record PayerRows(Graph rows) {
  private static final int GRAIN = 1 << 17;
  private static final int MOST_TABLES = 4;

  /** Folds some rows into a table by slot. */
  private interface Scatter {
    void rows(int from, int to, int[] bySlot);
  }

  /** Rows whose payees are still places, and not yet slots. */
  record Unlinked(int[] start, int[] payee, float[] weight) {
    /** Finds the halo, and uses the arrays up. Collective. */
    PayerRows link(Team team, Places places) {
      return new PayerRows(Graph.ofScatteredRows(team, places.partition(), start, payee, weight));
    }
  }

  /** Reads this rank's range of the shards. */
  static Unlinked read(Team team, Places places, IntFunction<EdgeList> shards) {
    Partition readers = places.readers();
    int first = readers.first(team.rank());
    List<EdgeList> lists = Parallel.map(readers.count(team.rank()), i -> shards.apply(first + i));
    int[] offset = new int[lists.size() + 1];
    for (int i = 0; i < lists.size(); i++) {
      offset[i + 1] = Math.addExact(offset[i], lists.get(i).size());
    }
    int perShard = places.perShard();
    int[] start = new int[lists.size() * perShard + 1];
    int[] target = new int[offset[lists.size()]];
    float[] weight = new float[target.length];
    Parallel.forEach(
        lists.size(),
        i -> {
          EdgeList pairs = lists.get(i);
          System.arraycopy(pairs.weight(), 0, weight, offset[i], pairs.size());
          for (int pair = 0; pair < pairs.size(); pair++) {
            start[i * perShard + pairs.from()[pair] / Snapshot.SHARDS]++;
            target[offset[i] + pair] = places.of(pairs.to()[pair]);
          }
        });
    Counts.toStartsInPlace(start);
    return new Unlinked(start, target, weight);
  }

  /** For each owned slot, the number of pairs in which it pays or is paid. Collective. */
  int[] degrees() {
    int[] degree = toPayees(Integer::sum, this::count);
    rows.combineHaloIntoOwners(degree, Integer::sum);
    for (int v = 0; v < rows.owned(); v++) {
      degree[v] += rows.start()[v + 1] - rows.start()[v];
    }
    return degree;
  }

  private void count(int from, int to, int[] bySlot) {
    int[] payee = rows.target();
    for (int e = rows.start()[from], end = rows.start()[to]; e < end; e++) {
      bySlot[payee[e]]++;
    }
  }

  /** For each slot, the highest label among this rank's rows that pay it, or else zero. */
  int[] highestPayer(int[] label) {
    return toPayees(Math::max, (from, to, highest) -> raise(label, from, to, highest));
  }

  private void raise(int[] label, int from, int to, int[] highest) {
    int[] payee = rows.target();
    for (int v = from; v < to; v++) {
      for (int e = rows.start()[v], end = rows.start()[v + 1]; e < end; e++) {
        highest[payee[e]] = Math.max(highest[payee[e]], label[v]);
      }
    }
  }

  /** Each of a few threads scatters into a table of its own, and the tables are then combined. */
  private int[] toPayees(IntBinaryOperator combine, Scatter scatter) {
    Partition parts = Partition.even(rows.owned(), Math.min(MOST_TABLES, Parallel.threads()));
    List<int[]> tables =
        Parallel.map(
            parts.ranks(),
            part -> {
              int[] table = new int[rows.slots()];
              scatter.rows(parts.first(part), parts.first(part + 1), table);
              return table;
            });
    int[] total = tables.getFirst();
    for (int[] table : tables.subList(1, tables.size())) {
      Parallel.forRange(
          total.length,
          GRAIN,
          (from, to) -> {
            for (int slot = from; slot < to; slot++) {
              total[slot] = combine.applyAsInt(total[slot], table[slot]);
            }
          });
    }
    return total;
  }

  /** Uses the rows up. {@code vertexOfPlace} is for the owned places. Collective. */
  Payments renumberInPlace(int[] vertexOfPlace) {
    int[] vertex = Arrays.copyOf(vertexOfPlace, rows.slots());
    rows.refresh(vertex);
    int[] payee = rows.target();
    Parallel.forRange(
        payee.length,
        GRAIN,
        (from, to) -> {
          for (int e = from; e < to; e++) {
            payee[e] = vertex[payee[e]];
          }
        });
    return new Payments(vertexOfPlace, rows.start(), payee, rows.weight());
  }
}
