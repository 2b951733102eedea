package org.crosscut.spectral.multilevel;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.crosscut.base.Parallel;
import org.crosscut.base.Pool;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.pass.Marks;
import org.crosscut.spectral.pass.Members;
import org.crosscut.spectral.pass.Sample;
import org.crosscut.spectral.pass.Tally;
import org.crosscut.spectral.pass.Vertices;

/**
 * Sums a graph's vertices into {@link Aggregates} at rank 0.
 *
 * <p>Stray payments link every aggregate to nearly every other, so the exact sum would grow with
 * the edges. Each node keeps only its heaviest links, and the total weight of the rest. Every rank
 * sums and thins its own members' edges, one rank for each node does the same to those rows, and
 * rank 0 receives a graph whose size follows the nodes. In a large graph, only a {@link Sample} of
 * each large node's rows is read.
 */
final class Contraction {
  private static final int FEWEST_LINKS_A_NODE = 24;

  /** Up to this many nodes keep all their links. Beyond, a node's number falls with the cube. */
  private static final double MOST_COMPLETE_NODES = 750;

  /**
   * A rank with one in this many of a node's members sends a full row, and others in proportion.
   */
  private static final int FULL_ROWS_A_NODE = 4;

  /**
   * A rank reads its rows in so many stripes, or fewer for a sample, and holds the {@link Borders}
   * of one at a time.
   */
  private static final int STRIPES = 32;

  private static final int FEWEST_PAGES_A_STRIPE = 64;

  /** From stripe to stripe, a node carries this many times the links that it may keep. */
  private static final int CARRIED = 4;

  private static final int NODES_A_TASK = 32;

  /** Adds a range of a list of the finer graph's vertices to their node's totals. */
  interface Summand {
    void add(int[] vertices, int from, int to, NodeRow sums);
  }

  /** One set of weights on the fine graph's edges, with what its vertices add. */
  record Layer(Graph fine, Summand summand) {}

  /** Writes a node's row in each layer, or none. */
  private interface RowMaker {
    void make(int node, NodeRow[] sums, LongArrayList rows);
  }

  private final List<Layer> layers;
  private final Graph fine;
  private final int[] label;
  private final int count;
  private final int mostLinks;
  private final Tally.Pool tallies;

  private Contraction(List<Layer> layers, int[] label, int count, int mostLinks) {
    this.layers = layers;
    this.fine = layers.getFirst().fine;
    this.label = label;
    this.count = count;
    this.mostLinks = mostLinks;
    this.tallies = new Tally.Pool(count);
  }

  /**
   * For each layer: at rank 0, a node for each label below {@code count}; elsewhere, no nodes.
   * Collective.
   *
   * @param label by slot; vertices with any other are left out, but edges to those with a higher
   *     one count as cut
   */
  static List<Aggregates> of(List<Layer> layers, int[] label, int count) {
    double excess = Math.max(1, count / MOST_COMPLETE_NODES);
    double links = Math.max(FEWEST_LINKS_A_NODE, MOST_COMPLETE_NODES / (excess * excess * excess));
    return new Contraction(layers, label, count, (int) links).sum();
  }

  /** So many nodes with few links, whose sums the caller makes, on its own thread. */
  static Aggregates ofSums(int count, BiConsumer<Integer, NodeRow> add) {
    LongArrayList list = new LongArrayList();
    try (NodeRow sums = new NodeRow(new Tally.Pool(count), count)) {
      for (int node = 0; node < count; node++) {
        add.accept(node, sums);
        write(new NodeRow[] {sums}, list, node, FEWEST_LINKS_A_NODE);
      }
    }
    long[] rows = list.toLongArray();
    return assemble(rows, starts(rows), new double[count], count);
  }

  private List<Aggregates> sum() {
    Team team = fine.team();
    Sample sample = Sample.of(fine, label, count);
    long[] own = ownRows(sample);
    for (int row = 0; row < own.length; row = NodeRow.end(own, row)) {
      NodeRow.scale(own, row, sample.scale()[NodeRow.node(own, row)]);
    }
    long[] rows = team.size() == 1 ? own : Collectives.gather(team, wholeRows(team, own));
    int[] starts = starts(rows);
    return Parallel.map(
        layers.size(),
        layer ->
            assemble(
                rows,
                Vertices.map(starts.length / layers.size(), i -> starts[i * layers.size() + layer]),
                sample.scale(),
                team.rank() == 0 ? count : 0));
  }

