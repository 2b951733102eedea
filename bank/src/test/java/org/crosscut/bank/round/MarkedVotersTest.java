package org.crosscut.bank.round;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.crosscut.base.Parallel;
import org.crosscut.ledger.LocalLedger;
import org.crosscut.ledger.ShardSource;
import org.crosscut.ledger.Shards;
import org.crosscut.ledger.Snapshot;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MarkedVotersTest {
  private record Counted(Snapshot cut, AtomicInteger calls) implements Voters {
    @Override
    public byte[] answer(int shard, byte[] request) {
      calls.incrementAndGet();
      return cut.answer(shard, request);
    }

    @Override
    public List<byte[]> heads(int first, int most) {
      calls.incrementAndGet();
      return cut.heads(first, most);
    }

    @Override
    public byte[] namePage(int page) {
      throw new UnsupportedOperationException();
    }

    @Override
    public byte[] excerpt(String table, int part, int parts) {
      throw new UnsupportedOperationException();
    }

    @Override
    public byte[] file(String name) {
      throw new UnsupportedOperationException();
    }

    @Override
    public String store(int part, byte[] file) {
      throw new UnsupportedOperationException();
    }
  }

  @Test
  void smallShardsComeInFewCallsAlsoBesideALargeOne(@TempDir Path folder) {
    try (LocalLedger ledger = new LocalLedger(folder, List.of("a", "b"), 0)) {
      for (int i = 0; i < 200_000; i++) {
        ledger.add("a", i < 5000 ? "payer" + i : "employer", "b", "payee" + i, "12345.67");
      }
      Counted voters = new Counted(ledger.cut(), new AtomicInteger());
      assertTrue(pairs(voters.cut).equals(pairs(new MarkedVoters(voters))));
      assertTrue(voters.calls.get() < Snapshot.SHARDS / 2, voters.calls + " calls");
    }
  }

  private static List<List<Shards.Total>> pairs(ShardSource source) {
    return Parallel.map(Snapshot.SHARDS, at -> Shards.paidBy(source.shard(at), Shards.Wanted.ALL));
  }
}
