package org.crosscut.bank.round.close;

import java.util.stream.IntStream;
import org.crosscut.bank.round.upload.HubPost;
import org.crosscut.bank.round.upload.Post;
import org.crosscut.base.Aside;
import org.crosscut.base.Progress;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.protocol.wire.Assignment;
import org.crosscut.spectral.refine.ClusterTotals;
import org.crosscut.spectral.refine.RawRefinement;
import org.crosscut.spectral.refine.Refinement;

/** From the hub's labels to the final ones, on the raw edges. */
final class Refining {
  private static final int SAMPLED_LABELS = 1000;

  private Refining() {}

  /**
   * @param limit the number of clusters and islands
   * @param byVertex a ghost's is still the hub's
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Refined(int limit, int[] byRow, int[] byVertex) {}

  /**
   * Waits for the hub's labels, refines them and tells the other sites. Collective.
   *
   * @param beforeSweeps answers the hub, which then has work of its own meanwhile
   */
  static Refined run(Pairs pairs, HubPost hub, Runnable beforeSweeps, Progress progress) {
    Post post = hub.post();
    progress.stage("solve at hub");
    // Fresh memory takes seconds to get, and now there is time.
    int[] given = new int[post.map().rows()];
    int[] byRow = new int[given.length];
    int[] label = new int[post.map().vertices()];
    HubPost.Labels assigned;
    pairs.fetch();
    try (OpenRows rows = new OpenRows(pairs)) {
      var _ = post.hearHub(Assignment.TOPIC);
      progress.stage("labels");
      assigned =
          hub.receiveLabels(
              given, label, byVertex -> guessGhosts(pairs, byVertex), () -> rows.weighOwn(label));
      progress.stage("refine");
      refineInPlace(rows, hub, assigned, beforeSweeps);
    }
    post.map().toRows(label, given, byRow);
    hub.sendChanges(given, byRow);
    return new Refined(assigned.limit(), byRow, label);
  }

  private static void refineInPlace(
      OpenRows rows, HubPost hub, HubPost.Labels assigned, Runnable beforeSweeps) {
    Post post = hub.post();
    int[] label = assigned.byVertex();
    try (Aside<byte[]> holds =
        new Aside<>("holds", () -> post.map().toVertices(hub.receiveHolds()))) {
      // The totals come late, so the pass begins on a guess at what they will say.
      boolean hasFirmRows = seemsToHaveAGiant(assigned.byRow());
      rows.find(label, hasFirmRows);
      ClusterTotals totals =
          ClusterTotals.decode(Assignment.decodeTotals(post.hearHub(Assignment.TOTALS_TOPIC)));
      if (!hasFirmRows && Refinement.firmMayBeProcessor(totals)) rows.find(label, true);
      beforeSweeps.run();
      RawRefinement.refineInPlace(
          rows, label, holds.await(), rows.open, rows.busy, totals, post.spec().seed());
    }
  }

  /** Whether a third of a sample has one label. */
  private static boolean seemsToHaveAGiant(int[] label) {
    int step = label.length / SAMPLED_LABELS + 1;
    int[] some =
        IntStream.range(0, label.length / step).map(i -> label[i * step]).sorted().toArray();
    int third = some.length / 3;
    return IntStream.range(third, some.length).anyMatch(i -> some[i] == some[i - third]);
  }

  /** Gives each ghost the label of most of its payers, if one has most, or else that of any. */
  private static void guessGhosts(Pairs pairs, int[] label) {
    pairs.pass(tile -> {
      if (tile.isOfGhosts()) vote(tile, label);
    });
    pairs.tiles().share(label);
  }

  /** The majority vote of Boyer and Moore (1991). */
  private static void vote(Tile tile, int[] label) {
    int from = tile.from();
    int[] lead = new int[tile.to() - from];
    int[] votes = tile.far;
    while (tile.next()) {
      for (int i = 0; i < tile.size(); i++) {
        votes[i] = label[votes[i]];
      }
      for (int i = 0; i < tile.size(); i++) {
        int ghost = tile.near[i];
        label[ghost] = lead[ghost - from] == 0 ? votes[i] : label[ghost];
        lead[ghost - from] += label[ghost] == votes[i] ? 1 : -1;
      }
    }
  }
}
