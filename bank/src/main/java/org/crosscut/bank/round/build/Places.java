package org.crosscut.bank.round.build;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.crosscut.base.Column;
import org.crosscut.base.Depot;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.Packed;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.ledger.Snapshot;

/**
 * Dictionary ids, renumbered shard by shard. Each rank then owns just the payers of the shards that
 * it reads, and no edge has to travel before the blocks are known.
 */
final class Places {
  private static final int GRAIN = 1 << 15;
  private static final int SLICES_A_BAND = 8;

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
   * As rank 0, sends the other ranks their places' values, a band of every shard at a time, and
   * returns its own. They can read their shards while those travel. A place with no account has
   * zero.
   *
   * @param valuesOfIds is asked for ascending ids, on several threads
   */
  long[] send(Function<int[], long[]> valuesOfIds, int sliceLength) {
    long[] own = new long[readers.count(0) * perShard];
    int bandRows = Math.ceilDiv(SLICES_A_BAND * sliceLength, Snapshot.SHARDS);
    for (int row = 0; row < perShard; row += bandRows) {
      byte[][] messages = band(valuesOfIds, row, Math.min(bandRows, perShard - row));
      for (int rank = 1; rank < team.size(); rank++) {
        if (readers.count(rank) > 0) {
          team.send(rank, messages[rank]);
        }
      }
      takeBand(messages[0], row, own);
    }
    return own;
  }

  /** As any other rank, what {@link #send} sent here. */
  long[] receive() {
    long[] own = new long[readers.count(team.rank()) * perShard];
    for (int row = 0; own.length > 0 && row < perShard; ) {
      row += takeBand(team.receive(0), row, own);
    }
    return own;
  }

  private byte[][] band(Function<int[], long[]> valuesOfIds, int firstRow, int rows) {
    byte[][] messages = new byte[team.size()][];
    Arrays.setAll(messages, rank -> new byte[readers.count(rank) * rows * Long.BYTES]);
    ByteBuffer[] ofShard = byShard(messages, rows * Long.BYTES);
    int first = firstRow * Snapshot.SHARDS;
    Parallel.forRange(
        Math.min(rows * Snapshot.SHARDS, accounts - first),
        GRAIN,
        (from, to) -> {
          long[] values = valuesOfIds.apply(IntStream.range(first + from, first + to).toArray());
          for (int i = from; i < to; i++) {
            ofShard[i % Snapshot.SHARDS].putLong(
                i / Snapshot.SHARDS * Long.BYTES, values[i - from]);
          }
        });
    return messages;
  }

  /** Returns the band's number of rows. */
  private int takeBand(byte[] message, int firstRow, long[] own) {
    LongBuffer values = ByteBuffer.wrap(message).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
    int shards = readers.count(team.rank());
    int rows = values.remaining() / Math.max(1, shards);
    for (int shard = 0; shard < shards; shard++) {
      values.get(own, shard * perShard + firstRow, rows);
    }
    return rows;
  }

  /** At rank 0 and by dictionary id, the values that all ranks give by owned place. Collective. */
  Column toRankZero(int[] owned, Depot depot) {
    byte[][] messages = Collectives.gather(team, Packed.of(owned));
    if (team.rank() != 0) {
      return Column.EMPTY;
    }
    ByteBuffer[] ofShard = byShard(messages, perShard * Integer.BYTES);
    return Column.of(
        depot,
        Indices.slices(accounts, GRAIN)
            .map(ids -> {
              int[] values = new int[ids.length];
              for (int i = 0; i < ids.length; i++) {
                int id = ids[i];
                values[i] =
                    ofShard[id % Snapshot.SHARDS].getInt(id / Snapshot.SHARDS * Integer.BYTES);
              }
              return values;
            }));
  }

  /** Each shard's part of its reader's message. */
  private ByteBuffer[] byShard(byte[][] messages, int shardBytes) {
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
