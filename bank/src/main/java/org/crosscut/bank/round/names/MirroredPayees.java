package org.crosscut.bank.round.names;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.crosscut.bank.round.Voters;
import org.crosscut.base.Parallel;
import org.crosscut.base.Pool;
import org.crosscut.ledger.ShardReader;
import org.crosscut.ledger.Snapshot;

/**
 * The accounts that each peer pays, going by the mirrors.
 *
 * @param own the ids of the bank's accounts, in the order of pseudonyms
 * @param accounts the dictionary's size
 */
@SuppressWarnings("ArrayRecordComponent")
record MirroredPayees(Voters voters, int[] placeOfNumber, int banks, int[] own, int accounts) {

  /** Their places in {@link #own}, ascending. */
  List<int[]> byPeer() {
    int[] placeOfId = new int[accounts];
    for (int place = 0; place < own.length; place++) placeOfId[own[place]] = place;
    Pool<ShardReader> readers = new Pool<>(ShardReader::new);
    List<int[][]> shards =
        Parallel.map(Snapshot.SHARDS, shard -> readers.lend(reader -> read(reader, shard)));
    return Parallel.map(
        banks,
        peer -> {
          long[] isPaid = new long[Math.ceilDiv(own.length, Long.SIZE)];
          int count = 0;
          for (int[][] shard : shards) {
            for (int id : shard[peer]) isPaid[placeOfId[id] >>> 6] |= 1L << placeOfId[id];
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

  /** By peer, the ids in one shard. */
  private int[][] read(ShardReader reader, int shard) {
    IntArrayList[] ids =
        Stream.generate(IntArrayList::new).limit(banks).toArray(IntArrayList[]::new);
    reader.forEachMirrored(
        voters.mirrors(shard),
        (number, id) -> {
          if (placeOfNumber[number] >= 0) ids[placeOfNumber[number]].add(id);
        });
    return Stream.of(ids).map(IntArrayList::toIntArray).toArray(int[][]::new);
  }
}
