package org.crosscut.client.ingest;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.crosscut.base.Hashing;
import org.crosscut.client.ingest.Group.Member;
import org.crosscut.ledger.marks.Dates;

/**
 * The saved rows that may be some of a file's. A transfer may have recurred for years, so of those
 * on distant days only one is kept for each code that the file has too, and none if the code has
 * been seen to recur. No I/O.
 */
final class Candidates {
  private final Long2ObjectMap<List<Member>> byDigest = new Long2ObjectOpenHashMap<>();

  /** For each transfer of the file with each of its codes, the last saved row's day, or 0. */
  private final Long2IntMap lastDay = new Long2IntOpenHashMap();

  private final Long2ObjectMap<List<Member>> distant = new Long2ObjectOpenHashMap<>();
  private final LongSet recurring = new LongOpenHashSet();
  private final LongSet frequent = new LongOpenHashSet();

  void expect(long digest, Member row) {
    row.codes().forEach(code -> lastDay.put(Hashing.mix(digest, code), 0));
  }

  /** {@code isClose} says whether it may concern the file by its date. */
  void add(long digest, Member saved, boolean isClose) {
    int day = saved.day();
    boolean firstOfItsCode = false;
    for (int code : saved.codes().toArray()) {
      long key = Hashing.mix(digest, code);
      if (day != 0 && lastDay.containsKey(key)) {
        int before = lastDay.put(key, day);
        firstOfItsCode |= before == 0;
        if (before != 0 && before != day) {
          recurring.add(digest);
          boolean maySwap = saved.source.clues().getFirst().odd();
          if (Span.areNear(before, day)
              || (maySwap && Span.areNear(Dates.swapped(before), Dates.swapped(day)))) {
            frequent.add(digest);
          }
        }
      }
    }
    if (isClose || firstOfItsCode) {
      (isClose ? byDigest : distant).computeIfAbsent(digest, _ -> new ArrayList<>(1)).add(saved);
    }
  }

  /** Gives a transfer's, once. */
  List<Member> take(long digest) {
    List<Member> saved = Objects.requireNonNullElseGet(byDigest.remove(digest), ArrayList::new);
    if (!recurring.contains(digest)) {
      saved.addAll(distant.getOrDefault(digest, List.of()));
    }
    return saved;
  }

  /** Whether the transfer has been saved under one code on two days that are close. */
  boolean recurs(long digest) {
    return frequent.contains(digest);
  }
}
