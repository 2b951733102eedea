package org.crosscut.client.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import java.util.zip.GZIPOutputStream;
import org.crosscut.client.Failure;
import org.crosscut.ledger.rows.Profile;
import org.iban4j.CountryCode;
import org.iban4j.Iban;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Exports one seeded history in ways that keep its meaning, and expects one graph. With damage, it
 * expects a refusal.
 */
class SameMeaningTest {
  private static final int SEEDS = 40;
  private static final String BANKS =
      "'row_key': 'tx_id', 'outsiders': true, 'bank_names': {'AAAADEFFXXX': 'a', 'BBBBITMM': 'b'},"
          + " 'iban_banks': {'DE37040044': 'a', 'IT05428': 'b'}";
  private static final List<List<String>> SPELLINGS =
      List.of(
          List.of("a", "AAAADEFF", "AAAADEFFXXX", "AAAADEFF500", "", "NULL"),
          List.of("b", "BBBBITMM", "BBBBITMMXXX", "bbbbitmm", "", "NOTPROVIDED"));

  /** A stream's two columns, and its words for an insert, an old image, an update and a delete. */
  private static final List<List<String>> FEEDS =
      List.of(
          List.of(
              "_change_type",
              "_commit_version",
              "insert",
              "update_preimage",
              "update_postimage",
              "delete"),
          List.of("_change_type", "_commit_version", "insert", "delete", "insert", "delete"),
          List.of("__$operation", "__$start_lsn", "2", "3", "4", "1"),
          List.of(
              "header__operation",
              "header__change_seq",
              "INSERT",
              "BEFOREIMAGE",
              "UPDATE",
              "DELETE"));

  @TempDir Path folder;

  private record Paid(int bank, int payer, int payee, int amount) {
    static Paid drawn(Random random) {
      int amount = (random.nextInt(5) == 0 ? -1 : 1) * random.nextInt(1, 4);
      return new Paid(random.nextInt(2), random.nextInt(3), random.nextInt(3), amount);
    }

    Transfer transfer() {
      return new Transfer(bank, iban(bank, payer), 1 - bank, iban(1 - bank, payee), "" + amount);
    }
  }

  private static String iban(int bank, int number) {
    Iban.Builder iban = new Iban.Builder();
    if (bank == 0) {
      iban.countryCode(CountryCode.DE).bankCode("37040044").accountNumber("000000000" + number);
    } else {
      iban.countryCode(CountryCode.IT).bankCode("05428").accountNumber("00000000000" + number);
      iban.branchCode("11101").nationalCheckDigit(String.valueOf((char) ('A' + number)));
    }
    return iban.build().toString();
  }

  /** A table's history as shuffled rows, and the table in the end. */
  private static final class Export {
    final List<Map<String, String>> rows = new ArrayList<>();
    final Map<Integer, Paid> table = new HashMap<>();
    private final Random random;
    private final List<String> feed;

    Export(int seed) {
      random = new Random(seed);
      feed = FEEDS.get(seed % FEEDS.size());
      for (int commit = 1; commit < 40; commit++) {
        int id = random.nextInt(10);
        Paid old = table.remove(id);
        boolean stays = old == null || random.nextInt(3) > 0;
        if (old != null) add(id, old, stays ? 3 : 5, commit);
        if (stays)
          add(id, table.computeIfAbsent(id, _ -> Paid.drawn(random)), old == null ? 2 : 4, commit);
      }
      Collections.shuffle(rows, random);
    }

    private void add(int id, Paid paid, int operation, int commit) {
      Transfer transfer = paid.transfer();
      rows.add(
          Map.of(
              "from_bank",
              SPELLINGS.get(paid.bank).get(random.nextInt(6)),
              "from_account",
              transfer.fromAccount(),
              "to_bank",
              SPELLINGS.get(1 - paid.bank).get(random.nextInt(6)),
              "to_account",
              transfer.toAccount(),
              "amount",
              transfer.amount(),
              "tx_id",
              "T" + id,
              feed.get(0),
              feed.get(operation),
              feed.get(1),
              String.valueOf(commit),
              "memo",
              "\"24\\\", wide\""));
    }

