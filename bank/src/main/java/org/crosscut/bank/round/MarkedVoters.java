package org.crosscut.bank.round;

import static org.crosscut.ledger.Snapshot.SHARDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.crosscut.ledger.Shard;
import org.jspecify.annotations.Nullable;

/**
 * Gives a whole round the same {@link Shard}s, so that its searches use its readings' marks. Small
 * shards are fetched many at a time, since a small bank's calls cost more than all else it does.
 */
final class MarkedVoters implements Voters {
  private final Voters voters;
  private final Map<Integer, Shard> shards = new ConcurrentHashMap<>();
  private final Map<Integer, Ahead> ahead = new ConcurrentHashMap<>();

  MarkedVoters(Voters voters) {
    this.voters = voters;
  }

  @Override
  public Shard partition(int partition) {
    return shards.computeIfAbsent(partition, Voters.super::partition);
  }

  @Override
  public byte[] head(int partition) {
    Ahead ofKind = ahead.computeIfAbsent(partition / SHARDS, _ -> new Ahead());
    byte[] head = ofKind.take(partition);
    if (head == null) head = voters.head(partition);
    ofKind.areSmall = 2 * head.length < FEW_BYTES;
    return head;
  }

  /** The heads of one kind that have come before they were asked for. */
  private final class Ahead {
    private final Map<Integer, byte[]> heads = new HashMap<>();
    volatile boolean areSmall = true;

    synchronized byte @Nullable [] take(int partition) {
      if (areSmall && !heads.containsKey(partition)) {
        int end = partition + 1;
        while (end % SHARDS > 0 && !heads.containsKey(end)) end++;
        List<byte[]> some = voters.heads(partition, end - partition);
        for (int i = 0; i < some.size(); i++) heads.put(partition + i, some.get(i));
        areSmall = 2 * some.getFirst().length < FEW_BYTES;
      }
      return heads.remove(partition);
    }
  }

  @Override
  public byte[] answer(int shard, byte[] request) {
    return voters.answer(shard, request);
  }

  @Override
  public byte[] piece(int shard, byte[] request) {
    return voters.piece(shard, request);
  }

  @Override
  public byte[] tailSince(byte[] mark) {
    return voters.tailSince(mark);
  }

  @Override
  public byte[] namePage(int page) {
    return voters.namePage(page);
  }

  @Override
  public byte[] excerpt(String table, int part, int parts) {
    return voters.excerpt(table, part, parts);
  }

  @Override
  public byte[] file(String name) {
    return voters.file(name);
  }

  @Override
  public String store(int part, byte[] file) {
    return voters.store(part, file);
  }
}
