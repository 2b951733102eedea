package org.crosscut.bank.round;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.crosscut.ledger.Shard;

/** Gives a whole round the same {@link Shard}s, so that its searches use its readings' marks. */
final class MarkedVoters implements Voters {
  private final Voters voters;
  private final Map<Integer, Shard> shards = new ConcurrentHashMap<>();

  MarkedVoters(Voters voters) {
    this.voters = voters;
  }

  @Override
  public Shard partition(int partition) {
    return shards.computeIfAbsent(partition, voters::partition);
  }

  @Override
  public byte[] answer(int shard, byte[] request) {
    return voters.answer(shard, request);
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
