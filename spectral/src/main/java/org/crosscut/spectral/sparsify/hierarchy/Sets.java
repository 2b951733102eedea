package org.crosscut.spectral.sparsify.hierarchy;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Distinct;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.sparsify.rows.Sweep;

/**
 * The sets of one round of {@link Boruvka} that this rank sees, numbered in the order of their
 * names. A set is named by the global id of one member, whose owner speaks for it.
 *
 * <p>A set's <em>choice</em> is the key of its best leaving edge, above the set that it leads to.
 */
public final class Sets {
  /** The choice of a set that no edge leaves. Any edge's is larger. */
  static final long NO_CHOICE = 0;

  private static final int DROPPED_BITS = 42;

  private final Graph graph;
  private final int[] names;

  /** Where each rank's names begin, and then their number. */
  private final int[] firstOfRank;

  /** For each other rank, the sets named here that it sees. They are known after {@link #join}. */
  private final int[][] seenBy;

  // By set: this rank's part, and after total the whole, rounded alike on every rank.
  private final double[] cut;
  private final double[] volume;
  private final long[] entries;

  /**
   * What came of a round.
   *
   * @param root by set, the name of the next round's set that holds it
   * @param taken by set, whether this rank's choice joins it to another
   * @param growing how many of the next round's sets, on all ranks, have been joined
   */
  record Joined(int[] root, boolean[] taken, long growing) {}

  private Sets(Graph graph, int[] names) {
    this.graph = graph;
    this.names = names;
    this.firstOfRank = new int[graph.team().size() + 1];
    for (int rank = 0; rank < firstOfRank.length; rank++) {
      int found = Arrays.binarySearch(names, graph.partition().starts()[rank]);
      firstOfRank[rank] = found < 0 ? ~found : found;
    }
    this.seenBy = new int[graph.team().size()][0];
    this.cut = new double[names.length];
    this.volume = new double[names.length];
    this.entries = new long[names.length];
  }

  /** The sets that have these names, which may repeat. Each name is replaced by its number. */
  static Sets numberInPlace(Graph graph, int[] names) {
    Distinct distinct = Distinct.of(names, graph.partition().total());
    Parallel.forRange(
        names.length,
        Sweep.GRAIN,
        (from, to) -> {
          for (int i = from; i < to; i++) {
            names[i] = distinct.numberOf(names[i]);
          }
        });
    return new Sets(graph, distinct.ids());
  }

  /** The same sets with nothing added to them. They must have been joined. */
  Sets unweighed() {
    Sets copy = new Sets(graph, names);
    System.arraycopy(seenBy, 0, copy.seenBy, 0, seenBy.length);
    return copy;
  }

  public int count() {
    return names.length;
  }

  public double cut(int set) {
    return cut[set];
  }

  public double volume(int set) {
    return volume[set];
  }

  public long entries(int set) {
    return entries[set];
  }

  void addCut(int set, double more) {
    cut[set] += more;
  }

  void add(int set, double moreCut, double moreVolume, long moreEntries) {
    cut[set] += moreCut;
    volume[set] += moreVolume;
    entries[set] += moreEntries;
  }

  /** Adds the volumes and entries of the last round's sets, of which most have no member here. */
  void addParts(Sets parts, int[] parent) {
    for (int part = 0; part < parent.length; part++) {
      if (parts.entries[part] > 0) {
        add(parent[part], 0, parts.volume[part], parts.entries[part]);
      }
    }
  }

  /** Joins each set with the best of the ranks' choices, which name sets by number. Collective. */
  Joined join(long[] choice, Pointers pointers) {
    long[] own = new long[count()];
    Arrays.setAll(
        own,
        set ->
            choice[set] == NO_CHOICE
                ? NO_CHOICE
                : choice[set] - (int) choice[set] + names[(int) choice[set]]);
    long[] best = own.clone();
    long[][] offered = new long[seenBy.length][];
    int first = firstOfRank[graph.team().rank()];
    int[] members = Arrays.copyOfRange(names, first, firstOfRank[graph.team().rank() + 1]);
    long[] allMembers = {members.length};
    exchange(
        graph.team(),
        allMembers,
        (out, rank) -> offer(own, rank, out),
        (in, rank) -> offered[rank] = hearOffers(in, rank, best));

    int[] partners = new int[members.length];
    Arrays.setAll(partners, i -> best[first + i] == NO_CHOICE ? members[i] : (int) best[first + i]);
    int[] root = new int[count()];
    System.arraycopy(
        pointers.roots(members, partners, allMembers[0]), 0, root, first, members.length);

    // A root's choice is not taken, as its partner has chosen an edge back.
    boolean[] taken = new boolean[count()];
    long[] growing = {0};
    for (int set = first; set < first + members.length; set++) {
      taken[set] = root[set] != names[set] && own[set] == best[set];
      growing[0] += root[set] == names[set] && best[set] != NO_CHOICE ? 1 : 0;
    }
    exchange(
        graph.team(),
        growing,
        (out, rank) -> answer(root, best, offered[rank], rank, out),
        (in, rank) -> hearAnswers(in, rank, root, taken));
    return new Joined(root, taken, growing[0]);
  }

