package org.crosscut.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.crosscut.base.Unavailable;
import org.crosscut.base.Weighting;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.files.ContentName;
import org.crosscut.base.files.Disk;
import org.crosscut.ledger.store.Scratch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.function.ThrowingConsumer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every format of the ledger refuses bytes that are cut short or have one bit flipped. */
class DamageTest {
  private static final int TRIALS = 60;

  @TempDir Path folder;

  @Test
  void everyFormatRefusesDamage() throws IOException {
    try (Replica bank = new Replica(folder, 100)) {
      bank.add("a,x,a,y,1.5", "a,x,b,y,1e20", "c,x,a,y,2");
      byte[] shard = bank.cut(1, 0).answer(0, new byte[] {0});
      refusesDamage(
          "shard",
          shard,
          bytes -> Shards.decode(((ShardSource) (_, _) -> bytes).shard(0), Weighting.AMOUNT));
      refusesDamage("entry", bank.entries.getFirst(), bytes -> bank.ledger.apply(9, bytes));
      refusesDamage("names", bank.ledger.snapshot(1).namePage(0), NamePage::new);
      List<byte[]> table = LabelTableTest.encode(LabelTableTest.labels(100), List.of());
      refusesDamage("excerpt", LabelTable.of(table).excerpt(0, 1), Excerpt::decode);
      for (byte[] file : table) {
        refusesDamage("labels", file, bytes -> readLabels(table, file, bytes));
      }

      Path checkpoint = bank.checkpoint();
      Set<String> kinds = new TreeSet<>();
      for (Path file : Disk.list(checkpoint)) {
        String kind = kindOf(file);
        kinds.add(kind);
        byte[] whole = Files.readAllBytes(file);
        servesNoDamage(bank, file);
        refusesDamage(
            kind + " before it is sealed",
            whole,
            bytes -> Scratch.verify(Files.write(folder.resolve("unsealed." + kind), bytes)));
        Disk.write(file, whole);
        Scratch.verify(file);
      }
      assertEquals(Set.of("names", "manifest", "ids", "numbers", "segment"), kinds);
      bank.ledger.restore(checkpoint);
      assertWhole(bank);
    }
  }

  /** A restore reads only footers, so it may be a later read that refuses a flipped bit. */
  private static void servesNoDamage(Replica bank, Path file) throws IOException {
    byte[] whole = Files.readAllBytes(file);
    Random random = new Random(whole.length);
    for (int trial = 0; trial < TRIALS / 2; trial++) {
      int at = placeOf(trial, whole, random);
      Disk.write(file, Arrays.copyOf(whole, at));
      assertThrows(FormatException.class, () -> bank.ledger.restore(file.getParent()));
      byte[] flipped = whole.clone();
      flipped[at] ^= (byte) (1 << random.nextInt(8));
      Disk.write(file, flipped);
      try {
        bank.ledger.restore(file.getParent());
        assertWhole(bank);
      } catch (FormatException | Unavailable refused) {
        // Either outcome is right.
      }
    }
  }

  private static void assertWhole(Replica bank) {
    assertEquals(
        Map.of("x>a:y", 1.5f, "x>b:y", 1e20f),
        Replica.edges(bank.ledger.snapshot(1), Weighting.AMOUNT));
    assertNotNull(bank.ledger.find(RowNames.ofKey("key 0")));
  }

  @Test
  void aFileThatGoesBadInUseIsReportedByWhoeverReadsIt() throws IOException {
    assertReadsReport((_, inPlace) -> {
      byte[] bytes = new byte[(int) inPlace.length()];
      inPlace.readFully(bytes);
      for (int at = 0; at < bytes.length; at++) bytes[at] ^= 16;
      inPlace.seek(0);
      inPlace.write(bytes);
    });
  }

