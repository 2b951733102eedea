package org.crosscut.bank.round.names;

import java.util.List;
import org.crosscut.bank.round.Voters;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.base.Pool;
import org.crosscut.ledger.ShardReader;
import org.crosscut.ledger.Snapshot;
import org.crosscut.protocol.RoundSpec;

/**
 * The accounts that each peer pays, going by the mirrors.
 *
 * @param own the ids of the bank's accounts, in the order of pseudonyms
 * @param accounts the dictionary's size
 */
@SuppressWarnings("ArrayRecordComponent")
record MirroredPayees(Voters voters, RoundSpec spec, int[] own, int accounts) {

  /** Their places in {@link #own}, ascending. */
  List<int[]> byPeer() {
    // By shard, so that reading one looks only into the cache.
    int[] placeOf = new int[firstOf(Snapshot.SHARDS)];
    Parallel.forRange(
        own.length,
        1 << 16,
        (from, to) -> {
          for (int place = from; place < to; place++) {
            placeOf[firstOf(own[place] % Snapshot.SHARDS) + own[place] / Snapshot.SHARDS] = place;
          }
        });
    Pool<ShardReader> readers = new Pool<>(ShardReader::new);
    List<int[][]> shards =
        Parallel.map(
            Snapshot.SHARDS, shard -> readers.lend(reader -> read(reader, shard, placeOf)));
    return Parallel.map(
        spec.hub(),
        peer -> {
          long[] isPaid = new long[Math.ceilDiv(own.length, Long.SIZE)];

          for (int[][] shard : shards) {
            for (int place : shard[peer]) isPaid[place >>> 6] |= 1L << place;

            shard[peer] = new int[0];
          }
          return Indices.of(isPaid);
        });
  }

  /** How many ids the shards before this one have. */
  private int firstOf(int shard) {
    return accounts / Snapshot.SHARDS * shard + Math.min(accounts % Snapshot.SHARDS, shard);
  }

  /** By peer, the places of one shard. */
  private int[][] read(ShardReader reader, int shard, int[] placeOf) {
    int first = firstOf(shard);
    int words = Math.ceilDiv(firstOf(shard + 1) - first, Long.SIZE);
    long[][] linesByNumber = new long[1 << Byte.SIZE][];
    reader.forEachMirrored(
        voters.mirrors(shard),
        (number, id) -> {
          if (linesByNumber[number] == null) linesByNumber[number] = new long[words];
          int line = id / Snapshot.SHARDS;
          linesByNumber[number][line >>> 6] |= 1L << line;
        });
    int[][] places = new int[spec.hub()][];
    for (int peer = 0; peer < places.length; peer++) {
      long[] lines = linesByNumber[spec.numberOf(peer)];
      int[] its = lines == null ? new int[0] : Indices.of(lines);
      for (int i = 0; i < its.length; i++) its[i] = placeOf[first + its[i]];
      places[peer] = its;
    }
    return places;
  }
}
