package org.crosscut.bank.flows;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import org.crosscut.base.Hashing;
import org.crosscut.base.Indices;
import org.crosscut.base.KeyOrder;
import org.crosscut.graph.Tables;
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
  private long[] identities = {};

  /** The chosen links' names, ascending. */
  private long[] chosen = {};

  private int ownRange;

  LinkNames(Pool pool, Directory directory) {
    this.pool = pool;
    this.directory = directory;
  }

  /**
   * For each link between two banks, a hash that both compute alike. In short loops the cache's
   * misses overlap.
   */
  static long[] identities(Pool pool, Directory directory, int[] links) {
    int[] near = new int[links.length];
    int[] far = new int[links.length];
    for (int i = 0; i < links.length; i++) near[i] = pool.account(links[i]);
    for (int i = 0; i < links.length; i++) {
      far[i] = pool.other(links[i]) & pool.way(links[i]) - 2 >> 31;
    }
    for (int i = 0; i < links.length; i++) near[i] = directory.tag(near[i]);
    for (int i = 0; i < links.length; i++) far[i] = directory.tag(far[i]);
    long[] identities = new long[links.length];
    for (int i = 0; i < links.length; i++) {
      int link = links[i];
      int isIncoming = pool.way(link) / 2;
      int payer = pool.other(link) & -isIncoming | near[i] & isIncoming - 1;
      int payee = near[i] & -isIncoming | far[i] & isIncoming - 1;
      // Ids are unique only within a bank.
      int way = 1 ^ isIncoming ^ pool.peer(link) - directory.bank() >>> 31;
      identities[i] = identity(pool.date(link), way, payer, payee);
    }
    return identities;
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
    identities = new long[0];
    chosen = identities;
  }

  private static long nameOf(long identity, int range) {
    return Math.unsignedMultiplyHigh(identity, range) << TAIL_BITS
        | identity >>> TAIL_AT & TAIL_MASK;
  }

  /** Names those that are in a set, and returns them in that order. It comes before all else. */
  int[] choose(BitSet some) {
    int[] all = links.toIntArray();
    identities = identities(pool, directory, all);
    ownRange = (int) Math.min(2 * Long.highestOneBit(HEADS_A_LINK * all.length), 1 << 30);
    int[] places = Indices.where(all.length, place -> some.get(all[place]));
    chosen = new long[places.length];
    for (int i = 0; i < places.length; i++) chosen[i] = nameOf(identities[places[i]], ownRange);
    return Tables.select(Tables.select(all, places), KeyOrder.sortInPlace(chosen));
  }

  void write(SymbolWriter out) {
    out.put(COUNT, ownRange);
    out.put(COUNT, chosen.length);
    int lastHead = 0;
    for (long name : chosen) {
      int head = (int) (name >>> TAIL_BITS);
      out.put(GAP, head - lastHead);
      out.put(TAIL, (int) name & TAIL_MASK);
      lastHead = head;
    }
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
    for (int i = 0; i < own.length; i++) own[i] = nameOf(identities[i], range);
    int[] firsts = new int[own.length];
    for (int i = 0; i < own.length; i++) firsts[i] = firstOf[(int) (own[i] >>> shift)];
    for (int i = 0; i < own.length; i++) {
      int place = firsts[i];
      while (names[place] < own[i]) place++;
      if (names[place] == own[i])
        found[place] = found[place] == NO_LINK ? links.getInt(i) : TWO_LINKS;
    }
    return found;
  }
}
