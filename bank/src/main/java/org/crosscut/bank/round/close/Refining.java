package org.crosscut.bank.round.close;

import java.util.Arrays;
import org.crosscut.bank.round.build.Share;
import org.crosscut.bank.round.names.RowMap;
import org.crosscut.bank.round.upload.Post;
import org.crosscut.base.Column;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Tables;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.wire.ClusterSums;
import org.crosscut.protocol.wire.GroupNumbers;
import org.crosscut.protocol.wire.LabelChanges;
import org.crosscut.spectral.refine.ClusterTotals;
import org.crosscut.spectral.refine.RawRefinement;

/** From the hub's labels to the final ones, and their exact sums. Both steps use the raw edges. */
final class Refining {
  private static final int[] NOTHING = new int[0];
  private static final int GRAIN = 1 << 13;

  private final Graph graph;

  /** By slot. */
  private final int[] refined;

  /** At rank 0, the final labels by row, and then what is of no further use. */
  private final int[] labels;

  /** At rank 0, each cluster's accounts. */
  private final int[] accounts;

  private Refining(Graph graph, int[] refined, int[] labels, int[] accounts) {
    this.graph = graph;
    this.refined = refined;
    this.labels = labels;
    this.accounts = accounts;
  }

  /**
   * As rank 0, refines the hub's labels in place and tells the other sites. Collective with {@link
   * #assist}.
   */
  static Refining lead(Share share, Post post, Post.Labels hub) {
    RowMap rowMap = post.rowMap();
    Graph graph = share.graph();
    int[] label = Tables.toSlots(graph, rowMap.toVertices(hub.labels()));
    int[] refined =
        refine(share, post.spec().seed(), hub.totals(), label, rowMap.toVertices(hub.holds()));
    LabelChanges changes = byRow(gatherMoves(graph, label, refined), rowMap);
    post.sendChanges(changes);
    int[] labels = hub.labels();
    if (post.spec().hasGroups()) {
      // Refined labels split groups, so the hub can check its cuts only under its own.
      int[] assigned = accounts(labels, rowMap.rows(), hub.limit());
      send(GroupNumbers.SUMS_TOPIC, post, assigned, sum(graph, hub.limit(), label));
    }
    for (int i = 0; i < changes.places().length; i++) {
      labels[changes.places()[i]] = changes.labels()[i];
    }
    return new Refining(graph, refined, labels, accounts(labels, rowMap.rows(), hub.limit()));
  }

  private static LabelChanges byRow(int[] moves, RowMap rowMap) {
    int[] vertices = new int[moves.length / 2];
    Arrays.setAll(vertices, i -> moves[2 * i]);
    int[] rows = rowMap.seatOfVertex().at(vertices);
    long[] sorted = new long[rows.length];
    Arrays.setAll(sorted, i -> (long) rows[i] << Integer.SIZE | moves[2 * i + 1]);
    Arrays.sort(sorted);
    return new LabelChanges(
        Arrays.stream(sorted).mapToInt(move -> (int) (move >>> Integer.SIZE)).toArray(),
        Arrays.stream(sorted).mapToInt(move -> (int) move).toArray());
  }

  static Refining assist(Share share, RoundSpec spec) {
    Graph graph = share.graph();
    int[] label = Tables.toSlots(graph, NOTHING);
    int[] refined = refine(share, spec.seed(), new byte[0], label, new byte[0]);
    gatherMoves(graph, label, refined);
    if (spec.hasGroups()) {
      sum(graph, 0, label);
    }
    return new Refining(graph, refined, NOTHING, NOTHING);
  }

  int[] labels() {
    return labels;
  }

  /** As rank 0, once the peers' changes have come. Collective with {@link #assistSums}. */
  void sendSums(Post post) {
    LabelChanges changes = post.receiveChanges();
    Column.Found ghosts = post.rowMap().verticesOf(changes.places());
    relabelInPlace(graph, refined, ghosts.places(), changes.labelsAt(ghosts.values()));
    send(ClusterSums.TOPIC, post, accounts, sum(graph, accounts.length, refined));
  }

  void assistSums() {
    relabelInPlace(graph, refined, NOTHING, NOTHING);
    sum(graph, 0, refined);
  }

  /** The labels are by slot. The totals and the holds, by vertex, are rank 0's. */
  private static int[] refine(Share share, long seed, byte[] totals, int[] label, byte[] holds) {
    Graph graph = share.graph();
    ClusterTotals shared = ClusterTotals.decode(Collectives.broadcast(graph.team(), totals));
    byte[] hold = Tables.toOwned(graph, holds);
    return RawRefinement.refine(graph, share::isOwn, label, hold, shared, seed);
  }

  /** At rank 0, pairs of a vertex and its new label. About one vertex in a hundred moves. */
  private static int[] gatherMoves(Graph graph, int[] before, int[] after) {
    int[] moved = Indices.where(graph.owned(), v -> before[v] != after[v]);
    int[] pairs = new int[2 * moved.length];
    for (int i = 0; i < moved.length; i++) {
      pairs[2 * i] = graph.globalId(moved[i]);
      pairs[2 * i + 1] = after[moved[i]];
    }
    return Collectives.gather(graph.team(), pairs);
  }

  /** Gives rank 0's vertices its labels, in the table by slot. */
  private static void relabelInPlace(Graph graph, int[] label, int[] vertices, int[] newLabels) {
    int[] ids = Collectives.broadcast(graph.team(), vertices);
    int[] values = Collectives.broadcast(graph.team(), newLabels);
    int[] own =
        Indices.where(
            ids.length, i -> ids[i] >= graph.first() && ids[i] - graph.first() < graph.owned());
    Arrays.stream(own).forEach(i -> label[ids[i] - graph.first()] = values[i]);
    graph.refreshChanged(
        label, mark -> Arrays.stream(own).forEach(i -> mark.accept(ids[i] - graph.first())));
  }

  private static int[] accounts(int[] labels, int rows, int limit) {
    int[] accounts = new int[limit];
    for (int row = 0; row < rows; row++) {
      accounts[labels[row]]++;
    }
    return accounts;
  }

  private static void send(String topic, Post post, int[] accounts, double[] sums) {
    int limit = accounts.length;
    double[] inside = Arrays.copyOf(sums, limit);
    double[] cut = Arrays.copyOfRange(sums, limit, 2 * limit);
    post.sendSums(topic, ClusterSums.ofAll(accounts, inside, cut), limit);
  }

  /** The weight inside each cluster, then each one's cut. {@code label} is by slot. */
  private static double[] sum(Graph graph, int limitAtRankZero, int[] label) {
    Team team = graph.team();
    int limit = (int) Collectives.max(team, (long) limitAtRankZero);
    int[] start = graph.start();
    int[] target = graph.target();
    float[] weight = graph.weight();
    // With many islands the sums are wide, so fewer chunks keep their memory below the graph's.
    int grain = (int) Math.clamp(8L * limit, GRAIN, Integer.MAX_VALUE);
    Parallel.RangeSums rows =
        (from, to, into) -> {
          for (int v = from; v < to; v++) {
            double inside = 0;
            double cut = 0;
            for (int e = start[v], end = start[v + 1]; e < end; e++) {
              float same = ClusterTotals.ifSame(label[v], label[target[e]], weight[e]);
              inside += same;
              cut += weight[e] - same;
            }
            into[label[v]] += inside / 2;
            into[limit + label[v]] += cut;
          }
        };
    return Collectives.sum(team, Parallel.sums(graph.owned(), grain, 2 * limit, rows));
  }
}
