package org.crosscut.site.http;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.crosscut.site.Tokens;
import org.crosscut.site.Tokens.Grant;
import org.crosscut.site.Tokens.Role;
import org.jspecify.annotations.Nullable;

/** Checks bearer tokens against the site's token file, as it stands at that moment. */
final class Access {
  private static final String SCHEME = "Bearer ";

  private record Loaded(FileTime modified, Tokens tokens) {}

  private final Path keyFolder;
  private volatile @Nullable Loaded loaded;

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

  private Tokens tokens() {
    try {
      FileTime modified = Files.getLastModifiedTime(keyFolder.resolve(Tokens.FILE));
      Loaded known = loaded;
      if (known == null || !known.modified.equals(modified)) {
        known = new Loaded(modified, Tokens.read(keyFolder));
        loaded = known;
      }
      return known.tokens;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
