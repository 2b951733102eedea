package org.crosscut.upgrade;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.QuoteStrategies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Gatherers;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.files.Disk;
import org.crosscut.ledger.Ledger;

/**
 * The transfers that a cut of release 0.2 erased under a clock that was ahead. Its replay must
 * erase them too, since other voters have, and they may have been loaded again. So a voter that
 * still has them keeps them aside for its operator, as {@code BANK.csv}. Beside that, {@code keys}
 * waits until the log has heard of the loss and has freed their batches' keys.
 *
 * <pre>
 * keys    = Envelope("crosscut.erased", 1, Release:bytes*)
 * Release = (key:u8{12} savedAt:varint)*
 * </pre>
 */
public final class ErasedRows {
  /** In a voter's data folder. */
  public static final String FOLDER = "erased";

  private static final String FORMAT = "crosscut.erased";
  private static final int KEYS_A_RELEASE = 10_000;

  private final Path rows;
  private final Path keys;
  private volatile boolean unsettled;

  /** Writes rows of five columns. */
  interface Rows {
    void writeTo(CsvWriter csv) throws IOException;
  }

  public ErasedRows(Path data, String bank) {
    rows = data.resolve(FOLDER, bank + ".csv");
    keys = data.resolve(FOLDER, "keys");
    unsettled = Files.exists(keys);
  }

  void keep(Rows transfers, List<OldKeys.Key> theirKeys) throws IOException {
    Disk.keepPrivate(Disk.createFolder(Disk.parent(rows)));
    Path draft = Disk.draftOf(rows);
    try (CsvWriter csv = CsvWriter.builder().quoteStrategy(QuoteStrategies.ALWAYS).build(draft)) {
      transfers.writeTo(
          csv.writeRecord("from_bank", "from_account", "to_bank", "to_account", "amount"));
    }
    Disk.publish(draft, rows);
    ByteWriter all = new ByteWriter();
    for (List<OldKeys.Key> some :
        theirKeys.stream().gather(Gatherers.windowFixed(KEYS_A_RELEASE)).toList()) {
      ByteWriter release = new ByteWriter();
      for (OldKeys.Key key : some) {
        release
            .writeRaw(HexFormat.of().parseHex(key.digest()), 0, OldEntry.KEY_BYTES)
            .writeVarLong(key.savedAt());
      }
      all.writeBytes(release.toArray());
    }
    Disk.write(keys, Envelope.seal(FORMAT, 1, all.toArray()));
    unsettled = true;
  }

  /** Whether there are such rows, and the log may have yet to hear of them. */
  public boolean isUnsettled() {
    return unsettled;
  }

  /** What to log, so that every voter may {@link #release} the keys. */
  public List<byte[]> releases() throws IOException {
    if (Files.notExists(keys)) return List.of();
    List<byte[]> releases = new ArrayList<>();
    for (ByteReader in = Envelope.read(keys, FORMAT, 1, Files.readAllBytes(keys));
        in.remaining() > 0; ) {
      releases.add(in.readBytes());
    }
    return releases;
  }

  /** Lets the erased batches be sent again as they were. Doing so twice changes nothing. */
  public static void release(ByteReader release, Ledger ledger) throws IOException {
    while (release.remaining() > 0) {
      ledger.releaseKey(release.readRaw(OldEntry.KEY_BYTES), release.readVarLong());
    }
  }

  /** Once the loss and the releases are logged. */
  public void settle() throws IOException {
    Files.deleteIfExists(keys);
    unsettled = false;
  }
}