    /** In three parts, each with its columns in an order of its own. */
    List<Path> writeTo(Path root) throws IOException {
      List<Path> parts = new ArrayList<>();
      for (int part = 0; part < 3; part++) {
        List<String> names = new ArrayList<>(new TreeSet<>(rows.getFirst().keySet()));
        if (random.nextBoolean()) names.remove("memo");
        Collections.shuffle(names, random);
        StringBuilder text = new StringBuilder(String.join(",", names)).append('\n');
        for (var row : rows.subList(part * rows.size() / 3, (part + 1) * rows.size() / 3)) {
          text.append(String.join(",", names.stream().map(row::get).toList())).append('\n');
        }
        String name = "batch=%d/part-0000%d-tid-7-c000.csv.gz".formatted(random.nextInt(2), part);
        parts.add(Reading.write(root.resolve(name), ""));
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(parts.getLast()))) {
          out.write(text.toString().getBytes(UTF_8));
        }
      }
      return parts;
    }

    void assertIsIn(Path root, InputOptions options) {
      List<Transfer> read = new ArrayList<>();
      InputFile.Summary summary =
          TransferInput.open(root, options, Reading.BANKS).files().getFirst().read(read::add);
      long skipped = summary.skipped().values().stream().mapToLong(Long::longValue).sum();
      int worth = rows.stream().mapToInt(row -> Integer.parseInt(row.get("amount"))).sum();
      String sums =
          "its rows are %d worth %d: %d worth .*, and %d worth .*"
              .formatted(rows.size(), worth, rows.size() - skipped, skipped);
      assertTrue(summary.remarks().getFirst().matches(sums), summary.toString());
      assertEquals(
          table.values().stream().map(paid -> paid.transfer().toString()).sorted().toList(),
          read.stream().map(Transfer::toString).sorted().toList(),
          root.toString());
    }
  }

  @Test
  void spellingsOrderPartsAndFurtherColumnsLeaveTheGraphAsItIs() throws IOException {
    for (int seed = 0; seed < SEEDS; seed++) {
      Export export = new Export(seed);
      export.writeTo(folder.resolve("t" + seed));
      export.assertIsIn(folder.resolve("t" + seed), Options.declaring(BANKS));
    }
  }

  @Test
  void anAnsweredDraftLoadsItsInput() throws IOException {
    for (int seed = 0; seed < FEEDS.size(); seed++) {
      Export export = new Export(seed);
      Path root = folder.resolve("t" + seed);
      export.writeTo(root);
      String answered =
          TransferInput.draft(root, InputOptions.DEFAULT, Reading.BANKS)
              .replaceAll("(\"(AAAA|DE)\\w+\" : )\"\\?.*\"", "$1\"a\"")
              .replaceAll("(?i)(\"(BBBB|IT)\\w+\" : )\"\\?.*\"", "$1\"b\"")
              .replace("? the table's primary key", "tx_id")
              .replace("? reversal, out or debit", "reversal");
      export.assertIsIn(root, InputOptions.of(Profile.parse(answered)));
    }
  }

  @Test
  void damageIsRefused() throws IOException {
    for (int seed = 0; seed < SEEDS; seed++) {
      Random random = new Random(seed);
      Path root = folder.resolve("t" + seed);
      Path part = new Export(seed).writeTo(root).get(random.nextInt(3));
      byte[] whole = Files.readAllBytes(part);
      switch (seed % 7) {
        case 0 -> Files.write(part, new byte[0]);
        case 1 -> Files.write(part, Arrays.copyOf(whole, random.nextInt(whole.length)));
        case 2 -> Files.write(Path.of(part + "._COPYING_"), whole);
        case 3 -> Reading.write(root.resolve("_delta_log/0.json"), "{}");
        case 4 -> Reading.write(part.resolveSibling("_committed_8"), "{\"added\": [\"part-9\"]}");
        case 5 -> Files.move(part.resolveSibling(""), root.resolve("reporter=BBBBITMMXXX"));
        default -> {
          whole[random.nextInt(10, whole.length)] ^= 1;
          Files.write(part, whole);
        }
      }
      assertThrows(
          Failure.class, () -> Reading.rows(root, Options.declaring(BANKS)), "seed " + seed);
    }
  }

  @Test
  void anAccountThatIsGroupedAsItsAmountIsHasBeenThroughASpreadsheet() throws IOException {
    String header = PlainLines.HEADER.replace(',', ';');
    Path file = Reading.write(folder.resolve("a.csv"), header + "\na;x;b;44.120;5.196,01\n");
    Reading.assertRefused(file, InputOptions.DEFAULT, "--literal-ids");
    Reading.write(file, header + "\na;x;b;44.120;5196,01\n");
    assertEquals(List.of("a/x>b/44.120 5196.01"), Reading.rows(file, InputOptions.DEFAULT));
  }
}
