package org.crosscut.lab.generate;

import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import org.crosscut.base.Hashing;

/**
 * Communities of uneven size, as consecutive ranges of accounts, and each bank's communities as a
 * consecutive range of those. An account's activity follows from its place in its range, so drawing
 * one needs no table of accounts.
 */
final class Communities {
  private static final double SIZE_SPREAD = 0.5;

  /**
   * Activity has a Pareto tail of index 1.8: the account at place p has p^(-1/1.8). Summed, that is
   * p to this power.
   */
  private static final double CUMULATIVE_POWER = 1 - 1 / 1.8;

  /** Places start here, not at 0, which keeps the busiest account near its typical size. */
  private static final double FIRST_PLACE = 0.5;

  /** The draws of a community fall into so many equal ranges. */
  private static final int RANGES = 256;

  /** The ranges that may give an account that has moved. */
  private final BitSet moved = new BitSet();

  private final int[] start;
  private final double[] leastDraw;
  private final int[] home;

  /** The first community of each bank, and the count at the end. */
  private final int[] firstOfBank;

  /** The community of every 2^{@link #stride}th account. */
  private final int[] landmarks;

  private final int stride;
  private final int[] away;

  /** Half of the accounts that are away are here. Only a scattered community has a third bank. */
  private final int[] further;

  private final long seed;
  private final boolean scattered;

  /** Gives each bank a number of communities in proportion to its share. */
  Communities(int accounts, int count, double[] bankShares, long seed, boolean scattered) {
    this.seed = seed;
    this.scattered = scattered;
    SplittableRandom random = new SplittableRandom(seed);
    double[] sizes = new double[count];
    Arrays.setAll(sizes, _ -> StrictMath.exp(SIZE_SPREAD * random.nextGaussian()));
    start = apportion(accounts - count, sizes);
    Arrays.setAll(start, community -> start[community] + community);
    leastDraw = new double[count];
    Arrays.setAll(
        leastDraw,
        community ->
            StrictMath.pow(
                FIRST_PLACE / (size(community) + FIRST_PLACE), scattered ? 0.5 : CUMULATIVE_POWER));
    firstOfBank = apportion(count, bankShares);
    home = new int[count];
    for (int bank = 0; bank < bankShares.length; bank++) {
      Arrays.fill(home, firstOfBank[bank], firstOfBank[bank + 1], bank);
    }
    int banks = bankShares.length;
    away = new int[count];
    further = new int[count];
    for (int community = 0; community < count; community++) {
      int step = 1 + Math.floorMod(Hashing.mix(seed, community, 0), Math.max(1, banks - 1));
      away[community] = (home[community] + step) % banks;
      if (scattered) step = 1 + (step - 1 + banks / 2) % Math.max(1, banks - 1);
      further[community] = (home[community] + step) % banks;
    }
    stride = Integer.numberOfTrailingZeros(Integer.highestOneBit(accounts / count / 16 + 1));
    landmarks = new int[(accounts >> stride) + 1];
    for (int at = 0, community = 0; at < landmarks.length; at++) {
      while (community + 1 < count && start[community + 1] <= at << stride) community++;
      landmarks[at] = community;
    }
  }

  int count() {
    return home.length;
  }

  int of(int account) {
    if (account >= start[count()]) return Dataset.UNPLANTED;
    int community = landmarks[account >> stride];
    while (start[community + 1] <= account) community++;
    return community;
  }

  /** Notes that an account is no longer at one of its community's two {@link #banks}. */
  void move(int account) {
    int community = of(account);
    for (int range = 0; range < RANGES; range++) {
      if (member(community, (double) range / RANGES) <= account
          && account <= member(community, (range + 1.0) / RANGES)) {
        moved.set(bit(community, range));
      }
    }
  }

  /** False only if the sink does not need the bank of that draw's member. It misses no cache. */
  boolean mayConcern(Flow.Sink sink, int community, double draw, double awayShare) {
    return sink.needs(home[community])
        || moved.get(bit(community, (int) (draw * RANGES)))
        || ((sink.needs(away[community]) || sink.needs(further[community]))
            && sink.needs(bank(community, member(community, draw), awayShare)));
  }

  /** With very many communities, several share their bits. */
  private static int bit(int community, int range) {
    return (char) community * RANGES + range;
  }

  private int bank(int community, int account, double awayShare) {
    double draw = Hashing.unit(Hashing.mix(seed, account, 1));
    return (draw >= awayShare ? home : draw < awayShare / 2 ? further : away)[community];
  }

  /** Any account that its community keeps at this bank, or after a few tries any near it. */
  int anyAccountBeside(int account, double awayShare, SplittableRandom random) {
    int bank = bank(of(account), account, awayShare);
    int from = start[firstOfBank[bank]];
    int to = start[firstOfBank[bank + 1]];
    int found = account;
    for (int tries = 0; tries < 4 && from < to; tries++) {
      found = random.nextInt(from, to);
      if (bank(of(found), found, awayShare) == bank) break;
    }
    return found;
  }

  /** Each account's bank: its community's home, or for a share of them another of its banks. */
  byte[] banks(double awayShare, int roomForMore) {

    byte[] bankOf = new byte[start[count()] + roomForMore];
    for (int community = 0; community < count(); community++) {
      for (int account = start[community]; account < start[community + 1]; account++) {
        bankOf[account] = (byte) bank(community, account, awayShare);
      }
    }
    return bankOf;
  }

  /** A community, in proportion to size. */
  int any(SplittableRandom random) {
    return among(0, count(), random);
  }

  /** A community with the same home bank, in proportion to size. */
  int atSameBank(int community, SplittableRandom random) {
    return among(firstOfBank[home[community]], firstOfBank[home[community] + 1], random);
  }

  /** A community in the same family of {@code familySize} consecutive ones. */
  int inSameFamily(int community, int familySize, SplittableRandom random) {
    int first = community - community % familySize;
    return among(first, Math.min(count(), first + familySize), random);
  }

  /** A member, in proportion to activity. */
  int member(int community, SplittableRandom random) {
    return member(community, draw(community, random));
  }

  double draw(int community, SplittableRandom random) {
    return random.nextDouble(leastDraw[community], 1);
  }

  /** It never falls as the draw rises. */
  int member(int community, double draw) {
    // The inverse of the cumulative power is 2.25. Square roots are exact on every machine.
    double fraction = draw * draw * (scattered ? 1 : Math.sqrt(Math.sqrt(draw)));
    int place = (int) (fraction * (size(community) + FIRST_PLACE) - FIRST_PLACE);
    return start[community] + Math.clamp(place, 0, size(community) - 1);
  }

  /** Any account of the communities, whatever its activity. */
  int anyAccount(SplittableRandom random) {
    return random.nextInt(start[count()]);
  }

  /** One of the less active half of all accounts. */
  int quietAccount(SplittableRandom random) {
    int community = any(random);
    return start[community] + random.nextInt(size(community) / 2, size(community));
  }

  private int size(int community) {
    return start[community + 1] - start[community];
  }

  private int among(int first, int end, SplittableRandom random) {
    return of(random.nextInt(start[first], start[end]));
  }

  /** The offsets that cut {@code total} into parts in proportion to {@code shares}. */
  private static int[] apportion(int total, double[] shares) {
    double sum = Arrays.stream(shares).sum();
    int[] offsets = new int[shares.length + 1];
    double running = 0;
    for (int part = 0; part < shares.length; part++) {
      running += shares[part];
      offsets[part + 1] = (int) Math.round(total * running / sum);
    }
    return offsets;
  }
}
