package org.crosscut.spectral.sparsify;

import java.util.Arrays;
import org.crosscut.graph.Collectives;
import org.crosscut.graph.Distinct;
import org.crosscut.graph.Graph;

/**
 * The sets of one level of a hierarchy that this rank sees, numbered in the order of their names. A
 * set is named by the global id of one member, whose owner adds up its totals.
 */
final class Sets {
  /** The choice of a set that no edge leaves. Any edge's is larger. */
  static final long NO_CHOICE = 0;

  /** A message has four numbers for each set: entries above a name, cut, volume and choice. */
  private static final int FIELDS = 4;

  private static final int NAME_BITS = 31;

  private final Graph graph;
  private final int[] names;

  /** Where each rank's names begin, and then their number. */
  private final int[] firstOfRank;

  // By set. They hold this rank's part, and after settle the whole.
  private final double[] cut;
  private final double[] volume;
  private final double[] entries;

  /** The key of the best edge that leaves, above the name of the set that it leads to. */
  private final long[] choice;

  private final int[] root;

  private Sets(Graph graph, int[] names) {
    this.graph = graph;
    this.names = names;
    this.firstOfRank = new int[graph.team().size() + 1];
    for (int rank = 0; rank < firstOfRank.length; rank++) {
      int found = Arrays.binarySearch(names, graph.partition().starts()[rank]);
      firstOfRank[rank] = found < 0 ? ~found : found;
    }
    this.cut = new double[names.length];
    this.volume = new double[names.length];
    this.entries = new double[names.length];
    this.choice = new long[names.length];
    this.root = new int[names.length];
  }

  /** The sets that have these names, which may repeat. Each name is replaced by its number. */
  static Sets numberInPlace(Graph graph, int[] names) {
    Distinct distinct = Distinct.of(names, graph.partition().total());
    for (int i = 0; i < names.length; i++) {
      names[i] = distinct.numberOf(names[i]);
    }
    return new Sets(graph, distinct.ids());
  }

  int count() {
    return names.length;
  }

  int name(int set) {
    return names[set];
  }

  double cut(int set) {
    return cut[set];
  }

  double volume(int set) {
    return volume[set];
  }

  double entries(int set) {
    return entries[set];
  }

  long choice(int set) {
    return choice[set];
  }

  /** By set, the name of the set of the next level that holds it. */
  int[] roots() {
    return root;
  }

  void add(int set, double moreCut, double moreVolume, double moreEntries, long candidate) {
    cut[set] += moreCut;
    volume[set] += moreVolume;
    entries[set] += moreEntries;
    choice[set] = Math.max(choice[set], candidate);
  }

  /** Totals the ranks' parts, and joins each set with the one that it chooses. Collective. */
  void settle(Pointers pointers) {
    int self = graph.team().rank();
    long[][] parts = new long[graph.team().size()][];
    Arrays.setAll(parts, rank -> rank == self ? new long[0] : parts(rank));
    long[][] arrived = Collectives.exchange(graph.team(), parts);
    int[][] asked = new int[arrived.length][];
    Arrays.setAll(asked, rank -> addParts(arrived[rank]));

    int first = firstOfRank[self];
    int[] members = Arrays.copyOfRange(names, first, firstOfRank[self + 1]);
    int[] partners = new int[members.length];
    Arrays.setAll(
        partners, i -> choice[first + i] == NO_CHOICE ? members[i] : (int) choice[first + i]);
    System.arraycopy(pointers.roots(members, partners), 0, root, first, members.length);

    long[][] totals = new long[asked.length][];
    Arrays.setAll(totals, rank -> totals(asked[rank]));
    long[][] answers = Collectives.exchange(graph.team(), totals);
    for (int rank = 0; rank < answers.length; rank++) {
      adopt(firstOfRank[rank], answers[rank]);
    }
  }

  private long[] parts(int rank) {
    long[] message = new long[FIELDS * (firstOfRank[rank + 1] - firstOfRank[rank])];
    for (int at = 0, set = firstOfRank[rank]; at < message.length; at += FIELDS, set++) {
      write(set, names[set], message, at);
    }
    return message;
  }

  /** Returns the numbers of the sets that the message names. */
  private int[] addParts(long[] message) {
    int[] sets = new int[message.length / FIELDS];
    for (int i = 0, set = firstOfRank[graph.team().rank()]; i < sets.length; i++) {
      while (names[set] != nameIn(message[i * FIELDS])) {
        set++;
      }
      sets[i] = set;
      read(set, message, i * FIELDS);
    }
    return sets;
  }

  private long[] totals(int[] sets) {
    long[] message = new long[FIELDS * sets.length];
    for (int i = 0; i < sets.length; i++) {
      write(sets[i], root[sets[i]], message, i * FIELDS);
    }
    return message;
  }

  private void adopt(int first, long[] message) {
    for (int at = 0, set = first; at < message.length; at += FIELDS, set++) {
      cut[set] = 0;
      volume[set] = 0;
      entries[set] = 0;
      read(set, message, at);
      root[set] = nameIn(message[at]);
    }
  }

  private void write(int set, int name, long[] message, int at) {
    message[at] = (long) entries[set] << NAME_BITS | name;
    message[at + 1] = Double.doubleToRawLongBits(cut[set]);
    message[at + 2] = Double.doubleToRawLongBits(volume[set]);
    message[at + 3] = choice[set];
  }

  private static int nameIn(long field) {
    return (int) field & Integer.MAX_VALUE;
  }

  private void read(int set, long[] message, int at) {
    add(
        set,
        Double.longBitsToDouble(message[at + 1]),
        Double.longBitsToDouble(message[at + 2]),
        (double) (message[at] >>> NAME_BITS),
        message[at + 3]);
  }
}
