package org.crosscut.hub.round;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.crosscut.base.Parallel;
import org.crosscut.base.Pool;
import org.crosscut.base.codec.FormatException;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Owners;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Column;
import org.crosscut.graph.Shelf;
import org.crosscut.graph.Tables;

/**
 * The vertex that each ghost stands for. Each page of a roster stays, packed, on the rank that read
 * it, and only the ghosts that a kept edge names are ever asked for.
 *
 * <p>A payer's ghosts stand in the order of the rosters' pages, so each rank holds one range of
 * them. A <em>ticket</em> numbers a ghost: by that rank, then by its payer, and then in order.
 */
final class Ghosts {
  private final Team team;
  private final Layout layout;
  private final List<Parts.Part> pages = new ArrayList<>();

  /** A column for each page, with its vertices by payer. */
  private final Shelf vertices;

  /** By page, the place in its column of each payer's ghosts. */
  private final Partition[] byPayer;

  /** By page and payer, the ghosts on this rank's earlier pages. */
  private final int[][] before;

  /** By rank and then payer. */
  private final Partition tickets;

  /** Gives one payer's ghosts their tickets. */
  @SuppressWarnings("ArrayRecordComponent")
  record Office(int rows, Owners holders, int[] shiftOfHolder) {
    /** The target is an edge's, as it was uploaded. */
    int ticket(int target) {
      return target + shiftOfHolder[holders.of(target - rows)];
    }
  }

  /** Reads the rosters. Collective. */
  Ghosts(Team team, Layout layout, Tiling tiling, Parts parts) {
    this.team = team;
    this.layout = layout;
    for (int bank = 0; bank < layout.banks(); bank++) {
      for (int page = 0; page < layout.rosterPages(bank); page++) {
        if (tiling.readerOfRoster(bank, page, layout.rosterPages(bank)) == team.rank()) {
          pages.add(new Parts.Part(bank, page));
        }
      }
    }
    this.vertices = new Shelf(pages.size(), layout.ghosts().total() / team.size());
    this.byPayer = new Partition[pages.size()];
    Pool<Column.Coder> coders = new Pool<>(Column.Coder::new);
    parts.fetch(pages, (body, page) -> coders.use(coder -> read(page, body, tiling, coder)));
    vertices.seal();
    this.before = new int[pages.size() + 1][layout.banks()];
    for (int page = 0; page < pages.size(); page++) {
      for (int payer = 0; payer < layout.banks(); payer++) {
        before[page + 1][payer] = Math.addExact(before[page][payer], byPayer[page].count(payer));
      }
    }
    requireAnnouncedLengths();
    this.tickets = Partition.ofSizes(Collectives.allGather(team, before[pages.size()]));
  }

  private void read(int page, byte[] body, Tiling tiling, Column.Coder coder) {
    int bank = pages.get(page).bank();
    int[][] paid = layout.header(bank).roster(body).paidRows();
    byPayer[page] = Partition.ofSizes(Arrays.stream(paid).mapToInt(list -> list.length).toArray());
    int[] all = Tables.join(List.of(paid));
    for (int i = 0, first = tiling.banks().first(bank); i < all.length; i++) {
      all[i] += first;
    }
    vertices.put(page, coder.write(all, 0, all.length));
  }

  private void requireAnnouncedLengths() {
    int banks = layout.banks();
    long[] own = new long[banks * banks];
    for (int page = 0; page < pages.size(); page++) {
      for (int payer = 0; payer < banks; payer++) {
        own[pages.get(page).bank() * banks + payer] += byPayer[page].count(payer);
      }
    }
    long[] found = Collectives.sum(team, own);
    for (int list = 0; list < found.length; list++) {
      if (found[list] != layout.header(list / banks).peers().get(list % banks).paid()) {
        throw new FormatException(
            "the roster of bank %d disagrees with its header".formatted(list / banks));
      }
    }
  }

  private int firstTicket(int rank, int payer) {
    return tickets.first(rank * layout.banks() + payer);
  }

  /** Tickets by rank. */
  Partition holders() {
    return new Partition(
        IntStream.rangeClosed(0, team.size()).map(rank -> firstTicket(rank, 0)).toArray());
  }

  /** A payer's ghosts by rank. */
  private Partition holders(int payer) {
    return Partition.ofSizes(
        IntStream.range(0, team.size())
            .map(rank -> tickets.count(rank * layout.banks() + payer))
            .toArray());
  }

  Office office(int payer) {
    int rows = layout.header(payer).vertices();
    Partition holders = holders(payer);
    int[] shift = new int[team.size()];
    Arrays.setAll(shift, rank -> firstTicket(rank, payer) - holders.first(rank) - rows);
    return new Office(rows, new Owners(holders), shift);
  }

  /** Puts the vertices of this rank's tickets at the start of a table. */
  void fill(int[] table) {
    Pool<Column.Coder> coders = new Pool<>(Column.Coder::new);
    Parallel.forEach(pages.size(), page -> coders.use(coder -> fill(table, page, coder)));
  }

  private void fill(int[] table, int page, Column.Coder coder) {
    Partition lists = byPayer[page];
    for (int payer = 0; payer < layout.banks(); payer++) {
      int at = firstTicket(team.rank(), payer) - firstTicket(team.rank(), 0) + before[page][payer];
      vertices.read(page, coder, lists.first(payer), lists.first(payer + 1), table, at);
    }
  }

  /** The vertices in this rank's stretch of a payer's lists at some peers, end to end. */
  int[] of(int payer, IntPredicate peers) {
    List<int[]> stretches = new ArrayList<>();
    Column.Coder coder = new Column.Coder();
    for (int page = 0; page < pages.size(); page++) {
      if (!peers.test(pages.get(page).bank())) continue;
      Partition lists = byPayer[page];
      stretches.add(new int[lists.count(payer)]);
      vertices.read(
          page, coder, lists.first(payer), lists.first(payer + 1), stretches.getLast(), 0);
    }
    return Tables.join(stretches);
  }

  /**
   * This rank's ghosts of some vertices, as triples: the payer, the ghost's place after the payer's
   * rows, and the vertex.
   */
  int[] sightings(BitSet wanted) {
    int[] firstSeat = new int[layout.banks()];
    Arrays.setAll(
        firstSeat, payer -> layout.header(payer).vertices() + holders(payer).first(team.rank()));
    return Tables.join(
        Parallel.map(wanted.isEmpty() ? 0 : pages.size(), page -> sight(page, wanted, firstSeat)));
  }

  private int[] sight(int page, BitSet wanted, int[] firstSeat) {
    Partition lists = byPayer[page];
    int[] vertex = new int[lists.total()];
    vertices.read(page, new Column.Coder(), 0, vertex.length, vertex, 0);
    IntArrayList triples = new IntArrayList();
    for (int i = 0; i < vertex.length; i++) {
      if (wanted.get(vertex[i])) {
        int payer = lists.owner(i);
        triples.add(payer);
        triples.add(firstSeat[payer] + before[page][payer] + i - lists.first(payer));
        triples.add(vertex[i]);
      }
    }
    return triples.toIntArray();
  }

  void discard() {
    vertices.close();
  }
}