  /** A read checks only the blocks that it needs, so each bit is either reported or harmless. */
  @Test
  void soIsOneFlippedBitUnlessTheReadIsRightWithoutIt() throws IOException {
    try (Replica bank = new Replica(folder, 100)) {
      bank.submit("key", "a,x,a,y,1.5");
      Snapshot snapshot = bank.cut(1, 0);
      List<Throwable> reported = new CopyOnWriteArrayList<>();
      bank.ledger.onDamage(reported::add);
      Map<String, Supplier<?>> reads =
          Map.of(
              "segment",
              () -> Replica.edges(snapshot, Weighting.AMOUNT),
              "names",
              () -> bank.ledger.find(RowNames.ofKey("key")));
      Set<String> noticed = new TreeSet<>();
      for (Path file : Disk.list(bank.checkpoint())) {
        Supplier<?> read = reads.get(kindOf(file));
        if (read == null) continue;
        Object right = read.get();
        byte[] whole = Files.readAllBytes(file);
        for (int at = 0; at < whole.length; at++) {
          reported.clear();
          overwrite(file, at, whole[at] ^ (1 << (at % Byte.SIZE)));
          try {
            assertEquals(right, read.get(), file + " flipped at " + at);
          } catch (Unavailable refused) {
            assertFalse(reported.isEmpty(), file + " flipped at " + at);
            noticed.add(kindOf(file));
          }
          overwrite(file, at, whole[at]);
        }
      }
      assertEquals(reads.keySet(), noticed);
    }
  }

  private static void overwrite(Path file, int at, int value) throws IOException {
    try (RandomAccessFile inPlace = new RandomAccessFile(file.toFile(), "rw")) {
      inPlace.seek(at);
      inPlace.write(value);
    }
  }

  private static String kindOf(Path file) {
    return file.toString().substring(file.toString().lastIndexOf('.') + 1);
  }

  /** As on a bad sector, reading a mapping then faults, and a plain read fails. */
  @ParameterizedTest
  @ValueSource(ints = {0, 128})
  void aFileThatCanNoLongerBeReadIsReportedToo(int bytesLeft) throws IOException {
    assertReadsReport(
        (file, inPlace) -> inPlace.setLength(file.toString().endsWith(".names") ? bytesLeft : 0));
  }

  private interface Harm {
    void to(Path file, RandomAccessFile inPlace) throws IOException;
  }

  private void assertReadsReport(Harm harm) throws IOException {
    try (Replica bank = new Replica(folder, 100)) {
      bank.submit("key", "a,x,a,y,1.5");
      Snapshot snapshot = bank.cut(1, 0);
      List<Throwable> reported = new CopyOnWriteArrayList<>();
      bank.ledger.onDamage(reported::add);
      for (Path file : Disk.list(bank.checkpoint())) {
        try (RandomAccessFile inPlace = new RandomAccessFile(file.toFile(), "rw")) {
          harm.to(file, inPlace);
        }
      }
      for (Executable read :
          List.<Executable>of(snapshot::pairs, () -> bank.ledger.find(RowNames.ofKey("key")))) {
        reported.clear();
        assertThrows(Unavailable.class, read);
        assertFalse(reported.isEmpty());
      }
    }
  }

  /** Reads a table from the disk, with other bytes in one of its files. */
  private void readLabels(List<byte[]> files, byte[] changed, byte[] bytes) throws IOException {
    Path stored = Files.createTempDirectory(folder, "labels");
    for (byte[] file : files) {
      Files.write(stored.resolve(ContentName.of(file)), file == changed ? bytes : file);
    }
    LabelTable table =
        LabelTable.open(ContentName.of(files.getFirst()), stored::resolve, Arena.ofAuto());
    table.forEach(label -> table.ring(label.candidate()));
  }

  /** Both ends come first. */
  private static int placeOf(int trial, byte[] whole, Random random) {
    return trial < 6 ? trial : trial < 12 ? whole.length - trial + 5 : random.nextInt(whole.length);
  }

  private static void refusesDamage(String format, byte[] whole, ThrowingConsumer<byte[]> read) {
    Random random = new Random(whole.length);
    for (int trial = 0; trial < TRIALS; trial++) {
      int at = placeOf(trial, whole, random);
      byte[] cut = Arrays.copyOf(whole, at);
      assertThrows(FormatException.class, () -> read.accept(cut), format + " cut at " + at);
      byte[] flipped = whole.clone();
      flipped[at] ^= (byte) (1 << random.nextInt(8));
      assertThrows(FormatException.class, () -> read.accept(flipped), format + " flipped at " + at);
    }
  }
}
