package org.crosscut.bank.round;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import org.crosscut.graph.Collectives;
import org.crosscut.graph.Parallel;
import org.crosscut.graph.Partition;
import org.crosscut.graph.Team;
import org.crosscut.graph.codec.Packed;
import org.crosscut.ledger.Snapshot;

/**
 * Dictionary ids, renumbered shard by shard. Each rank then owns just the payers of the shards that
 * it reads, and no edge has to travel before the blocks are known.
 */
final class Places {
  private static final int GRAIN = 1 << 15;

  private final Team team;
  private final int accounts;
  private final Partition readers;
  private final int perShard;

  /** {@code accounts} is the dictionary's size. */
  Places(Team team, int accounts) {
    this.team = team;
    this.accounts = accounts;
    this.readers = Workers.deal(Snapshot.SHARDS, team);
    this.perShard = Math.ceilDiv(accounts, Snapshot.SHARDS);
  }

  /** The shards that each rank reads. */
  Partition readers() {
    return readers;
  }

  int perShard() {
    return perShard;
  }

  /** The places that each rank owns. The last of a shard may have no account. */
  Partition partition() {
    return new Partition(Arrays.stream(readers.starts()).map(s -> s * perShard).toArray());
  }

  int of(int id) {
    return id % Snapshot.SHARDS * perShard + id / Snapshot.SHARDS;
  }

  /**
   * As rank 0, sends the other ranks their places' values, and returns its own. They can read their
   * shards while those travel. A place with no account has zero.
   */
  long[] send(IntToLongFunction valueOfId) {
    Partition owners = partition();
    byte[][] messages = new byte[team.size()][];
    Arrays.setAll(messages, rank -> new byte[Math.multiplyExact(owners.count(rank), Long.BYTES)]);
    ByteBuffer[] ofShard = byShard(messages, Long.BYTES);
    Parallel.forRange(
        accounts,
        GRAIN,
        (from, to) -> {
          for (int id = from; id < to; id++) {
            ofShard[id % Snapshot.SHARDS].putLong(
                id / Snapshot.SHARDS * Long.BYTES, valueOfId.applyAsLong(id));
          }
        });
    for (int rank = 1; rank < team.size(); rank++) {
      team.send(rank, messages[rank]);
    }
    return Packed.longs(messages[0]);
  }

  /** As any other rank, what {@link #send} sent here. */
  long[] receive() {
    return Packed.longs(team.receive(0));
  }

  /** At rank 0 and by dictionary id, the values that all ranks give by owned place. Collective. */
  int[] toRankZero(int[] owned) {
    byte[][] messages = Collectives.gather(team, Packed.of(owned));
    if (team.rank() != 0) {
      return new int[0];
    }
    ByteBuffer[] ofShard = byShard(messages, Integer.BYTES);
    int[] byId = new int[accounts];
    Parallel.forRange(
        accounts,
        GRAIN,
        (from, to) -> {
          for (int id = from; id < to; id++) {
            byId[id] = ofShard[id % Snapshot.SHARDS].getInt(id / Snapshot.SHARDS * Integer.BYTES);
          }
        });
    return byId;
  }

  /** Each shard's part of its reader's message. */
  private ByteBuffer[] byShard(byte[][] messages, int valueBytes) {
    int shardBytes = perShard * valueBytes;
    ByteBuffer[] parts = new ByteBuffer[Snapshot.SHARDS];
    for (int shard = 0; shard < parts.length; shard++) {
      int rank = readers.owner(shard);
      parts[shard] =
          ByteBuffer.wrap(messages[rank])
              .slice((shard - readers.first(rank)) * shardBytes, shardBytes)
              .order(ByteOrder.LITTLE_ENDIAN);
    }
    return parts;
  }
}
