package org.crosscut.bank.flows;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.crosscut.base.Hashing;
import org.crosscut.protocol.wire.SymbolReader;
import org.crosscut.protocol.wire.SymbolWriter;

/**
 * The links with one peer, and their names. A name is a short hash of the two accounts and the day,
 * which only a bank that has the same payment can match.
 *
 * <pre>
 * Names = range count (gap tail){count}       the gap is from the last name's head, below the range
 * </pre>
 */
final class LinkNames {
  /** The first context that this class leaves to others. */
  static final int CONTEXTS = 3;

  // So one name in 100,000 or fewer fits a second link, and is dropped.
  private static final long HEADS_A_LINK = 16;
  private static final int TAIL_BITS = 13;

  /** The bits below are left for the check of a {@link Submission}. */
  private static final int TAIL_AT = 24;

  private static final int TAIL_MASK = (1 << TAIL_BITS) - 1;
  private static final int COUNT = 0;
  private static final int GAP = 1;
  private static final int TAIL = 2;
  private static final int NO_LINK = -1;
  private static final int TWO_LINKS = -2;

  private final Pool pool;
  private final Directory directory;
  private final IntArrayList links = new IntArrayList();

  LinkNames(Pool pool, Directory directory) {
    this.pool = pool;
    this.directory = directory;
  }

  /** A hash that both banks of a link between two compute alike. */
  static long identity(Pool pool, Directory directory, int link) {
    boolean isIncoming = pool.isIncoming(link);
    int payer = isIncoming ? pool.other(link) : directory.tag(pool.account(link));
    int payee = directory.tag(isIncoming ? pool.account(link) : pool.other(link));
    // Ids are unique only within a bank.
    int way = isIncoming == (pool.peer(link) < directory.bank()) ? 1 : 0;
    return identity(pool.date(link), way, payer, payee);
  }

  /** {@code way} is 1 if the payer's bank comes first in the round. Accounts are their tags. */
  static long identity(int date, int way, int payer, int payee) {
    return Hashing.mix(2L * date + way, payer, payee);
  }

  void add(int link) {
    links.add(link);
  }

  void clear() {
    links.clear();
    links.trim();
  }

  private long nameOf(int link, int range) {
    long identity = identity(pool, directory, link);
    return Math.unsignedMultiplyHigh(identity, range) << TAIL_BITS
        | identity >>> TAIL_AT & TAIL_MASK;
  }

  /** Names those that are in a set, and returns them in that order. */
  IntList write(SymbolWriter out, BitSet some) {
    int range = (int) Math.min(2 * Long.highestOneBit(HEADS_A_LINK * links.size()), 1 << 30);
    int[] named = some.isEmpty() ? new int[0] : links.intStream().filter(some::get).toArray();
    long[] names = new long[named.length];
    Arrays.setAll(names, i -> nameOf(named[i], range));
    int[] order = IntStream.range(0, named.length).toArray();
    LongArrays.radixSortIndirect(order, names, true);
    out.put(COUNT, range);
    out.put(COUNT, named.length);
    int lastHead = 0;
    for (int i = 0; i < order.length; i++) {
      int head = (int) (names[order[i]] >>> TAIL_BITS);
      out.put(GAP, head - lastHead);
      out.put(TAIL, (int) names[order[i]] & TAIL_MASK);
      lastHead = head;
      order[i] = named[order[i]];
    }
    return IntArrayList.wrap(order);
  }

  /** The link with each of the peer's names, or a negative number. */
  int[] read(SymbolReader in) {
    int range = in.get(COUNT);
    int[] found = new int[in.getCount(COUNT)];
    if (found.length == 0) return found;
    Arrays.fill(found, NO_LINK);
    // The names ascend and are spread evenly, so their first bits lead to within one or two.
    long[] names = new long[found.length + 1];
    names[found.length] = Long.MAX_VALUE;
    int shift =
        TAIL_BITS
            + Math.max(
                0,
                Integer.numberOfLeadingZeros(found.length)
                    - Integer.numberOfLeadingZeros(range)
                    - 1);
    int[] firstOf = new int[(int) ((long) range << TAIL_BITS >>> shift) + 2];
    long head = 0;
    for (int place = 0; place < found.length; place++) {
      head += in.getBelow(GAP, range - head);
      names[place] = head << TAIL_BITS | in.getBelow(TAIL, TAIL_MASK + 1);
      firstOf[(int) (names[place] >>> shift) + 1]++;
    }
    for (int i = 1; i < firstOf.length; i++) firstOf[i] += firstOf[i - 1];
    long[] own = new long[links.size()];
    for (int i = 0; i < own.length; i++) own[i] = nameOf(links.getInt(i), range);
    for (int i = 0; i < own.length; i++) {
      int place = firstOf[(int) (own[i] >>> shift)];
      while (names[place] < own[i]) place++;
      if (names[place] == own[i])
        found[place] = found[place] == NO_LINK ? links.getInt(i) : TWO_LINKS;
    }
    return found;
  }
}
