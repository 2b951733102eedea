package org.crosscut.bank.round.close;

import java.util.Arrays;
import org.crosscut.bank.round.upload.HubPost;
import org.crosscut.bank.round.upload.Post;
import org.crosscut.base.Progress;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.protocol.wire.Assignment;
import org.crosscut.spectral.refine.ClusterTotals;
import org.crosscut.spectral.refine.RawRefinement;

/** From the hub's labels to the final ones, on the raw edges. */
final class Refining {
  private Refining() {}

  /**
   * @param limit the number of clusters and islands
   * @param byVertex a ghost's is still the hub's
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Refined(int limit, int[] byRow, int[] byVertex) {}

  /** Waits for the hub's labels, refines them and tells the other sites. Collective. */
  static Refined run(Pairs pairs, HubPost hub, Progress progress) {
    Post post = hub.post();
    progress.stage("solve at hub");
    var _ = post.hearHub(Assignment.TOPIC);
    progress.stage("labels");
    HubPost.Labels assigned = hub.receiveLabels(byVertex -> guessGhosts(pairs, byVertex));
    progress.stage("refine");
    int[] label = assigned.byVertex();
    try (OpenRows rows = new OpenRows(pairs)) {
      ClusterTotals totals =
          ClusterTotals.decode(Assignment.decodeTotals(post.hearHub(Assignment.TOTALS_TOPIC)));
      rows.find(label, totals);
      RawRefinement.refineInPlace(
          rows,
          label,
          Arrays.copyOf(assigned.holds(), pairs.own()),
          rows.open,
          rows.busy,
          totals,
          post.spec().seed());
    }
    int[] byRow = assigned.byRow().clone();
    System.arraycopy(label, 0, byRow, 0, pairs.own());
    hub.sendChanges(assigned.byRow(), byRow);
    return new Refined(assigned.limit(), byRow, label);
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
