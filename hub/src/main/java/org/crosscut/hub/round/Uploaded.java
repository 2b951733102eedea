package org.crosscut.hub.round;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.base.Pool;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Column;
import org.crosscut.graph.Distinct;
import org.crosscut.graph.EntryCode;
import org.crosscut.graph.Halo;
import org.crosscut.hub.round.Tiling.Page;
import org.crosscut.protocol.wire.EdgePage;
import org.crosscut.protocol.wire.LabelRuns;

/**
 * The edges on one rank's pages, each at the row that listed it. A page is decoded when it arrives,
 * and packed at once.
 */
final class Uploaded {
  private final Layout layout;
  private final Tiling tiling;
  private final List<Page> pages;

  /** Owned vertices by page. */
  private final Partition rows;

  // By page. Until the ghosts are resolved, an edge to one has the complement of its ticket.
  private final Column[] starts;
  private final Column[] targets;
  private final Column[] codes;
  private final int[] sizes;
  private final int[][] runs;

  /** One thread's copy of the edges of some rows, with its scratch space. */
  static final class Edges {
    final Column.Coder coder = new Column.Coder();
    int size;

    // By edge: the global ids of its ends, and its EntryCode.
    int[] source = new int[0];
    int[] target = new int[0];
    int[] code = new int[0];

    private final int[] start = new int[EdgePage.ROWS + 1];

    // By edge to a ghost.
    private int[] places = new int[0];
    private int[] tickets = new int[0];

    private void makeRoom(int edges) {
      source = IntArrays.grow(source, edges + 1);
      target = IntArrays.grow(target, edges);
      code = IntArrays.grow(code, edges);
    }

    /** Lists the edges whose target is at least the limit, unsigned. A branch would be a guess. */
    private int listFrom(int limit, int[] all, int edges) {
      places = IntArrays.grow(places, edges, 0);
      int[] listed = places;
      Hoist.arrays(all, listed);
      int count = 0;
      for (int e = 0; e < edges; e++) {
        listed[count] = e;
        count += (all[e] | (limit - 1 - all[e])) >>> 31;
      }
      tickets = IntArrays.grow(tickets, count, 0);
      return count;
    }
  }

  /** Reads the pages, and then finds the vertices of the ghosts that they name. Collective. */
  Uploaded(Team team, Layout layout, Tiling tiling, Ghosts ghosts, Parts parts) {
    this.layout = layout;
    this.tiling = tiling;
    this.pages = tiling.pages(team.rank());
    this.rows =
        Partition.ofSizes(
            pages.isEmpty() ? new int[1] : pages.stream().mapToInt(Page::rows).toArray());
    this.starts = new Column[pages.size()];
    this.targets = new Column[pages.size()];
    this.codes = new Column[pages.size()];
    this.sizes = new int[pages.size()];
    this.runs = new int[pages.size()][];
    Pool<Edges> scratch = new Pool<>(Edges::new);
    Distinct named = new Distinct(team.size() == 1 ? 0 : ghosts.holders().total());
    parts.fetch(
        pages.stream().map(layout::part).toList(),
        (body, page) ->
            scratch.use(edges -> {
              int count = store(page, decode(page, body), ghosts, edges);
              named.addAll(edges.tickets, 0, team.size() == 1 ? 0 : count);
            }));
    Halo asked = new Halo(team, ghosts.holders(), named);
    int[] vertexOfSlot = new int[asked.slots()];
    ghosts.fill(vertexOfSlot);
    asked.refresh(vertexOfSlot);
    Parallel.forEach(
        pages.size(), page -> scratch.use(edges -> resolve(page, asked, vertexOfSlot, edges)));
  }

  private EdgePage decode(int number, byte[] body) {
    Page page = pages.get(number);
    IntArrayList blocks = new IntArrayList();
    EdgePage read =
        layout.header(page.bank()).page(page.index()).decode(List.of(body), blocks::add);
    runs[number] =
        LabelRuns.starts(blocks.toIntArray(), read.firstRow(), read.firstRow() + page.rows());
    return read;
  }

  /** Leaves the tickets of the edges to ghosts in the scratch space, and returns their number. */
  private int store(int number, EdgePage read, Ghosts ghosts, Edges scratch) {
    int bank = pages.get(number).bank();
    int size = read.start()[read.rows()];
    int[] target = read.target();
    int[] step = read.step();
    Ghosts.Office office = ghosts.office(bank);
    int count = scratch.listFrom(office.rows(), target, size);
    int[] places = scratch.places;
    int[] tickets = scratch.tickets;
    int first = tiling.banks().first(bank);
    Hoist.arrays(target, step, places, tickets);
    for (int i = 0; i < count; i++) {
      tickets[i] = office.ticket(target[places[i]]);
      target[places[i]] = ~tickets[i] - first;
    }
    for (int e = 0; e < size; e++) {
      target[e] += first;
      step[e] = EntryCode.ofStep(step[e]);
    }
    sizes[number] = size;
    starts[number] = scratch.coder.write(read.start(), 0, read.rows() + 1);
    targets[number] = scratch.coder.write(target, 0, size);
    codes[number] = scratch.coder.write(step, 0, size);
    return count;
  }

  private void resolve(int page, Halo asked, int[] vertexOfSlot, Edges scratch) {
    scratch.makeRoom(sizes[page]);
    int[] target = scratch.target;
    scratch.coder.read(targets[page], 0, sizes[page], target, 0);
    int count = scratch.listFrom(Integer.MAX_VALUE, target, sizes[page]);
    int[] places = scratch.places;
    int[] tickets = scratch.tickets;
    Hoist.arrays(target, places, tickets, vertexOfSlot);
    for (int i = 0; i < count; i++) {
      tickets[i] = ~target[places[i]];
    }
    asked.toSlotsInPlace(tickets, 0, count);
    for (int i = 0; i < count; i++) {
      target[places[i]] = vertexOfSlot[tickets[i]];
    }
    targets[page] = scratch.coder.write(target, 0, sizes[page]);
  }

  /** By page, its {@link LabelRuns#starts}. */
  List<int[]> runs() {
    return List.of(runs);
  }

  long count() {
    return IntArrayList.wrap(sizes).intStream().asLongStream().sum();
  }

  /** Reads the edges of the owned vertices in {@code [from, to)}. */
  void read(int from, int to, Edges into) {
    into.size = 0;
    for (int first = from, end; first < to; first = end) {
      int page = rows.owner(first);
      end = Math.min(to, rows.first(page + 1));
      append(page, first - rows.first(page), end - first, into);
    }
  }

  private void append(int page, int firstRow, int count, Edges into) {
    int[] start = into.start;
    into.coder.read(starts[page], firstRow, firstRow + count + 1, start, 0);
    int at = into.size;
    into.size = Math.addExact(at, start[count] - start[0]);
    into.makeRoom(into.size);
    into.coder.read(targets[page], start[0], start[count], into.target, at);
    into.coder.read(codes[page], start[0], start[count], into.code, at);
    // Each row marks its first edge, and the marks run on: a loop for each row would be a guess.
    int[] source = into.source;
    Hoist.arrays(start, source);
    Arrays.fill(source, at, into.size, 0);
    for (int i = 0, vertex = pages.get(page).firstVertex() + firstRow; i < count; i++) {
      source[at + start[i] - start[0]] = vertex + i;
    }
    for (int e = at, vertex = 0, end = into.size; e < end; e++) {
      vertex = Math.max(vertex, source[e]);
      source[e] = vertex;
    }
  }
}
