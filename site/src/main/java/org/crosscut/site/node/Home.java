package org.crosscut.site.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.files.Disk;
import org.crosscut.net.tls.KeyFolders;
import org.crosscut.protocol.Json;
import org.crosscut.site.NodeConfig;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The site and the cluster to which a data folder, or a backup of it, belongs. Names do not tell a
 * cluster from its rehearsal, but authorities do. Any site may get a new one, so one in common is
 * enough.
 *
 * <pre>
 * home   Envelope("crosscut.home", 1, this record as JSON)
 * </pre>
 */
public record Home(String site, List<String> authorities) {
  public static final String FILE = "home";

  private static final Logger LOG = LoggerFactory.getLogger(Home.class);
  private static final String FORMAT = "crosscut.home";

  public static Home of(NodeConfig voter) throws IOException {
    return new Home(voter.site(), KeyFolders.keysOfConsortium(Path.of(voter.keys())));
  }

  /** Empty if the folder is new, is from release 0.5 or earlier, or has lost the file. */
  public static Optional<Home> notedIn(Path folder) {
    Path file = folder.resolve(FILE);
    if (Files.notExists(file)) return Optional.empty();
    try {
      return Optional.of(Json.readStored(file, FORMAT, 1, Home.class));
    } catch (IOException | FormatException e) {
      LOG.warn("going on without {}: {}", file, e.getMessage());
      return Optional.empty();
    }
  }

  public boolean matches(Home other) {
    return site.equals(other.site) && !Collections.disjoint(authorities, other.authorities);
  }

  /** Notes that the data folder is this home's, or throws if it is another's. */
  void claim(Path folder) throws IOException {
    Path file = folder.resolve(FILE);
    Optional<Home> noted = notedIn(folder);
    if (noted.isPresent() && !matches(noted.get())) {
      throw new IOException(
          ("%s holds the data of another cluster or site. Set it aside, and start empty. If it is"
                  + " this site's, and every site has had new keys since, delete %s")
              .formatted(folder, file));
    }
    try {
      if (!noted.equals(Optional.of(this)))
        Disk.write(file, Envelope.seal(FORMAT, 1, Json.write(this)));
    } catch (IOException e) {
      // A voter with a full disk must still start.
      LOG.warn("cannot save {}: {}", file, e.toString());
    }
  }
}
