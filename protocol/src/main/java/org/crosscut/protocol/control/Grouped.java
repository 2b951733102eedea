package org.crosscut.protocol.control;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.crosscut.protocol.Manifest;
import org.jspecify.annotations.Nullable;

/**
 * How a clustering's groups stand at one site, from level 4 on. They come after publication, and
 * leave {@code PENDING} once.
 *
 * @param since by this site's clock, when its part of the round ended
 * @param sample at the hub, names the kept sample that is this clustering's
 * @param files while pending, a bank's maps of its pseudonyms. Once ready, the {@code Preface}, and
 *     at a bank then a file for each part of its label table.
 * @param figures present once ready
 * @param reason present once failed
 */
public record Grouped(
    State state,
    Instant since,
    @Nullable String sample,
    List<String> files,
    @Nullable Figures figures,
    @Nullable String reason) {
  /** Pseudonyms are gone within 30 minutes, and a file outlasts its last mention by one. */
  public static final Duration PATIENCE = Duration.ofMinutes(28);

  public static final String TOO_LATE = "they were not ready within 30 minutes";

  /** For the banks' wants, and TLS. */
  private static final int BYTES_A_BYTE_OF_FRAMING = 32;

  public enum State {
    @JsonProperty("pending")
    PENDING,
    @JsonProperty("ready")
    READY,
    @JsonProperty("failed")
    FAILED
  }

  /**
   * @param count all groups, listed or not
   * @param bytes what the hub sends to all banks, or what this bank has received
   * @param seconds from {@link #since} until they were stored here
   */
  public record Figures(int count, int listed, long bytes, double seconds) {}

  public static Grouped pending(Instant since, @Nullable String sample, List<String> files) {
    return new Grouped(State.PENDING, since, sample, files, null, null);
  }

  public Grouped ready(List<String> stored, int count, int listed, long bytes, Instant now) {
    double seconds = Duration.between(since, now).toMillis() / 1000.0;
    return new Grouped(
        State.READY, since, sample, stored, new Figures(count, listed, bytes, seconds), null);
  }

  /** At the hub, before any are sent: they get what their round has left of the traffic bound. */
  public Grouped within(Manifest.Bytes round) {
    long needed = figures == null ? 0 : figures.bytes + figures.bytes / BYTES_A_BYTE_OF_FRAMING;
    long left = round.bound() - round.total();
    return needed < left
        ? this
        : failed(
            "they need %d bytes, and the round left %d of the traffic bound"
                .formatted(needed, left));
  }

  public Grouped failed(String why) {
    return new Grouped(State.FAILED, since, null, List.of(), null, why);
  }

  /** Another voter's clock may be wrong either way. */
  public boolean hasLapsed(Instant now) {
    return Duration.between(since, now).abs().compareTo(PATIENCE) > 0;
  }
}
