package org.crosscut.spectral.sparsify.hierarchy;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.crosscut.base.Parallel;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.sparsify.rows.Sweep;

/** A spanning forest of a share. Each edge is marked at only one of its two entries. */
public final class Forest {
  private final Graph share;

  /** By owned vertex, one more than the first entry that was marked in its row, or zero. */
  private final int[] first;

  /** The other marks, as lists of rows and their entries. */
  private final List<IntArrayList> later = new ArrayList<>();

  /** One if a vertex has an edge besides its first mark: by slot, and by owned once finished. */
  private int[] branches;

  /** A test of an entry of v's row. */
  public interface EntryTest {
    boolean passes(int v, int entry);
  }

  Forest(Graph share) {
    this.share = share;
    this.first = new int[share.owned()];
    this.branches = new int[share.slots()];
  }

  /** Marks an entry of v's row, and adds it to {@code others} if that is its second mark. */
  void mark(int v, int entry, IntArrayList others) {
    branches[share.target()[entry]] = 1;
    if (first[v] == 0) {
      first[v] = entry + 1;
    } else {
      branches[v] = 1;
      others.add(v);
      others.add(entry);
    }
  }

  /** Takes the lists that threads have filled through {@link #mark}, each for rows of its own. */
  void addAll(List<IntArrayList> others) {
    later.addAll(others);
  }

  /** Tells the other ranks of the edges that end there. Collective. */
  void finish() {
    share.combineHaloIntoOwners(branches, Math::max);
    branches = Arrays.copyOf(branches, share.owned());
  }

  /** The marks that pass, each as its row, its entry and its weight. Several threads test. */
  public List<EdgeList> select(EntryTest test) {
    List<EdgeList> lists = new ArrayList<>(Sweep.map(share, (from, to) -> select(from, to, test)));
    lists.addAll(Parallel.map(later.size(), i -> select(later.get(i), test)));
    return lists;
  }

  private EdgeList select(int from, int to, EntryTest test) {
    EdgeList edges = new EdgeList();
    for (int v = from; v < to; v++) {
      if (first[v] > 0 && test.passes(v, first[v] - 1)) {
        edges.add(v, first[v] - 1, share.weight()[first[v] - 1]);
      }
    }
    return edges;
  }

  private EdgeList select(IntArrayList marks, EntryTest test) {
    EdgeList edges = new EdgeList();
    for (int i = 0; i < marks.size(); i += 2) {
      if (test.passes(marks.getInt(i), marks.getInt(i + 1))) {
        edges.add(marks.getInt(i), marks.getInt(i + 1), share.weight()[marks.getInt(i + 1)]);
      }
    }
    return edges;
  }

  /** Whether an owned vertex with a mark has no other edge in the forest, and so joins nothing. */
  public boolean isTip(int v) {
    return branches[v] == 0;
  }
}
