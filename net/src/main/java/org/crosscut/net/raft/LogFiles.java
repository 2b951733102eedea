package org.crosscut.net.raft;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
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
import org.apache.ratis.server.protocol.TermIndex;
import org.crosscut.base.codec.UnsupportedFormat;
import org.crosscut.base.files.Disk;
import org.jspecify.annotations.Nullable;

/**
 * The files of a stopped Ratis server, as found. Finding changes nothing, so that damage can wait
 * for the other voters, or for an operator, before {@link #repair} gives anything up.
 *
 * @param kept the intact entries that continue the checkpoint
 * @param history of the checkpoint and these entries
 * @param damage why entries that were once durable are not among them
 */
record LogFiles(
    Path folder, long term, List<Segment.Prefix> kept, History history, @Nullable String damage) {
  private static final String VOTE_FILE = "raft-meta";

  static LogFiles inspect(Path folder, History before) throws IOException {
    TermIndex checkpoint = before.last();
    List<Segment> segments = segments(folder);
    long covered = checkpoint.getIndex();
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
      if (prefix.last().getIndex() > history.lastIndex()) {
        kept.add(prefix);
        history = Objects.requireNonNull(longer.get());
      }
      if (prefix.damaged() && Math.min(segment.namedLast(), nextFirst - 1) > covered) {
        damage = "%s is damaged at byte %d".formatted(segment.file(), prefix.bytes());
      }
    }
    long term = Math.max(readTerm(folder), history.last().getTerm());
    return new LogFiles(folder, term, kept, history, damage);
  }

  /** Has the machine look at the format of each kept entry after that index. */
  void checkFormats(Machine machine, long covered) throws IOException {
    for (Segment.Prefix prefix : kept) {
      Segment segment = prefix.segment();
      segment.forEachIntact(entry -> {
        if (!entry.hasStateMachineLogEntry() || entry.getIndex() <= covered) return;
        UnsupportedFormat.at(
            "entry " + entry.getIndex() + " of " + segment.file(),
            () -> {
              machine.checkFormat(entry.getStateMachineLogEntry().getLogData().toByteArray());
              return entry;
            });
      });
    }
  }

  TermIndex last() {
    return history.last();
  }

  /**
   * Leaves only the kept entries, durably, for Ratis to start on in {@code newTerm}. The term's
   * vote is recorded as spent, since a forgotten one may have been cast.
   */
  void repair(long newTerm, String self) throws IOException {
    Disk.createFolder(folder);
    List<Segment> dropped = segments(folder);
    kept.forEach(prefix -> dropped.remove(prefix.segment()));
    // Last first: whatever a crash leaves is then found the same way again.
    for (Segment segment : dropped.reversed()) Files.delete(segment.file());
    for (Segment.Prefix prefix : kept) close(prefix);
    // Ratis's note of the members may name an entry that is gone. The members never change.
    Files.deleteIfExists(folder.resolve(VOTE_FILE + ".conf"));
    Properties vote = new Properties();
    vote.setProperty("term", Long.toString(newTerm));
    vote.setProperty("votedFor", self);
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    vote.store(text, null);
    Disk.write(folder.resolve(VOTE_FILE), text.toByteArray());
  }

  /**
   * Ratis syncs a segment before it names its last index. Any other may be in the page cache only,
   * and after a failed sync no later one would write it. So it is copied to a new file.
   */
  private static void close(Segment.Prefix prefix) throws IOException {
    Path file = prefix.segment().file();
    if (file.equals(prefix.closedFile()) && Files.size(file) == prefix.bytes()) return;

    byte[] intact = Arrays.copyOf(Disk.salvage(file), prefix.bytes());
    if (!prefix
        .segment()
        .scan(intact, prefix.last().getIndex(), _ -> {})
        .last()
        .equals(prefix.last())) {
      throw new IOException(file + " no longer gives entries that it gave a moment ago");
    }
    Disk.write(file, intact);
    Files.move(file, prefix.closedFile(), StandardCopyOption.ATOMIC_MOVE);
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
      vote.load(new ByteArrayInputStream(Disk.salvage(folder.resolve(VOTE_FILE))));
      return Long.parseLong(vote.getProperty("term", ""));
    } catch (NoSuchFileException | IllegalArgumentException unreadable) {
      return 0;
    }
  }
}
