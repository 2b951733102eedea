package org.crosscut.lab.faults.host;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;

/**
 * What a node's JDK calls once {@link FaultAgent} has rewritten it. It is loaded beside the JDK's
 * own classes, so it may use no other class of ours. Each node has a folder:
 *
 * <pre>
 * switches       clockOffsetMillis:i64 disk:i64 cutPort:i64 stage:i64 held:i64 folder:i64
 *                deniedPercent:i64 skippedMillis:i64 stalls:u8{65 * 65},
 *                mapped by node and test. Only the link process has stalls: by sender, then receiver.
 * FROM-TO-ID     a hard link to a file whose bytes FROM to TO a failed sync has dropped
 * </pre>
 */
public final class Hooks {
  static final String SWITCHES = "switches";
  static final int CLOCK_AT = 0;
  static final int DISK_AT = Long.BYTES;
  static final int CUT_PORT_AT = 2 * Long.BYTES;
  static final int STAGE_AT = 3 * Long.BYTES;
  static final int HELD_AT = 4 * Long.BYTES;
  static final int FOLDER_AT = 5 * Long.BYTES;
  static final int DENIED_AT = 6 * Long.BYTES;
  static final int SKIPPED_AT = 7 * Long.BYTES;
  static final long SOUND = 0;
  static final long HUNG = 1;
  static final long FAILING = 2;
  static final long FULL = 3;
  static final long SLOW = 4;

  private static final int STALLS_AT = 8 * Long.BYTES;
  private static final int MOST_SITES = 65;
  private static final int SWITCHES_BYTES = STALLS_AT + MOST_SITES * MOST_SITES;
  private static final long POLL_NANOS = 10_000_000;
  private static final long SLOW_SYNC_NANOS = 100_000_000;

  /** How much of each file its last good sync covered. */
  private static final Map<String, Long> DURABLE_BYTES = new ConcurrentHashMap<>();

  /** In the link process: where each direction between two sites has its switch. */
  private static final Map<Object, Integer> STALL_AT_BY_LINK = new ConcurrentHashMap<>();

  private static volatile ByteBuffer switches = ByteBuffer.allocate(SWITCHES_BYTES);
  private static volatile Path folder = Path.of("");
  private static volatile long startedMillis;

  private Hooks() {}

  static ByteBuffer switchesIn(Path nodeFolder) throws IOException {
    Path file = Files.createDirectories(nodeFolder).resolve(SWITCHES);
    try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
      return channel.map(FileChannel.MapMode.READ_WRITE, 0, SWITCHES_BYTES);
    }
  }

  static void obey(Path nodeFolder) throws IOException {
    folder = nodeFolder;
    startedMillis = System.currentTimeMillis();
    switches = switchesIn(nodeFolder);
  }

  public static long clockOffsetMillis() {
    return switches.getLong(CLOCK_AT) + switches.getLong(SKIPPED_AT);
  }

  public static long skippedNanos() {
    return switches.getLong(SKIPPED_AT) * 1_000_000;
  }

  public static long usableSpace(long trueBytes) {
    return switches.getLong(DISK_AT) == FULL ? 0 : trueBytes;
  }

  /** Fails as the JVM does on a host that is at its limit of tasks. */
  public static void beforeThreadStart() {
    if (ThreadLocalRandom.current().nextInt(100) < switches.getLong(DENIED_AT)) {
      throw new OutOfMemoryError("unable to create native thread");
    }
  }

  /** Holds back, in silence, what this node writes to the port that it is cut from. */
  public static void beforeWrite(int remotePort) {
    while (switches.getLong(CUT_PORT_AT) == remotePort) {
      LockSupport.parkNanos(POLL_NANOS);
    }
  }

  static int stallAt(int from, int to) {
    return STALLS_AT + from * MOST_SITES + to;
  }

  public static void afterNewLink(Object link, int from, int to) {
    STALL_AT_BY_LINK.put(link, stallAt(from, to));
  }

  /** Holds bytes in the link process, as a cut does, but in one direction. */
  public static void beforeDelivery(Object link) {
    while (switches.get(STALL_AT_BY_LINK.getOrDefault(link, STALLS_AT)) != 0) {
      LockSupport.parkNanos(POLL_NANOS);
    }
  }

  /** Holds a rank as it begins the stage that the test waits for. */
  public static void beforeStage(String stage) {
    while (switches.getLong(STAGE_AT) == stage.hashCode()) {
      switches.putLong(HELD_AT, stage.hashCode());
      LockSupport.parkNanos(POLL_NANOS);
    }
  }

  /** A fault may be confined to the files in one child of the data folder. */
  private static long diskUnder(String path) {
    long only = switches.getLong(FOLDER_AT);
    String inData = path.substring(path.lastIndexOf("/data/") + 1);
    String[] names = inData.split("/", 3);
    boolean struck = only == 0 || (names.length == 3 && names[1].hashCode() == only);
    return struck ? switches.getLong(DISK_AT) : SOUND;
  }

  /**
   * Runs before each sync. When Linux fails one it marks the pages clean, so they still read back,
   * later syncs succeed, and the disk never gets them. This notes which bytes those are.
   */
  public static void beforeSync(FileChannel channel, String path, boolean writable)
      throws IOException {
    while (diskUnder(path) == HUNG) {
      LockSupport.parkNanos(POLL_NANOS);
    }
    if (diskUnder(path) == SLOW) LockSupport.parkNanos(SLOW_SYNC_NANOS);
    boolean failing = diskUnder(path) == FAILING;
    Path file = Path.of(path);
    if (Files.isRegularFile(file)) {
      BasicFileAttributes seen = Files.readAttributes(file, BasicFileAttributes.class);
      // A writer may have set room aside beyond its position.
      long written = writable ? channel.position() : seen.size();
      Long before = DURABLE_BYTES.put(seen.fileKey() + " " + seen.creationTime(), written);
      if (failing && seen.lastModifiedTime().toMillis() >= startedMillis) {
        long from = before == null ? 0 : before;
        Files.createLink(folder.resolve(from + "-" + written + "-" + UUID.randomUUID()), file);
      }
    }
    if (failing) {
      throw new IOException("Input/output error");
    }
  }
}
