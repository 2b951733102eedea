package org.crosscut.ledger;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.files.Disk;
import org.crosscut.ledger.store.Decimal;
import org.crosscut.ledger.store.Scratch;

/** The books of bank 200 of 256, with a hand-driven log and clock. */
final class Bookkeeper implements AutoCloseable {
  static final List<String> BANKS = IntStream.range(0, 256).mapToObj(n -> "bank" + n).toList();
  static final int SELF = 200;
  static final long DAY = Window.DAY_MILLIS;

  Books books;
  long position;
  long round;
  long nowMillis = 20_000 * DAY + DAY / 2;

  /** How far the dates of the bank and of the hub are ahead of the true time. */
  long wrongByMillis;

  long hubWrongByMillis;

  private final Path folder;
  private final int memtableRows;
  private Scratch scratch;
  private Stamper stamper;

  Bookkeeper(Path folder, int memtableRows) throws IOException {
    this.folder = folder;
    this.memtableRows = memtableRows;
    start();
  }

  int today() {
    return (int) (nowMillis / DAY);
  }

  /** Begins an entry. */
  Stamp entry() {
    Stamp stamp = stamper.now();
    books.age(++position, stamp);
    stamper.applied(position, books.ages().provenUpTo());
    return stamp;
  }

  /** Saves an owned row of 1 in an entry of its own, and returns its bin. */
  int pay(int payer, int payee, int day) {
    Stamp stamp = entry();
    int bin = books.bin(position, stamp, day);
    books.addOwned(bin, payer, payee, new Decimal().set(1, 0));
    books.count(bin, 1, BigDecimal.ONE);
    return bin;
  }

  Snapshot cut(int windowDays) {
    Stamp stamp = entry();
    Clocks clocks = new Clocks(nowMillis + hubWrongByMillis, stamper.jumpMillis());
    books.cut(++round, position, stamp, windowDays, clocks, List.of());
    stamper.cut();
    return requireNonNull(books.snapshot(round));
  }

  void published() {
    if (books.published(round)) stamper.checked();
  }

  /** The transfers in a round that is published and released. */
  long publish(int windowDays) {
    long transfers = cut(windowDays).transfers();
    published();
    books.release(round);
    return transfers;
  }

  /** Time passes while the voter runs. */
  void pass(long millis) {
    nowMillis += millis;
    entry();
  }

  /** A new process on the same disk. The checkpoint is then deleted, as the log would in time. */
  void restart() throws IOException {
    Path checkpoint = Files.createTempDirectory(folder, "checkpoint");
    ByteWriter manifest = new ByteWriter();
    books.checkpoint(checkpoint, manifest);
    books.close();
    start();
    ByteReader in = new ByteReader(manifest.toArray());
    books.restore(checkpoint, in);
    in.expectEnd();
    stamper.applied(books.ages().provenUpTo(), books.ages().provenUpTo());
    scratch.deleteOthers();
    Disk.deleteTree(checkpoint);
  }

  long compactedBytes() throws IOException {
    while (!books.compact()) LockSupport.parkNanos(200_000);
    return Disk.bytesUnder(folder);
  }

  @Override
  public void close() {
    books.close();
  }

  private void start() throws IOException {
    scratch = new Scratch(folder.resolve("scratch"));
    books = new Books(BANKS, SELF, scratch, memtableRows);
    stamper = new Stamper(() -> Instant.ofEpochMilli(nowMillis + wrongByMillis), () -> nowMillis);
  }
}
