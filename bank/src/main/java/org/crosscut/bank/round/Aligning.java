package org.crosscut.bank.round;

import org.crosscut.graph.Background;
import java.util.BitSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.crosscut.bank.align.Aligner;
import org.crosscut.bank.align.Alignment;
import org.crosscut.graph.Aborted;
import org.crosscut.ledger.Snapshot;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;

/** Alignment on a thread of its own. It is mostly waiting for other banks, so rank 0 works on. */
final class Aligning implements AutoCloseable {
  private final FutureTask<Seated> task;

  /** Collective with the other ranks' {@link BuiltShare#vertexOfAccount}. */
  Aligning(
      Courier courier,
      RoundSpec spec,
      int bank,
      Snapshot snapshot,
      BuiltShare built,
      byte[] secret) {
    int[] vertexOfAccount = built.vertexOfAccount();
    task =
        new FutureTask<>(() -> {
          BitSet live = live(vertexOfAccount);
          Alignment alignment = Aligner.run(courier, spec, bank, snapshot, live, secret);
          return Seated.of(built.share().runs(), vertexOfAccount, alignment);
        });
    Background.start("align", task);
  }

  private static BitSet live(int[] vertexOfAccount) {
    long[] words = new long[Math.ceilDiv(vertexOfAccount.length, Long.SIZE)];
    for (int id = 0; id < vertexOfAccount.length; id++) {
      words[id / Long.SIZE] |= vertexOfAccount[id] < 0 ? 0 : 1L << id;
    }
    return BitSet.valueOf(words);
  }

  Seated await() {
    try {
      return task.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException cause) {
        throw cause;
      }
      throw new IllegalStateException("alignment failed", e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Aborted("interrupted", e);
    }
  }

  /** Stops an alignment that is still running. */
  @Override
  public void close() {
    task.cancel(true);
  }
}
