package org.crosscut.site.node;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.crosscut.base.codec.Sha256;
import org.crosscut.base.files.Disk;
import org.crosscut.protocol.Json;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/**
 * A file of what other nodes have said, and will say again. So a damaged one counts as empty.
 *
 * <pre>
 * NAME          a JSON array
 * NAME.sha256   its digest in hex. Up to 0.5 there was none.
 * </pre>
 */
public final class Hearsay<T> {
  private static final Logger LOG = LoggerFactory.getLogger(Hearsay.class);

  private final Path file;
  private final Path digest;

  /** Null while the files may differ from it. */
  private @Nullable Set<T> saved = Set.of();

  public Hearsay(Path file) {
    this.file = file;
    this.digest = file.resolveSibling(file.getFileName() + ".sha256");
  }

  public List<T> read(Class<T[]> type) {
    try {
      byte[] json = Files.readAllBytes(file);
      saved = null;
      boolean hasDigest = Files.exists(digest);
      if (hasDigest && !Arrays.equals(Files.readAllBytes(digest), digestOf(json))) {
        throw new IOException("its checksum does not match");
      }
      List<T> all = List.of(Json.read(json, type));
      if (hasDigest) saved = Set.copyOf(all);
      return all;
    } catch (NoSuchFileException _) {
      return List.of();
    } catch (IOException | JacksonException e) {
      LOG.warn("cannot read {}, which other nodes will say again: {}", file, e.getMessage());
      return List.of();
    }
  }

  /** Returns whether it has written anything. Only one thread may call this. */
  public boolean save(Collection<T> all) {
    Set<T> now = Set.copyOf(all);
    if (now.equals(saved)) return false;
    try {
      byte[] json = Json.write(all);
      Disk.createFolder(Disk.parent(file));
      Disk.write(digest, digestOf(json));
      Disk.write(file, json);
      saved = now;
    } catch (IOException e) {
      LOG.debug("cannot save {} yet", file, e);
      saved = null;
    }
    return saved != null;
  }

  private static byte[] digestOf(byte[] json) {
    return Sha256.hexOf(json).getBytes(US_ASCII);
  }
}
