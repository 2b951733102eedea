package org.crosscut.net.raft;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicReference;
import org.crosscut.base.codec.UnsupportedFormat;
import org.crosscut.base.files.Disk;
import org.jspecify.annotations.Nullable;

/**
 * The files of a closed log, as found. Finding changes nothing, so that damage can wait for the
 * other voters, or for an operator, before {@link #repair} gives anything up.
 *
 * @param kept the intact entries that continue the checkpoint
 * @param history of the checkpoint and these entries
 * @param damage why entries that were once durable are not among them
 */
record LogFiles(
    Path folder, long term, List<Segment.Prefix> kept, History history, @Nullable String damage) {
  private static final String TERM_FILE = "raft-meta";

  /** Where releases up to 0.4 had Apache Ratis keep them. */
  static Path folderOf(LogConfig config) {
    return config.folder().resolve("ratis/00000000-0000-0000-0000-000000000001/current");
  }

  static LogFiles inspect(Path folder, History before) throws IOException {
    Position checkpoint = before.last();
    List<Segment> segments = segments(folder);
    long covered = checkpoint.index();
    List<Segment.Prefix> kept = new ArrayList<>();
    History history = before;
    String damage = null;
    for (int i = 0; i < segments.size() && damage == null; i++) {
      Segment segment = segments.get(i);
      long nextFirst = i + 1 < segments.size() ? segments.get(i + 1).first() : Segment.OPEN;
      if (nextFirst <= covered) continue;
      if (segment.first() > covered && segment.first() != history.lastIndex() + 1) {
        damage = "%s does not continue entry %d".formatted(segment.file(), history.lastIndex());
        break;
      }
      AtomicReference<History> longer = new AtomicReference<>(history);
      Segment.Prefix prefix =
          segment.scan(covered, entry -> longer.updateAndGet(known -> known.with(entry)));
      // A copied checkpoint can overtake entries that were never committed. It voids them all.
      if (prefix.sought() != null && !prefix.sought().equals(checkpoint)) break;
      if (prefix.last().index() > history.lastIndex()) {
        kept.add(prefix);
        history = Objects.requireNonNull(longer.get());
      }
      if (prefix.damaged() && Math.min(segment.namedLast(), nextFirst - 1) > covered) {
        damage = "%s is damaged at byte %d".formatted(segment.file(), prefix.bytes());
      }
    }
    long term = Math.max(readTerm(folder), history.last().term());
    return new LogFiles(folder, term, kept, history, damage);
  }

  /** Has the machine look at the format of each kept entry after that index. */
  void checkFormats(Machine machine, long covered) throws IOException {
    for (Segment.Prefix prefix : kept) {
      Segment segment = prefix.segment();
      segment.forEachIntact(entry -> {
        byte[] data = entry.data();
        if (data == null || entry.index() <= covered) return;
        UnsupportedFormat.at(
            "entry " + entry.index() + " of " + segment.file(),
            () -> {
              machine.checkFormat(data);
              return entry;
            });
      });
    }
  }

  Position last() {
    return history.last();
  }

  /** Leaves only the kept entries, durably, and saves the term. */
  void repair(long newTerm) throws IOException {
    Disk.createFolder(folder);
    List<Segment> dropped = segments(folder);
    kept.forEach(prefix -> dropped.remove(prefix.segment()));
    // Last first: whatever a crash leaves is then found the same way again.
    for (Segment segment : dropped.reversed()) Files.delete(segment.file());
    for (Segment.Prefix prefix : kept) keepOnly(prefix);
    saveTerm(folder, newTerm);
  }

  static void saveTerm(Path folder, long term) throws IOException {
    Disk.write(folder.resolve(TERM_FILE), ("term=" + term + "\n").getBytes(US_ASCII));
  }

  /**
   * Makes a closed segment of the prefix. Only a closed one is known to be synced. Any other may be
   * in the page cache only, and after a failed sync no later one would write it. So it is copied.
   */
  static Segment keepOnly(Segment.Prefix prefix) throws IOException {
    Path file = prefix.segment().file();
    Segment closed = prefix.segment().closedAt(prefix.last().index());
    if (file.equals(closed.file()) && Files.size(file) == prefix.bytes()) return closed;

    byte[] intact = Arrays.copyOf(Disk.salvage(file), prefix.bytes());
    if (!prefix
        .segment()
        .scan(intact, prefix.last().index(), _ -> {})
        .last()
        .equals(prefix.last())) {
      throw new IOException(file + " no longer gives entries that it gave a moment ago");
    }
    Disk.write(file, intact);
    Files.move(file, closed.file(), StandardCopyOption.ATOMIC_MOVE);
    return closed;
  }

  static List<Segment> segments(Path folder) throws IOException {
    List<Segment> segments = new ArrayList<>();
    for (Path file : Disk.list(folder)) Segment.named(file).ifPresent(segments::add);
    segments.sort(Comparator.comparingLong(Segment::first));
    return segments;
  }

  /** A missing or unreadable term is no loss: the survey finds one at least as high. */
  private static long readTerm(Path folder) throws IOException {
    try {
      Properties vote = new Properties();
      vote.load(new ByteArrayInputStream(Disk.salvage(folder.resolve(TERM_FILE))));
      return Long.parseLong(vote.getProperty("term", ""));
    } catch (NoSuchFileException | IllegalArgumentException unreadable) {
      return 0;
    }
  }
}
