package org.crosscut.site.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.files.Disk;
import org.crosscut.net.raft.ReplicatedLog;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.audit.AuditFloor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Readies a node's data folder. Only its owner may enter it, whatever the umask. What a voter
 * stores names banks by their place in the list, so its folder is tied to that list.
 *
 * <pre>
 * banks   Envelope("banks", version 1) of string: the names, in order
 * </pre>
 */
final class DataFolder {
  private static final Logger LOG = LoggerFactory.getLogger(DataFolder.class);
  private static final String BANKS = "banks";

  static final Duration CLOSE_EVERY = Duration.ofSeconds(1);

  private DataFolder() {}

  static void ready(NodeConfig config) throws IOException {
    Path folder = Disk.createFolder(Path.of(config.data()));
    Disk.keepPrivate(folder);
    Disk.keepPrivate(Disk.createFolder(config.temporaryFolder()));
    if (config.self().voter()) {
      AuditFloor.check(folder);
      Home.of(config).claim(folder);
      tie(folder.resolve(BANKS), config.banks().toString());
      doubtAuditIfOverruled(folder);
    }
  }

  /** A snapshot that was rolled back in place shows by nothing else. */
  private static void doubtAuditIfOverruled(Path folder) {
    try {
      if (ReplicatedLog.isOverruled(folder.resolve(NodeConfig.LOG_FOLDER)))
        AuditFloor.raise(folder);
    } catch (IOException e) {
      LOG.warn("the audit log in {} may give numbers again: {}", folder, e.toString());
    }
  }

  /** Closes the folder again, if it was moved away and some part of the node has made a new one. */
  static void keepPrivate(NodeConfig config) {
    try {
      Disk.keepPrivate(Path.of(config.data()));
      Disk.keepPrivate(config.temporaryFolder());
    } catch (IOException e) {
      LOG.debug("cannot close {} to others", config.data(), e);
    }
  }

  /** A site that is made again may list banks that have joined since. No name has a comma. */
  private static boolean begins(String list, String longer) {
    return longer.equals(list) || longer.startsWith(list.replaceFirst("]$", ", "));
  }

  private static void tie(Path file, String banks) throws IOException {
    if (Files.exists(file)) {
      try {
        String found = Envelope.read(file, BANKS, 1, Disk.salvage(file)).readString();
        if (begins(found, banks) || begins(banks, found)) return;
        throw new IOException(
            ("the data in %s numbers the banks as %s, but the configuration has %s. Put the list"
                    + " back, or start all of the site's voters on empty folders, load again, and run accept-loss")
                .formatted(Disk.parent(file), found, banks));
      } catch (FormatException e) {
        LOG.warn("rewriting {}: {}", file, e.getMessage());
      }
    }
    Disk.write(file, Envelope.seal(BANKS, 1, new ByteWriter().writeString(banks).toArray()));
  }
}
