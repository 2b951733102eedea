package org.crosscut.lab.bench;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.crosscut.base.Hashing;
import org.crosscut.base.Refusal;
import org.crosscut.bsp.Partition;
import org.crosscut.protocol.wire.EdgePage;
import org.crosscut.protocol.wire.Roster;
import org.crosscut.protocol.wire.RosterPage;
import org.crosscut.protocol.wire.UploadHeader;

/**
 * Nine banks' samples of a payments graph, of which any page can be made without the others. They
 * have a real round's numbers of edges and ghosts, and its locality. But activity is even, no
 * account is a processor, and a ring stays at one bank.
 *
 * <p>Each bank's rows are cut alike into <em>units</em>. A community has a block of several at its
 * home, and one at another bank, among the last. A peer pays every sixth row of each unit.
 *
 * <p>In a <em>month</em> each community has a block at every bank, so 85% of the pairs cross. A
 * peer pays every other row, two merchants have a ninth of all accounts each, and there are no
 * rings.
 */
final class MadeUpSample {
  static final int BANKS = 9;

  private static final int FEWEST_UNITS = 8;
  private static final int MOST_UNITS = 30;
  private static final int FEWEST_IN_UNIT = 12;
  private static final int IN_RING = 8;

  // A row's mean number of neighbours.
  private static final double IN_COMMUNITY = 7.0;
  private static final double IN_BANK = 1.2;

  // The mean number of ghosts that it pays: anywhere, and in its community if it is away from home.
  private static final double STRAY = 1.0;
  private static final double HOMEWARD = 4;

  private static final int USUAL_STEP = 32;
  private static final int RING_STEP = 64;

  private static final double MERCHANT_SHARE = 0.25;

  private final long seed;
  private final boolean isMonth;
  private final int period;

  /** Units by block. Block b is a community's home, and block b + homes another's outpost. */
  private final Partition blocks;

  private final int homes;
  private final int rings;
  private final int unit;
  private final int rows;

  MadeUpSample(int accounts, int k, boolean isMonth, long seed) {
    this.seed = seed;
    this.isMonth = isMonth;
    this.period = isMonth ? 2 : 6;
    this.homes = isMonth ? k : k / (BANKS + 1);
    this.rings = isMonth ? 0 : k - homes * BANKS;
    SplittableRandom random = new SplittableRandom(seed);
    int[] units = new int[Math.max(1, isMonth ? homes : 2 * homes)];
    Arrays.setAll(units, b -> b < homes ? random.nextInt(FEWEST_UNITS, MOST_UNITS + 1) : 1);
    this.blocks = Partition.ofSizes(units);
    this.unit = period * Math.round((float) accounts / BANKS / blocks.total() / period);
    this.rows = unit * blocks.total();
    if (homes < 2 || unit < FEWEST_IN_UNIT) {
      throw new Refusal("the hub's benchmark needs a k of 20 or more, and 250 accounts a cluster");
    }
  }

  /** Of each bank. */
  int rows() {
    return rows;
  }

  /** Of all banks. */
  long ghosts() {
    return BANKS * (BANKS - 1L) * (rows / period);
  }

  int[] blockStarts() {
    return IntStream.of(blocks.starts()).map(units -> units * unit).toArray();
  }

  UploadHeader header(int bank, Map<String, Double> errors) {
    List<UploadHeader.Peer> peers = new ArrayList<>();
    for (int peer = 0; peer < BANKS; peer++) {
      int ghosts = peer == bank ? 0 : rows / period;
      peers.add(new UploadHeader.Peer(1, ghosts, ghosts));
    }
    return new UploadHeader(rows, peers, errors);
  }

  /** How many banks further on a home's outpost is. */
  private static int distance(int home) {
    return 1 + home % (BANKS - 1);
  }

  /** The planted cluster. */
  int label(int bank, int row) {
    int block = blocks.owner(row / unit);
    if (isMonth) return block;
    if (block >= homes) {
      return (block - homes) * BANKS + Math.floorMod(bank - distance(block - homes), BANKS);
    }
    int community = block * BANKS + bank;
    return row < ringEnd(bank, block) ? homes * BANKS + community : community;
  }

  private int ringEnd(int bank, int home) {
    return home * BANKS + bank < rings ? blocks.first(home) * unit + IN_RING : 0;
  }

  /** Pseudonyms go round the units, from another one each time. */
  private int turn(int place) {
    return Math.floorMod(Hashing.mix(seed, place), blocks.total());
  }

