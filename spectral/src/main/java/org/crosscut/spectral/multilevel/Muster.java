package org.crosscut.spectral.multilevel;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.Optional;
import org.crosscut.base.Hoist;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Rows;
import org.crosscut.spectral.pass.Marks;
import org.crosscut.spectral.pass.Tally;
import org.crosscut.spectral.tuning.Tuning;

/**
 * The short way through a tile of large and clear communities. {@link Balls} find and test them,
 * and one pass gives each row that of its neighbours, with no copy. Most rows need only a count.
 * The others vote at the end, when those that a stray ball had labelled no longer mislead them.
 */
final class Muster {
  /** In smaller communities, balls meet too seldom to show that one is really two. */
  private static final int FEWEST_IN_COMMUNITY = 1 << 16;

  /** A row takes a community that has this share of its votes in the tile. */
  private static final double LEAST_SHARE = 0.25;

  /** If a larger share of the rows at home is left, they may be a community that no ball met. */
  private static final double MOST_LEFT = 0.005;

  // A count has the neighbours in the tile, above them those with a label, and then the usual one.
  private static final int BITS = 21;
  private static final int MASK = (1 << BITS) - 1;
  private static final long NEAR = 1;
  private static final long LABELLED = NEAR << BITS;
  private static final long USUAL = LABELLED << BITS;

  private final Rows reader;
  private final Tiles.Cut cut;
  private final short[] label;
  private final int count;
  private final Tally tally;

  /** By label less {@link Balls#FAR}, what a neighbour adds to a count. */
  private final long[] counted;

  private final long[] sure;
  private final IntArrayList undecided = new IntArrayList();
  private long[] before = {};
  private int inhabited;
  private int offered;
  private int atHome;

  private Muster(Rows reader, Tiles.Cut cut, short[] label, int count) {
    this.reader = reader;
    this.cut = cut;
    this.label = label;
    this.count = count;
    this.tally = new Tally.Pool(count).take();
    this.counted = new long[count - Balls.FAR];
    Arrays.setAll(counted, i -> i == 0 ? 0 : i < -Balls.FAR ? NEAR : NEAR + LABELLED);
    this.sure = Marks.none(Math.ceilDiv(cut.rows(), Long.SIZE));
  }

  /** Empty if the tile needs the long way. */
  static Optional<Tile.Found> search(Rows reader, Tiles.Cut cut, Tuning tuning, long seed) {
    double usualSize = Math.max(cut.cluster(), cut.block() / 2);
    // With k far too low, a tile would have too few balls for any test.
    if (usualSize < FEWEST_IN_COMMUNITY || cut.rows() < 2 * usualSize) return Optional.empty();
    short[] label = new short[cut.rows() + 1];
    Arrays.fill(label, (short) Regions.FREE);
    label[cut.rows()] = Balls.FAR;
    return new Balls(reader, cut, label, usualSize, tuning.seedsACluster(), seed)
        .communities()
        .flatMap(communities -> {
          TileGraph.renumber(label, cut.rows(), communities.number());
          return new Muster(reader, cut, label, communities.count()).pass();
        });
  }

  private Optional<Tile.Found> pass() {
    for (int from = 0; from < cut.rows(); from += Graph.ROWS_A_CHUNK) {
      int to = Math.min(cut.rows(), from + Graph.ROWS_A_CHUNK);
      reader.read(cut.from() + from, cut.from() + to);
      int usual = usual(from, to);
      count(usual);
      for (int first = from; first < to; first += Long.SIZE) {
        decide(first - from, first, Math.min(to, first + Long.SIZE), usual);
      }
    }
    int left = 0;
    for (int from = 0; from < undecided.size(); from += Long.SIZE) {
      left += vote(undecided.subList(from, Math.min(undecided.size(), from + Long.SIZE)));
    }
    return left > MOST_LEFT * atHome || atHome <= Tile.LEAST_SHARE_AT_HOME * offered
        ? Optional.empty()
        : Optional.of(
            new Tile.Found(Arrays.copyOf(label, cut.rows()), count, inhabited, sure, true));
  }

