package org.crosscut.site.node;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.util.concurrent.CompletableFuture;
import org.crosscut.base.Unavailable;
import org.crosscut.base.files.ContentName;
import org.crosscut.net.socket.Threads;
import org.crosscut.net.store.FileStore;
import org.crosscut.protocol.control.Custody;
import org.crosscut.protocol.control.OutcomeFiles;
import org.crosscut.protocol.control.Signal;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores the outcomes that come to a leader from other sites, and sends them its own. */
public class OutcomeKeeper implements OutcomeFiles {
  private static final Logger LOG = LoggerFactory.getLogger(OutcomeKeeper.class);
  private static final long RETRY_MILLIS = 1000;

  /** Signals wait behind a piece, and at 2 Mbps this much holds them up for about a second. */
  private static final int PIECE_BYTES = 192 << 10;

  private final FileStore files;
  private final Tenure<?, ?, ?> tenure;
  private @Nullable Put put;

  /** One try at storing. */
  private static final class Put {
    final String name;
    final byte[] content;
    volatile long endedMillis;
    final CompletableFuture<String> result;

    Put(FileStore files, byte[] content) {
      this.name = ContentName.of(content);
      this.content = content;
      result =
          CompletableFuture.supplyAsync(() -> files.put(content), Threads.POOL)
              .whenComplete((_, _) -> endedMillis = Node.monotonicMillis());
    }
  }

  protected OutcomeKeeper(FileStore files, Tenure<?, ?, ?> tenure) {
    this.files = files;
    this.tenure = tenure;
  }

  @Override
  public void supply(int site, Signal.Fetch asked, boolean urgent) {
    Threads.POOL.execute(() -> {
      String name = asked.outcome();
      // A site that was sent a damaged file begins again.
      if (asked.offset() == 0) files.doubt(name);
      boolean settled = files.fetch(name);
      if (files.holds(name)) {
        send(site, asked);
      } else if (settled || urgent) {
        LOG.warn("site {} must do without the outcome {}, which no voter gives", site, name);
        tenure.signal(site, new Signal.Lacking(name));
      }
    });
  }

  private void send(int site, Signal.Fetch asked) {
    try (RandomAccessFile file = new RandomAccessFile(files.get(asked.outcome()).toFile(), "r")) {
      byte[] bytes = new byte[Math.clamp(file.length() - asked.offset(), 0, PIECE_BYTES)];
      file.seek(asked.offset());
      file.readFully(bytes);
      tenure.signal(site, new Signal.Piece(asked, Math.toIntExact(file.length()), bytes));
    } catch (IOException | Unavailable e) {
      LOG.warn("cannot send the outcome to site {}: {}", site, e.getMessage());
      files.doubt(asked.outcome());
    }
  }

  @Override
  public void store(byte[] outcome) {
    LOG.info("fetched an outcome that this site lacked");
    put(outcome);
  }

  protected final synchronized void put(byte[] outcome) {
    put = new Put(files, outcome);
    var _ =
        put.result.whenComplete((_, failure) -> {
          if (failure != null) LOG.warn("the outcome is not yet stored: {}", failure.getMessage());
          tenure.wake();
        });
  }

  @Override
  public synchronized Custody custody(String outcome) {
    Put last = put;
    if (last == null || !last.name.equals(outcome)) {
      return Custody.ABSENT;
    }
    if (!last.result.isDone()) {
      return Custody.STORING;
    }
    boolean stored = !last.result.isCompletedExceptionally();
    if (!stored && Node.monotonicMillis() - last.endedMillis > RETRY_MILLIS) {
      put(last.content);
    }
    return stored ? Custody.STORED : Custody.STORING;
  }

  @Override
  public synchronized void forget() {
    put = null;
  }
}
