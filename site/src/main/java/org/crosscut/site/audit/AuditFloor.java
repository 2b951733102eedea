package org.crosscut.site.audit;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.files.Disk;
import org.crosscut.base.files.Original;
import org.crosscut.protocol.Json;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The number above which a trail's new lines lie. A trail that is empty, a copy or rolled back may
 * have given numbers that it no longer has, and a collector would miss new lines under those. So
 * its floor is taken from the clock, which no trail outruns.
 *
 * <pre>
 * TRAIL.floor   Envelope("crosscut.audit-floor", 1, Saved as JSON), an {@link Original}
 * </pre>
 */
public final class AuditFloor {
  private static final Logger LOG = LoggerFactory.getLogger(AuditFloor.class);
  private static final String FORMAT = "crosscut.audit-floor";

  /** More than any trail takes for long, and few enough for JSON's readers to count exactly. */
  private static final long LINES_A_MILLISECOND = 100;

  private record Saved(String place, long floor) {}

  private AuditFloor() {}

  /** For the trail in that folder, as its voter starts. */
  public static long of(Path trail) throws IOException {
    long floor = find(trail);
    try {
      save(trail, floor);
    } catch (IOException e) {
      // A voter with a full disk must still start.
      LOG.warn("cannot save {}: {}", fileOf(trail), e.toString());
    }
    return floor;
  }

  /** Refuses a newer release's floors, before the voter has changed anything. */
  public static void check(Path data) throws IOException {
    for (String trail : AuditTrail.FOLDERS) find(data.resolve(trail));
  }

  /** Says that the trails of this data folder may have lost their newest lines. */
  public static void raise(Path data) throws IOException {
    for (String trail : AuditTrail.FOLDERS) {
      save(data.resolve(trail), Math.max(find(data.resolve(trail)), byTheClock()));
    }
  }

  private static long find(Path trail) throws IOException {
    Path file = fileOf(trail);
    try {
      Saved saved = Json.readStored(file, FORMAT, 1, Saved.class);
      return Math.max(saved.floor, saved.place.equals(Original.placeOf(file)) ? 0 : byTheClock());
    } catch (NoSuchFileException _) {
      // Releases up to 0.5 kept none.
      return AuditTrail.filesIn(trail).isEmpty() ? byTheClock() : 0;
    } catch (IOException | FormatException e) {
      LOG.warn("going on without {}: {}", file, e.getMessage());
      return byTheClock();
    }
  }

  private static long byTheClock() {
    return System.currentTimeMillis() * LINES_A_MILLISECOND;
  }

  private static void save(Path trail, long floor) throws IOException {
    Disk.createFolder(Disk.parent(trail));
    Original.write(
        fileOf(trail), place -> Envelope.seal(FORMAT, 1, Json.write(new Saved(place, floor))));
  }

  private static Path fileOf(Path trail) {
    return trail.resolveSibling(trail.getFileName() + ".floor");
  }
}
