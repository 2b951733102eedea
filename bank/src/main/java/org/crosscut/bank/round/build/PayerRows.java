package org.crosscut.bank.round.build;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntBinaryOperator;
import java.util.function.IntFunction;
import org.crosscut.base.Counts;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Remote;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Tables;
import org.crosscut.ledger.Snapshot;

/**
 * A snapshot's pairs as the ledger keeps them: one row for each payer, between {@link Places}.
 *
 * <p>The rows borrow {@link Graph} for its halo alone. They are directed and unordered, so no
 * algorithm for graphs may be given them.
 */
record PayerRows(Graph rows) {
  private static final int GRAIN = 1 << 17;
  private static final int SIFTED = 1 << 12;
  private static final int MOST_TABLES = 4;
  private static final EdgeList NO_PAIRS = new EdgeList(0);

  /** Folds some rows into a table by slot. */
  private interface Scatter {
    void rows(int from, int to, int[] bySlot);
  }

  /** Rows whose payees are still places, and not yet slots. */
  record Unlinked(int[] start, int[] payee, float[] weight) {
    /** Finds the halo, and uses the arrays up. Collective. */
    PayerRows link(Team team, Places places) {
      return new PayerRows(Graph.ofRows(team, places.partition(), start, payee, weight));
    }
  }

  /** Reads a rank's range of the shards. */
  static Unlinked read(int rank, Places places, IntFunction<EdgeList> shards) {
    Partition readers = places.readers();
    int first = readers.first(rank);
    List<EdgeList> lists = Parallel.map(readers.count(rank), i -> shards.apply(first + i));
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
          countRows(pairs, start, i * perShard);
          places.of(pairs.to(), pairs.size(), target, offset[i]);
          lists.set(i, NO_PAIRS);
        });
    Counts.toStartsInPlace(start);
    return new Unlinked(start, target, weight);
  }

  /** Each payer's pairs follow each other. */
  private static void countRows(EdgeList pairs, int[] lengths, int firstRow) {
    int[] payer = pairs.from();
    for (int first = 0, end = 0, size = pairs.size(); first < size; first = end) {
      while (end < size && payer[end] == payer[first]) {
        end++;
      }
      lengths[firstRow + payer[first] / Snapshot.SHARDS] = end - first;
    }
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
    Hoist.arrays(payee, bySlot);
    for (int e = rows.start()[from], end = rows.start()[to]; e < end; e++) {
      bySlot[payee[e]]++;
    }
  }

  /** Fills in the halo slots that some rows pay, with their owners' values. Collective. */
  void refreshPayeesOf(int[] payers, int[] bySlot) {
    BitSet paid = new BitSet(rows.slots());
    for (int v : payers) {
      for (int e = rows.start()[v]; e < rows.start()[v + 1]; e++) {
        paid.set(rows.target()[e]);
      }
    }
    paid.clear(0, rows.owned());
    int[] slots = paid.stream().toArray();
    int[] values = owners(slots).fetch(bySlot);
    for (int i = 0; i < slots.length; i++) {
      bySlot[slots[i]] = values[i];
    }
  }

  /**
   * By owned slot, for those that are listed, the highest label among all rows that pay it, or else
   * zero. Most pairs pay no such account, and are passed over in cache. Collective.
   */
  int[] highestPayer(int[] wanted, int[] label) {
    long[] isWanted = marks(wanted);
    int[] highest = toPayees(Math::max, (from, to, into) -> raise(label, from, to, isWanted, into));
    BitSet marked = BitSet.valueOf(isWanted);
    marked.clear(0, rows.owned());
    int[] slots = marked.stream().toArray();
    owners(slots).combineInto(highest, Tables.select(highest, slots), Math::max);
    return highest;
  }

  /** A bit for each slot whose owner lists it. */
  private long[] marks(int[] owned) {
    int[] bySlot = new int[rows.slots()];
    for (int v : owned) {
      bySlot[v] = 1;
    }
    rows.refreshChanged(bySlot, mark -> Arrays.stream(owned).forEach(mark));
    long[] marks = new long[Math.ceilDiv(bySlot.length, Long.SIZE)];
    for (int word = 0; word < marks.length; word++) {
      long bits = 0;
      int first = word * Long.SIZE;
      for (int bit = Math.min(Long.SIZE, bySlot.length - first) - 1; bit >= 0; bit--) {
        bits = bits << 1 | bySlot[first + bit];
      }
      marks[word] = bits;
    }
    return marks;
  }

  private Remote owners(int[] slots) {
    int[] ids = new int[slots.length];
    Arrays.setAll(ids, i -> rows.globalId(slots[i]));
    return new Remote(rows.team(), rows.partition(), ids);
  }

  private void raise(int[] label, int from, int to, long[] isWanted, int[] highest) {
    int[] start = rows.start();
    int[] payee = rows.target();
    int[] found = new int[Math.min(SIFTED, start[to] - start[from]) + 1];
    Hoist.arrays(payee, isWanted, label, highest);
    for (int first = start[from], v = from; first < start[to]; first += found.length) {
      int count = 0;
      for (int e = first, end = first + Math.min(found.length, start[to] - first); e < end; e++) {
        found[count] = e;
        count += (int) (isWanted[payee[e] >>> 6] >>> payee[e]) & 1;
      }
      for (int i = 0; i < count; i++) {
        while (found[i] >= start[v + 1]) {
          v++;
        }
        highest[payee[found[i]]] = Math.max(highest[payee[found[i]]], label[v]);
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
          Hoist.arrays(payee, vertex);
          for (int e = from; e < to; e++) {
            payee[e] = vertex[payee[e]];
          }
        });
    return new Payments(vertexOfPlace, rows.start(), payee, rows.weight());
  }
}
