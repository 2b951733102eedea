package org.crosscut.hub.round;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.crosscut.bsp.Partition;
import org.crosscut.protocol.wire.Announcement;
import org.crosscut.protocol.wire.EdgePage;
import org.crosscut.protocol.wire.PageBundles;

/**
 * Which rank works on which rows. It follows from the banks' sizes alone, which come before any
 * upload, so a rank can fetch a part the moment that it arrives.
 *
 * <p>A vertex's id is its row, counted on through the banks in order. Each rank owns a range of
 * whole pages, with about its share of the entries.
 */
final class Tiling {
  /** From this size of team on, rank 0 owns no rows: it needs its heap for the coarse graph. */
  private static final int RANKS_THAT_SPARE_THE_FIRST = 16;

  /** In rows. Fitted to uneven banks, with a far entry as two near ones. */
  private static final double WORK_A_GHOST = 0.15;

  /** The rows of one of a bank's {@link EdgePage}s. */
  record Page(int bank, int index, int firstVertex, int rows) {
    int firstOfBank() {
      return firstVertex - index * EdgePage.ROWS;
    }

    PageBundles.Place place() {
      return new PageBundles.Place(bank, index);
    }
  }

  private final Partition banks;
  private final Partition streams;
  private final Partition even;
  private final Partition vertices;
  private final List<List<Page>> pages = new ArrayList<>();

  /** For banks that each send their pages in order. */
  Tiling(int[] rowsOfBank, int ranks) {
    this(rowsOfBank, new long[rowsOfBank.length], new int[rowsOfBank.length], ranks);
  }

  /**
   * @param crossing by bank, its ghosts and those that others have of its accounts
   * @param secondStream by bank, as in its {@link Announcement}
   */
  Tiling(int[] rowsOfBank, long[] crossing, int[] secondStream, int ranks) {
    this.banks = Layout.ranges("accounts", Arrays.stream(rowsOfBank));
    int[] sizes = new int[2 * rowsOfBank.length];
    for (int bank = 0; bank < rowsOfBank.length; bank++) {
      sizes[2 * bank] = (int) Math.min(rowsOfBank[bank], (long) secondStream[bank] * EdgePage.ROWS);
      sizes[2 * bank + 1] = rowsOfBank[bank] - sizes[2 * bank];
    }
    this.streams = Partition.ofSizes(sizes);
    this.even = byWork(banks, crossing, ranks);
    int[] owned = new int[ranks];
    while (pages.size() < ranks) {
      pages.add(new ArrayList<>());
    }
    for (int bank = 0; bank < rowsOfBank.length; bank++) {
      for (int index = 0; index < EdgePage.count(rowsOfBank[bank]); index++) {
        int first = banks.first(bank) + index * EdgePage.ROWS;
        int rows = Math.min(EdgePage.ROWS, banks.first(bank + 1) - first);
        int rank = even.owner(first + rows / 2);
        pages.get(rank).add(new Page(bank, index, first, rows));
        owned[rank] += rows;
      }
    }
    this.vertices = Partition.ofSizes(owned);
  }

  /** Ranges of about equal work, if a bank's is spread evenly over its rows. */
  private static Partition byWork(Partition banks, long[] crossing, int ranks) {
    double[] before = new double[crossing.length + 1];
    for (int bank = 0; bank < crossing.length; bank++) {
      before[bank + 1] =
          before[bank]
              + banks.count(bank)
              + (banks.count(bank) == 0 ? 0 : WORK_A_GHOST * crossing[bank]);
    }
    int[] starts = new int[ranks + 1];
    for (int worker = 1, bank = 0; worker < workers(ranks) && banks.total() > 0; worker++) {
      double due = before[crossing.length] * worker / workers(ranks);
      while (before[bank + 1] <= due) bank++;
      double share = (due - before[bank]) / (before[bank + 1] - before[bank]);
      starts[ranks - workers(ranks) + worker] =
          banks.first(bank) + (int) (share * banks.count(bank));
    }
    starts[ranks] = banks.total();
    return new Partition(starts);
  }

  /** How many of a team's ranks own rows. */
  static int workers(int ranks) {
    return ranks < RANKS_THAT_SPARE_THE_FIRST ? ranks : ranks - 1;
  }

  /** Ids by bank. */
  Partition banks() {
    return banks;
  }

  /** Ids by the machine that sends their pages, in order, beside all others. */
  Partition streams() {
    return streams;
  }

  /** When the pages of one vertex's stream are due up to another, from 0 to before 1. */
  double turn(int from, int to) {
    int stream = streams.owner(from);
    return (Math.min(to - streams.first(stream), streams.count(stream)) - 1.0)
        / streams.count(stream);
  }

  /**
   * Cuts a rank's owned vertices, from 0 to their number, where a stream begins.
   *
   * @param later may move such a cut on
   */
  int[] stretches(int rank, IntUnaryOperator later) {
    int owned = vertices.count(rank);
    IntStream inner =
        IntStream.of(streams.starts())
            .map(id -> id - vertices.first(rank))
            .filter(v -> v > 0 && v < owned)
            .map(later)
            .filter(v -> v < owned)
            .distinct();
    return IntStream.concat(IntStream.of(0, owned), inner).sorted().toArray();
  }

  /** Ids by rank. */
  Partition vertices() {
    return vertices;
  }

  /** In the order of their ids. */
  List<Page> pages(int rank) {
    return pages.get(rank);
  }

  /** The banks of its rows, ascending. */
  int[] banksOf(int rank) {
    return pages(rank).stream().mapToInt(Page::bank).distinct().toArray();
  }

  /** The rank that reads a page of a roster. It ascends with the bank, and then with the page. */
  int readerOfRoster(int bank, int page, int rosterPages) {
    return even.owner(banks.first(bank) + (int) ((long) banks.count(bank) * page / rosterPages));
  }
}
