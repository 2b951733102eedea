package org.crosscut.site.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.files.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The id of the newest clustering that a voter has served, from its own files or a peer's. It is
 * saved a moment later, so that a restart does not make the voter pass on an older one.
 *
 * <pre>
 * Served = Envelope("crosscut.served", 1, id:varint)
 * </pre>
 */
public final class NewestServed {
  private static final Logger LOG = LoggerFactory.getLogger(NewestServed.class);
  private static final String FORMAT = "crosscut.served";

  private final Path file;
  private final AtomicLong id = new AtomicLong();
  private long saved;

  NewestServed(Path file) {
    this.file = file;
    try {
      saved = Envelope.read(file, FORMAT, 1, Files.readAllBytes(file)).readVarLong();
      id.set(saved);
    } catch (IOException | FormatException e) {
      LOG.debug("going on without {}: {}", file, e.toString());
    }
  }

  public long get() {
    return id.get();
  }

  public void raise(long served) {
    id.accumulateAndGet(served, Math::max);
  }

  /** The log has the last word, since a site that was restored has gone back for good. */
  void set(long logged) {
    id.set(logged);
  }

  /** One thread calls it. A bad disk is reported by the log's watch. */
  void save() {
    long newest = id.get();
    if (newest == saved) return;
    try {
      Disk.write(file, Envelope.seal(FORMAT, 1, new ByteWriter().writeVarLong(newest).toArray()));
      saved = newest;
    } catch (IOException e) {
      LOG.debug("cannot save {}: {}", file, e.toString());
    }
  }
}
