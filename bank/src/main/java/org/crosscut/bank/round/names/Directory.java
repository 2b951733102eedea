package org.crosscut.bank.round.names;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.crosscut.bank.align.Aligner;
import org.crosscut.bank.align.Alignment;
import org.crosscut.bank.align.Greeting;
import org.crosscut.bank.align.KeyedHash;
import org.crosscut.bank.align.NameSource;
import org.crosscut.bank.align.Roll;
import org.crosscut.bank.round.Voters;
import org.crosscut.base.Aside;
import org.crosscut.base.Counts;
import org.crosscut.base.HashOrder;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Team;
import org.crosscut.ledger.NamePage;
import org.crosscut.ledger.Names;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;

/**
 * Every account of a bank's dictionary, hashed once under its own bank's key and sorted by that. It
 * needs no pair, holds no name, and takes 18 bytes an account. Every rank has all of it, since
 * hashing a name costs less than sending the hash.
 */
public final class Directory {
  /** So many are sorted at a time, within the cache. */
  private static final int ACCOUNTS_A_BIN = 1 << 14;

  private static final int GRAIN = 1 << 20;

  private final int bank;
  private final boolean speaks;
  private final List<Greeting> greetings;
  private final Courier courier;
  private final Voters voters;

  /** By permanent number, a bank's place in the round, or -1. */
  private final int[] placeOfNumber;

  // By id.
  private final short[] holder;
  private final long[] hash;
  private final int[] check;

  private final int[] first;
  private final int[] order;

  private Directory(
      RoundSpec spec,
      int bank,
      boolean speaks,
      List<Greeting> greetings,
      Courier courier,
      Voters voters,
      int accounts) {
    this.bank = bank;
    this.speaks = speaks;
    this.greetings = greetings;
    this.courier = courier;
    this.voters = voters;
    this.holder = new short[accounts];
    Arrays.fill(holder, (short) -1);
    this.hash = new long[accounts];
    this.check = new int[accounts];
    this.placeOfNumber = IntStream.range(0, 1 << Byte.SIZE).map(spec::placeOf).toArray();
    this.first = new int[greetings.size() + 1];
    KeyedHash[] hashers = greetings.stream().map(Greeting::hasher).toArray(KeyedHash[]::new);
    for (int[] counts : Parallel.map(NamePage.count(accounts), page -> hashPage(page, hashers))) {
      Arrays.setAll(first, place -> first[place] + counts[place]);
    }
    this.order = new int[Counts.toStartsInPlace(first)];
    sort();
  }

  /** Greets the peers, waits for their keys and reads the dictionary. It needs no other rank. */
  public static Directory read(
      Team team,
      RoundSpec spec,
      int bank,
      Greeting greeting,
      Courier courier,
      Voters voters,
      int accounts) {
    if (team.rank() == 0) greeting.send(courier, bank, spec.hub());
    List<Greeting> all = greeting.withPeers(courier, bank, spec.hub());
    return new Directory(spec, bank, team.rank() == 0, all, courier, voters, accounts);
  }

  /** The dictionary's size. */
  public int accounts() {
    return holder.length;
  }

  /** The place of the account's bank in the round, or -1. */
  public int holder(int id) {
    return holder[id];
  }

  /** Random bits that follow from the account's name, and not from how ids were given out. */
  public long hash(int id) {
    return hash[id];
  }

  /** The ids by bank, and then in the order of pseudonyms. Banks outside the round are left out. */
  public int[] order() {
    return order;
  }

  /** Where a bank begins in {@link #order}; for the number of banks, its length. */
  public int first(int place) {
    return first[place];
  }

  /**
   * Starts to agree the lists of ghosts with the peers. That work does not keep this directory.
   *
   * @param vertexOfId -1 for an account with no pair. The bank's own come first, block by block,
   *     and within a block as in {@link #order}. It must not change afterwards.
   * @param blockStarts each block's first vertex, and then the number of the bank's own
   */
  public Aside<RowMap> align(int[] vertexOfId, int[] blockStarts, Aligner.Outlook outlook) {
    BitSet hasVertex = Indices.setWhere(vertexOfId.length, id -> vertexOfId[id] >= 0);
    List<Roll> rolls = Parallel.map(greetings.size(), place -> roll(place, hasVertex));
    int[] own = rolls.get(bank).id();
    BitSet inShare = Indices.setWhere(own.length, place -> hasVertex.get(own[place]));
    NameSource names = new NameSource(accounts(), voters::namePage);
    Aligner aligner =
        new Aligner(courier, speaks, bank, greetings.get(bank).hasher(), rolls, names);
    MirroredPayees mirrored =
        new MirroredPayees(voters, placeOfNumber, greetings.size(), own, accounts());
    List<Long> cuts = greetings.stream().map(Greeting::cut).toList();
    return new Aside<>(
        "align",
        () ->
            seat(
                aligner,
                () -> aligner.run(inShare, mirrored::byPeer, outlook),
                cuts,
                vertexOfId,
                blockStarts));
  }

