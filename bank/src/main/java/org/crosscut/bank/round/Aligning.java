package org.crosscut.bank.round;

import java.util.Arrays;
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
  private final FutureTask<Seating> task;

  Aligning(
      Courier courier,
      RoundSpec spec,
      int bank,
      Snapshot snapshot,
      Numbering numbering,
      byte[] secret) {
    task =
        new FutureTask<>(() -> {
          BitSet live = new BitSet();
          Arrays.stream(numbering.account()).forEach(live::set);
          Alignment alignment = Aligner.run(courier, spec, bank, snapshot, live, secret);
          return Seating.of(numbering, alignment, snapshot.accounts().size());
        });
    Thread.ofPlatform().daemon().name("align").start(task);
  }

  Seating await() {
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