  private void offer(long[] own, int rank, ByteWriter out) {
    for (int set = firstOfRank[rank], last = 0; set < firstOfRank[rank + 1]; last = names[set++]) {
      out.writeVarInt(names[set] - last).writeVarLong(own[set]);
    }
  }

  private long[] hearOffers(ByteReader in, int rank, long[] best) {
    IntArrayList sets = new IntArrayList();
    long[] offers = new long[in.remaining() / 2];
    for (int set = firstOfRank[graph.team().rank()], name = 0; in.remaining() > 0; ) {
      name += in.readVarInt();
      while (names[set] != name) {
        set++;
      }
      offers[sets.size()] = in.readVarLong();
      best[set] = Math.max(best[set], offers[sets.size()]);
      sets.add(set);
    }
    seenBy[rank] = sets.toIntArray();
    return offers;
  }

  private void answer(int[] root, long[] best, long[] offers, int rank, ByteWriter out) {
    for (int i = 0; i < seenBy[rank].length; i++) {
      int set = seenBy[rank][i];
      out.writeVarLong(
          2L * root[set] + (root[set] != names[set] && offers[i] == best[set] ? 1 : 0));
    }
  }

  private void hearAnswers(ByteReader in, int rank, int[] root, boolean[] taken) {
    for (int set = firstOfRank[rank]; set < firstOfRank[rank + 1]; set++) {
      long answer = in.readVarLong();
      root[set] = (int) (answer / 2);
      taken[set] = answer % 2 == 1;
    }
  }

  /** Turns every round's parts into totals over the team, in two supersteps. Collective. */
  static void total(Team team, List<Sets> rounds) {
    exchange(
        team,
        new long[0],
        (out, rank) -> rounds.forEach(sets -> sets.handOver(rank, out)),
        (in, rank) -> rounds.forEach(sets -> sets.read(sets.seenBy[rank], in)));
    rounds.forEach(Sets::roundOwn);
    exchange(
        team,
        new long[0],
        (out, rank) -> rounds.forEach(sets -> sets.write(sets.seenBy[rank], out)),
        (in, rank) -> rounds.forEach(sets -> sets.read(sets.namedBy(rank), in)));
  }

  private void handOver(int rank, ByteWriter out) {
    write(namedBy(rank), out);
    Arrays.fill(cut, firstOfRank[rank], firstOfRank[rank + 1], 0);
    Arrays.fill(volume, firstOfRank[rank], firstOfRank[rank + 1], 0);
    Arrays.fill(entries, firstOfRank[rank], firstOfRank[rank + 1], 0);
  }

  private int[] namedBy(int rank) {
    int[] sets = new int[firstOfRank[rank + 1] - firstOfRank[rank]];
    for (int i = 0, first = firstOfRank[rank]; i < sets.length; i++) {
      sets[i] = first + i;
    }
    return sets;
  }

  private void roundOwn() {
    for (int set : namedBy(graph.team().rank())) {
      cut[set] = widen(narrow(cut[set]));
      volume[set] = widen(narrow(volume[set]));
    }
  }

  /** Most sets have no member on the rank that sees them. A run of those is zero and its length. */
  private void write(int[] sets, ByteWriter out) {
    for (int i = 0; i < sets.length; ) {
      int set = sets[i];
      out.writeVarLong(entries[set]);
      if (entries[set] > 0) {
        out.writeVarInt(narrow(cut[set])).writeVarInt(narrow(volume[set]));
        i++;
      } else {
        int first = i;
        while (i < sets.length && entries[sets[i]] == 0) {
          i++;
        }
        out.writeVarInt(i - first);
      }
    }
  }

  private void read(int[] sets, ByteReader in) {
    for (int i = 0; i < sets.length; ) {
      long moreEntries = in.readVarLong();
      if (moreEntries > 0) {
        add(sets[i++], widen(in.readVarInt()), widen(in.readVarInt()), moreEntries);
      } else {
        i += in.readVarInt();
      }
    }
  }

  /** A sum's first 21 bits after the sign, which have its whole range and are right to 0.1%. */
  private static int narrow(double sum) {
    return (int) (Double.doubleToRawLongBits(sum) >>> DROPPED_BITS);
  }

  private static double widen(int bits) {
    return Double.longBitsToDouble((long) bits << DROPPED_BITS);
  }

  /**
   * One superstep, in which this rank writes to each other rank and reads them in order. It also
   * adds up the sums.
   */
  private static void exchange(
      Team team, long[] sums, ObjIntConsumer<ByteWriter> write, ObjIntConsumer<ByteReader> read) {
    byte[][] messages = new byte[team.size()][];
    for (int rank = 0; rank < messages.length; rank++) {
      ByteWriter out = new ByteWriter();
      if (rank != team.rank()) {
        write.accept(out, rank);
      }
      messages[rank] = out.toArray();
    }
    byte[][] arrived = team.exchange(messages, sums);
    for (int rank = 0; rank < arrived.length; rank++) {
      if (rank != team.rank()) {
        read.accept(new ByteReader(arrived[rank]), rank);
      }
    }
  }
}
