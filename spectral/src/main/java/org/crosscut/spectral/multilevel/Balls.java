package org.crosscut.spectral.multilevel;

import java.util.Arrays;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.crosscut.base.Indices;
import org.crosscut.graph.Rows;
import org.crosscut.spectral.components.DisjointSets;
import org.crosscut.spectral.pass.Marks;
import org.crosscut.spectral.pass.Vertices;

/**
 * Large patches in one of the {@link Tiles}, grown breadth first from a tenth of its rows, and how
 * often each two have met.
 *
 * <p>In a community that has no parts, any two meet as often as chance has it. Where it has, those
 * that began in one part meet more often. So the meetings both show the communities and test them.
 */
final class Balls {
  /** The label of every neighbour outside the tile. It stands after the rows' own. */
  static final int FAR = -3;

  private static final double COVERED_SHARE = 0.5;
  private static final int SEEDS_TRIED = 4;

  /** Two sets are joined if they meet as often as parts of a community of so many usual ones. */
  private static final double JOINED_SIZE = 8;

  /** They must also meet this share as often as the closest two in either. */
  private static final double JOINED_SHARE = 0.25;

  /** A larger set may be a family, or communities so faint that every ball has left its own. */
  private static final double MOST_SIZE = 4;

  /** A ball with less of the usual meetings in its set may have begun in another community. */
  private static final double FEWEST_MEETINGS = 0.4;

  /** Of all meetings, inside the sets. */
  private static final double CLEAR_SHARE = 0.7;

  /** The meetings' variance over that of chance may be this, and so many standard errors more. */
  private static final double MOST_DISPERSION = 1.25;

  private static final double ERRORS = 4;
  private static final int FITTING_STEPS = 20;

  private final Rows reader;
  private final Tiles.Cut cut;
  private final short[] label;
  private final double usualSize;
  private final int size;

  /** Each ball has room for one more than its size. */
  private final int[] queue;

  private final long[] isRead;

  /** By ball, its rows in the queue. */
  private final int[] gained;

  /** By the ball whose row was read, and then by that of the neighbour. */
  private final int[][] met;

  /**
   * @param label by row, {@link Regions#FREE}; it gets the balls
   * @param usualSize the rows of a community
   */
  Balls(Rows reader, Tiles.Cut cut, short[] label, double usualSize, int seedsEach, long seed) {
    this.reader = reader;
    this.cut = cut;
    this.label = label;
    this.usualSize = usualSize;
    int gap = (int) (usualSize / seedsEach);
    this.size = (int) (COVERED_SHARE * gap);
    this.isRead = Marks.none(label.length);
    this.queue = new int[(size + 1) * (cut.rows() / gap + 1)];
    this.gained = new int[plant(gap, new SplittableRandom(seed))];
    Arrays.fill(gained, 1);
    this.met = new int[gained.length][gained.length - FAR];
    int[] growing = Vertices.map(gained.length, ball -> ball);
    for (int step = 0, count = growing.length; count > 0; step++) {
      count = grow(growing, count, step);
    }
  }

  /** Returns the number of balls. */
  private int plant(int gap, SplittableRandom random) {
    int count = 0;
    for (int from = 0; from + gap / 2 < cut.rows(); from += gap) {
      for (int tried = 0; tried < SEEDS_TRIED; tried++) {
        int v = random.nextInt(from, Math.min(cut.rows(), from + gap));
        reader.read(cut.from() + v, cut.from() + v + 1);
        if (reader.size() > 2 && 2 * near(reader.target(), 0, reader.size()) > reader.size()) {
          queue[count * (size + 1)] = v;
          label[v] = (short) count++;
          break;
        }
      }
    }
    return count;
  }

  private int near(int[] target, int from, int to) {
    int near = 0;
    for (int e = from, first = cut.from(), rows = cut.rows(); e < to; e++) {
      near += (((target[e] - first) & Integer.MAX_VALUE) - rows) >>> 31;
    }
    return near;
  }

  /**
   * Each of so many balls reads its next row. They keep step, or the early ones would meet each
   * other more. Returns how many go on, which stay in the list.
   */
  private int grow(int[] growing, int count, int step) {
    reader.clear();
    for (int i = 0; i < count; i++) {
      int v = cut.from() + queue[growing[i] * (size + 1) + step];
      reader.add(v, v + 1);
    }
    int left = 0;
    for (int i = 0; i < count; i++) {
      int ball = growing[i];
      int from = reader.start()[i];
      int to = reader.start()[i + 1];
      if (near(reader.target(), from, to) > Tile.QUORUM * (to - from)) {
        spread(ball, from, Math.min(to, from + size - gained[ball]));
        Marks.set(isRead, queue[ball * (size + 1) + step]);
      }
      if (gained[ball] > step + 1 && gained[ball] < size) growing[left++] = ball;
    }
    return left;
  }

