package org.crosscut.net.raft;

import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.files.Disk;
import org.crosscut.net.TestNetwork;
import org.crosscut.net.store.FileCopy;
import org.jspecify.annotations.Nullable;

/** Lists the id that starts each entry, and replies with its place in that list. */
final class IdMachine implements Machine {
  final AtomicBoolean failNextApply = new AtomicBoolean();
  final AtomicBoolean failNextRestore = new AtomicBoolean();

  /** Makes the next checkpoint's file go bad as soon as it is written. */
  final AtomicBoolean damageNextCheckpoint = new AtomicBoolean();

  final AtomicReference<@Nullable Path> deleteDuringNextCheckpoint = new AtomicReference<>();

  /** Empties the next draft, like a deletion that fails on the folders since they are in use. */
  final AtomicBoolean emptyNextCheckpoint = new AtomicBoolean();

  /** Taken to hold up {@link #apply} and {@link #restore}. */
  final Semaphore gate = new Semaphore(1);

  volatile String premise = "";
  private final List<Long> ids = new ArrayList<>();
  private final Path ballast;

  IdMachine(Path folder) throws IOException {
    ballast = Files.createDirectories(folder).resolve("ballast");
  }

  static byte[] entry(long id, int bytes) {
    return ByteBuffer.wrap(TestNetwork.randomBytes(bytes, id)).putLong(id).array();
  }

  synchronized List<Long> ids() {
    return List.copyOf(ids);
  }

  /** Once a negative id is applied, checkpoints also link a file of several pieces. */
  private boolean hasBallast() {
    return ids.stream().anyMatch(id -> id < 0);
  }

  @Override
  public String premise() {
    return premise;
  }

  /** Its last seven states. */
  @Override
  public synchronized Map<String, String> traits() {
    return IntStream.rangeClosed(Math.max(1, ids.size() - 6), ids.size())
        .boxed()
        .collect(toMap(count -> count + " ids", count -> ids.subList(0, count).toString()));
  }

  @Override
  public byte[] apply(long index, byte[] entry) {
    passGate();
    return add(entry);
  }

  private void passGate() {
    gate.acquireUninterruptibly();
    gate.release();
  }

  private synchronized byte[] add(byte[] entry) {
    // After the change, as a real failure may leave half of one behind.
    ids.add(ByteBuffer.wrap(entry).getLong());
    if (failNextApply.getAndSet(false)) throw new IllegalStateException("planted failure");
    return ByteBuffer.allocate(Integer.BYTES).putInt(ids.size() - 1).array();
  }

  @Override
  public synchronized void checkpoint(Path folder) throws IOException {
    Files.write(folder.resolve("ids"), ids.stream().map(String::valueOf).toList());
    if (damageNextCheckpoint.getAndSet(false)) TestSite.flipByte(folder.resolve("ids"), 0);
    Path doomed = deleteDuringNextCheckpoint.getAndSet(null);
    if (doomed != null) Disk.deleteTree(doomed);
    if (emptyNextCheckpoint.getAndSet(false)) {
      Files.delete(folder.resolve("ids"));
      Files.deleteIfExists(folder.resolveSibling("manifest"));
    }
    if (!hasBallast()) return;
    if (!Files.exists(ballast)) {
      Files.write(ballast, ballastBytes());
    }
    Files.createLink(Files.createDirectory(folder.resolve("sub")).resolve("ballast"), ballast);
  }

  private static byte[] ballastBytes() {
    return TestNetwork.randomBytes(2 * FileCopy.PIECE_BYTES + 1, 1);
  }

  @Override
  public void verify(Path file) throws IOException {
    if (file.endsWith("ids")
        && !Files.readAllLines(file).stream().allMatch(line -> line.matches("-?\\d+"))) {
      throw new FormatException("not a list of ids");
    }
    if (file.endsWith("ballast") && !Arrays.equals(ballastBytes(), Files.readAllBytes(file))) {
      throw new FormatException("not the ballast");
    }
  }

  /** It never reads its ballast. */
  @Override
  public boolean checksAsItReads(Path file) {
    return file.endsWith("ballast");
  }

  @Override
  public void restore(@Nullable Path folder) throws IOException {
    passGate();
    load(folder);
  }

  private synchronized void load(@Nullable Path folder) throws IOException {
    ids.clear();
    Disk.deleteTree(ballast);
    if (folder == null) return;
    if (failNextRestore.getAndSet(false)) throw new IllegalStateException("planted failure");
    Files.readAllLines(folder.resolve("ids")).forEach(line -> ids.add(Long.valueOf(line)));
    if (hasBallast()) Files.createLink(ballast, folder.resolve("sub/ballast"));
  }
}
