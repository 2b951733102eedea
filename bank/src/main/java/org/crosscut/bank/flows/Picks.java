package org.crosscut.bank.flows;

import java.util.BitSet;

/**
 * The links of one list that this bank finds best by its own halves: inner, outgoing and incoming.
 */
final class Picks {
  private Picks() {}

  static BitSet of(int list, Pool pool, Halves halves, Quotas quotas) {
    byte[] points = halves.byList()[list];
    Bar[] bars = new Bar[Pool.WAYS];
    for (int way = 0; way < bars.length; way++)
      bars[way] = new Bar(Halves.LEFT_OUT, Byte.MAX_VALUE);
    for (int link = 0; link < points.length; link++) bars[pool.way(link)].count(points[link]);
    for (int way = 0; way < bars.length; way++) {
      bars[way].set(way == 0 ? quotas.inner() : quotas.named(list));
    }
    long[] picked = new long[points.length / Long.SIZE + 1];
    for (int link = 0; link < points.length; link++) {
      if (points[link] != Halves.LEFT_OUT && bars[pool.way(link)].passes(points[link])) {
        picked[link / Long.SIZE] |= 1L << link;
      }
    }
    return BitSet.valueOf(picked);
  }
}
