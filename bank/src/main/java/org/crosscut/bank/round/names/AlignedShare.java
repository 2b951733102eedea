package org.crosscut.bank.round.names;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.bank.round.build.Share;
import org.crosscut.base.Indices;
import org.crosscut.bsp.Remote;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Tables;
import org.crosscut.ledger.Names;

/** What a rank keeps of an alignment: its part of the map, and the names in some of the rows. */
public record AlignedShare(RowMap map, OwnNames names) {
  /** Collective. */
  public static AlignedShare of(Share share, Alignment alignment) {
    Graph graph = share.graph();
    Team team = graph.team();
    int[] vertex = alignment.vertex();
    int[] block = share.runs().blocksOf(vertex);
    RowOrder order = RowOrder.of(team, share.runs().blocks(), block, alignment.paidBy());
    Stretches ghosts = Stretches.of(team, alignment.ghosts());
    Pieces seats = new Pieces(team, order.roster().rows(), ghosts.lengths());

    int[] live = Indices.where(vertex.length, i -> vertex[i] >= 0);
    List<int[]> vertices = new ArrayList<>(List.of(Tables.select(vertex, live)));
    List<int[]> theirSeats = new ArrayList<>(List.of(Tables.select(order.rows(), live)));
    for (int peer = 0; peer < ghosts.first().length; peer++) {
      int first = seats.start(peer) + ghosts.first()[peer];
      vertices.add(alignment.ghosts()[peer]);
      theirSeats.add(IntStream.range(first, first + vertices.getLast().length).toArray());
    }
    int[] seatOfVertex = new int[graph.owned()];
    Arrays.fill(seatOfVertex, -1);
    new Remote(team, graph.partition(), Tables.join(vertices))
        .storeInto(seatOfVertex, Tables.join(theirSeats));
    if (Arrays.stream(seatOfVertex).anyMatch(seat -> seat < 0)) {
      throw new IllegalStateException("the alignment lacks a vertex of the share");
    }
    return new AlignedShare(
        new RowMap(graph, order, seats, seatOfVertex), names(alignment.names(), order.rows()));
  }

  private static OwnNames names(List<Names> slices, int[] rows) {
    List<int[]> bySlice = new ArrayList<>();
    int first = 0;
    for (Names slice : slices) {
      bySlice.add(Arrays.copyOfRange(rows, first, first + slice.size()));
      first += slice.size();
    }
    return new OwnNames(slices, bySlice);
  }
}