  /** Gives a row's free neighbours its ball, and counts the others. */
  private void spread(int ball, int from, int to) {
    int end = ball * (size + 1) + gained[ball];
    int[] next = queue;
    int[] target = reader.target();
    int[] meetings = met[ball];
    short[] labels = label;
    for (int e = from, first = cut.from(), rows = cut.rows(); e < to; e++) {
      int other = Math.min((target[e] - first) & Integer.MAX_VALUE, rows);
      int heard = labels[other];
      int taken = ((heard ^ Regions.FREE) | -(heard ^ Regions.FREE)) >> 31;
      // An edge counts only from the end that is read first.
      meetings[heard - FAR] += 1 - (int) (isRead[other >>> 6] >>> other & 1);
      labels[other] = (short) ((heard & taken) | (ball & ~taken));
      next[end] = other;
      end += 1 + taken;
    }
    gained[ball] = end - ball * (size + 1);
  }

  /**
   * By ball, its community, or {@link Regions#FREE} if it is not sure of any. Empty unless each is
   * clear, and has no parts.
   */
  Optional<Numbering> communities() {
    int count = gained.length;
    double[][] between = new double[count][count];
    for (int a = 0; a < count; a++) {
      for (int b = 0; b < count; b++) {
        between[a][b] = a == b ? 0 : met[a][b - FAR] + met[b][a - FAR];
      }
    }
    double all = Arrays.stream(between).flatMapToDouble(Arrays::stream).sum();
    double ballsEach = COVERED_SHARE * usualSize / size;
    Numbering sets = joined(between, count / (JOINED_SIZE * ballsEach * all));
    int[] number = new int[count];
    Arrays.fill(number, Regions.FREE);
    double kept = 0;
    int found = 0;
    for (int set = 0; set < sets.count(); set++) {
      int own = set;
      int[] members = sure(between, Indices.where(count, ball -> sets.number()[ball] == own));
      if (members.length > MOST_SIZE * ballsEach || hasParts(between, members)) {
        return Optional.empty();
      }
      for (int ball : members) number[ball] = found;
      found += Integer.signum(members.length);
      kept += Arrays.stream(meetings(between, members)).sum();
    }
    return kept > CLEAR_SHARE * all ? Optional.of(new Numbering(number, found)) : Optional.empty();
  }

  /** By average linkage, while two sets' meetings over the product of all theirs are so high. */
  private static Numbering joined(double[][] ofBalls, double least) {
    double[][] between = Arrays.stream(ofBalls).map(double[]::clone).toArray(double[][]::new);
    double[] volume = Arrays.stream(between).mapToDouble(row -> Arrays.stream(row).sum()).toArray();
    double[] closest = new double[volume.length];
    DisjointSets sets = new DisjointSets(volume.length);
    while (true) {
      int kept = -1;
      int gone = -1;
      double most = least;
      for (int a = 0; a < volume.length; a++) {
        for (int b = a + 1; volume[a] > 0 && b < volume.length; b++) {
          double product = volume[a] * volume[b];
          if (between[a][b] > most * product
              && between[a][b] > JOINED_SHARE * Math.max(closest[a], closest[b]) * product) {
            most = between[a][b] / volume[a] / volume[b];
            kept = a;
            gone = b;
          }
        }
      }
      if (kept < 0) return Numbering.of(sets, volume.length);
      closest[kept] = Math.max(most, Math.max(closest[kept], closest[gone]));
      sets.union(kept, gone);
      Siblings.absorb(between, volume, kept, gone);
    }
  }

  private static double[] meetings(double[][] between, int[] members) {
    return Arrays.stream(members)
        .mapToDouble(a -> Arrays.stream(members).mapToDouble(b -> between[a][b]).sum())
        .toArray();
  }

  private static int[] sure(double[][] between, int[] members) {
    double[] meetings = meetings(between, members);
    double usual = Arrays.stream(meetings).sorted().toArray()[members.length / 2];
    return IntStream.range(0, members.length)
        .filter(i -> meetings[i] >= FEWEST_MEETINGS * usual)
        .map(i -> members[i])
        .toArray();
  }

  /** Pearson's test of the meetings against the products of one factor for each ball. */
  private static boolean hasParts(double[][] between, int[] members) {
    double freedom = members.length * (members.length - 3) / 2.0;
    if (freedom <= 0) return false;
    double[] meetings = meetings(between, members);
    double[] factor = Arrays.stream(meetings).map(Math::sqrt).toArray();
    for (int step = 0; step < FITTING_STEPS; step++) {
      double all = Arrays.stream(factor).sum();
      Arrays.setAll(factor, i -> Math.sqrt(factor[i] * meetings[i] / (all - factor[i])));
    }
    double squares = 0;
    for (int i = 0; i < members.length; i++) {
      for (int j = 0; j < i; j++) {
        double expected = factor[i] * factor[j];
        double off = between[members[i]][members[j]] - expected;
        squares += off * off / expected;
      }
    }
    return !(squares / freedom <= MOST_DISPERSION * (1 + ERRORS * Math.sqrt(2 / freedom)));
  }
}
