package org.crosscut.bank.round.names;

import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Owners;
import org.crosscut.bsp.Partition;
import org.crosscut.protocol.wire.Roster;
import org.crosscut.protocol.wire.RosterPage;

/**
 * What the roster's pages need beside the seats, in under a byte for each paid account. So each
 * range codes only its own pages, and a survivor can code the others.
 */
final class RosterDraft {
  private final int rows;
  private final int blocks;
  private final Owners blockOfRow;

  /** By peer, where each page begins in its list, and then that list's length. */
  private final int[][] starts;

  /** By peer and page, its pseudonyms. */
  private final byte[][][] packed;

  /** {@code paid} has each peer's pseudonyms. */
  RosterDraft(int[] blockStarts, int[][] paid) {
    this.blocks = blockStarts.length - 1;
    this.rows = blockStarts[blocks];
    this.blockOfRow = new Owners(new Partition(blockStarts));
    int pages = RosterPage.count(rows);
    this.starts = new int[paid.length][pages + 1];
    this.packed = new byte[paid.length][pages][];
    Parallel.forEach(
        paid.length,
        peer -> {
          int[] start = starts[peer];
          for (int page = 0; page < pages; page++) {
            start[page + 1] = Indices.countBelow(paid[peer], first(page) + size(page));
            packed[peer][page] = PackedLists.RISING.pack(paid[peer], start[page], start[page + 1]);
          }
        });
  }

  private static int first(int page) {
    return page * RosterPage.PSEUDONYMS;
  }

  private int size(int page) {
    return Math.min(rows - first(page), RosterPage.PSEUDONYMS);
  }

  /** Pseudonyms are counted from the page's first, which changes no byte. */
  byte[] encode(int page, int[][] paidSlots, Seats seats) {
    int[] row = new int[size(page)];
    int[] block = new int[row.length];
    int[][] paid = new int[starts.length][];
    for (int peer = 0; peer < paid.length; peer++) {
      int from = starts[peer][page];
      int[] list = new int[starts[peer][page + 1] - from];
      PackedLists.RISING.unpack(packed[peer][page], list, 0, list.length);
      int[] its = seats.rowsOf(paidSlots[peer], from, from + list.length);
      for (int i = 0; i < list.length; i++) row[list[i] -= first(page)] = its[i];
      paid[peer] = list;
    }
    for (int i = 0; i < row.length; i++) block[i] = blockOfRow.of(row[i]);
    return RosterPage.encode(new Roster(blocks, block, paid), row, rows, 0, row.length);
  }

  interface Seats {
    int[] rowsOf(int[] slots, int from, int to);
  }
}
