package org.crosscut.hub.round;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.crosscut.base.Parallel;
import org.crosscut.base.Pool;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.codec.Packed;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Column;
import org.crosscut.graph.Shelf;
import org.crosscut.graph.Tables;

/**
 * The vertex that each ghost stands for. Each page of a roster stays, packed, on the rank that read
 * it. A payer's ghosts stand in the order of the rosters' pages, so each rank holds one range of
 * them.
 *
 * <pre>
 * Message = (firstGhost:varint vertices:Column)*
 * </pre>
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

  /** By payer, which rank holds which of its ghosts. */
  private final Partition[] holders;

  /** Some of a payer's ghosts. */
  private record Stretch(int firstGhost, Column vertices) {}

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
    int[] held = Collectives.allGather(team, before[pages.size()]);
    this.holders = new Partition[layout.banks()];
    for (int payer = 0; payer < holders.length; payer++) {
      int[] sizes = new int[team.size()];
      for (int rank = 0; rank < sizes.length; rank++) {
        sizes[rank] = held[rank * holders.length + payer];
      }
      holders[payer] = Partition.ofSizes(sizes);
    }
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

  /**
   * By payer, the vertices of all its ghosts if this rank has some of its rows. Rosters come long
   * before edges, so a round does not wait for this. Collective.
   */
  int[][] tables(Tiling tiling) {
    List<int[]> payers = IntStream.range(0, team.size()).mapToObj(tiling::banksOf).toList();
    int[] own = payers.get(team.rank());
    int[][] tables = new int[layout.banks()][0];
    Pool<Column.Coder> coders = new Pool<>(Column.Coder::new);
    int turns = payers.stream().mapToInt(some -> some.length).max().orElse(0);
    for (int turn = 0; turn < turns; turn++) {
      byte[][] messages = new byte[team.size()][0];
      Map<Integer, byte[]> made = new HashMap<>();
      for (int rank = 0; rank < team.size(); rank++) {
        if (rank != team.rank() && turn < payers.get(rank).length) {
          messages[rank] =
              made.computeIfAbsent(payers.get(rank)[turn], payer -> encode(payer, coders));
        }
      }
      byte[][] heard = team.exchange(messages);
      if (turn < own.length) tables[own[turn]] = table(own[turn], heard, coders);
    }
    return tables;
  }

  private byte[] encode(int payer, Pool<Column.Coder> coders) {
    return Packed.join(
        Parallel.map(pages.size(), page -> coders.lend(coder -> encode(payer, page, coder)))
            .toArray(byte[][]::new));
  }

  private byte[] encode(int payer, int page, Column.Coder coder) {
    int[] stretch = new int[byPayer[page].count(payer)];
    copy(payer, page, coder, stretch, 0);
    ByteWriter out = new ByteWriter().writeVarInt(firstGhost(payer, page));
    return coder.write(stretch, 0, stretch.length).writeTo(out).toArray();
  }

  private int[] table(int payer, byte[][] messages, Pool<Column.Coder> coders) {
    int[] table = new int[layout.ghosts().count(payer)];
    Parallel.forEach(
        pages.size(),
        page -> coders.use(coder -> copy(payer, page, coder, table, firstGhost(payer, page))));
    List<Stretch> heard = new ArrayList<>();
    for (byte[] message : messages) {
      for (ByteReader in = new ByteReader(message); in.remaining() > 0; ) {
        heard.add(new Stretch(in.readVarInt(), Column.read(in)));
      }
    }
    Parallel.forEach(
        heard.size(),
        i -> {
          Stretch some = heard.get(i);
          coders.use(
              coder -> coder.read(some.vertices, 0, some.vertices.count(), table, some.firstGhost));
        });
    return table;
  }

  private int firstGhost(int payer, int page) {
    return holders[payer].first(team.rank()) + before[page][payer];
  }

  /** The rank that knows a ghost's vertex. */
  int holder(int payer, int ghost) {
    return holders[payer].owner(ghost);
  }

  /** Of a ghost that this rank holds. */
  int vertex(int payer, int ghost, Column.Coder coder) {
    int page = 0;
    for (int span = pages.size(); span > 1; span -= span / 2) {
      page += firstGhost(payer, page + span / 2) <= ghost ? span / 2 : 0;
    }
    int place = byPayer[page].first(payer) + ghost - firstGhost(payer, page);
    int[] vertex = new int[1];
    vertices.read(page, coder, place, place + 1, vertex, 0);
    return vertex[0];
  }

  private void copy(int payer, int page, Column.Coder coder, int[] into, int at) {
    Partition lists = byPayer[page];
    vertices.read(page, coder, lists.first(payer), lists.first(payer + 1), into, at);
  }

  /** The vertices in this rank's stretch of a payer's lists at some peers, end to end. */
  int[] of(int payer, IntPredicate peers) {
    List<int[]> stretches = new ArrayList<>();
    Column.Coder coder = new Column.Coder();
    for (int page = 0; page < pages.size(); page++) {
      if (!peers.test(pages.get(page).bank())) continue;
      stretches.add(new int[byPayer[page].count(payer)]);
      copy(payer, page, coder, stretches.getLast(), 0);
    }
    return Tables.join(stretches);
  }

  /**
   * This rank's ghosts of some vertices, as triples: the payer, the ghost's place after the payer's
   * rows, and the vertex.
   */
  int[] sightings(BitSet wanted) {
    return Tables.join(
        Parallel.map(wanted.isEmpty() ? 0 : pages.size(), page -> sight(page, wanted)));
  }

  private int[] sight(int page, BitSet wanted) {
    Partition lists = byPayer[page];
    int[] vertex = new int[lists.total()];
    vertices.read(page, new Column.Coder(), 0, vertex.length, vertex, 0);
    IntArrayList triples = new IntArrayList();
    for (int i = 0; i < vertex.length; i++) {
      if (wanted.get(vertex[i])) {
        int payer = lists.owner(i);
        triples.add(payer);
        triples.add(
            layout.header(payer).vertices() + firstGhost(payer, page) + i - lists.first(payer));
        triples.add(vertex[i]);
      }
    }
    return triples.toIntArray();
  }

  void discard() {
    vertices.close();
  }
}
