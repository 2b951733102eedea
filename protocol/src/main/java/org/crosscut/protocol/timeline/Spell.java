package org.crosscut.protocol.timeline;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** A stretch of time, in milliseconds. */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Spell(long from, long to) {
  /** Keeps a stage small, however often it is repeated. */
  public static final int MOST_A_STAGE = 8;

  public Spell shifted(long millis) {
    return new Spell(from + millis, to + millis);
  }

  /** Few spells that cover all of these, in order. The shortest gaps are closed first. */
  public static List<Spell> cover(Collection<Spell> spells) {
    List<Spell> apart = new ArrayList<>();
    for (Spell next : spells.stream().sorted(Comparator.comparingLong(Spell::from)).toList()) {
      apart.add(next);
      int last = apart.size() - 1;
      if (last > 0 && next.from <= apart.get(last - 1).to) join(apart, last);
    }
    while (apart.size() > MOST_A_STAGE) {
      int nearest = 1;
      for (int at = 2; at < apart.size(); at++) {
        if (gapBefore(apart, at) < gapBefore(apart, nearest)) nearest = at;
      }
      join(apart, nearest);
    }
    return List.copyOf(apart);
  }

  private static long gapBefore(List<Spell> spells, int at) {
    return spells.get(at).from - spells.get(at - 1).to;
  }

  private static void join(List<Spell> spells, int withEarlier) {
    Spell later = spells.remove(withEarlier);
    Spell earlier = spells.get(withEarlier - 1);
    spells.set(withEarlier - 1, new Spell(earlier.from, Math.max(earlier.to, later.to)));
  }
}
