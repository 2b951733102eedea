package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.crosscut.base.Weighting;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What release 0.3 stored by its own rules, under this release's. */
class FormerDataTest {
  private static final Members MEMBERS = new Members(Replica.BANKS, 0);
  private static final String COMPOSED = "Caf\u00e9";
  private static final String DECOMPOSED = "Cafe\u0301";

  @TempDir Path folder;

  /** Reversals cross spellings, and days leave the window, exactly as if there had been one. */
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {1, 2, 3, 4})
  void spellingsThatWereStoredApartBecomeOneAccount(int seed) throws IOException {
    Random random = new Random(seed);
    int accounts = seed % 2 == 0 ? 4 : 400;
    try (Replica old = new Replica(folder.resolve("old"), 64);
        Replica fresh = new Replica(folder.resolve("fresh"), 64)) {
      for (int day = 0; day < 8; day++) {
        String[] rows = new String[200];
        for (int row = 0; row < rows.length; row++) {
          List<String> banks = List.of("a,%s,a,%s,%d", "a,%s,b,%s,%d", "b,%s,a,%s,%d");
          rows[row] =
              banks
                  .get(random.nextInt(3))
                  .formatted(
                      anyName(random, accounts), anyName(random, accounts), random.nextInt(-5, 9));
        }
        if (day % 3 == seed % 3) {
          old.restart();
          fresh.restart();
        }
        fresh.add(rows);
        if (day < 4) {
          applyAsBefore(old, "day " + day, "", rows);
        } else {
          old.add(rows);
          assertAlike(fresh, old, day);
        }
        old.nowMillis += Window.DAY_MILLIS;
        fresh.nowMillis += Window.DAY_MILLIS;
      }
    }
  }

  private static String anyName(Random random, int accounts) {
    return (random.nextBoolean() ? COMPOSED : DECOMPOSED) + random.nextInt(accounts);
  }

  private static void assertAlike(Replica fresh, Replica old, long round) {
    Snapshot expected = fresh.cut(round, 3);
    Snapshot joined = old.cut(round, 3);
    for (Weighting weighting : Weighting.values()) {
      assertEquals(Replica.edges(expected, weighting), Replica.edges(joined, weighting));
    }
    assertEquals(mirrored(expected), mirrored(joined));
    fresh.ledger.published(round);
    old.ledger.published(round);
  }

  private static Set<String> mirrored(Snapshot cut) {
    Set<String> payees = new TreeSet<>();
    for (int shard = 0; shard < Snapshot.SHARDS; shard++) {
      Shards.decodeMirrors(
          cut.mirrors(shard), (_, payee) -> payees.add(Replica.name(cut.accounts(), payee)));
    }
    return payees;
  }

  @Test
  void anAccountIsFoundUnderEachSpellingThatWasStored() {
    try (Replica bank = new Replica(folder, 64)) {
      String spaced = "FK88 SC12 3456 7890 12";
      applyAsBefore(bank, "key", "", "a," + spaced + ",a," + spaced.replace('C', 'c') + ",1");
      assertEquals(
          List.of(spaced, spaced.replace('C', 'c')), bank.ledger.spellingsOf("FK88SC123456789012"));
      assertEquals(List.of(), bank.ledger.spellingsOf("other"));
    }
  }

  @Test
  void paddingComesOffUnlessTheAccountWasStoredWithIt() {
    try (Replica bank = new Replica(folder, 64)) {
      bank.intake.replayFrom(bank.ledger, () -> false);
      applyAsBefore(bank, "key", "", "a,1,a,08  ,1");
      BadBatch bad = assertThrows(BadBatch.class, () -> bank.add("a,1,a,08  ,2"));
      assertTrue(String.valueOf(bad.getMessage()).contains("Literal-Ids"), bad.getMessage());
      bank.intake.submit("literal", csv("a,1,a,08  ,2"), new Terms("", true, null));
      bank.add("a,=\"1\",a, 09\t,4", "a,1,a,\"08  \",8");
      assertThrows(BadBatch.class, () -> bank.add("a,1,a,\"  \",2"));
      assertEquals(
          Map.of("1>a:08  ", 11f, "1>a:09", 4f), Replica.edges(bank.cut(1, 0), Weighting.AMOUNT));
    }
  }

  @Test
  void aSavedBatchThatWouldNowBeRefusedStillGetsItsReceipt() {
    try (Replica bank = new Replica(folder, 64)) {
      bank.intake.replayFrom(bank.ledger, () -> false);
      applyAsBefore(bank, "key", "", "a,1.000,a,2,1");
      assertEquals(new Receipt(1, 1, 0, true), bank.intake.submit("key", csv("a,1.000,a,2,1")));
      assertThrows(BadBatch.class, () -> bank.intake.submit("key", csv("a,1.000,a,2,5")));
    }
  }

  @Test
  void textThatWasTakenForACurrencyIsDroppedOnceItsEntriesAreReplayed() {
    try (Replica bank = new Replica(folder, 64)) {
      applyAsBefore(bank, "shifted", "NL91ABNA0417164300", "a,1,a,2,1");
      applyAsBefore(bank, "was refused", "EUR", "a,1,a,2,1");
      assertEquals(1, bank.ledger.ownedRows());
      assertEquals("", bank.ledger.provenance().currency());
      bank.intake.submit("euros", csv("a,1,a,2,1"), new Terms("EUR", false, null));
      assertEquals("EUR", bank.ledger.provenance().currency());
    }
  }

  private static byte[] csv(String... rows) {
    return (Replica.HEADER + String.join("\n", rows)).getBytes(UTF_8);
  }

  private static void applyAsBefore(Replica bank, String key, String currency, String... rows) {
    Batch read = BatchParser.parseAsRelease03(MEMBERS, csv(rows));
    byte[] origin = new Origin(currency, 1, null, Map.of()).encode();
    byte[] batch =
        new Batch(BatchParser.keyDigest(key), read.bodyDigest(), read.totals(), read.rows(), origin)
            .encode();
    ByteWriter entry = bank.ledger.stamp().write(new ByteWriter());
    entry.writeRaw(batch, 0, batch.length - 1);
    bank.ledger.apply(++bank.position, Envelope.seal("crosscut.transfers", 2, entry.toArray()));
  }
}
