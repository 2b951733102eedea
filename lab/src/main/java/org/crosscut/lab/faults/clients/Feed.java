package org.crosscut.lab.faults.clients;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.Reply;
import org.crosscut.client.http.Request;
import org.crosscut.lab.faults.history.Call;
import org.crosscut.lab.faults.history.Workload;
import org.jspecify.annotations.Nullable;

/**
 * One bank's payment system. It sends each batch until that is acknowledged, and now and then an
 * old key again, with its own body or another, or a batch that ends badly. Several threads run
 * {@link #send}.
 */
final class Feed {
  private static final Duration PAUSE = Duration.ofMillis(40);
  private static final double REPLAY_SHARE = 0.05;
  private static final double REUSE_SHARE = 0.01;
  private static final double BAD_SHARE = 0.01;

  private final Workload workload;
  private final BlockingQueue<Integer> due = new LinkedBlockingQueue<>();
  private final IntArrayList acknowledged = new IntArrayList();
  private volatile boolean closing;
  private volatile boolean abandoned;

  Feed(Workload workload) {
    this.workload = workload;
  }

  void offer(int batch) {
    due.add(batch);
  }

  /** Begins no more batches. Those that were sent go on until their fate is known. */
  void close() {
    closing = true;
  }

  void abandon() {
    closing = true;
    abandoned = true;
  }

  synchronized int acknowledgedBatches() {
    return acknowledged.size();
  }

  void send(Caller caller) {
    while (!closing) {
      Integer batch = next();
      if (batch != null && deliver(caller, batch)) {
        int old = acknowledge(batch, caller.random());
        double draw = caller.random().nextDouble();
        if (draw < REUSE_SHARE) {
          byte[] other = workload.csv(rows -> rows.row(payer(old, caller), payer(old, caller), 1));
          caller.call(Call.Kind.KEY_REUSED, old, Request.transfers(key(old), other));
        } else if (draw < REUSE_SHARE + REPLAY_SHARE) {
          caller.call(Call.Kind.TRANSFERS, old, Request.transfers(key(old), workload.body(old)));
        } else if (draw < REUSE_SHARE + REPLAY_SHARE + BAD_SHARE) {
          caller.call(
              Call.Kind.BAD_BATCH, old, Request.transfers("bad-" + key(old), workload.spoilt(old)));
        }
      }
    }
  }

  private @Nullable Integer next() {
    try {
      return due.poll(PAUSE.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      throw Tasks.interrupted(e);
    }
  }

  private boolean deliver(Caller caller, int batch) {
    Request request = Request.transfers(key(batch), workload.body(batch));
    while (!abandoned) {
      if (caller.call(Call.Kind.TRANSFERS, batch, request).filter(Reply::succeeded).isPresent()) {
        return true;
      }
      Tasks.sleep(PAUSE);
    }
    return false;
  }

  /** Notes the batch, and returns any acknowledged one. */
  private synchronized int acknowledge(int batch, SplittableRandom random) {
    acknowledged.add(batch);
    return acknowledged.getInt(random.nextInt(acknowledged.size()));
  }

  private int payer(int batch, Caller caller) {
    return workload.anyAccount(workload.owner(batch), caller.random());
  }

  private static String key(int batch) {
    return "faults-" + batch;
  }
}
