package org.crosscut.hub.round;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.bsp.Partition;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.wire.EdgePage;
import org.crosscut.protocol.wire.Topics;

/**
 * Which rank works on which rows. It follows from the banks' sizes alone, which come before any
 * upload, so a rank can fetch a part the moment that it arrives.
 *
 * <p>A vertex's id is its row, counted on through the banks in order. Each rank owns a range of
 * ids. A <em>strip</em> is the rows that one rank owns of one page, and is the unit of work from
 * decoding to coding labels.
 */
final class Tiling {
  /** From this size of team on, rank 0 owns no rows: it needs its heap for the coarse graph. */
  private static final int RANKS_THAT_SPARE_THE_FIRST = 16;

  /** Strips are numbered in the order of their ids. */
  record Strip(int bank, int firstRow, int rows, int firstVertex, int rank) {
    int page() {
      return firstRow / EdgePage.ROWS;
    }

    /** Its part of some values that are given for the rows of its page. */
    int[] of(int[] page) {
      return Arrays.copyOfRange(page, firstRow % EdgePage.ROWS, firstRow % EdgePage.ROWS + rows);
    }

    /** What its bank says of its page. */
    Courier.From said(String topic) {
      return new Courier.From(bank, Topics.piece(topic, page()));
    }
  }

  private final Partition banks;
  private final Partition vertices;
  private final List<Strip> strips = new ArrayList<>();
  private final int[] firstVertex;
  private final Partition stripsByRank;

  /** The strip of every {@link EdgePage#ROWS}-th id, from which any id's is a few steps on. */
  private final int[] landmarks;

  Tiling(int[] rowsOfBank, int ranks) {
    this.banks = Layout.ranges("accounts", Arrays.stream(rowsOfBank));
    this.vertices = deal(banks.total(), ranks);
    int[] stripStarts = new int[ranks + 1];
    for (int vertex = 0; vertex < banks.total(); vertex += strips.getLast().rows) {
      strips.add(stripFrom(vertex));
      stripStarts[strips.getLast().rank + 1]++;
    }
    Arrays.parallelPrefix(stripStarts, Integer::sum);
    this.stripsByRank = new Partition(stripStarts);
    this.firstVertex =
        IntStream.concat(strips.stream().mapToInt(Strip::firstVertex), IntStream.of(banks.total()))
            .toArray();
    this.landmarks = new int[EdgePage.count(banks.total())];
    Arrays.setAll(landmarks, i -> walk(i == 0 ? 0 : landmarks[i - 1], i * EdgePage.ROWS));
  }

  /** Even ranges of this many items, except that a large team's rank 0 gets none. */
  static Partition deal(int total, int ranks) {
    return Partition.evenFrom(firstWorker(ranks), total, ranks);
  }

  private static int firstWorker(int ranks) {
    return ranks < RANKS_THAT_SPARE_THE_FIRST ? 0 : 1;
  }

  private Strip stripFrom(int vertex) {
    int bank = banks.owner(vertex);
    int rank = vertices.owner(vertex);
    int row = vertex - banks.first(bank);
    int end = Math.min(banks.first(bank + 1), vertices.first(rank + 1));
    int rows = Math.min(end - vertex, EdgePage.ROWS - row % EdgePage.ROWS);
    return new Strip(bank, row, rows, vertex, rank);
  }

  /** Ids by bank. */
  Partition banks() {
    return banks;
  }

  /** Ids by rank. */
  Partition vertices() {
    return vertices;
  }

  /** Strips' numbers by rank. */
  Partition stripsByRank() {
    return stripsByRank;
  }

  List<Strip> strips() {
    return strips;
  }

  List<Strip> strips(int rank) {
    return strips.subList(stripsByRank.first(rank), stripsByRank.first(rank + 1));
  }

  /** The rows of the whole page that a strip is on. */
  int pageRows(Strip strip) {
    return Math.min(EdgePage.ROWS, banks.count(strip.bank) - strip.page() * EdgePage.ROWS);
  }

  int stripOf(int vertex) {
    return walk(landmarks[vertex >>> EdgePage.ROW_BITS], vertex);
  }

  int firstVertex(int strip) {
    return firstVertex[strip];
  }

  private int walk(int from, int vertex) {
    int strip = from;
    while (firstVertex[strip + 1] <= vertex) {
      strip++;
    }
    return strip;
  }

  /** The pages of a bank's roster that a rank reads. They go round the ranks, from the last. */
  int[] rosterPagesOf(int rank, int bank, int rosterPages) {
    int ranks = vertices.ranks();
    return IntStream.range(0, rosterPages)
        .filter(page ->
            rank == ranks - 1 - (page * banks.ranks() + bank) % (ranks - firstWorker(ranks)))
        .toArray();
  }

  /** The pages of a bank's edges that a rank reads. */
  int[] pagesOf(int rank, int bank) {
    return strips(rank).stream()
        .filter(strip -> strip.bank == bank)
        .mapToInt(Strip::page)
        .toArray();
  }
}
