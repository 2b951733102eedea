package org.crosscut.site.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.files.Disk;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.control.SiteState;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/**
 * The state that a voter last answered reads from, for its next process to fall back on. All in it
 * was committed, so it is as good as what a voter that is cut off serves.
 *
 * <pre>
 * File = Envelope("crosscut.last-served", 1, authority:string state:bytes)     the state as JSON
 * </pre>
 */
final class LastServed<S extends SiteState> {
  private static final Logger LOG = LoggerFactory.getLogger(LastServed.class);
  private static final String FORMAT = "crosscut.last-served";

  private final Path file;
  private final String authority;
  private volatile @Nullable S saved;

  /** {@code authority} names the site's, so that nothing is served from another site's folder. */
  LastServed(Path file, String authority, Class<S> type) {
    this.file = file;
    this.authority = authority;
    try {
      ByteReader in = Envelope.read(file, FORMAT, 1, Files.readAllBytes(file));
      if (in.readString().equals(authority)) saved = Json.read(in.readBytes(), type);
    } catch (IOException | FormatException | JacksonException e) {
      LOG.debug("going on without {}: {}", file, e.toString());
    }
  }

  /** Unless it has no clustering, or an older one than that. */
  Optional<S> from(long leastRound) {
    return Optional.ofNullable(saved)
        .filter(state -> state.latest().isPresent() && state.latestAttempt().round() >= leastRound);
  }

  /** One thread calls it. A bad disk is reported by the log's watch. */
  void save(S served) {
    S before = saved;
    if (served.clusterings().equals(before == null ? List.of() : before.clusterings())) return;
    try {
      Disk.write(
          file,
          Envelope.seal(
              FORMAT,
              1,
              new ByteWriter().writeString(authority).writeBytes(Json.write(served)).toArray()));
      saved = served;
    } catch (IOException e) {
      LOG.debug("cannot save {}: {}", file, e.toString());
    }
  }
}
