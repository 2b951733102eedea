package org.crosscut.bank.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.files.Disk;
import org.crosscut.base.files.Original;
import org.crosscut.protocol.Json;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether a voter's data folder is the very one that it last ran on, or a copy such as a backup.
 * Each start makes the file {@code origin} anew, as an {@link Original}. A rolled-back snapshot of
 * the whole disk shows only by its {@linkplain #age age}.
 *
 * <pre>
 * Origin = Envelope("crosscut.origin", 1, Saved as JSON)
 * </pre>
 */
final class Origin implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Origin.class);
  private static final String FORMAT = "crosscut.origin";

  /**
   * A folder that is neither is new, or from an earlier release.
   *
   * @param vouched whether it has caught up with a log that is whole, or knows that it is not
   * @param copy is drawn when the folder is found to be one
   * @param isWreck whether it is a copy of what a crash left, and not of a voter that was stopped
   *     as for a backup
   */
  record Standing(boolean vouched, @Nullable String copy, boolean isWreck) {}

  /**
   * @param keys those of the watermarks, under each {@code bank.secret} so far; the newest is last
   */
  private record Saved(
      String place, long age, Standing standing, List<String> keys, boolean running) {}

  private final Path file;
  private final List<String> keys;
  private volatile Standing standing;
  private volatile long age;
  private boolean failing;
  private boolean running = true;

  Origin(Path file, String key) {
    this.file = file;
    Saved before = read(file);
    age = before.age;
    keys =
        Stream.concat(before.keys.stream().filter(old -> !old.equals(key)), Stream.of(key))
            .toList();
    standing = before.standing;
  }

  /** Notes that the voter runs. A start that is refused before this leaves the file as it was. */
  synchronized void open() {
    save(age);
  }

  /**
   * A number that never falls, and that is on the disk. The leader's grows, and the others follow.
   * A folder whose age is below one that it has told has been rolled back, or replaced.
   */
  long age() {
    return age;
  }

  /** The clock only keeps the ages of a history that was given up below those of the next. */
  synchronized void grow(long perMillisecond) {
    save(Math.max(age + perMillisecond, System.currentTimeMillis() * perMillisecond));
  }

  /** Grows by too little to pass an age that a lost future had reached by {@link #grow}. */
  synchronized void creep() {
    save(age + 1);
  }

  synchronized void reach(long ageOfAnother) {
    if (ageOfAnother > age) save(ageOfAnother);
  }

  List<String> keys() {
    return keys;
  }

  static List<String> keysIn(Path file) {
    try {
      return Json.readStored(file, FORMAT, 1, Saved.class).keys;
    } catch (IOException | FormatException e) {
      return List.of();
    }
  }

  Standing standing() {
    return standing;
  }

  synchronized void vouch() {
    standing = new Standing(true, null, false);
    save(age);
  }

  /** Notes that the voter has stopped in good order. */
  @Override
  public synchronized void close() {
    running = false;
    save(age);
  }

  /**
   * Writes a backup's file, as of a voter that has stopped. A plain copy would pass for what a
   * crash left, which the hub's watermark can clear of doubt.
   */
  void copyInto(Path data) throws IOException {
    Saved stopped = new Saved("", age, newCopy(false), keys, false);
    Files.write(data.resolve(file.getFileName()), Envelope.seal(FORMAT, 1, Json.write(stopped)));
  }

  private static Saved read(Path file) {
    try {
      Saved saved = Json.readStored(file, FORMAT, 1, Saved.class);
      if (saved.place.equals(Original.placeOf(file))) return saved;
      LOG.info("this data folder is a copy");
      boolean isWreck = saved.running && (saved.standing.copy == null || saved.standing.isWreck);
      return new Saved("", saved.age, newCopy(isWreck), saved.keys, false);
    } catch (NoSuchFileException e) {
      return new Saved("", 0, new Standing(false, null, false), List.of(), false);
    } catch (IOException | FormatException e) {
      LOG.warn(
          "taking this data folder for a copy, since {} is unreadable: {}", file, e.toString());
      return new Saved("", 0, newCopy(false), List.of(), false);
    }
  }

  private static Standing newCopy(boolean isWreck) {
    return new Standing(false, UUID.randomUUID().toString(), isWreck);
  }

  /** A voter with a full disk must still start. The file that stays errs towards doubt. */
  private void save(long newAge) {
    try {
      Disk.createFolder(Disk.parent(file));
      Original.write(
          file,
          place ->
              Envelope.seal(
                  FORMAT, 1, Json.write(new Saved(place, newAge, standing, keys, running))));
      age = newAge;
      failing = false;
    } catch (IOException e) {
      if (!failing) LOG.warn("cannot save {}: {}", file, e.toString());
      failing = true;
    }
  }
}
