package org.crosscut.client.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.crosscut.base.codec.Sha256;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.ingest.Batcher.Batch;
import org.crosscut.client.input.InputOptions;
import org.crosscut.client.input.PlainLines;
import org.crosscut.client.input.Transfer;
import org.crosscut.client.input.TransferInput;
import org.crosscut.ledger.Intake;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IngestTest {
  private static final String HEADER = "from_bank,from_account,to_bank,to_account,amount,date\n";
  private static final String NIGHT = HEADER + "a,1,b,2,9.5,Jan\n";

  private static final List<String> ODD =
      List.of(
          "",
          " ",
          ",",
          ".",
          "-",
          "\"",
          "\n",
          "\r",
          "=",
          "é",
          "E+5",
          "c",
          "x".repeat(127),
          "9".repeat(31));

  @TempDir Path folder;

  @Test
  void batchesOfTheWidestCharactersFitABankAndCoverEveryRow() {
    long nextRow = 1;
    for (Batch batch : batches(30_000, "€".repeat(42), "1")) {
      assertTrue(batch.csv().length <= Intake.MAX_BATCH_BYTES);
      assertEquals(nextRow, batch.firstRow());
      nextRow += batch.rows();
    }
    assertEquals(30_001, nextRow);
  }

  @Test
  void theSameRowsSavedAnotherWayAreTheSameLoad() throws IOException {
    assertEquals(
        keyAtFirstBank(NIGHT, ""),
        keyAtFirstBank("Title\r\n" + NIGHT.replace(',', ';').replace("\n", "\r\n"), ""));
  }

  @Test
  void aFileThatDiffersAnywhereIsANewLoadAtEveryBank() throws IOException {
    String key = keyAtFirstBank(NIGHT, "");
    assertNotEquals(key, keyAtFirstBank(NIGHT, "again"));
    assertNotEquals(key, keyAtFirstBank(NIGHT.replace("Jan", "Feb"), ""));
    assertNotEquals(key, keyAtFirstBank(NIGHT + "b,1,b,2,5,\n", ""));
  }

  /** If this fails, a load begun by the last release would be saved twice by this one. */
  @Test
  void keysNeverChange() throws IOException {
    assertEquals(
        "4c32652017169d43ca33ee2ee0ed2425-1-2",
        keyAtFirstBank(HEADER + "a,\"x,y\",a,z,1.50,Jan\n".repeat(2), ""));
  }

  /** The key is the one that release 0.2 sends for this file. */
  @Test
  void aFileThatTheLastReleaseLoadedUnderHexadecimalIdsIsRefused() {
    Path file = Path.of("src/test/resources/unmarked-ids.parquet");
    Map<String, String> banks = Map.of("0x61", "a", "0x62", "b");
    var options =
        new InputOptions(Map.of(), null, banks, null, Map.of(), Set.of(), UTF_8, false, null);
    TransferInput input = TransferInput.open(file, options, List.of("a", "b"));
    BiPredicate<Integer, List<String>> saved =
        (_, keys) -> keys.contains("a0827667ca162efd7f2ff88737aa1acf-1-1");
    try (Ingest same = Ingest.check(input, "", Reporter.SILENT);
        Ingest anew = Ingest.check(input, "anew", Reporter.SILENT)) {
      Failure refusal = assertThrows(Failure.class, () -> same.refuseIfLoadedAsHex(saved));
      assertTrue(String.valueOf(refusal.getMessage()).contains("--load-id"));
      anew.refuseIfLoadedAsHex(saved);
    }
  }

  /** A title line keeps a file from the short cut, and changes nothing else. */
  @Test
  void aPlainFileGivesTheKeysOrTheRefusalOfAFullReading() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 600; trial++) {
      StringBuilder text = plainText(trial % 100 == 0 ? 90_000 : 3, random);
      if (trial % 3 > 0 || trial == 300) {
        int place = text.length() - random.nextInt(40);
        text.replace(place, place + random.nextInt(2), ODD.get(random.nextInt(ODD.size())));
      }
      assertEquals(keysOrRefusal("Title\n" + text), keysOrRefusal(text.toString()), "" + trial);
    }
  }

  @Test
  void theShortCutAndAFullReadingKnowAFileAlike() throws IOException {
    String iban = "gb82 west 1234 5698 7654 32";
    String text = PlainLines.HEADER + "\na,%s,b,%1$s,10.50\nb,x y,a,%1$s,-200.0\n".formatted(iban);
    String other = "Title\n" + text.replace(iban, "GB82WEST12345698765432").replace(".0\n", "\n");
    assertEquals(source(other).content(), source(text).content());
    assertNotEquals(source(text.replace("200.0", "20")).content(), source(text).content());
    assertEquals(source("Title\n" + text), source(text));
  }

  /** If this fails, banks would not recognize the loads that they have. */
  @Test
  void fingerprintsNeverChange() throws IOException {
    assertEquals(
        new OldFingerprint.Sums(
            1, -8773409897867758544L, 4137038727472838336L, 9002358929064724123L),
        filled(NIGHT, filling -> filling.asRelease03(List.of()).sums()));
    assertEquals(-8773409897867758544L, source(NIGHT).firstRow());
    assertEquals(79450300893043818L, source(NIGHT).content());
  }

  private Source source(String text) throws IOException {
    return filled(text, Filling::source);
  }

  private <T> T filled(String text, Function<Filling, T> use) throws IOException {
    Path path = Files.writeString(folder.resolve("all.csv"), text);
    List<String> banks = List.of("a", "b");
    var file = TransferInput.open(path, InputOptions.DEFAULT, banks).files().getFirst();
    try (Spool a = new Spool();
        Spool b = new Spool();
        Filling plain = new Filling(file, "", banks, List.of(a, b), _ -> {});
        Filling full = new Filling(file, "", banks, List.of(a, b), _ -> {})) {
      if (plain.readIfPlain(_ -> {}).isPresent()) {
        return use.apply(plain);
      }
      full.read();
      return use.apply(full);
    }
  }

  private static StringBuilder plainText(int rows, SplittableRandom random) {
    String end = random.nextBoolean() ? "\n" : "\r\n";
    StringBuilder text = new StringBuilder(PlainLines.HEADER);
    for (int row = 0; row < rows; row++) {
      text.append(end).append(random.nextBoolean() ? "a,0" : "b,AC").append(random.nextInt(9999));
      text.append(random.nextBoolean() ? ",a," : ",b,").append(random.nextInt(9999));
      text.append(',').append(random.nextInt(-9, 99)).append('.').append(random.nextInt(2000));
    }
    return text.append(random.nextBoolean() ? end : "");
  }

  private List<String> keysOrRefusal(String text) throws IOException {
    Path file = Files.writeString(folder.resolve("all.csv"), text);
    TransferInput input = TransferInput.open(file, InputOptions.DEFAULT, List.of("a", "b"));
    try (Ingest ingest = Ingest.check(input, "", Reporter.SILENT)) {
      List<String> keys = new ArrayList<>(List.of(ingest.rows() + " rows"));
      for (Spool spool : List.of(ingest.spoolOf(0), ingest.spoolOf(1))) {
        for (int batch = 0; batch < spool.batches(); batch++) {
          keys.add(spool.key(spool.batch(batch)) + " " + Sha256.hexOf(spool.batch(batch).csv()));
        }
      }
      return keys;
    } catch (Failure refused) {
      return List.of(String.valueOf(refused.getMessage()).replaceAll("line \\d+", "line"));
    }
  }

  private String keyAtFirstBank(String text, String loadId) throws IOException {
    Path file = Files.writeString(folder.resolve("all.csv"), text);
    TransferInput input = TransferInput.open(file, InputOptions.DEFAULT, List.of("a", "b"));
    try (Ingest ingest = Ingest.check(input, loadId, Reporter.SILENT)) {
      return ingest.spoolOf(0).key(ingest.spoolOf(0).batch(0));
    }
  }

  private static List<Batch> batches(int rows, String account, String amount) {
    List<Batch> batches = new ArrayList<>();
    Batcher batcher = new Batcher(List.of("a", "b"), batches::add);
    for (int row = 0; row < rows; row++) {
      batcher.add(new Transfer(0, account, 1, account, amount));
    }
    batcher.flush();
    return batches;
  }
}