  /** The community that most of some rows' labels are, if there is one, or else any. */
  private int usual(int from, int to) {
    int usual = 0;
    for (int v = from, lead = 0; v < to; v += Byte.SIZE) {
      if (label[v] < 0) continue;
      usual = lead == 0 ? label[v] : usual;
      lead += usual == label[v] ? 1 : -1;
    }
    return usual;
  }

  private void count(int usual) {
    before = LongArrays.grow(before, reader.size() + 1, 0);
    int[] target = reader.target();
    short[] labels = label;
    long[] adds = counted;
    long[] sums = before;
    Hoist.arrays(target, labels, adds, sums);
    adds[usual - Balls.FAR] += USUAL;
    long sum = 0;
    for (int e = 0, size = reader.size(), first = cut.from(), rows = cut.rows(); e < size; e++) {
      sum += adds[labels[Math.min((target[e] - first) & Integer.MAX_VALUE, rows)] - Balls.FAR];
      sums[e + 1] = sum;
    }
    adds[usual - Balls.FAR] -= USUAL;
  }

  /** For 64 rows, from a place in the chunk on. The rules are those of {@link TileGraph}. */
  private void decide(int place, int from, int to, int usual) {
    int[] start = reader.start();
    int taking = 0;
    int home = 0;
    double lead = 0;
    for (int v = from, i = place; v < to; v++, i++) {
      int length = start[i + 1] - start[i];
      long sums = before[start[i + 1]] - before[start[i]];
      int near = (int) sums & MASK;
      int labelled = (int) (sums >>> BITS) & MASK;
      int alike = (int) (sums >>> 2 * BITS);
      if (length < 2 || length > cut.mostNeighbours()) {
        label[v] = Regions.OUT;
        continue;
      }
      int isAway = (length - 3 * near) >>> 31 ^ 1;
      if (isAway == 0 && Math.min(4 * alike - near, 3 * alike - 2 * labelled) <= 0) {
        undecided.add(v);
        label[v] = (short) (label[v] == usual ? usual : Regions.FREE);
      } else {
        label[v] = (short) (usual | -isAway);
      }
      taking++;
      home += 1 - isAway;
      lead += (1 - isAway) * (near - Tile.SURE_SHARE * length);
    }
    if (home < TileGraph.FEWEST_AT_HOME * taking) {
      Arrays.fill(label, from, to, (short) Regions.OUT);
      return;
    }
    if (lead > 0) Marks.set(sure, from / Long.SIZE);
    inhabited += to - from;
    offered += taking;
    atHome += home;
  }

  /** Returns how many of these rows stay free. */
  private int vote(IntList rows) {
    reader.clear();
    rows.forEach(v -> reader.add(cut.from() + v, cut.from() + v + 1));
    int left = 0;
    for (int i = 0; i < rows.size(); i++) {
      int v = rows.getInt(i);
      if (label[v] != Regions.OUT)
        label[v] = (short) vote(reader.start()[i], reader.start()[i + 1]);
      left += label[v] == Regions.FREE ? 1 : 0;
    }
    return left;
  }

  /** The label for a row with these entries. */
  private int vote(int from, int to) {
    int[] target = reader.target();
    float[] weight = reader.weight();
    double all = 0;
    double near = 0;
    tally.clear();
    for (int e = from; e < to; e++) {
      int heard = label[Math.min((target[e] - cut.from()) & Integer.MAX_VALUE, cut.rows())];
      double vote = Math.sqrt(Math.sqrt(weight[e]));
      all += vote;
      near += heard == Balls.FAR ? 0 : vote;
      if (heard >= 0) tally.add(heard, vote);
    }
    int choice = Regions.FREE;
    double most = LEAST_SHARE * near;
    for (int place = 0; place < tally.size(); place++) {
      if (tally.sum(tally.label(place)) > most) {
        choice = tally.label(place);
        most = tally.sum(choice);
      }
    }
    return near > Tile.QUORUM * all ? choice : Regions.OUT;
  }
}
