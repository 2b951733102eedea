package org.crosscut.bank.round;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Hashing;
import org.crosscut.protocol.stage.Tables;
import org.crosscut.protocol.wire.GroupNumbers;
import org.crosscut.spectral.components.DisjointSets;
import org.crosscut.spectral.rings.HeavyEdges;

/** The ways, under race, to keep groups from burying a ring with few accounts in each bank. */
enum RingRemedy {
  /** Group everything, and leave rings to the refinement. */
  REFINE,
  /** A bank leaves the ends of its own heavy edges ungrouped, and tells nobody. */
  PAYER,
  /** It also tells the payee's bank, which does the same. */
  APART,
  /** Banks pass tags along heavy edges, and each makes one group of its ends with the same tag. */
  SHARED;

  /** The tag of an account that is grouped as usual. */
  static final int ORDINARY = 0;

  /** The tag of an account that stays alone. Higher tags are shared. */
  static final int ALONE = 1;

  private static final int SHARING_TRIPS = Integer.getInteger("g.trips", 4);
  private static final int ACCOUNTS_A_HEAVY_EDGE = Integer.getInteger("g.heavy", 8);

  static RingRemedy chosen() {
    return valueOf(System.getProperty("crosscut.remedy", "apart").toUpperCase(Locale.ROOT));
  }

  /** The edges that the hub's search for rings would look at. Collective. */
  static HeavyEdges heavyEdges(Share share) {
    Graph graph = share.graph();
    return HeavyEdges.gather(
        graph, graph.degrees(), share.own() / ACCOUNTS_A_HEAVY_EDGE, _ -> true);
  }

  /** Each seat's tag. Rank 0 only. */
  int[] tags(HeavyEdges heavy, Post post, long seed) {
    int[] tag = new int[post.seating().seats()];
    int[] seat = Tables.select(post.seating().seatOfVertex(), heavy.ids());
    EdgeList edges = heavy.edges();
    DisjointSets linked = new DisjointSets(seat.length);
    for (int e = 0; this != REFINE && e < edges.size(); e++) {
      int shared = ALONE + 1 + (int) (Hashing.mix(seed, e) >>> 35);
      tag[seat[edges.from()[e]]] = this == SHARED ? shared : ALONE;
      tag[seat[edges.to()[e]]] = this == SHARED ? shared : ALONE;
      linked.union(edges.from()[e], edges.to()[e]);
    }
    if (this == APART) {
      swapInPlace(tag, post, 0);
    }
    for (int trip = 0; this == SHARED && trip < SHARING_TRIPS; trip++) {
      spreadInPlace(tag, seat, linked);
      swapInPlace(tag, post, trip);
    }
    return tag;
  }

  private static void spreadInPlace(int[] tag, int[] seat, DisjointSets linked) {
    int[] highest = new int[seat.length];
    for (int end = 0; end < seat.length; end++) {
      highest[linked.find(end)] = Math.max(highest[linked.find(end)], tag[seat[end]]);
    }
    for (int end = 0; end < seat.length; end++) {
      tag[seat[end]] = highest[linked.find(end)];
    }
  }

  /** Sends each peer the tags of the ghosts there and, after the first trip, of those it pays. */
  private static void swapInPlace(int[] tag, Post post, int trip) {
    int[] starts = post.seating().ghostStarts();
    int[][] paid = post.seating().paidRows();
    int[][] arrived =
        post.swapNumbers(
            GroupNumbers.HEAVY_TOPIC + "/" + trip,
            peer ->
                Tables.join(
                    List.of(
                        Arrays.copyOfRange(tag, starts[peer], starts[peer + 1]),
                        Tables.select(tag, trip == 0 ? new int[0] : paid[peer]))));
    for (int peer = 0; peer < arrived.length; peer++) {
      for (int i = 0; i < arrived[peer].length; i++) {
        int seat = i < paid[peer].length ? paid[peer][i] : starts[peer] + i - paid[peer].length;
        tag[seat] = Math.max(tag[seat], arrived[peer][i]);
      }
    }
  }
}