  private long[] ownRows(Sample sample) {
    long[] marks = sample.rows();
    List<Graph> weightings = layers.stream().map(Layer::fine).toList();
    Pool<Borders.Reader> readers = new Pool<>(() -> new Borders.Reader(weightings));
    LongArrayList[] carried = new LongArrayList[count];
    Arrays.setAll(carried, _ -> new LongArrayList());
    int stripes = (int) Math.ceilDiv(STRIPES * (1L + Marks.count(marks)), 1L + fine.owned());
    int length =
        Graph.PAGE_ROWS
            * Math.max(FEWEST_PAGES_A_STRIPE, 1 + fine.owned() / stripes / Graph.PAGE_ROWS);
    for (int from = 0; ; from += length) {
      int to = from + Math.min(length, fine.owned() - from);
      boolean last = to == fine.owned();
      Borders borders = new Borders(readers, layers.size(), label, marks, from, to);
      Members members = Members.of(label, marks, from, to, count);
      long[] rows =
          rows(
              0,
              count,
              (node, sums, into) -> {
                addMembers(members, node, borders, sums);
                if (last && members.size(node) + carried[node].size() > 0) {
                  takeUp(carried[node], sums);
                  double share = Math.min(1, FULL_ROWS_A_NODE * sample.shareHere()[node]);
                  write(sums, into, node, (int) Math.ceil(share * mostLinks));
                } else if (members.size(node) > 0) {
                  if (carried[node].size() > 2 * CARRIED * mostLinks * sums.length) {
                    takeUp(carried[node], sums);
                  }
                  for (NodeRow layer : sums) {
                    layer.moveTo(carried[node], node, CARRIED * mostLinks);
                  }
                }
              });
      if (last) {
        return rows;
      }
    }
  }

  private void addMembers(Members members, int node, Borders borders, NodeRow[] sums) {
    int from = members.start()[node];
    int to = members.start()[node + 1];
    borders.addTo(sums, members.index(), from, to);
    for (int layer = 0; layer < sums.length; layer++) {
      layers.get(layer).summand.add(members.index(), from, to, sums[layer]);
    }
  }

  /** Adds rows, of each layer in turn, to the sums and empties their list. */
  private static void takeUp(LongArrayList rows, NodeRow[] sums) {
    for (int row = 0, i = 0; row < rows.size(); row = NodeRow.end(rows.elements(), row)) {
      sums[i++ % sums.length].addRow(rows.elements(), row);
    }
    rows.clear();
  }

  private static void write(NodeRow[] sums, LongArrayList rows, int node, int links) {
    for (NodeRow layer : sums) {
      int row = rows.size();
      layer.moveTo(rows, node, links);
      Arrays.sort(rows.elements(), NodeRow.firstLink(row), rows.size());
    }
  }

  /** For this rank's range of nodes, the sums of every rank's rows. */
  private long[] wholeRows(Team team, long[] own) {
    Partition ranges = Partition.even(count, team.size());
    long[][] toEach = new long[team.size()][];
    for (int rank = 0, row = 0; rank < toEach.length; rank++) {
      int first = row;
      while (row < own.length && NodeRow.node(own, row) < ranges.first(rank + 1)) {
        row = NodeRow.end(own, row);
      }
      toEach[rank] = Arrays.copyOfRange(own, first, row);
    }
    long[] parts =
        join(Arrays.stream(Collectives.exchange(team, toEach)).map(LongArrayList::wrap).toList());
    int[] starts = starts(parts);
    int[] nodes = Vertices.map(starts.length, i -> NodeRow.node(parts, starts[i]));
    Members byNode = Members.of(nodes, nodes.length, count);
    return rows(
        ranges.first(team.rank()),
        ranges.first(team.rank() + 1),
        (node, sums, rows) -> {
          for (int at = byNode.start()[node]; at < byNode.start()[node + 1]; at++) {
            int row = byNode.index()[at];
            sums[row % sums.length].addRow(parts, starts[row]);
          }
          write(sums, rows, node, mostLinks);
        });
  }

