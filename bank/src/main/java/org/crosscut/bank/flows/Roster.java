package org.crosscut.bank.flows;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Who is in a watched flow. An account has several names, which come and go with its payments, and
 * stays the same member while it keeps any of them from one round to the next.
 *
 * @param members each account's first name
 * @param aliases its other names, each followed by the member
 */
@SuppressWarnings("ArrayRecordComponent")
record Roster(long[] members, long[] aliases) {
  static final Roster EMPTY = new Roster(new long[0], new long[0]);

  /** That of the accounts with these names. */
  Roster next(List<List<Long>> accounts) {
    Map<Long, Long> known = new HashMap<>();
    for (long member : members) known.put(member, member);
    for (int i = 0; i < aliases.length; i += 2) known.put(aliases[i], aliases[i + 1]);
    LongArrayList now = new LongArrayList();
    LongArrayList others = new LongArrayList();
    for (List<Long> names : accounts) {
      long member =
          Stream.concat(names.stream().map(known::get).filter(Objects::nonNull), names.stream())
              .filter(name -> !now.contains((long) name))
              .findFirst()
              // Another has taken its name along, where one node has become two.
              .orElse(~names.getFirst());
      now.add(member);
      for (long name : names) {
        if (name == member) continue;
        others.add(name);
        others.add(member);
      }
    }
    return new Roster(now.toLongArray(), others.toLongArray());
  }
}
