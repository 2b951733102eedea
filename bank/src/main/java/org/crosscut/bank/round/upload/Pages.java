package org.crosscut.bank.round.upload;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.bank.round.names.RowMap;
import org.crosscut.base.Counts;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.WeightCode;
import org.crosscut.bsp.Partition;
import org.crosscut.graph.EdgeList;
import org.crosscut.protocol.wire.EdgeLayers;
import org.crosscut.protocol.wire.EdgePage;
import org.jspecify.annotations.Nullable;

/**
 * Turns kept edges into pages, over the team. Each edge travels to its page's rank as one sortable
 * number: its row within the page, its target and its weight's step.
 */
final class Pages {
  private static final int STEP_BITS = 16;
  private static final int ROW_SHIFT = STEP_BITS + Integer.SIZE;

  private final RowMap map;
  private final Partition coders;
  private final int[] seatOfSlot;

  /** Of this rank's pages. */
  private final List<List<byte[]>> layersOfPage;

  /** A page of early pairs is kept until its next layer, which then need not decode it. */
  private final @Nullable EdgePage[] early;

  /** Collective. */
  Pages(RowMap map) {
    this.map = map;
    this.coders = Partition.even(EdgePage.count(map.rows()), 1);
    this.seatOfSlot = IntStream.range(0, map.vertices()).map(map::seatOf).toArray();
    this.early = new EdgePage[coders.count(0)];
    this.layersOfPage = Stream.<List<byte[]>>generate(ArrayList::new).limit(early.length).toList();
  }

  /** The number of this rank's first page. */
  int first() {
    return coders.first(0);
  }

  List<List<byte[]>> layersOfPage() {
    return layersOfPage;
  }

  /**
   * Sends edges to their pages' ranks, and returns what {@link #addLayer} needs. Collective.
   *
   * @param edges between the share's slots; they are used up
   */
  long[][] route(List<EdgeList> edges) {
    return deal(edges, seatOfSlot, coders);
  }

  /**
   * Codes the next layer of this rank's {@code i}-th page. Unless the edges are early, they have
   * every pair of the earlier layers. Threads may code different pages at once.
   */
  byte[] addLayer(int i, long[][] routed, boolean isEarly) {
    EdgePage page = collect(routed, i, first() + i, map.rows());
    EdgeLayers coder = new EdgeLayers(first() + i, map.rows(), map.seats());
    int[] blockStarts = map.blockStarts();
    List<byte[]> layers = layersOfPage.get(i);
    EdgePage before = early[i];
    if (before == null) {
      layers.add(coder.encode(layers, page, blockStarts));
      early[i] = isEarly ? page : null;
    } else if (isEarly) {
      EdgePage added = EdgeLayers.added(before, page);
      layers.add(coder.encodePairs(added, blockStarts));
      early[i] = EdgeLayers.merged(before, added);
    } else {
      layers.add(coder.encode(before, page, blockStarts));
      early[i] = null;
    }
    return layers.getLast();
  }

  /** For each rank: where each of its pages begins, where the last one ends, and then the edges. */
  private static long[][] deal(List<EdgeList> lists, int[] seat, Partition coders) {
    int[][] next = new int[lists.size()][coders.total()];
    Parallel.forEach(lists.size(), i -> seatAndCount(lists.get(i), seat, next[i]));
    long[][] messages = new long[coders.ranks()][];
    long[][] messageOfPage = new long[coders.total()][];
    for (int rank = 0; rank < messages.length; rank++) {
      messages[rank] = emptyMessage(coders.first(rank), coders.count(rank), next);
      Arrays.fill(messageOfPage, coders.first(rank), coders.first(rank + 1), messages[rank]);
    }
    Parallel.forEach(lists.size(), i -> deal(lists.get(i), next[i], messageOfPage));
    return messages;
  }

  private static void deal(EdgeList edges, int[] cursor, long[][] messageOfPage) {
    for (int i = 0; i < edges.size(); i++) {
      int page = edges.from()[i] >>> EdgePage.ROW_BITS;
      messageOfPage[page][cursor[page]++] =
          (long) (edges.from()[i] % EdgePage.ROWS) << ROW_SHIFT
              | (long) edges.to()[i] << STEP_BITS
              | (char) WeightCode.step(edges.weight()[i]);
    }
  }

  /** Turns each edge to run from its lower seat to its higher. */
  private static void seatAndCount(EdgeList edges, int[] seat, int[] byPage) {
    for (int i = 0; i < edges.size(); i++) {
      int a = seat[edges.from()[i]];
      int b = seat[edges.to()[i]];
      edges.from()[i] = Math.min(a, b);
      edges.to()[i] = Math.max(a, b);
      byPage[Math.min(a, b) >>> EdgePage.ROW_BITS]++;
    }
  }

  /** Also turns the lists' counts for these pages into where their edges go. */
  private static long[] emptyMessage(int firstPage, int pages, int[][] byList) {
    long[] starts = new long[pages + 1];
    int end = starts.length;
    for (int i = 0; i < pages; i++) {
      starts[i] = end;
      end = Counts.toStartsInPlace(byList, firstPage + i, end);
    }
    starts[pages] = end;
    return Arrays.copyOf(starts, end);
  }

  /** The {@code page}-th that this rank codes, which is the {@code index}-th of the bank. */
  private static EdgePage collect(long[][] messages, int page, int index, int rows) {
    int firstRow = index * EdgePage.ROWS;
    int[] start = new int[Math.min(EdgePage.ROWS, rows - firstRow) + 1];
    List<Counts.Range> ranges =
        Arrays.stream(messages)
            .map(message -> new Counts.Range(message, (int) message[page], (int) message[page + 1]))
            .toList();
    long[] keys = Counts.sortByRow(ranges, ROW_SHIFT, start);
    int[] target = new int[keys.length];
    int[] step = new int[keys.length];
    int size = 0;
    for (int row = 1, e = 0; row < start.length; row++) {
      for (; e < start[row]; e++) {
        target[size] = (int) (keys[e] >>> STEP_BITS);
        step[size] = (short) keys[e];
        // An early pair may come from both its ends.
        size += e > 0 && keys[e] == keys[e - 1] ? 0 : 1;
      }
      start[row] = size;
    }
    return size == keys.length
        ? new EdgePage(firstRow, start, target, step)
        : new EdgePage(firstRow, start, Arrays.copyOf(target, size), Arrays.copyOf(step, size));
  }
}
