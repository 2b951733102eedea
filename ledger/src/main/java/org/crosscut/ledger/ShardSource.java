package org.crosscut.ledger;

import java.util.ArrayList;
import java.util.List;
import org.crosscut.base.codec.ByteWriter;

/** The sums of a cut, at a voter or at a rank that calls one. */
public interface ShardSource {
  /** A call costs about as much as copying so many. */
  int FEW_BYTES = 1 << 18;

  /**
   * Answers a request that a {@link Shard} has made. It costs a voter only a copy.
   *
   * @param shard which it is about
   */
  byte[] answer(int shard, byte[] request);

  /** The bytes in the answer to a request for a piece. */
  default byte[] piece(int shard, byte[] request) {
    return Shard.bytesOf(answer(shard, request));
  }

  /** The first answer that a partition's {@link Shard} needs, and all of it if it is small. */
  default byte[] head(int partition) {
    return answer(partition % Snapshot.SHARDS, new ByteWriter().writeVarInt(partition).toArray());
  }

  /**
   * The heads of up to so many partitions in a row: at least one, and more while they are few
   * bytes.
   */
  default List<byte[]> heads(int first, int most) {
    List<byte[]> heads = new ArrayList<>();
    for (int bytes = 0; heads.size() < most && bytes < FEW_BYTES; bytes += heads.getLast().length) {
      heads.add(head(first + heads.size()));
    }
    return heads;
  }

  /** The owned pairs whose payer's number is {@code shard} modulo {@link Snapshot#SHARDS}. */
  default Shard shard(int shard) {
    return partition(Shards.partition(Shards.OWNED, shard));
  }

  /**
   * The mirrors whose payee's number is the same. They are a good guess at the peers' ghosts here,
   * and no more.
   */
  default Shard mirrors(int shard) {
    return partition(Shards.partition(Shards.MIRRORS, shard));
  }

  /** The totals with non-members of the same accounts. */
  default Shard outside(int shard) {
    return partition(Shards.partition(Shards.OUTSIDE, shard));
  }

  /** A source that gives the same one each time makes searches quick. */
  default Shard partition(int partition) {
    return new Shard(this, partition);
  }
}