  private long[] rows(int from, int to, RowMaker maker) {
    int grain = Math.clamp((to - from) / (8 * NODES_A_TASK), 1, NODES_A_TASK);
    return join(
        Parallel.mapRanges(
            to - from,
            grain,
            (first, end) -> {
              LongArrayList rows = new LongArrayList();
              NodeRow[] sums = new NodeRow[layers.size()];
              Arrays.setAll(sums, _ -> new NodeRow(tallies, count));
              for (int node = from + first; node < from + end; node++) {
                maker.make(node, sums, rows);
              }
              Arrays.stream(sums).forEach(NodeRow::close);
              return rows;
            }));
  }

  private static long[] join(List<LongArrayList> lists) {
    long[] all = new long[lists.stream().mapToInt(LongArrayList::size).sum()];
    int next = 0;
    for (LongArrayList list : lists) {
      list.getElements(0, all, next, list.size());
      next += list.size();
    }
    return all;
  }

  private static int[] starts(long[] rows) {
    IntArrayList starts = new IntArrayList();
    for (int row = 0; row < rows.length; row = NodeRow.end(rows, row)) {
      starts.add(row);
    }
    return starts.toIntArray();
  }

  /** A link that only one end kept is given back to the other, out of its faint weight. */
  private static Aggregates assemble(long[] rows, int[] starts, double[] scale, int count) {
    double[][] totals = new double[NodeRow.TOTALS][count];
    double[] kept = new double[count];
    int[] rowOf = new int[count];
    for (int row : starts) {
      rowOf[NodeRow.node(rows, row)] = row;
    }
    List<EdgeList> edges =
        Parallel.mapRanges(
            starts.length,
            8 * NODES_A_TASK,
            (from, to) -> {
              EdgeList list = new EdgeList();
              for (int i = from; i < to; i++) {
                int node = NodeRow.node(rows, starts[i]);
                for (int which = 0; which < totals.length; which++) {
                  totals[which][node] = NodeRow.total(rows, starts[i], which);
                }
                kept[node] = addLinks(rows, rowOf, scale, node, list);
              }
              return list;
            });
    Graph graph = Graph.build(Team.SOLO, Partition.even(count, 1), edges);
    double[] linked = graph.degrees();
    double[] faint = totals[NodeRow.FAINT];
    double[] volume = totals[NodeRow.VOLUME];
    // Other samples may show a node more of a cut than its own did.
    Arrays.setAll(
        volume, v -> volume[v] + (scale[v] > 1 ? Math.max(0, linked[v] - faint[v] - kept[v]) : 0));
    Arrays.setAll(faint, v -> Math.clamp(faint[v] + kept[v] - linked[v], 0, faint[v]));
    return new Aggregates(graph, faint, totals[NodeRow.VOLUME], totals[NodeRow.ACCOUNTS]);
  }

  /** Adds the links of which this node has the better account, and returns the weight of all. */
  private static double addLinks(
      long[] rows, int[] rowOf, double[] scale, int node, EdgeList edges) {
    double all = 0;
    for (int at = NodeRow.firstLink(rowOf[node]); at < NodeRow.end(rows, rowOf[node]); at++) {
      int other = NodeRow.neighbour(rows[at]);
      float weight = NodeRow.weight(rows[at]);
      float back = NodeRow.weightTo(rows, rowOf[other], node);
      // The larger of two estimates would be too large, so the one from the denser sample counts.
      if (Math.max(scale[node], scale[other]) <= 1) {
        if (weight > back || (weight == back && node < other)) {
          edges.add(node, other, weight);
        }
      } else if (scale[node] < scale[other] || (scale[node] == scale[other] && node < other)) {
        edges.add(node, other, weight);
      } else if (back == 0 && mostFaint(rows, rowOf[other]) > 0) {
        edges.add(node, other, Math.min(weight, mostFaint(rows, rowOf[other])));
      }
      all += weight;
    }
    return all;
  }

  /** About the most that a link can weigh which the row has dropped. */
  private static float mostFaint(long[] rows, int row) {
    float most = (float) NodeRow.total(rows, row, NodeRow.FAINT);
    for (int at = NodeRow.firstLink(row); most > 0 && at < NodeRow.end(rows, row); at++) {
      most = Math.min(most, NodeRow.weight(rows[at]));
    }
    return most;
  }
}
