package org.crosscut.hub.round;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Parallel;
import org.crosscut.graph.Partition;
import org.crosscut.graph.Team;
import org.crosscut.protocol.stage.Relay;
import org.crosscut.protocol.stage.Tables;
import org.crosscut.protocol.wire.EdgePage;

/**
 * Decodes the banks' uploads over the team. Rank 0 passes parts on in waves without opening them: a
 * roster to its bank's keeper, and a page to the rank that will own its first row.
 *
 * @param rosters those that this rank keeps, in bank order
 * @param inner the edges inside banks that this rank decoded
 * @param boundary the cross-bank edges that it decoded, from payer to payee
 */
record Merge(
    Partition partition, List<BankRows> rosters, List<EdgeList> inner, List<EdgeList> boundary) {
  /** A wave is decoded while the next is on the links, and is all that rank 0 has to copy. */
  private static final int PARTS_A_BANK = 2;

  /** Gives rank 0 each part once. */
  @FunctionalInterface
  interface Source {
    byte[] part(int bank, int number);
  }

  private record Part(int bank, int number, int rank) {}

  /** Collective. */
  static Merge read(Team team, Layout layout, Source source) {
    Partition partition = Partition.even(layout.vertices(), team.size());
    Merge merge = new Merge(partition, new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (List<Part> wave : waves(layout, partition)) {
      List<byte[]> arrived =
          team.rank() == 0
              ? wave.stream().map(part -> source.part(part.bank, part.number)).toList()
              : List.of();
      List<byte[]> bodies = Relay.scatter(team, arrived, place -> wave.get(place).rank);
      List<Part> mine = wave.stream().filter(part -> part.rank == team.rank()).toList();
      merge.decode(layout, mine, bodies);
    }
    int[] vertexOfTicket = BankRows.vertexOfTicket(layout, merge.rosters);
    Tables.lookUpInPlace(
        team, layout.ticketsByKeeper(team.size()), vertexOfTicket, merge.boundary, EdgeList::to);
    return merge;
  }

  /** The sum of the banks' Laplacians. Collective. */
  Graph build(Team team) {
    return Graph.build(team, partition, Stream.concat(inner.stream(), boundary.stream()).toList());
  }

  private void decode(Layout layout, List<Part> parts, List<byte[]> bodies) {
    List<Runnable> additions =
        Parallel.map(
            parts.size(),
            i -> {
              Part part = parts.get(i);
              if (part.number == 0) {
                BankRows rows = BankRows.read(layout, part.bank, bodies.get(i));
                return () -> rosters.add(rows);
              }
              PageEdges page = PageEdges.read(layout, part.bank, part.number, bodies.get(i));
              return () -> {
                inner.add(page.inner());
                boundary.add(page.boundary());
              };
            });
    additions.forEach(Runnable::run);
  }

  /** Parts by number and then by bank, which is the order in which they arrive. */
  private static List<List<Part>> waves(Layout layout, Partition vertices) {
    Partition keepers = layout.keepers(vertices.ranks());
    List<Part> parts = new ArrayList<>();
    for (int bank = 0; bank < layout.banks(); bank++) {
      parts.add(new Part(bank, 0, keepers.owner(bank)));
      for (int number = 1; number < layout.upload(bank).parts(); number++) {
        int firstRow = (number - 1) * EdgePage.ROWS;
        parts.add(new Part(bank, number, vertices.owner(layout.firstVertex(bank) + firstRow)));
      }
    }
    parts.sort(Comparator.comparingInt(Part::number));
    return parts.stream().gather(Gatherers.windowFixed(PARTS_A_BANK * layout.banks())).toList();
  }
}
