package org.crosscut.ledger;

/** The sums of a cut, at a voter or at a rank that calls one. */
public interface ShardSource {
  /**
   * Answers a request that a {@link Shard} has made. It costs a voter only a copy.
   *
   * @param shard which it is about
   */
  byte[] answer(int shard, byte[] request);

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
