package org.crosscut.hub.round;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Distinct;
import org.crosscut.hub.round.Listed.Edges;
import org.crosscut.hub.round.Tiling.Page;

/**
 * The near parts that have edges into one rank's rows. None of those edges crosses between ranks:
 * where a block does, the later rank reads the earlier one's last pages too. Pages are numbered
 * through all ranks here.
 */
final class NearParts {
  private final Layout layout;
  private final Uploaded uploaded;
  private final List<Page> pages;

  /** Ids by page. */
  private final Partition rows;

  /** By page, the id before which its near edges end, or zero if it has no near part. */
  private final int[] reach;

  /** By page, the furthest reach of it and all before it. */
  private final int[] reachSoFar;

  /** By page, how many of its parts come before the near one. */
  private final int[] partsBefore;

  private final int firstOwn;
  private final int endOwn;
  private final Map<Integer, byte[]> borrowed = new ConcurrentHashMap<>();

  /** Once all far parts have been read. Collective. */
  NearParts(Team team, Layout layout, Tiling tiling, Uploaded uploaded) {
    this.layout = layout;
    this.uploaded = uploaded;
    this.pages =
        IntStream.range(0, team.size()).mapToObj(tiling::pages).flatMap(List::stream).toList();
    this.rows =
        Partition.ofSizes(
            pages.isEmpty() ? new int[1] : pages.stream().mapToInt(Page::rows).toArray());
    this.reach = Collectives.allGather(team, uploaded.reach());
    this.partsBefore = Collectives.allGather(team, uploaded.partsBeforeNear());
    this.reachSoFar = reach.clone();
    for (int page = 1; page < reach.length; page++) {
      reachSoFar[page] = Math.max(reach[page], reachSoFar[page - 1]);
    }
    this.firstOwn = IntStream.range(0, team.rank()).map(rank -> tiling.pages(rank).size()).sum();
    this.endOwn = firstOwn + tiling.pages(team.rank()).size();
  }

  /** Adds all of other ranks' vertices that a near edge may lead to, which is not known yet. */
  void addNeighbours(Distinct neighbours) {
    if (firstOwn == endOwn) return;
    int first = rows.first(firstOwn);
    IntStream.range(rows.first(firstInto(first)), first).forEach(neighbours::add);
    IntStream.range(rows.first(endOwn), reachSoFar[endOwn - 1]).forEach(neighbours::add);
  }

  boolean isEmpty() {
    return firstOwn == endOwn || reachSoFar[endOwn - 1] <= rows.first(firstOwn);
  }

  /** The first page that may have an edge at this vertex. */
  int firstInto(int vertex) {
    int page = rows.owner(vertex);
    while (page > 0 && reachSoFar[page - 1] > vertex) page--;
    return page;
  }

  /** The first vertex from this one on that has no edge on an earlier one's page. */
  int beyondReach(int firstOfPage) {
    return Math.max(firstOfPage, reachSoFar[pageOf(firstOfPage) - 1]);
  }

  /** The id before which a page's near edges end. */
  int reach(int page) {
    return reach[page];
  }

  int pageOf(int vertex) {
    return rows.owner(vertex);
  }

  Page page(int number) {
    return pages.get(number);
  }

  /** Whether this rank's own parts with edges at these vertices have come. */
  boolean haveCome(int from, int to) {
    return uploaded.areWhole(Math.max(0, firstInto(from) - firstOwn), pageOf(to - 1) - firstOwn);
  }

  /** Waits for the other ranks' parts with edges at this vertex or a later one of this rank. */
  void borrow(int vertex, Parts parts) {
    int[] lacking =
        IntStream.range(firstInto(vertex), firstOwn)
            .filter(page -> reach[page] > vertex && !borrowed.containsKey(page))
            .toArray();
    if (lacking.length == 0) return;
    parts.fetch(
        IntStream.of(lacking)
            .mapToObj(page -> layout.after(layout.part(page(page)), partsBefore[page]))
            .toList(),
        (body, i) -> borrowed.put(lacking[i], body));
  }

  /** Reads a page's part, unless it can have no edge at this vertex or a later one. */
  boolean read(int number, int vertex, Edges into) {
    if (reach[number] <= vertex) return false;
    if (number >= firstOwn) {
      uploaded.readNear(number - firstOwn, into);
      return true;
    }
    // Its own rank checks it further.
    Page page = page(number);
    into.readNear(
        Objects.requireNonNull(borrowed.get(number)),
        layout.header(page.bank()).page(page.index()));
    if (page.firstOfBank() + into.reader.reach() != reach[number])
      throw Uploaded.disagreement(page);
    return true;
  }
}
