package org.crosscut.site.audit;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.crosscut.base.Levels;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.files.Disk;
import org.crosscut.base.files.Original;
import org.crosscut.protocol.Json;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The number above which a trail's new lines lie. A trail that is empty, a copy or rolled back may
 * have given numbers that it no longer has, and a collector would miss new lines under those. So
 * its floor is taken from the clock, which no trail outruns.
 *
 * <p>A disk that is rolled back in place looks like one that was restarted. Only a collector can
 * show it, by asking for the lines after one of which no reader was told.
 *
 * <pre>
 * TRAIL.floor   Envelope("crosscut.audit-floor", 1, Saved as JSON), an {@link Original}
 * </pre>
 */
public final class AuditFloor implements LongSupplier {
  private static final Logger LOG = LoggerFactory.getLogger(AuditFloor.class);
  private static final String FORMAT = "crosscut.audit-floor";

  /** More than any trail takes for long, and few enough for JSON's readers to count exactly. */
  private static final long LINES_A_MILLISECOND = 100;

  /**
   * {@code overrule} and {@code loss} are the ids of the last ones that the floor allows for.
   *
   * @param told no reader has had a higher number, unless it is under the floor. Absent until the
   *     first read at level 3, since release 0.5 serves lines without raising it.
   */
  private record Saved(
      String place,
      long floor,
      @Nullable String overrule,
      @Nullable Long loss,
      @Nullable Long told) {
    static final Saved NONE = new Saved("", 0, null, null, null);

    Saved raised() {
      return raisedFor(overrule, loss);
    }

    Saved raisedFor(@Nullable String id, @Nullable Long lossId) {
      long higher = Math.max(floor, System.currentTimeMillis() * LINES_A_MILLISECOND);
      return new Saved(place, higher, id, lossId, told);
    }

    Saved telling(long number) {
      return told != null && told >= number
          ? this
          : new Saved(place, floor, overrule, loss, number);
    }

    Saved at(String newPlace) {
      return new Saved(newPlace, floor, overrule, loss, told);
    }
  }

  private final Path trail;
  private final Supplier<Optional<String>> lastOverrule;
  private final LongSupplier lastLoss;
  private volatile Saved saved;

  /**
   * For the trail in that folder, as its voter starts. The site may be overruled, or learn of a
   * loss, at any time.
   */
  public AuditFloor(Path trail, Supplier<Optional<String>> lastOverrule, LongSupplier lastLoss)
      throws IOException {
    this.trail = trail;
    this.lastOverrule = lastOverrule;
    this.lastLoss = lastLoss;
    saved = find(trail);
    tryToSave(saved);
  }

  @Override
  public long getAsLong() {
    lastOverrule
        .get()
        .ifPresent(
            id -> update(now -> id.equals(now.overrule) ? now : now.raisedFor(id, now.loss)));
    Long loss = lastLoss.getAsLong();
    if (loss != 0) update(now -> loss.equals(now.loss) ? now : now.raisedFor(now.overrule, loss));
    return saved.floor;
  }

  /** Comes before a reader is given any number up to this one. A replay may show a lower level. */
  public void noteTold(long number, int level) {
    update(now -> now.told == null && level < Levels.GUARDS ? now : now.telling(number));
  }

  /** If not, a reader that has this number has it from lines that the disk has lost. */
  public boolean mayHaveTold(long number) {
    Saved now = saved;
    return now.told == null || number <= Math.max(now.told, now.floor);
  }

  /** With nothing to change, this waits for no other thread's write. */
  private void update(UnaryOperator<Saved> change) {
    Saved before = saved;
    if (change.apply(before).equals(before)) return;
    synchronized (this) {
      Saved next = change.apply(saved);
      tryToSave(next);
      saved = next;
    }
  }

  /** A voter with a full disk must still run. Its next start then raises the floor again. */
  private void tryToSave(Saved now) {
    try {
      save(trail, now);
    } catch (IOException e) {
      LOG.warn("cannot save {}: {}", fileOf(trail), e.toString());
    }
  }

  /** Refuses a newer release's floors, before the voter has changed anything. */
  public static void check(Path data) throws IOException {
    for (String trail : AuditTrail.FOLDERS) find(data.resolve(trail));
  }

  /** Says that the trails of this data folder may have lost their newest lines. */
  public static void raise(Path data) throws IOException {
    for (String trail : AuditTrail.FOLDERS) {
      save(data.resolve(trail), find(data.resolve(trail)).raised());
    }
  }

  private static Saved find(Path trail) throws IOException {
    Path file = fileOf(trail);
    try {
      Saved found = Json.readStored(file, FORMAT, 1, Saved.class);
      return found.place.equals(Original.placeOf(file)) ? found : found.raised();
    } catch (NoSuchFileException _) {
      // Releases up to 0.5 kept none.
      return AuditTrail.filesIn(trail).isEmpty() ? Saved.NONE.raised() : Saved.NONE;
    } catch (IOException | FormatException e) {
      LOG.warn("going on without {}: {}", file, e.getMessage());
      return Saved.NONE.raised();
    }
  }

  private static void save(Path trail, Saved now) throws IOException {
    Disk.createFolder(Disk.parent(trail));
    Original.write(fileOf(trail), place -> Envelope.seal(FORMAT, 1, Json.write(now.at(place))));
  }

  private static Path fileOf(Path trail) {
    return trail.resolveSibling(trail.getFileName() + ".floor");
  }
}
