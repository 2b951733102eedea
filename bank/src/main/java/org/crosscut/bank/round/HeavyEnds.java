package org.crosscut.bank.round;

import java.util.Arrays;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.protocol.stage.Tables;
import org.crosscut.protocol.wire.GroupNumbers;
import org.crosscut.spectral.rings.HeavyEdges;

/**
 * The accounts that stay out of groups, because a ring with one or two accounts in each bank would
 * be buried in them. They are the ends of the edges that the hub's search for rings looks at.
 */
final class HeavyEnds {
  private static final int ACCOUNTS_A_HEAVY_EDGE = 8;

  private HeavyEnds() {}

  /** At rank 0, such vertices of the share, ghosts included, with repeats. Collective. */
  static int[] find(Share share) {
    Graph graph = share.graph();
    HeavyEdges heavy =
        HeavyEdges.gather(
            graph, graph.degrees(), share.runs().ownAccounts() / ACCOUNTS_A_HEAVY_EDGE, _ -> true);
    EdgeList edges = heavy.edges();
    int[] ends = new int[2 * edges.size()];
    Arrays.setAll(ends, i -> heavy.ids()[(i % 2 == 0 ? edges.from() : edges.to())[i / 2]]);
    return ends;
  }

  /**
   * By seat, 1 for a heavy end and else 0. A payee's bank does not own the edge and may lack its
   * mirror, so the payer tells it.
   */
  static int[] agree(int[] ends, Post post) {
    Seating seating = post.seating();
    int[] isEnd = new int[seating.seats()];
    for (int seat : Tables.select(seating.seatOfVertex().toArray(), ends)) {
      isEnd[seat] = 1;
    }
    int[] starts = seating.ghostStarts();
    int[][] told =
        post.swapNumbers(
            GroupNumbers.HEAVY_TOPIC,
            peer -> Arrays.copyOfRange(isEnd, starts[peer], starts[peer + 1]),
            peer -> seating.paidRows().get(peer).size());
    for (int peer = 0; peer < told.length; peer++) {
      int[] rows = seating.paidRows(peer);
      for (int i = 0; i < told[peer].length; i++) {
        isEnd[rows[i]] |= told[peer][i];
      }
    }
    return isEnd;
  }
}