  byte[] roster(int bank, int page) {
    int first = page * RosterPage.PSEUDONYMS;
    int[] row = new int[Math.min(RosterPage.PSEUDONYMS, rows - first)];
    int[] block = new int[row.length];
    List<IntArrayList> paid = IntStream.range(0, BANKS).mapToObj(_ -> new IntArrayList()).toList();
    for (int i = 0; i < row.length; i++) {
      int place = (first + i) / blocks.total();
      int itsUnit = Math.floorMod(first + i - turn(place), blocks.total());
      row[i] = itsUnit * unit + place;
      block[i] = itsUnit;
      for (int peer = place % period; peer < BANKS; peer += period) {
        if (peer != bank) paid.get(peer).add(i);
      }
    }
    int[][] paidBy = paid.stream().map(IntArrayList::toIntArray).toArray(int[][]::new);
    return RosterPage.encode(new Roster(blocks.total(), block, paidBy), row, rows, 0, row.length);
  }

  /** The target of a random ghost in some units of a peer. */
  private int ghost(int bank, int peer, int firstUnit, int endUnit, SplittableRandom random) {
    return ghost(bank, peer, random.nextInt(unit / period), random.nextInt(firstUnit, endUnit));
  }

  private int ghost(int bank, int peer, int lap, int itsUnit) {
    int seat = (itsUnit + turn(lap * period + bank % period)) % blocks.total();
    return rows + (peer > bank ? peer - 1 : peer) * (rows / period) + lap * blocks.total() + seat;
  }

  EdgePage page(int bank, int index) {
    SplittableRandom random = new SplittableRandom(Hashing.mix(seed, bank, index));
    int first = index * EdgePage.ROWS;
    int[] start = new int[Math.min(EdgePage.ROWS, rows - first) + 1];
    IntArrayList target = new IntArrayList(6 * start.length);
    IntArrayList step = new IntArrayList(6 * start.length);
    IntArrayList drawn = new IntArrayList();
    for (int i = 0, block = 0; i + 1 < start.length; i++) {
      block = blocks.owner((first + i) / unit, block);
      int ringEnd = block < homes ? ringEnd(bank, block) : 0;
      drawn.clear();
      for (int member = first + i + 1; member < ringEnd; member++) drawn.add(member);
      draw(bank, block, first + i, random, drawn);
      int[] ends = drawn.elements();
      Arrays.sort(ends, 0, drawn.size());
      for (int e = 0; e < drawn.size(); e++) {
        if (e == 0 || ends[e] != ends[e - 1]) {
          target.add(ends[e]);
          int spread = Long.bitCount(random.nextLong()) - Integer.SIZE;
          step.add(ends[e] < ringEnd ? RING_STEP : USUAL_STEP + spread);
        }
      }
      start[i + 1] = target.size();
    }
    return new EdgePage(first, start, target.toIntArray(), step.toIntArray());
  }

  private void draw(int bank, int block, int row, SplittableRandom random, IntArrayList into) {
    int home = block % homes;
    double stays = isMonth ? 1.0 / BANKS : 1;
    if (block == home) {
      int end = blocks.first(block + 1) * unit;
      double later = (end - row - 1.0) / (blocks.count(block) * unit);
      for (int n = about(stays * IN_COMMUNITY * later, random); n > 0; n--) {
        into.add(random.nextInt(row + 1, end));
      }
    }
    if (isMonth) {
      for (int n = about((1 - stays) * IN_COMMUNITY / 2, random); n > 0; n--) {
        int peer = (bank + random.nextInt(1, BANKS)) % BANKS;
        into.add(ghost(bank, peer, blocks.first(block), blocks.first(block + 1), random));
      }
      if (bank > 0 && random.nextDouble() < MERCHANT_SHARE) into.add(ghost(bank, 0, 0, 0));
    } else {
      int partner = Math.floorMod(bank + (block == home ? 1 : -1) * distance(home), BANKS);
      int there = block == home ? home + homes : home;
      for (int n = about(HOMEWARD / blocks.count(block), random); n > 0; n--) {
        into.add(ghost(bank, partner, blocks.first(there), blocks.first(there + 1), random));
      }
    }
    for (int n = about(Math.sqrt(stays) * IN_BANK * (rows - row - 1) / rows, random); n > 0; n--) {
      into.add(random.nextInt(row + 1, rows));
    }
    for (int n = about(STRAY, random); n > 0; n--) {
      into.add(ghost(bank, (bank + random.nextInt(1, BANKS)) % BANKS, 0, blocks.total(), random));
    }
  }

  private static int about(double mean, SplittableRandom random) {
    return (int) (mean + random.nextDouble());
  }
}
