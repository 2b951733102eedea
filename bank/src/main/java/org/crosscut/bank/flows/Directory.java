package org.crosscut.bank.flows;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.crosscut.bank.round.Voters;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.ledger.Books;
import org.crosscut.ledger.NamePage;
import org.crosscut.ledger.Snapshot;
import org.crosscut.protocol.RoundSpec;

/** Each account of the ledger's dictionary, by its number there: its bank, and a tag of its id. */
final class Directory {
  private static final int BANK_NUMBERS = 256;
  private static final int SHARD_BITS = Integer.numberOfTrailingZeros(Snapshot.SHARDS);
  private static final int WORD_BITS = Integer.numberOfTrailingZeros(Integer.SIZE);

  private final Voters voters;
  private final int bank;
  private final int size;
  private final int lines;
  private final byte[] bankNumbers;
  private final int[] places;
  private final int[] tags;

  private final int own;

  /**
   * For 32 cells, a bit for each that is this bank's, and above those the count of all earlier
   * ones.
   */
  private final long[] ownBits;

  Directory(RoundSpec spec, int bank, FlowBrief brief, Voters voters) {
    this.voters = voters;
    this.bank = bank;
    this.size = brief.accounts();
    this.lines = size / Snapshot.SHARDS + 1;
    this.bankNumbers = new byte[lines * Snapshot.SHARDS];
    this.tags = new int[bankNumbers.length];
    this.ownBits = new long[bankNumbers.length / Integer.SIZE];
    this.places = IntStream.range(0, BANK_NUMBERS).map(spec::placeOf).toArray();
    byte ownNumber = (byte) spec.numberOf(bank);
    Arrays.fill(bankNumbers, (byte) ~ownNumber);
    var _ = Parallel.mapWithWaits(NamePage.count(size), this::read);
    int count = 0;
    for (int word = 0; word < ownBits.length; word++) {
      int bits = 0;
      for (int bit = 0; bit < Integer.SIZE; bit++) {
        bits |=
            (1 - Math.min(1, (bankNumbers[word * Integer.SIZE + bit] ^ ownNumber) & 0xff)) << bit;
      }
      ownBits[word] = (long) count << Integer.SIZE | Integer.toUnsignedLong(bits);
      count += Integer.bitCount(bits);
    }
    this.own = count;
  }

  /** Its place in the tables. They go by shard, as the pairs and the links do. */
  private int cell(int account) {
    return (account & Snapshot.SHARDS - 1) * lines + (account >>> SHARD_BITS);
  }

  private int read(int number) {
    byte[] names = new byte[Snapshot.SHARDS * NamePage.MOST_BYTES];
    NamePage page = new NamePage(voters.namePage(number));
    int[] starts = new int[Snapshot.SHARDS + 1];
    // A line of all shards at a time.
    for (int first = 0; first < page.size(); first += Snapshot.SHARDS) {
      int count = Math.min(Snapshot.SHARDS, page.size() - first);
      page.read(first, count, names, starts);
      note(cell(number * NamePage.ACCOUNTS + first), count, names, starts);
    }
    return number;
  }

  private void note(int line, int count, byte[] names, int[] starts) {
    for (int shard = 0, cell = line; shard < count; shard++, cell += lines) {
      int from = starts[shard];
      if (from == starts[shard + 1]) continue;
      bankNumbers[cell] = names[from];
      tags[cell] = Books.payerTag(names, from + NamePage.NAME_FROM, starts[shard + 1]);
    }
  }

  /** By ascending number, those of the ids that are this bank's accounts. */
  SortedMap<Integer, String> find(List<String> ids) {
    IntSet wanted = new IntOpenHashSet();
    ids.stream()
        .map(id -> id.getBytes(UTF_8))
        .forEach(id -> wanted.add(Books.payerTag(id, 0, id.length)));
    SortedMap<Integer, String> found = new TreeMap<>(ids(ownWithTags(wanted)));
    found.values().retainAll(ids);
    return found;
  }

  BitSet ownWithTags(IntSet wanted) {
    BitSet accounts = new BitSet();
    IntStream.range(0, wanted.isEmpty() ? 0 : size)
        .filter(a -> wanted.contains(tag(a)) && slot(a) < own)
        .forEach(accounts::set);
    return accounts;
  }

  /** This bank's place in the round. */
  int bank() {
    return bank;
  }

  /** How many are this bank's. */
  int own() {
    return own;
  }

  /** Its bank's place in the round, or -1 if it has none. */
  int bankOf(int account) {
    return placeOf(Byte.toUnsignedInt(bankNumbers[cell(account)]));
  }

  int placeOf(int bankNumber) {
    return places[bankNumber];
  }

  /** Its place among this bank's own accounts. All others share the place after those. */
  int slot(int account) {
    int cell = cell(account);
    long word = ownBits[cell >>> WORD_BITS];
    return own + (ownBefore(cell, word) - own & -((int) word >>> cell & 1));
  }

  private static int ownBefore(int cell, long word) {
    return (int) (word >>> Integer.SIZE) + Integer.bitCount((int) word & ~(-1 << cell));
  }

  /** Replaces so many accounts by their slots. */
  void toSlots(int count, int[] accounts) {
    Hoist.arrays(accounts, ownBits);
    for (int i = 0; i < count; i++) accounts[i] = slot(accounts[i]);
  }

  /** Above every account's place in its shard. */
  int lines() {
    return lines;
  }

  /**
   * Leaves, of so many lines of a shard and their values, those that are this bank's, with slots
   * for lines. Returns how many they are.
   */
  int keepOwnInPlace(int shard, int count, int[] itsLines, long[] values) {
    long[] bits = ownBits;
    Hoist.arrays(itsLines, values, bits);
    int kept = 0;
    for (int i = 0, first = shard * lines; i < count; i++) {
      int cell = first + itsLines[i];
      long word = bits[cell >>> WORD_BITS];
      itsLines[kept] = ownBefore(cell, word);
      values[kept] = values[i];
      kept += (int) word >>> cell & 1;
    }
    return kept;
  }

  /** The same at every bank that knows the account, and all that a mirror keeps of its payer. */
  int tag(int account) {
    return tags[cell(account)];
  }

  /** Reads the ids of some accounts. */
  Map<Integer, String> ids(BitSet accounts) {
    Map<Integer, String> ids = new ConcurrentHashMap<>();
    int[] pages =
        accounts.stream().map(account -> account / NamePage.ACCOUNTS).distinct().toArray();
    Parallel.forEach(
        pages.length,
        i -> {
          NamePage page = new NamePage(voters.namePage(pages[i]));
          int first = pages[i] * NamePage.ACCOUNTS;
          for (int place : accounts.get(first, first + page.size()).stream().toArray()) {
            int length = page.read(place) - NamePage.NAME_FROM;
            ids.put(first + place, new String(page.bytes(), NamePage.NAME_FROM, length, UTF_8));
          }
        });
    return ids;
  }
}
