package org.crosscut.site;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import org.crosscut.base.codec.Sha256;
import org.crosscut.base.files.Disk;
import org.crosscut.protocol.Json;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * A site's client tokens: this record as JSON, version 1, in {@code tokens.json} in the key folder.
 * It holds only hashes. Nodes read it again when it changes, so rotation needs no restart.
 */
public record Tokens(int version, List<Grant> grants) {
  public static final String FILE = "tokens.json";
  private static final int VERSION = 1;

  /**
   * People edit the file. The manual writes roles in small letters too, and a misspelled expiry
   * must not mean never.
   */
  private static final JsonMapper READER =
      Json.MAPPER
          .rebuild()
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .build();

  /** What a token allows. Any token may read status and metrics. */
  public enum Role {
    /** Sending transfers. */
    INGEST,
    /** Reading clusterings and accounts. */
    ANALYSIS,
    /** Asking for rounds; reading reconciliation, the audit log and audit exports. */
    ADMIN
  }

  /**
   * One token.
   *
   * @param name stands for the token in the audit log
   * @param expiresAt set on a token that was rotated out, to give its users time to change over
   */
  public record Grant(String name, String sha256, Set<Role> roles, @Nullable Instant expiresAt) {
    public Grant {
      if (name == null || roles == null || sha256 == null || !sha256.matches("\\p{XDigit}{64}")) {
        throw new IllegalArgumentException("a grant needs a name, roles and 64 digits of sha256");
      }
      sha256 = sha256.toLowerCase(Locale.ROOT);
    }

    public static Grant of(String name, String token, Set<Role> roles) {
      return new Grant(name, hash(token), roles, null);
    }
  }

  public Tokens {
    if (version != VERSION) {
      throw new IllegalArgumentException(
          "expected " + FILE + " version " + VERSION + ", found " + version);
    }
    grants = List.copyOf(grants);
  }

  public static Tokens of(List<Grant> grants) {
    return new Tokens(VERSION, grants);
  }

  /** A new token of 256 random bits. */
  public static String draw() {
    byte[] bits = new byte[32];
    new SecureRandom().nextBytes(bits);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bits);
  }

  /** The unexpired grant for a token. Comparing hashes lets timing give nothing away. */
  public Optional<Grant> find(String token, Instant now) {
    String hash = hash(token);
    return grants.stream()
        .filter(grant -> grant.sha256.equals(hash))
        .filter(grant -> grant.expiresAt == null || now.isBefore(grant.expiresAt))
        .findFirst();
  }

  public static Tokens read(Path keyFolder) {
    try {
      Tokens read = READER.readValue(Files.readAllBytes(keyFolder.resolve(FILE)), Tokens.class);
      if (read == null) throw new IllegalArgumentException(keyFolder.resolve(FILE) + " is null");
      return read;
    } catch (JacksonException e) {
      throw new IllegalArgumentException(
          keyFolder.resolve(FILE) + ": " + e.getOriginalMessage(), e);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + keyFolder.resolve(FILE), e);
    }
  }

  /** Replaces the file in one step, readable by its owner alone. */
  public void write(Path keyFolder) {
    try {
      Path draft = Files.createTempFile(keyFolder, FILE, ".tmp");
      Files.writeString(draft, Json.pretty(this));
      Disk.publish(draft, keyFolder.resolve(FILE));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + keyFolder.resolve(FILE), e);
    }
  }

  private static String hash(String token) {
    return Sha256.hexOf(token.getBytes(UTF_8));
  }
}
