package org.crosscut.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.files.Disk;
import org.crosscut.ledger.Intake;
import org.crosscut.ledger.Ledger;
import org.crosscut.ledger.Refused;
import org.crosscut.ledger.Terms;
import org.crosscut.ledger.store.Decimal;
import org.crosscut.testing.Trees;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Release 0.4's ledger applied each seeded history, whose entries go through all three versions.
 * They have reused keys, overlapping loads, stale marks, foreign currencies, ids in several
 * spellings, reversals, windows and wrong clocks.
 *
 * <pre>
 * SEED/log             (position:varint cut:varint published:varint entry:bytes)*
 * SEED/checkpoints/N/  the ledger's checkpoint at position N
 * SEED/batches         each key, and its first rows
 * SEED/date            the last
 * SEED/expected        the {@link Facts} that the release gave at the end
 * </pre>
 */
class ConversionTest {
  private static final String HISTORIES =
      System.getProperty("histories", "src/test/resources/histories.zip");

  private static final String SHA_OF_ONE = "7692c3ad3540bb803c020b3a";

  @TempDir Path folder;

  @BeforeEach
  void unpack() throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(Path.of(HISTORIES))) {
      Path histories = Files.createDirectory(folder.resolve("histories"));
      for (Path seed : Disk.list(zip.getPath("/"))) {
        Trees.copy(seed, histories.resolve(String.valueOf(seed.getFileName())));
      }
    }
  }

  @Test
  void everyCheckpointAndItsTailGiveWhatTheReleaseHad() throws IOException {
    for (Path history : Disk.list(folder.resolve("histories"))) {
      List<@Nullable Path> starts = new ArrayList<>(Disk.list(history.resolve("checkpoints")));
      starts.add(null);
      Set<List<?>> states = new HashSet<>();
      for (Path start : starts) {
        Path scratch = Files.createTempDirectory(folder, "voter");
        try (Ledger ledger = new Ledger(scratch, Facts.BANKS, 0)) {
          OldData old = collect(history, start, scratch);
          old.convertInto(ledger, new ErasedRows(scratch, "a"), 0);
          assertFalse(old.isWaiting());
          // Between voters, even the accounts' numbers must agree.
          List<?> loads = ledger.holdings().loads();
          List<String> facts = Facts.of(ledger, history);
          assertEquals(
              Files.readAllLines(history.resolve("expected")), facts, history + " " + start);
          states.add(List.of(loads, Facts.accounts(ledger)));
        }
        Disk.deleteTree(scratch);
      }
      assertEquals(1, states.size(), history.toString());
    }
  }

  @Test
  void aDamagedFileIsNeverConverted() throws IOException {
    Path history = Disk.list(folder.resolve("histories")).getFirst();
    Path start = Disk.list(history.resolve("checkpoints")).getFirst();
    Set<String> kinds = new HashSet<>();
    for (Path file : Disk.list(start)) {
      String kind = file.toString().replaceAll(".*\\.", "");
      if (!Set.of("page", "manifest", "provenance").contains(kind)) continue;
      kinds.add(kind);
      byte[] sound = Files.readAllBytes(file);
      byte[] damaged = sound.clone();
      damaged[damaged.length / 2] ^= 1;
      Files.write(file, damaged);
      Path scratch = Files.createTempDirectory(folder, "voter");
      try (Ledger ledger = new Ledger(scratch, Facts.BANKS, 0)) {
        assertThrows(
            FormatException.class,
            () ->
                collect(history, start, scratch)
                    .convertInto(ledger, new ErasedRows(scratch, "a"), 0),
            kind);
      }
      Files.write(file, sound);
    }
    assertEquals(3, kinds.size());
  }

  /** It must erase: a voter whose checkpoint covers that cut has erased the rows for good. */
  @ParameterizedTest
  @ValueSource(ints = {1, 366})
  void whatACutOfTheSecondReleaseErasesEarlyIsKeptAside(int today) throws IOException {
    byte[] key = HexFormat.of().parseHex(SHA_OF_ONE);
    ByteWriter batch =
        new ByteWriter().writeSignedVarLong(0).writeRaw(key, 0, key.length).writeLong(0);
    Decimal.writeValue(batch.writeVarInt(1).writeVarInt(1).writeVarInt(1), BigDecimal.ONE);
    Decimal.writeValue(batch.writeVarInt(0), BigDecimal.ZERO);
    ByteWriter row = new ByteWriter().writeRaw(new byte[] {2, 0, 'p', 2, 1, 'q'}, 0, 6);
    Decimal.writeValue(row, BigDecimal.ONE);
    OldData old = new OldData(folder.resolve("old"), Facts.BANKS, 0);
    old.add(1, 0, 0, Envelope.seal(OldEntry.FORMAT, 1, batch.writeBytes(row.toArray()).toArray()));
    for (int round = 1; round <= 2; round++) {
      long date = (round - 1) * 365 * OldWindow.DAY_MILLIS;
      ByteWriter cut = new ByteWriter().writeByte(64).writeVarLong(date).writeVarInt(30);
      old.add(1 + round, round, round, cut.writeBytes(new byte[0]).toArray());
    }
    try (Ledger ledger = new Ledger(folder.resolve("ledger"), Facts.BANKS, 0)) {
      old.convertInto(ledger, new ErasedRows(folder, "a"), today * OldWindow.DAY_MILLIS);
      ErasedRows afterRestart = new ErasedRows(folder, "a");
      assertEquals(today == 1, afterRestart.isUnsettled());
      if (today > 1) return;

      byte[] csv = Files.readAllBytes(folder.resolve("erased/a.csv"));
      assertTrue(new String(csv, UTF_8).replace("\"", "").endsWith("amount\r\na,p,b,q,1\r\n"));
      Intake intake = Facts.intakeOf(ledger);
      assertThrows(Refused.class, () -> intake.submit("one", csv, Terms.NONE));
      for (boolean again : List.of(false, true)) {
        ErasedRows.release(new ByteReader(afterRestart.releases().getFirst()), ledger);
        assertEquals(again, intake.submit("one", csv, Terms.NONE).replayed());
      }
    }
  }

  /** Now and then the voter takes a checkpoint among the old entries, and restarts on it. */
  private static OldData collect(Path history, @Nullable Path start, Path scratch)
      throws IOException {
    long covered = start == null ? 0 : Long.parseLong(String.valueOf(start.getFileName()));
    OldData old = new OldData(scratch.resolve("old"), Facts.BANKS, 0);
    old.restore(start);
    ByteReader log = new ByteReader(Files.readAllBytes(history.resolve("log")));
    while (log.remaining() > 0) {
      long position = log.readVarLong();
      long cut = log.readVarLong();
      long published = log.readVarLong();
      byte[] entry = log.readBytes();
      assertTrue(OldData.isOld(entry));
      if (position <= covered) continue;
      old.add(position, cut, published, entry);
      if (position % 40 == 0) {
        Path checkpoint = Files.createDirectory(scratch.resolve("at" + position));
        old.checkpoint(checkpoint);
        assertTrue(OldData.isOld(checkpoint));
        old = new OldData(scratch.resolve("old"), Facts.BANKS, 0);
        old.restore(checkpoint);
      }
    }
    return old;
  }
}
