package org.crosscut.hub.groups;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.crosscut.base.Aborted;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.codec.Packed;
import org.crosscut.base.files.Disk;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.control.Grouped;
import org.crosscut.protocol.control.HubState;
import org.crosscut.site.node.Node;
import org.crosscut.site.node.Voter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A voter's files for groups, in a folder for each sample. They are not synced: another voter has a
 * copy, and each part has a checksum.
 *
 * <pre>
 * groups.put    sample:string file:string bytes     stores it here, and at one more voter
 * groups.copy   the same                            stores it here
 * groups.read   a Reading, as JSON                  replies with each file's part, as bytes
 * </pre>
 */
final class Depot {
  static final String PUT = "groups.put";
  static final String READ = "groups.read";
  static final Duration CALL_LIMIT = Duration.ofSeconds(60);

  private static final Logger LOG = LoggerFactory.getLogger(Depot.class);
  private static final String COPY = "groups.copy";
  private static final String FOLDER = "groups";

  /** One part of each of some files, which all these voters have. */
  record Reading(String sample, List<String> files, int part, List<String> holders) {
    List<byte[]> parts(byte[] reply) {
      return Stream.generate(new ByteReader(reply)::readBytes).limit(files.size()).toList();
    }

    byte[] ask(Node node) {
      return node.routes().callAny(holders, READ, Json.write(this), CALL_LIMIT);
    }
  }

  private final Voter<HubState, ?, ?> voter;
  private final Node node;
  private final Path folder;
  private final AtomicInteger turn = new AtomicInteger();

  Depot(Voter<HubState, ?, ?> voter) {
    this.voter = voter;
    this.node = voter.node();
    this.folder = node.temporary(FOLDER);
    node.rpc().handleBulk(PUT, (_, body) -> put(body), node::tooSmall);
    node.rpc().handle(COPY, (_, body) -> save(body));
    node.rpc().handle(READ, (_, body) -> read(Json.read(body, Reading.class)));
    node.repeat("groups-sweep", Duration.ofSeconds(1), this::sweep);
  }

  static byte[] parcel(String sample, String file, byte[] bytes) {
    return Packed.join(new ByteWriter().writeString(sample).writeString(file).toArray(), bytes);
  }

  private Path pathOf(String sample, String file) {
    if (!(sample + file).matches("[a-z0-9-]+"))
      throw new IllegalArgumentException("no file has that name");
    return folder.resolve(sample).resolve(file);
  }

  private byte[] put(byte[] parcel) throws IOException {
    byte[] done = save(parcel);
    List<String> others = new ArrayList<>(node.voterSet().allBut(node.config().name()));
    Collections.rotate(others, turn.incrementAndGet());
    try {
      return others.isEmpty() ? done : node.routes().callAny(others, COPY, parcel, CALL_LIMIT);
    } catch (Aborted e) {
      LOG.warn("a file for groups has no second copy: {}", e.getMessage());
      return done;
    }
  }

  private byte[] save(byte[] parcel) throws IOException {
    ByteReader in = new ByteReader(parcel);
    Path file = pathOf(in.readString(), in.readString());
    Files.createDirectories(Disk.parent(file));
    if (folder.toFile().getUsableSpace() - parcel.length < 2 * Disk.FLOOR_BYTES) {
      throw new IOException("its disk is too full");
    }
    Path draft = Files.createTempFile(Disk.parent(file), ".", null);
    try (var out = Files.newOutputStream(draft)) {
      out.write(parcel, in.position(), in.remaining());
    }
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    return new byte[0];
  }

  private byte[] read(Reading wanted) throws IOException {
    ByteWriter out = new ByteWriter();
    for (String name : wanted.files) {
      Path file = pathOf(wanted.sample, name);
      try {
        out.writeBytes(Bundle.read(file, wanted.part));
      } catch (FormatException e) {
        Files.deleteIfExists(file);
        throw e;
      }
    }
    return out.toArray();
  }

  List<String> files(String sample) throws IOException {
    Path own = pathOf(sample, "");
    return Files.isDirectory(own) ? Disk.list(own).stream().map(Depot::nameOf).toList() : List.of();
  }

  private static String nameOf(Path file) {
    return String.valueOf(file.getFileName());
  }

  /** The rows go once the groups are settled. The banks' pages stay while they may be asked for. */
  private void sweep() {
    try {
      for (Path sample : Files.isDirectory(folder) ? Disk.list(folder) : List.<Path>of()) {
        for (Path file : Disk.list(sample)) {
          if (!isWanted(nameOf(sample), file)) Files.delete(file);
        }
        if (!isWanted(nameOf(sample), sample)) Files.delete(sample);
      }
    } catch (IOException e) {
      LOG.debug("files for groups are left for the next sweep: {}", e.toString());
    }
  }

  private boolean isWanted(String sample, Path file) throws IOException {
    Duration age = Duration.between(Files.getLastModifiedTime(file).toInstant(), Instant.now());
    if (age.abs().compareTo(Grouped.PATIENCE) > 0) return false;
    HubState state = voter.state();
    if (!voter.log().caughtUp() || Sample.roundOf(sample) > state.newestRoundOver()) return true;
    Grouped groups = state.latest().map(latest -> latest.files().groups()).orElse(null);
    return groups != null
        && sample.equals(groups.sample())
        && (groups.state() == Grouped.State.PENDING
            || Files.isDirectory(file)
            || nameOf(file).startsWith(Piecework.PREFIX));
  }
}
