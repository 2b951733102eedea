package org.crosscut.bank.node;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.crosscut.bank.groups.GroupTable;
import org.crosscut.bank.groups.GroupTable.Member;
import org.crosscut.protocol.groups.GroupList;

/**
 * Where a bank's accounts stand in one clustering's groups. It is made by one scan that reads no
 * names, and then learns just the accounts that it is asked about.
 */
final class GroupRoll {
  static final int NONE = -1;

  private static final int MOST_RECENT = 64;

  /** Each listed group's number above its index, ascending. */
  private final long[] indexes;

  private final short[] ownAccounts;
  private final Map<Long, Integer> groupsByMark = new HashMap<>();

  /** Each takes a scan, and a page that is open asks again every few seconds. */
  private final SequencedMap<Integer, List<Member>> recent = new LinkedHashMap<>(16, 1, true);

  GroupRoll(GroupList list, GroupTable table) {
    BitSet listed = new BitSet();
    indexes = new long[list.size()];
    for (int index = 0; index < indexes.length; index++) {
      int number = list.get(index).number();
      listed.set(number);
      indexes[index] = (long) number << Integer.SIZE | index;
    }
    Arrays.sort(indexes);
    ownAccounts = new short[indexes.length];
    table.forEachNumber(number -> {
      if (listed.get(number)) ownAccounts[indexOf(number)]++;
    });
  }

  /** In the list, or {@link #NONE}. */
  int indexOf(int number) {
    int found = Arrays.binarySearch(indexes, (long) number << Integer.SIZE);
    int at = found < 0 ? -found - 1 : found;
    return at < indexes.length && indexes[at] >> Integer.SIZE == number ? (int) indexes[at] : NONE;
  }

  int ownAccounts(int index) {
    return ownAccounts[index];
  }

  /** A group's own members, which {@code search} finds unless they were asked for lately. */
  List<Member> membersOf(int number, Supplier<List<Member>> search) {
    synchronized (recent) {
      List<Member> known = recent.get(number);
      if (known != null) return known;
    }
    List<Member> found = search.get();
    synchronized (recent) {
      recent.put(number, found);
      if (recent.size() > MOST_RECENT) recent.pollFirstEntry();
    }
    return found;
  }

  /** Has {@code search} find those marks that were never asked about. */
  synchronized void learn(LongStream marks, Function<long[], Map<Long, Integer>> search) {
    long[] unknown = marks.filter(mark -> !groupsByMark.containsKey(mark)).toArray();
    if (unknown.length == 0) return;
    Map<Long, Integer> found = search.apply(unknown);
    for (long mark : unknown) groupsByMark.put(mark, found.getOrDefault(mark, NONE));
  }

  /** The number of the group of an account that it has learned, or {@link #NONE}. */
  synchronized int groupOf(long mark) {
    return groupsByMark.getOrDefault(mark, NONE);
  }
}
