package org.crosscut.ledger;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;
import org.crosscut.ledger.store.BinMap;
import org.crosscut.ledger.store.SegmentRun;

/**
 * A worker's copy of the runs of one shard's pairs, or of its mirrors. It never changes. Neither do
 * segments, so a voter need only list those that it has, and send the runs that the copy lacks:
 *
 * <pre>
 * News = Envelope("crosscut.news", 2, BinMap (segment:u64 isSent:u8 [run:bytes])*)
 * </pre>
 *
 * <p>Every list is complete, so a copy that is old, or from another voter, costs only bytes.
 */
public final class ShardCopy {
  private static final String FORMAT = "crosscut.news";
  private static final int VERSION = 2;

  private final int partition;
  private final Long2ObjectMap<byte[]> runs = new Long2ObjectLinkedOpenHashMap<>();
  private BinMap bins = BinMap.NONE;

  /**
   * An empty one. A partition is a shard's number, plus {@link Snapshot#SHARDS} for its mirrors.
   */
  public ShardCopy(int partition) {
    this.partition = partition;
  }

  static LongPredicate isAmong(long[] segments) {
    return new LongOpenHashSet(segments)::contains;
  }

  static byte[] encodeNews(BinMap bins, List<SegmentRun> runs) {
    List<byte[]> parts = new ArrayList<>();
    parts.add(bins.write(new ByteWriter()).toArray());
    for (SegmentRun run : runs) {
      byte[] bytes = run.bytes();
      ByteWriter head = new ByteWriter().writeLong(run.segment()).writeBoolean(bytes != null);
      if (bytes == null) {
        parts.add(head.toArray());
      } else {
        parts.addAll(List.of(head.writeVarInt(bytes.length).toArray(), bytes));
      }
    }
    return Envelope.seal(FORMAT, VERSION, parts.toArray(byte[][]::new));
  }

  public int partition() {
    return partition;
  }

  /** What a voter must know to give this copy's news. */
  public long[] segments() {
    return runs.keySet().toLongArray();
  }

  public long bytes() {
    return runs.values().stream().mapToLong(run -> run.length).sum();
  }

  /** The copy of what the voter had when it gave the news. */
  public ShardCopy after(byte[] news) {
    ShardCopy next = new ShardCopy(partition);
    ByteReader in = Envelope.read(FORMAT, VERSION, news);
    next.bins = BinMap.read(in);
    while (in.remaining() > 0) {
      long segment = in.readLong();
      byte[] run = in.readBoolean() ? in.readBytes() : runs.get(segment);
      if (run == null) {
        throw new FormatException("the news leave out segment " + segment + ", which is not held");
      }
      next.runs.put(segment, run);
    }
    return next;
  }

  /** After a cut's news, as {@link Snapshot#shard} or {@link Snapshot#mirrors} gives it. */
  public byte[] encode() {
    return new Shard(partition % Snapshot.SHARDS, bins, List.copyOf(runs.values())).encode();
  }
}
