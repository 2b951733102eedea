package org.crosscut.bank.round.close;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.bank.round.build.Share;
import org.crosscut.bank.round.names.Pieces;
import org.crosscut.bank.round.names.RowMap;
import org.crosscut.bank.round.upload.Post;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.protocol.wire.GhostPulls;
import org.crosscut.protocol.wire.Topics;
import org.crosscut.spectral.refine.ClusterTotals;
import org.crosscut.spectral.refine.Pulls;

/** Swaps {@link Pulls} with the peers, turn after turn. All methods are collective. */
final class PullPost {
  /** About what a message takes beyond its body, twice: the turn's label changes follow it. */
  private static final int FRAMING_BYTES = 256;

  private final Share share;
  private final Post post;
  private final RowMap map;

  /** By seat, the hub's labels. */
  private final int[] assigned;

  private final Map<Pieces.Piece, byte[]> drafts = new ConcurrentHashMap<>();

  /** By seat, as last drafted. */
  private int[][] told;

  /** As paid. */
  private final int[][] heard;

  PullPost(Share share, Post post, int[] assigned) {
    this.share = share;
    this.post = post;
    this.map = post.map();
    this.assigned = assigned;
    this.told = tables(map.seats());
    this.heard = tables(map.paid());
  }

  private static int[][] tables(Pieces lists) {
    return Stream.generate(() -> lists.table(GhostPulls.NONE))
        .limit(GhostPulls.MOST)
        .toArray(int[][]::new);
  }

  /** Codes the next turn's messages for these labels by slot, and returns the bank's bytes. */
  long draft(int[] label, ClusterTotals totals) {
    int[][] byVertex = new int[GhostPulls.MOST][share.graph().owned()];
    Pulls.onGhosts(
        share.graph(),
        share::isOwn,
        label,
        totals,
        GhostPulls.MOST,
        (ghost, rank, cluster, weight, payers) ->
            byVertex[rank][ghost] = GhostPulls.pull(cluster, weight, payers));
    int[][] now = tables(map.seats());
    for (int rank = 0; rank < now.length; rank++) {
      map.fromVertices(byVertex[rank], now[rank]);
    }
    List<Pieces.Piece> pieces = map.seats().ofPeers();
    Parallel.forEach(
        pieces.size(),
        i -> {
          Pieces.Piece piece = pieces.get(i);
          drafts.put(piece, GhostPulls.encode(told, now, assigned, piece.from(), piece.to()));
        });
    told = now;
    return Collectives.sum(
        map.team(), drafts.values().stream().mapToLong(body -> body.length + FRAMING_BYTES).sum());
  }

  /** Sends the drafts, and returns all that the peers have said of this bank's accounts. */
  Pulls swap(int turn) {
    String topic = Topics.piece(GhostPulls.TOPIC, turn);
    post.sendToPeers(map.seats(), topic, piece -> Objects.requireNonNull(drafts.get(piece)));
    int[] asPaid = map.toPaid(assigned);
    post.receiveFromPeers(
        map.paid(),
        topic,
        (piece, message) ->
            GhostPulls.decodeInto(
                message, post.spec().k(), heard, asPaid, piece.from(), piece.to()));
    return byVertex(atOwners());
  }

  /** The pulls on this rank's vertices, each below its vertex's global id, ascending. */
  private long[] atOwners() {
    Graph graph = share.graph();
    int[] ids = IntStream.range(0, graph.owned()).map(graph::globalId).toArray();
    int[] vertex = map.toPaid(map.fromVertices(ids, map.seats().table(-1)));
    List<LongArrayList> byRank =
        Stream.generate(LongArrayList::new).limit(map.team().size()).toList();
    for (int[] table : heard) {
      for (int i = 0; i < table.length; i++) {
        if (table[i] != GhostPulls.NONE && vertex[i] >= 0) {
          byRank
              .get(graph.partition().owner(vertex[i]))
              .add((long) vertex[i] << Integer.SIZE | Integer.toUnsignedLong(table[i]));
        }
      }
    }
    long[][] sent = byRank.stream().map(LongArrayList::toLongArray).toArray(long[][]::new);
    return Arrays.stream(Collectives.exchange(map.team(), sent))
        .flatMapToLong(Arrays::stream)
        .sorted()
        .toArray();
  }

  private Pulls byVertex(long[] sorted) {
    Graph graph = share.graph();
    int count = sorted.length;
    Pulls pulls =
        new Pulls(new int[graph.owned() + 1], new int[count], new float[count], new int[count]);
    for (int i = 0; i < count; i++) {
      pulls.start()[(int) (sorted[i] >>> Integer.SIZE) - graph.first() + 1]++;
      pulls.label()[i] = GhostPulls.label((int) sorted[i]);
      pulls.weight()[i] = GhostPulls.weight((int) sorted[i]);
      pulls.payers()[i] = GhostPulls.payers((int) sorted[i]);
    }
    Arrays.parallelPrefix(pulls.start(), Integer::sum);
    return pulls;
  }
}
