package org.crosscut.bank.round;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Voters whose shards and mirrors a rank holds on to while it has room. The rings' evidence needs
 * them again, and sending a whole ledger a second time slows the voters' acknowledgments.
 */
final class HeldShards implements Voters {
  private final Voters voters;

  // Guarded by this.
  private final Map<Integer, byte[]> shards = new HashMap<>();
  private final Map<Integer, byte[]> mirrors = new HashMap<>();
  private long heldBytes;
  private long mostBytes;

  HeldShards(Voters voters, long mostBytes) {
    this.voters = voters;
    this.mostBytes = mostBytes;
  }

  /** Lowers the limit, and lets all go if they exceed it. */
  synchronized void limit(long bytes) {
    mostBytes = Math.min(mostBytes, bytes);
    if (heldBytes > mostBytes) {
      shards.clear();
      mirrors.clear();
      heldBytes = 0;
      mostBytes = 0;
    }
  }

  @Override
  public byte[] shard(int shard) {
    return read(shards, shard, voters::shard);
  }

  @Override
  public byte[] mirrors(int shard) {
    return read(mirrors, shard, voters::mirrors);
  }

  private byte[] read(Map<Integer, byte[]> held, int shard, IntFunction<byte[]> source) {
    byte[] bytes = find(held, shard);
    if (bytes == null) {
      bytes = source.apply(shard);
      hold(held, shard, bytes);
    }
    return bytes;
  }

  private synchronized byte @Nullable [] find(Map<Integer, byte[]> held, int shard) {
    return held.get(shard);
  }

  private synchronized void hold(Map<Integer, byte[]> held, int shard, byte[] bytes) {
    if (heldBytes + bytes.length <= mostBytes) {
      held.put(shard, bytes);
      heldBytes += bytes.length;
    }
  }

  @Override
  public byte[] namePage(int page) {
    return voters.namePage(page);
  }

  @Override
  public int[] numbers(int bank, List<byte[]> names) {
    return voters.numbers(bank, names);
  }

  @Override
  public byte[] holders(int[] accounts) {
    return voters.holders(accounts);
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
