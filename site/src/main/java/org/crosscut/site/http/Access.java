package org.crosscut.site.http;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.crosscut.site.DiskTurn;
import org.crosscut.site.Tokens;
import org.crosscut.site.Tokens.Grant;
import org.crosscut.site.Tokens.Role;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks bearer tokens against the site's token file, as it stands at that moment. While that is
 * unfit, the last good one stays in force.
 */
final class Access {
  private static final Logger LOG = LoggerFactory.getLogger(Access.class);
  private static final String SCHEME = "Bearer ";

  record Stamp(FileTime modified, long bytes, @Nullable Object inode) {}

  record Loaded(@Nullable Stamp stamp, @Nullable Tokens tokens, @Nullable String fault) {}

  private final Path keyFolder;
  private final DiskTurn turn = new DiskTurn(Duration.ofSeconds(1));
  private volatile Loaded loaded = new Loaded(null, null, null);

  Access(Path keyFolder) {
    this.keyFolder = keyFolder;
  }

  /** The grant of the caller's token. */
  Grant identify(@Nullable String authorization) {
    if (authorization == null
        || !authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      throw new ApiError(401, "send the header Authorization: Bearer TOKEN");
    }
    return tokens()
        .find(authorization.substring(SCHEME.length()).strip(), Instant.now())
        .orElseThrow(() -> new ApiError(401, "the token is not valid at this site"));
  }

  /** Whether {@link #identify} would accept the header. */
  boolean knows(@Nullable String authorization) {
    try {
      identify(authorization);
      return true;
    } catch (RuntimeException refused) {
      return false;
    }
  }

  static void require(Grant grant, Set<Role> anyOf) {
    if (Collections.disjoint(grant.roles(), anyOf)) {
      throw new ApiError(403, "this call needs a token for " + String.join(" or ", names(anyOf)));
    }
  }

  static List<String> names(Set<Role> roles) {
    return roles.stream().map(role -> role.name().toLowerCase(Locale.ROOT)).sorted().toList();
  }

  Optional<String> trouble() {
    return Optional.ofNullable(loaded.fault)
        .map(fault -> "the last good tokens stay in force until this is mended: " + fault);
  }

  private Tokens tokens() {
    Loaded known = refresh();
    if (known.tokens == null) {
      throw new ApiError(503, "this node has no fit " + Tokens.FILE + "; see its log");
    }
    return known.tokens;
  }

  /** Reads the file if it has changed, or was unfit. While its disk hangs, the last one stands. */
  Loaded refresh() {
    if (!turn.take()) return loaded;
    try {
      return look();
    } finally {
      turn.end();
    }
  }

  private Loaded look() {
    Loaded known = loaded;
    try {
      BasicFileAttributes file =
          Files.readAttributes(keyFolder.resolve(Tokens.FILE), BasicFileAttributes.class);
      Stamp stamp = new Stamp(file.lastModifiedTime(), file.size(), file.fileKey());
      if (stamp.equals(known.stamp)) return known;
      known = new Loaded(stamp, Tokens.read(keyFolder), null);
    } catch (IOException | UncheckedIOException | IllegalArgumentException e) {
      String fault = e instanceof IOException ? "cannot read " + e.getMessage() : e.getMessage();
      if (!Objects.equals(fault, known.fault)) LOG.warn("{}", fault);
      known = new Loaded(null, known.tokens, fault);
    }
    loaded = known;
    return known;
  }
}
