package org.crosscut.bank.round.names;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.crosscut.bank.round.Voters;
import org.crosscut.base.Parallel;
import org.crosscut.base.Pool;
import org.crosscut.graph.Tables;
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
          int count = 0;
          for (int[][] shard : shards) {
            for (int place : shard[peer]) isPaid[place >>> 6] |= 1L << place;
            count += shard[peer].length;
            shard[peer] = new int[0];
          }
          int[] places = new int[count];
          for (int word = 0, next = 0; word < isPaid.length; word++) {
            for (long bits = isPaid[word]; bits != 0; bits &= bits - 1) {
              places[next++] = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
            }
          }
          return places;
        });
  }

  /** How many ids the shards before this one have. */
  private int firstOf(int shard) {
    return accounts / Snapshot.SHARDS * shard + Math.min(accounts % Snapshot.SHARDS, shard);
  }

  /** By peer, the places of one shard. */
  private int[][] read(ShardReader reader, int shard, int[] placeOf) {
    IntArrayList[] lines =
        Stream.generate(IntArrayList::new).limit(spec.hub()).toArray(IntArrayList[]::new);
    int first = firstOf(shard);
    int[] placeOfNumber = Directory.placesOfNumbers(spec);
    reader.forEachMirrored(
        voters.mirrors(shard),
        (number, id) -> {
          if (placeOfNumber[number] >= 0)
            lines[placeOfNumber[number]].add(first + id / Snapshot.SHARDS);
        });
    return Stream.of(lines)
        .map(its -> Tables.select(placeOf, its.toIntArray()))
        .toArray(int[][]::new);
  }
}
