package org.crosscut.spectral.pass;

import java.util.Arrays;
import java.util.function.IntPredicate;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Graph;
import org.crosscut.graph.GraphWriter;
import org.crosscut.graph.Rows;

/**
 * Each vertex's degree and heaviest edge, rounded to two bytes, and how many entries are how heavy.
 * Steps that look for heavy edges read only the few rows that can have one.
 */
public final class Survey {
  /** A weight's bin is its exponent and the first two bits of its mantissa. */
  public static final int BIN_SHIFT = 21;

  public static final int BINS = 1 << Float.SIZE - 1 - BIN_SHIFT;

  /** A rounded number keeps eight bits of its mantissa, and is within 0.2%. */
  private static final int SHIFT = Float.SIZE - 1 - Character.SIZE;

  private char[] degree;

  /** Rounded down, so that it stays in its bin. */
  private final char[] top;

  private final double[] entriesInBin;

  private Survey(Graph graph, int slots) {
    this.degree = new char[slots];
    this.top = new char[graph.owned()];
    this.entriesInBin = Collectives.sum(graph.team(), graph.sumRows(BINS, this::measure));
  }

  private Survey(int owned, int slots) {
    this.degree = new char[slots];
    this.top = new char[owned];
    this.entriesInBin = new double[BINS];
  }

  /** Makes what {@link #of} would, of a graph that is still being written. */
  public static final class Ahead {
    private final GraphWriter graph;
    private final Survey survey;

    public Ahead(GraphWriter graph) {
      this.graph = graph;
      this.survey = new Survey(graph.owned(), graph.slots());
    }

    /** Takes some published rows, from any thread. */
    public void measure(int from, int to) {
      Rows rows = graph.rows();
      double[] bins = new double[BINS];
      for (int first = from, end; first < to; first = end) {
        end = first + Math.min(to - first, Graph.ROWS_A_CHUNK);
        rows.read(first, end);
        survey.measure(rows, first, end, bins);
      }
      synchronized (this) {
        Arrays.setAll(survey.entriesInBin, bin -> survey.entriesInBin[bin] + bins[bin]);
      }
    }

    /** Shares the degrees of measured rows, as by {@link GraphWriter#refresh}. Collective. */
    public void share(IntPredicate isChosen) {
      graph.refresh(survey.degree, isChosen);
    }

    /** Once all have been shared. Collective. */
    public synchronized Survey finish(Team team) {
      System.arraycopy(Collectives.sum(team, survey.entriesInBin), 0, survey.entriesInBin, 0, BINS);
      return survey;
    }
  }

  /** Of the owned vertices. Collective. */
  public static Survey ofOwned(Graph graph) {
    return new Survey(graph, graph.owned());
  }

  /** With the halo's degrees too. Collective. */
  public static Survey of(Graph graph) {
    Survey survey = begin(graph);
    survey.share(graph);
    return survey;
  }

  /** Without the halo's degrees, until they are {@linkplain #share shared}. Collective. */
  public static Survey begin(Graph graph) {
    return new Survey(graph, graph.slots());
  }

  /** Collective. */
  public void share(Graph graph) {
    graph.refresh(degree);
  }

  /** Takes out the marked rows, which are about to change. Collective. */
  public void forget(Graph graph, long[] marks) {
    measureAgain(graph, marks, -1);
  }

  /** Puts them back as they are now, and shares their degrees. Collective. */
  public void renew(Graph graph, long[] marks) {
    degree = degree.length < graph.slots() ? Arrays.copyOf(degree, graph.slots()) : degree;
    measureAgain(graph, marks, 1);
    graph.refreshChanged(degree, marks);
  }

  private void measureAgain(Graph graph, long[] marks, int sign) {
    Neighbours.Summand some =
        (rows, bins) -> {
          int[] start = rows.start();
          for (int i = 0; i < rows.count(); i++) {
            measure(rows.vertices()[i], rows.weight(), start[i], start[i + 1], bins);
          }
        };
    double[] bins = Collectives.sum(graph.team(), Neighbours.sums(graph, marks, BINS, some));
    Arrays.setAll(entriesInBin, bin -> entriesInBin[bin] + sign * bins[bin]);
  }

  /** False if all edges on all ranks weigh something. */
  public boolean mayHaveZeros() {
    return entriesInBin[0] > 0;
  }

  private void measure(Rows rows, int from, int to, double[] bins) {
    int[] start = rows.start();
    float[] weight = rows.weight();
    Hoist.arrays(start, weight, bins);
    for (int v = from; v < to; v++) {
      measure(v, weight, start[v - from], start[v - from + 1], bins);
    }
  }

  private void measure(int v, float[] weight, int from, int to, double[] bins) {
    double sum = 0;
    int most = 0;
    for (int e = from; e < to; e++) {
      int bits = Float.floatToRawIntBits(weight[e]);
      sum += weight[e];
      most = Math.max(most, bits);
      bins[bits >>> BIN_SHIFT]++;
    }
    degree[v] = (char) ((Float.floatToRawIntBits((float) sum) + (1 << (SHIFT - 1))) >>> SHIFT);
    top[v] = (char) (most >>> SHIFT);
  }

  public float degree(int slot) {
    return Float.intBitsToFloat(degree[slot] << SHIFT);
  }

  /** The degrees of so many slots, in a flat loop for the reason given in {@link Neighbours}. */
  public void degrees(int[] slots, int size, float[] into) {
    char[] rounded = degree;
    Hoist.arrays(slots, rounded, into);
    for (int e = 0; e < size; e++) {
      into[e] = Float.intBitsToFloat(rounded[slots[e]] << SHIFT);
    }
  }

  /** The weight of an owned vertex's heaviest edge. */
  public float top(int v) {
    return Float.intBitsToFloat(top[v] << SHIFT);
  }

  /** Marks at least the owned vertices that have this share of their degree on one edge. */
  public long[] mayHaveShare(double share) {
    return withTop(1, share, 0);
  }

  /** Marks the owned vertices whose {@link #top} is at least this weight. */
  public long[] reaching(float weight) {
    return withTop(0, 0, weight);
  }

  private long[] withTop(int roundedUp, double share, float weight) {
    long[] marks = Marks.none(top.length);
    Parallel.forRange(
        top.length,
        Vertices.grain(top.length, 0),
        (from, to) -> {
          Hoist.arrays(top, degree, marks);
          for (int v = from; v < to; v++) {
            double lead =
                Float.intBitsToFloat((top[v] + roundedUp) << SHIFT) - share * degree(v) - weight;
            marks[v >>> 6] |= ~Double.doubleToRawLongBits(lead) >>> 63 << v;
          }
        });
    return marks;
  }

  /** On all ranks. */
  public double[] entriesInBin() {
    return entriesInBin;
  }
}
