package org.crosscut.bank.round;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.crosscut.bank.rings.Payments;
import org.crosscut.graph.Counts;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Parallel;
import org.crosscut.graph.Partition;
import org.crosscut.graph.Team;
import org.crosscut.ledger.Snapshot;

/**
 * A snapshot's pairs as the ledger keeps them: one row for each payer, between {@link Places}.
 *
 * <p>The rows borrow {@link Graph} for its halo alone. They are directed and unordered, so no
 * algorithm for graphs may be given them.
 */
record PayerRows(Graph rows) {
  private static final int GRAIN = 1 << 17;

  /** Rows whose payees are still places, and not yet slots. */
  record Unlinked(int[] start, int[] payee, float[] weight) {
    /** Finds the halo, and uses the arrays up. Collective. */
    PayerRows link(Team team, Places places) {
      return new PayerRows(Graph.ofRows(team, places.partition(), start, payee, weight));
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
