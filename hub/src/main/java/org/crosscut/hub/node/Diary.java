package org.crosscut.hub.node;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.files.Original;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.control.HubEvent.Refused;
import org.crosscut.protocol.control.Silence;
import org.crosscut.protocol.control.Timing;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a {@link Juror} leaves on its disk for the next process. A refusal counts only if that
 * process would not overlook it: either it is in the last page, or that page has <em>lapsed</em>. A
 * page lapses when an outage could have run its course since it was written, as it does by itself
 * on a disk that takes no more.
 *
 * <p>A process that finds the very page which the last one wrote moments ago goes on from it. A
 * backup is a copy of the page, and a snapshot that was rolled back has an old one.
 *
 * <pre>
 * Diary = Envelope("crosscut.jury", 1, Page as JSON)
 * </pre>
 */
final class Diary {
  private static final Logger LOG = LoggerFactory.getLogger(Diary.class);
  private static final String FORMAT = "crosscut.jury";

  /**
   * @param silence of the banks, as the leader last told it
   * @param refusal the newest that the juror was asked to support
   * @param unsureBefore of a round requested before this, it may have supported one that it forgot
   * @param followedAfter as {@link Diary#followedAfter}
   * @param place of the {@link Original}
   */
  private record Page(
      Instant at,
      Silence silence,
      @Nullable Refused refusal,
      Instant unsureBefore,
      @Nullable Long followedAfter,
      @Nullable String place) {
    Page in(String file) {
      return new Page(at, silence, refusal, unsureBefore, followedAfter, file);
    }

    boolean hasLapsed(Instant now) {
      long longest = silence.millisBySite().values().stream().reduce(0L, Math::max);
      return now.isBefore(at) || longest + millisUntil(now) >= Timing.OUTAGE_MILLIS;
    }

    boolean covers(Refused supported, Instant now) {
      return (refusal != null && refusal.round() == supported.round())
          || (hasLapsed(now) && !now.isBefore(at));
    }

    long millisUntil(Instant now) {
      return Duration.between(at, now).toMillis();
    }
  }

  private final Path file;
  private final Instant unsureBefore;
  private final long followedAfter;
  private volatile Page saved;
  private volatile @Nullable Page writing;
  private boolean failing;

  Diary(Path file, Instant now) {
    this.file = file;
    saved = read(file);
    unsureBefore = saved.hasLapsed(now) ? now : saved.unsureBefore;
    long age = saved.millisUntil(now);
    boolean unbroken = age >= 0 && age < Timing.OUTAGE_MILLIS && isOriginal(file, saved);
    followedAfter = unbroken && saved.followedAfter != null ? saved.followedAfter : Long.MAX_VALUE;
  }

  /** The hub has not been restored since any round after this one was opened. */
  long followedAfter() {
    return followedAfter;
  }

  Instant unsureBefore() {
    return unsureBefore;
  }

  Optional<Refused> refusal() {
    return Optional.ofNullable(saved.refusal);
  }

  /** Of the banks that were unreachable by the last page. The others get a fresh start. */
  Silence outages(Instant now) {
    Map<Integer, Long> out = new TreeMap<>(saved.silence.millisBySite());
    out.values().removeIf(millis -> millis <= Timing.UNREACHABLE_MILLIS);
    return new Silence(out, 0).longerBy(Math.max(0, saved.millisUntil(now)));
  }

  /** Whether a process that started now, or at any later time, would allow for this refusal. */
  boolean covers(Refused refusal, Instant now) {
    // A write that is under way, or has failed, may yet prove to be the one that lasts.
    Page unsettled = writing;
    return saved.covers(refusal, now) && (unsettled == null || unsettled.covers(refusal, now));
  }

  /**
   * Takes the page that {@link #write} is to write. No refusal may be supported between the reading
   * of its arguments and this call.
   */
  void draft(Instant now, Silence silence, Optional<Refused> refusal, long followed) {
    writing = new Page(now, silence, refusal.orElse(null), unsureBefore, followed, null);
  }

  /** One thread calls it. A bad disk is reported by the log's watch, so this says so only once. */
  void write() {
    Page page = Objects.requireNonNull(writing);
    try {
      Original.write(file, place -> Envelope.seal(FORMAT, 1, Json.write(page.in(place))));
      saved = page;
      failing = false;
    } catch (IOException e) {
      if (!failing) LOG.warn("cannot save {}: {}", file, e.toString());
      failing = true;
    }
  }

  private static boolean isOriginal(Path file, Page page) {
    try {
      return Original.placeOf(file).equals(page.place);
    } catch (IOException _) {
      return false;
    }
  }

  private static Page read(Path file) {
    try {
      return Json.readStored(file, FORMAT, 1, Page.class);
    } catch (NoSuchFileException _) {
      // A new disk.
    } catch (IOException | FormatException e) {
      LOG.warn("going on without {}: {}", file, e.getMessage());
    }
    return new Page(Instant.EPOCH, Silence.NONE, null, Instant.EPOCH, null, null);
  }
}
