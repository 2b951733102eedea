package org.crosscut.net.raft;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import org.crosscut.base.codec.Sha256;

/**
 * Reads the latest checkpoint through, a little at a time: at once what a quick start has left
 * unchecked, and then all of it each week. Rot in a file that nobody reads is so mended while other
 * voters still have a sound copy. For one thread.
 */
final class Scrub {
  static final Duration STEP_EVERY = Duration.ofSeconds(1);

  /** An hour for a ledger of 240 GB, at a small share of a disk and a twentieth of a core. */
  private static final long BYTES_A_STEP = 64 << 20;

  private static final Duration PASS_EVERY = Duration.ofDays(7);

  private final Checkpoints checkpoints;
  private final Consumer<Path> onDamage;
  private final Queue<Checkpoint.Part> due;
  private long passNanos = System.nanoTime();

  // Of the first part that is due.
  private Sha256 digest = new Sha256();
  private long doneBytes;

  /** Call it once the checkpoints are loaded. */
  Scrub(Checkpoints checkpoints, Consumer<Path> onDamage) {
    this.checkpoints = checkpoints;
    this.onDamage = onDamage;
    due = new ArrayDeque<>(checkpoints.unchecked());
  }

  void step() {
    Checkpoint latest = checkpoints.latest();
    if (latest == null) return;
    if (due.isEmpty() && System.nanoTime() - passNanos > PASS_EVERY.toNanos()) {
      passNanos = System.nanoTime();
      due.addAll(latest.parts());
    }
    for (long leftBytes = BYTES_A_STEP; leftBytes > 0 && !due.isEmpty(); ) {
      Optional<Checkpoint.Part> part = latest.withContent(due.element().contentName());
      if (part.isPresent()) {
        Path file = checkpoints.fileOf(latest, part.get());
        try {
          leftBytes -= read(file, leftBytes);
          if (leftBytes <= 0) return;
          if (!digest.hex().equals(part.get().contentName())) onDamage.accept(file);
        } catch (NoSuchFileException replaced) {
          // The next checkpoint has it, or the compactor is about to notice the loss.
          return;
        } catch (IOException unreadable) {
          onDamage.accept(file);
        }
      }
      due.remove();
      digest = new Sha256();
      doneBytes = 0;
    }
  }

  /** Returns less than it may only at the file's end. */
  private long read(Path file, long mostBytes) throws IOException {
    long beforeBytes = doneBytes;
    byte[] buffer = new byte[1 << 16];
    try (InputStream in = Files.newInputStream(file)) {
      in.skipNBytes(doneBytes);
      for (int count; doneBytes - beforeBytes < mostBytes && (count = in.read(buffer)) >= 0; ) {
        digest.add(buffer, count);
        doneBytes += count;
      }
    }
    return doneBytes - beforeBytes;
  }
}
