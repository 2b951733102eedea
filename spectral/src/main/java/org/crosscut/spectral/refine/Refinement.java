package org.crosscut.spectral.refine;

import static org.crosscut.spectral.refine.ClusterTotals.ACCOUNTS;
import static org.crosscut.spectral.refine.ClusterTotals.CUT;
import static org.crosscut.spectral.refine.ClusterTotals.FIELDS;
import static org.crosscut.spectral.refine.ClusterTotals.VOLUME;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.base.Hashing;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Tables;
import org.crosscut.spectral.pass.Marks;
import org.crosscut.spectral.pass.Tally;

/**
 * Moves single vertices between clusters to lower the sum of cut / volume, by the {@link Judge}'s
 * rule.
 *
 * <p>A sweep has two turns, and a hash picks each vertex's. Labels and totals are frozen during a
 * turn, and the totals' changes are summed in whole units, so the result depends neither on threads
 * nor on who reads which rows.
 */
public final class Refinement {
  /** A vertex with this share of its weight in its own cluster is not looked at again. */
  public static final double FIRM_SHARE = 0.75;

  private static final int BUSY_IN_MEAN_DEGREES = 4;

  /** Sweeps end with one that moves no more than this share of what the first did. */
  private static final double LAST_SWEEP_SHARE = 0.05;

  /** A change is counted in this share of its cluster's volume. */
  private static final double UNIT = 0x1p-36;

  /** A cluster's volume may grow so many times in a turn, and its units still fit a long. */
  private static final double MOST_GROWTH = 0x1p14;

  private static final int TURNS = 2;

  /** Calm is judged on about so many rows, and all with more neighbours than the second number. */
  private static final double SCREENED_ROWS = 1 << 18;

  private static final int BUSIEST = 1 << 10;

  /** In a calm graph of more rows, the sample's few moves are not worth their preparation. */
  private static final double FEWEST_LEFT_ALONE = 8 * SCREENED_ROWS;

  private final RowSource source;
  private final int[] label;
  private final long[] open;
  private final Judge.Case given;
  private ClusterTotals totals;

  /** Only the vertices with a bit in {@code open} may move. */
  Refinement(
      RowSource source,
      int[] label,
      byte[] hold,
      long[] open,
      ClusterTotals totals,
      int fewestToJoin) {
    this.source = source;
    this.label = label;
    this.open = open;
    this.totals = totals;
    this.given =
        new Judge.Case(
            hold,
            Arrays.copyOf(label, hold.length),
            fewestToJoin,
            totals.allAccounts() / totals.k(),
            new Tally.Pool(totals.k()));
  }

  /**
   * Refines clusters 0 to k - 1 of a whole graph, and empties none. Collective.
   *
   * @param label by slot; any other label than those k stays, and attracts nothing
   * @param calmShare if under this share of the vertices that are not firm would move, they would
   *     set hardly any others going. One sweep over those that a sample shows is then all, so the
   *     caller must refine again, with a share of zero.
   */
  public static void refineInPlace(
      Graph graph, int[] label, int k, int sweeps, double calmShare, long seed) {
    long[] busy = busy(graph);
    long[] sample = Marks.sample(Marks.all(graph.owned()), graph, SCREENED_ROWS, seed);
    // A processor with few customers matters little to the others.
    long[] seen = Marks.union(sample, graph.longerThan(BUSIEST));
    if (calmShare > 0 && graph.partition().total() > FEWEST_LEFT_ALONE) {
      Refinement trial = of(graph, label, sample, ClusterTotals.guess(graph, label, k));
      if (trial.screen(sample, trial.processors(Marks.common(busy, seen)), calmShare)) return;
    }
    Refinement refinement =
        of(graph, label, Marks.all(graph.owned()), ClusterTotals.estimate(graph, label, k));
    long[] open = refinement.open;
    int[] processors = refinement.processors(Marks.common(busy, seen));
    boolean isCalm = refinement.screen(sample, processors, calmShare);
    if (!isCalm) {
      long[] unseen = Marks.common(busy, Marks.others(seen, graph.owned()));
      processors = Tables.join(List.of(processors, refinement.processors(unseen)));
    }
    for (int v : Pins.of(graph, label, k, v -> !Marks.has(open, v))) {
      Marks.clear(open, v);
    }
    refinement.sweep(processors, isCalm ? 1 : sweeps, seed);
  }

  private static Refinement of(Graph graph, int[] label, long[] among, ClusterTotals totals) {
    long[] open = Marks.between(label, among, 0, totals.k() - 1);
    return new Refinement(RowSource.of(graph), label, new byte[0], open, totals, 0);
  }

  /** Whether a vertex with so much of its weight inside its cluster is sure to stay. */
  public static boolean isFirm(double inside, double all) {
    return inside >= FIRM_SHARE * all;
  }

  /** Whether it stays for as long as it has. */
  public static boolean isSettled(double inside, double all) {
    return inside >= Judge.SETTLED_SHARE * all;
  }

  /**
   * Whether its evidence keeps it, among clusters of usual accounts, even if all its other weight
   * leads to one rival.
   *
   * @param lead of that weight over the weight inside, in mean degrees
   * @param against the share of its evidence that is outside
   */
  public static boolean isHeld(double lead, double against) {
    return against < 0.5 && lead < Judge.PRICE * (1 - 2 * against);
  }