  private static RowMap seat(
      Aligner aligner,
      Supplier<Alignment> run,
      List<Long> cuts,
      int[] vertexOfId,
      int[] blockStarts) {
    try {
      Alignment agreed = run.get();
      int[][] ghosts = aligner.rolls().stream().map(Roll::id).toArray(int[][]::new);
      ghosts[aligner.bank()] = new int[0];
      aligner.rolls().clear();
      return new RowMap(cuts, aligner.names(), vertexOfId, blockStarts, agreed, ghosts);
    } catch (RuntimeException | Error e) {
      aligner.names().close();
      throw e;
    }
  }

  /** All of the bank's own accounts, or its ghosts at a peer. */
  private Roll roll(int place, BitSet hasVertex) {
    int[] ids = Arrays.copyOfRange(order, first[place], first[place + 1]);
    int size = 0;
    for (int id : ids) {
      if (place == bank || hasVertex.get(id)) ids[size++] = id;
    }
    return Roll.of(size == ids.length ? ids : Arrays.copyOf(ids, size), hash, check);
  }

  /** Returns how many of the page's accounts each bank holds. */
  private int[] hashPage(int page, KeyedHash[] hashers) {
    int[] counts = new int[first.length];
    int firstId = page * NamePage.ACCOUNTS;
    new NamePage(voters.namePage(page))
        .forEach((at, number, name, from, to) -> {
          int place = placeOfNumber[number];
          holder[firstId + at] = (short) place;
          if (place >= 0) {
            counts[place]++;
            hashers[place].hash(name, from, to, hash, check, firstId + at);
          }
        });
    return counts;
  }

  /** Deals each bank's ids into bins, which are equal ranges of the hash, and sorts each. */
  private void sort() {
    int[] ranges = new int[first.length];
    for (int place = 0; place < greetings.size(); place++) {
      ranges[place] = Math.ceilDiv(first[place + 1] - first[place], ACCOUNTS_A_BIN);
    }
    int[] firstBin = ranges.clone();
    int bins = Counts.toStartsInPlace(firstBin);
    int[][] next = new int[Math.ceilDiv(accounts(), GRAIN)][bins];
    Parallel.forRange(
        accounts(),
        GRAIN,
        (from, to) -> {
          int[] counts = next[from / GRAIN];
          for (int id = from; id < to; id++) {
            int place = holder[id];
            if (place >= 0) counts[firstBin[place] + Names.rangeOf(hash[id], ranges[place])]++;
          }
        });
    int[] starts = new int[bins + 1];
    for (int bin = 0; bin < bins; bin++)
      starts[bin + 1] = Counts.toStartsInPlace(next, bin, starts[bin]);
    Parallel.forRange(
        accounts(),
        GRAIN,
        (from, to) -> {
          int[] at = next[from / GRAIN];
          for (int id = from; id < to; id++) {
            int place = holder[id];
            if (place >= 0)
              order[at[firstBin[place] + Names.rangeOf(hash[id], ranges[place])]++] = id;
          }
        });
    Parallel.forEach(bins, bin -> sortBin(starts[bin], starts[bin + 1], ranges));
  }

  private void sortBin(int from, int to, int[] ranges) {
    if (from == to) return;
    int[] ids = Arrays.copyOfRange(order, from, to);
    int scale = ranges[holder[ids[0]]];
    long[] alongRange = new long[ids.length];
    for (int i = 0; i < ids.length; i++) alongRange[i] = hash[ids[i]] * scale;
    int[] sorted =
        HashOrder.sort(alongRange, (a, b) -> Integer.compare(check[ids[a]], check[ids[b]]));
    for (int i = 0; i < ids.length; i++) order[from + i] = ids[sorted[i]];
  }
}
