package org.crosscut.bank.flows;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.Stream;
import org.crosscut.base.Parallel;
import org.crosscut.ledger.Snapshot;

/**
 * The links of one list that this bank finds best by its own halves: inner, outgoing and incoming.
 */
final class Picks {

  private static final byte LEFT_OUT = Byte.MIN_VALUE;

  private Picks() {}

  static BitSet of(int list, Pool pool, Rarity rarity, Quotas quotas) {
    byte[] points = new byte[pool.limit()];
    Arrays.fill(points, LEFT_OUT);
    Parallel.forEach(
        Snapshot.SHARDS,
        shard -> {
          for (int link = pool.first(shard); link < pool.end(shard); link++) {
            if (rarity.admits(list, link)) {
              points[link] =
                  (byte) Math.clamp(rarity.points(list, link), LEFT_OUT + 1, Byte.MAX_VALUE);
            }
          }
        });

    Bar[] bars =
        Stream.generate(() -> new Bar(LEFT_OUT, Byte.MAX_VALUE)).limit(3).toArray(Bar[]::new);
    for (int link = 0; link < points.length; link++) {
      if (points[link] != LEFT_OUT) bars[way(pool, link)].count(points[link]);
    }
    for (int way = 0; way < bars.length; way++)
      bars[way].set(way == 0 ? quotas.inner() : quotas.named());
    BitSet picked = new BitSet(points.length);
    for (int link = 0; link < points.length; link++) {
      if (points[link] != LEFT_OUT && bars[way(pool, link)].passes(points[link])) picked.set(link);
    }
    return picked;
  }

  private static int way(Pool pool, int link) {
    return (pool.isInner(link) ? 0 : 1) + (pool.isIncoming(link) ? 1 : 0);
  }
}