  /** Only a vertex with more neighbours than this can be one of the {@link Processors}. */
  public static double busyFrom(double meanNeighbours) {
    return Math.max(Holds.PAYERS_OF_PROCESSOR, BUSY_IN_MEAN_DEGREES * meanNeighbours);
  }

  /** Whether a firm vertex can be a processor, which takes a cluster with most of the accounts. */
  public static boolean firmMayBeProcessor(ClusterTotals totals) {
    double most = totals.allAccounts() * (1 - (1 - FIRM_SHARE) / Processors.MONEY_AWAY);
    return IntStream.range(0, totals.k()).anyMatch(cluster -> totals.accounts(cluster) > most);
  }

  static long[] busy(Graph graph) {
    double entries = Collectives.sum(graph.team(), graph.entryCount());
    double busy = busyFrom(entries / graph.partition().total());
    return graph.longerThan(busy);
  }

  void run(long[] busy, int sweeps, long seed) {
    sweep(processors(busy), sweeps, seed);
  }

  /** Also closes them. */
  private int[] processors(long[] busy) {
    int[] processors = Processors.of(source, busy, label, totals);
    Arrays.stream(processors).filter(v -> v >>> 6 < open.length).forEach(v -> Marks.clear(open, v));
    return processors;
  }

  /**
   * Judges the open vertices of a sample, moves none, and closes the firm ones. If all is calm,
   * returns true and leaves only those open that would move.
   */
  private boolean screen(long[] sample, int[] processors, double calmShare) {
    toggleQuiet(processors);
    long[] moving = new long[open.length];
    long[] due = Marks.common(open, sample);
    Parallel.forEach(
        source.parts(),
        part -> {
          try (Judge judge = new Judge(given, label, totals, true)) {
            source.read(part, due, judge);
            judge.verdicts().firm().forEach(v -> Marks.clear(open, v));
            judge.verdicts().moves().forEach(move -> Marks.set(moving, move.vertex()));
          }
        });
    toggleQuiet(processors);
    long[] counts =
        Collectives.sum(
            source.team(),
            new long[] {Marks.count(moving), Marks.count(Marks.common(open, sample))});
    boolean isCalm = counts[0] < calmShare * counts[1];
    System.arraycopy(moving, 0, open, 0, isCalm ? open.length : 0);
    return isCalm;
  }

  private void sweep(int[] processors, int sweeps, long seed) {
    toggleQuiet(processors);
    long firstMoves = 0;
    for (int sweep = 0; sweep < sweeps; sweep++) {
      source.beginSweep(label);
      long moves = 0;
      for (int turn = 0; turn < TURNS; turn++) {
        long[] due = Marks.half(open, source.first(), Hashing.mix(seed, sweep), turn);
        moves += apply(Parallel.map(source.parts(), part -> judge(part, due)));
      }
      firstMoves = sweep == 0 ? moves : firstMoves;
      if (moves <= LAST_SWEEP_SHARE * firstMoves) {
        break;
      }
    }
    toggleQuiet(processors);
  }

  private void toggleQuiet(int[] processors) {
    Arrays.stream(processors).forEach(v -> label[v] ^= Judge.QUIET);
    source.share(label, processors);
  }

  private Judge.Verdicts judge(int part, long[] due) {
    try (Judge judge = new Judge(given, label, totals, false)) {
      source.read(part, due, judge);
      return judge.verdicts();
    }
  }

  /**
   * Returns the number of moves on all ranks. Neighbours that move in one turn leave the cuts
   * slightly off, which a gain hardly feels.
   */
  private long apply(List<Judge.Verdicts> parts) {
    int count = FIELDS * totals.k();
    long[] units = new long[count + 1];
    IntArrayList moved = new IntArrayList();
    for (Judge.Verdicts part : parts) {
      part.firm().forEach(v -> Marks.clear(open, v));
      for (Judge.Move move : part.moves()) {
        double degree = move.degree();
        add(units, label[move.vertex()], -1, degree, degree - 2 * move.weightLeft());
        add(units, move.to(), 1, degree, degree - 2 * move.weightJoined());
        label[move.vertex()] = move.to();
        moved.add(move.vertex());
      }
    }
    units[count] = moved.size();
    long[] all = Collectives.sum(source.team(), units);
    double[] change = new double[count];
    Arrays.setAll(
        change, i -> all[i] * (i % FIELDS == ACCOUNTS ? 1 : UNIT * totals.volume(i / FIELDS)));
    totals = totals.plus(change);
    if (all[count] > 0) {
      source.share(label, moved.toIntArray());
    }
    return all[count];
  }

  private void add(long[] units, int cluster, int sign, double volume, double cut) {
    units[FIELDS * cluster + ACCOUNTS] += sign;
    units[FIELDS * cluster + VOLUME] += sign * inUnits(volume, cluster);
    units[FIELDS * cluster + CUT] += sign * inUnits(cut, cluster);
  }

  private long inUnits(double weight, int cluster) {
    return Math.round(
        Math.clamp(weight / totals.volume(cluster), -MOST_GROWTH, MOST_GROWTH) / UNIT);
  }
}
