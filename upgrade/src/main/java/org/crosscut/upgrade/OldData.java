package org.crosscut.upgrade;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.files.Disk;
import org.crosscut.ledger.Ledger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds an old checkpoint and the old entries after it, until they are converted. It only links and
 * reads the log's files, which go when the log has a new checkpoint. So after a kill at any moment
 * the next start does the same again. The log's thread calls all but {@link #isWaiting}.
 */
public final class OldData {
  /** What a voter says of its log until it is done. */
  public static final String CONVERTING = "converting the data of an earlier release";

  private static final Logger LOG = LoggerFactory.getLogger(OldData.class);

  /** The files that are converted. Others held marks of rows, or belong to rounds. */
  private static final String NEEDED = "ledger\\..*|.*\\.(page|segment|digests|tail)";

  private final Path folder;
  private final List<String> banks;
  private final int bank;
  private volatile @Nullable Tail tail;

  /** {@code folder} is scratch space, on the file system that holds the checkpoints. */
  public OldData(Path folder, List<String> banks, int bank) {
    this.folder = folder;
    this.banks = banks;
    this.bank = bank;
  }

  public static boolean isOld(byte[] entry) {
    return OldEntry.isRound(entry) || OldEntry.isTransfers(entry);
  }

  /** Whether a checkpoint is an earlier release's, or was taken among its entries. */
  public static boolean isOld(Path checkpoint) throws IOException {
    Path manifest = checkpoint.resolve(OldLedger.MANIFEST);
    if (Files.notExists(manifest)) return Files.exists(checkpoint.resolve("0.tail"));
    byte[] sealed = Files.readAllBytes(manifest);
    return Envelope.version(OldLedger.FORMAT, 1, Integer.MAX_VALUE, sealed)
        <= OldLedger.LAST_VERSION;
  }

  /** The round's event in an old entry, if it has one. */
  public static Optional<byte[]> event(byte[] entry) {
    return OldEntry.isRound(entry) ? Optional.of(OldEntry.round(entry).event()) : Optional.empty();
  }

  /** Checks a checkpoint's file and returns true, if it is of a kind that only old ones have. */
  public static boolean verifies(Path file) throws IOException {
    if (!file.toString().endsWith(".digests")) return false;
    OldFiles.digests(file, _ -> {});
    return true;
  }

  /** Whether there is anything to convert. */
  public boolean isWaiting() {
    return tail != null;
  }

  /** Drops what it holds, and takes an old checkpoint, or none. */
  public void restore(@Nullable Path checkpoint) throws IOException {
    tail = null;
    Disk.deleteTree(folder);
    if (checkpoint == null) return;
    link(checkpoint, Files.createDirectories(folder));
    var _ = new OldLedger(folder, banks, bank);
    tail = new Tail(folder);
  }

  /**
   * Takes the log's next old entry.
   *
   * @param cut the round whose cut it is, or 0
   * @param published the round that it publishes, or 0
   */
  public void add(long position, long cut, long published, byte[] entry) throws IOException {
    Tail begun = tail;
    if (begun == null) {
      begun = new Tail(Files.createDirectories(folder));
      tail = begun;
    }
    begun.add(position, cut, published, entry);
  }

  public void checkpoint(Path emptyFolder) throws IOException {
    Tail begun = tail;
    if (begun != null) begun.flush();
    link(folder, emptyFolder);
  }

  /** Those of the checkpoint, which tell the disks of releases before 0.4 apart. */
  public Map<String, String> traits() throws IOException {
    return new OldLedger(folder, banks, bank).traits();
  }

  /**
   * Gives all that it holds, if anything, to the ledger. No old entry can follow.
   *
   * @param nowMillis the date, which decides only what is kept aside
   */
  public void convertInto(Ledger ledger, ErasedRows aside, long nowMillis) throws IOException {
    Tail whole = tail;
    if (whole == null) return;
    LOG.info(CONVERTING);
    long beganNanos = System.nanoTime();
    OldLedger old = new OldLedger(folder, banks, bank);
    Conversion conversion = new Conversion(old, whole, bank, ledger.carryOver());
    conversion.run();
    conversion.keepAside(aside, banks, nowMillis);
    restore(null);
    LOG.info(
        "converted {} rows in {} s",
        old.watermark.rows(),
        (System.nanoTime() - beganNanos) / 1_000_000_000);
  }

  private static void link(Path from, Path to) throws IOException {
    for (Path file : Disk.list(from)) {
      String name = String.valueOf(file.getFileName());
      if (name.matches(NEEDED)) Files.createLink(to.resolve(name), file);
    }
  }
}
