package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.crosscut.base.Unavailable;
import org.crosscut.base.Weighting;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.files.Disk;
import org.crosscut.ledger.Load.Rows;
import org.crosscut.ledger.store.Decimal;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProvenanceTest {
  private static final String IBAN = "GB82WEST12345698765432";
  private static final String SPACED = "GB82 WEST 1234 5698 7654 32";

  private final Replica bank;

  ProvenanceTest(@TempDir Path folder) {
    bank = new Replica(folder, 64);
  }

  @AfterEach
  void close() {
    bank.close();
  }

  @Test
  void aLoadOutlastsItsKeysAndEndsWithItsTransfers() throws IOException {
    assertFalse(submit("first", part(1, 2), "a,x,a,y,1", "a,x,a,z,1").replayed());
    passDays(12, 30);
    bank.restart();
    assertTrue(submit("first", part(1, 2), "a,x,a,y,1", "a,x,a,z,1").replayed());
    assertTrue(submit("other text", part(2, 2), "a,x,a,z,1.00").replayed());
    assertThrows(BadBatch.class, () -> submit("astride", part(2, 3), "a,x,a,z,1", "a,x,a,w,1"));
    assertEquals(2, bank.ledger.ownedRows());

    passDays(22, 30);
    assertEquals(List.of(), bank.ledger.provenance().loads());
  }

  @Test
  void aLoadOfTheLastReleaseIsKnownByItsKeysUntilItsTransfersEnd() throws IOException {
    for (String key : List.of("first", "reused", "last")) {
      byte[] csv = (Replica.HEADER + "a,x,a,y,1").getBytes(UTF_8);
      Batch batch = BatchParser.parse(new Members(Replica.BANKS, 0), key, csv, Terms.NONE);
      ByteWriter entry = new ByteWriter().writeSignedVarLong(bank.nowMillis);
      entry.writeRaw(batch.keyDigest(), 0, Batch.KEY_DIGEST_BYTES).writeLong(batch.bodyDigest());
      PeerTotals.write(batch.totals(), entry);
      entry.writeBytes(batch.rows());
      bank.ledger.apply(++bank.position, Envelope.seal("crosscut.transfers", 1, entry.toArray()));
    }
    passDays(12, 30);
    bank.restart();
    assertTrue(submit("first", part(1, 1), "a,x,a,y,1").replayed());
    assertFalse(bank.submit("reused", "a,x,a,z,2").replayed());
    assertEquals(4, bank.ledger.ownedRows());
    assertEquals(List.of("last"), bank.ledger.holdings(List.of("last", "other")).oldKeys());

    passDays(22, 30);
    assertNull(bank.ledger.holdings(List.of("first")).oldKeys());
  }

  @Test
  void anOldCopyLacksALaterWatermarkWhateverItTakesAfterwards() throws IOException {
    bank.submit("kept", "a,x,a,y,1");
    Watermark kept = bank.ledger.watermark();
    Path backup = bank.checkpoint();
    bank.submit("lost", "a,x,a,y,2");
    Watermark lost = bank.ledger.watermark();
    bank.restart();
    assertEquals(lost, bank.ledger.watermark());
    assertTrue(bank.ledger.holds(kept) && bank.ledger.holds(lost));

    bank.ledger.restore(backup);
    bank.position = kept.position();
    assertFalse(bank.ledger.holds(lost));
    bank.submit("other", "a,x,a,y,2", "a,x,a,y,3");
    assertFalse(bank.ledger.holds(lost));
    passDays(12, 0);
    assertTrue(bank.ledger.holds(kept));
  }

  @Test
  void eachOwnedRowOfALoadIsFoundUntilItLeavesTheGraph() throws IOException {
    submit("key", part(1, 4), "a,x,a,y,1.50", "b,p,a,y,2", "a,x,b," + IBAN + ",-3", "a,x,a,z,4");
    bank.add("a,x,a,w,5");
    String[] sought = {
      "a,x,a,w,5", "a,x,b," + SPACED + ",-3.0", "a,x,a,z,4.01", "a,x,a,y,15e-1", "a,x,a,y,1.5"
    };
    assertEquals(Map.of("load", List.of(1, 3, 4)), search(sought).byLoad());
    passDays(12, 30);
    bank.restart();
    assertEquals(Map.of("load", List.of(1, 3, 4)), search(sought).byLoad());
    passDays(22, 30);
    assertEquals(Map.of(), search(sought).byLoad());
  }

  @Test
  void theDigestsOfALargeLoadAreInFilesThatGoWithItsTransfers() throws IOException {
    String[] rows =
        IntStream.range(1, 201).mapToObj("a,x,a,y,%d"::formatted).toArray(String[]::new);
    submit("key", part(1, 200), rows);
    bank.restart();
    assertEquals(Map.of("load", IntStream.range(0, 200).boxed().toList()), search(rows).byLoad());
    assertEquals(3, filesOfDigests());
    passDays(34, 30);
    assertEquals(0, filesOfDigests());
  }

  private long filesOfDigests() throws IOException {
    return Disk.list(bank.checkpoint()).stream()
        .filter(file -> file.toString().endsWith(".longs"))
        .count();
  }

  @Test
  void aTransferOfTheLastReleaseShowsInItsPairsSum() {
    applyAsFirstVersion("x", "once");
    applyAsFirstVersion("x", "twice");
    applyAsFirstVersion("x", "twice");
    bank.add("a,x,b,new,1");
    assertEquals(
        new Sightings(Map.of(), List.of(0), List.of(2), List.of()),
        search(
            "a,x,b,once,1.0", "a,x,b,once,0.5", "a,x,b,twice,1", "a,x,b,twice,2", "a,x,b,new,1"));
  }

  @Test
  void transfersOfTheLastReleaseShowWhenTheyMakeUpTheirPairsSum() {
    applyAsFirstVersion("x", "y");
    applyAsFirstVersion("x", "y");
    assertEquals(
        new Sightings(Map.of(), List.of(1, 2), List.of(), List.of()),
        search("a,x,b,y,7", "a,x,b,y,1", "a,x,b,y,1", "a,x,b,y,1.5"));
  }

  @Test
  void theKeyOfRowsThatALoadHasIsKeptForItsOwnWeek() throws IOException {
    long position = submit("first", part(1, 1), "a,x,a,y,1").position();
    passDays(12, 0);
    Receipt reply = submit("second", part(1, 1), "a,x,a,y,1");
    assertEquals(position, reply.position());
    submit("rest", part(2, 2), "a,x,a,y,2");
    passDays(6, 0);
    bank.restart();
    assertEquals(reply, submit("second", part(1, 1), "a,x,a,y,1"));
    assertThrows(KeyConflict.class, () -> bank.submit("second", "a,x,a,z,1"));
  }

  @Test
  void aReplayFixesNoCurrency() {
    submit("key", part(1, 1), "a,x,a,y,1");
    Terms yen = new Terms("JPY", false, part(1, 1).part());
    assertTrue(submit("key", yen, "a,x,a,y,1").replayed());
    assertTrue(submit("other key", yen, "a,x,a,y,1").replayed());
    assertEquals("", bank.ledger.provenance().currency());
  }

  /** That release stored no such key, and acknowledged the other body. */
  @Test
  void entriesOfTheThirdReleaseReplayAsTheyDidThere() {
    applyAsSecondVersion("first", part(1, 1), "a,x,a,y,1");
    applyAsSecondVersion("second", new Terms("JPY", false, part(1, 1).part()), "a,x,a,y,1");
    applyAsSecondVersion("second", Terms.NONE, "a,x,a,z,1");
    assertEquals(2, bank.ledger.ownedRows());
    assertEquals("JPY", bank.ledger.provenance().currency());
  }

  private void applyAsSecondVersion(String key, Terms terms, String row) {
    byte[] csv = (Replica.HEADER + row).getBytes(UTF_8);
    byte[] batch = BatchParser.parse(new Members(Replica.BANKS, 0), key, csv, terms).encode();
    ByteWriter entry = bank.ledger.stamp().write(new ByteWriter());
    entry.writeRaw(batch, 0, batch.length - 1);
    bank.ledger.apply(++bank.position, Envelope.seal("crosscut.transfers", 2, entry.toArray()));
  }

  private Sightings search(String... rows) {
    return bank.ledger.search(
        (Replica.HEADER + String.join("\n", rows)).getBytes(UTF_8), Long.MAX_VALUE);
  }

  @Test
  void aSavedBatchGetsItsReceiptFromAFullLog() {
    long position = submit("key", part(1, 1), "a,x,a,y,1").position();
    Intake full =
        new Intake(Replica.BANKS, 0, _ -> CompletableFuture.failedFuture(new Unavailable("full")));
    full.replayFrom(bank.ledger, () -> true);
    byte[] csv = (Replica.HEADER + "a,x,a,y,1").getBytes(UTF_8);
    assertEquals(new Receipt(position, 1, 0, true), full.submit("key", csv));
    assertThrows(Unavailable.class, () -> full.submit("other key", csv, part(1, 1)));
    assertThrows(KeyConflict.class, () -> full.submit("key", Replica.HEADER.getBytes(UTF_8)));
    assertThrows(Unavailable.class, () -> full.submit("new key", csv));
  }

  @Test
  void aBatchMustFillItsPlace() {
    assertThrows(BadBatch.class, () -> submit("key", part(1, 2), "a,x,a,y,1"));
  }

  @Test
  void savedRangesJoinAndLeaveExactlyTheGaps() {
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 500; trial++) {
      Load load = new Load("id", "note", 0, 0, List.of());
      BitSet missing = new BitSet();
      missing.set(5, 31);
      for (int step = 0; step < 8; step++) {
        int first = random.nextInt(1, 36);
        int last = first + random.nextInt(5);
        load = load.with(new Rows(first, last), step);
        missing.clear(first, last + 1);
      }
      List<Rows> gaps = new ArrayList<>();
      for (int at = missing.nextSetBit(0);
          at > 0;
          at = missing.nextSetBit(missing.nextClearBit(at))) {
        gaps.add(new Rows(at, missing.nextClearBit(at) - 1));
      }
      assertEquals(gaps, load.missing(new Rows(5, 30)));
    }
  }

  @Test
  void theFirstCurrencyIsKeptAndAnotherSavesNothing() throws IOException {
    bank.add("a,x,a,y,1");
    submit("euros", new Terms("€", false, null), "a,x,a,y,1");
    bank.restart();
    byte[] francs = (Replica.HEADER.strip() + ",Divisa\n\na,x,a,y,1,CHF\n").getBytes(UTF_8);
    BadBatch refusal = assertThrows(BadBatch.class, () -> bank.intake.submit("key", francs));
    assertEquals(
        "line 3: this is in CHF, but the cluster keeps EUR. Convert the amounts first",
        refusal.getMessage());
    assertFalse(bank.submit("key", "a,x,a,y,1").replayed());
    assertEquals(3, bank.ledger.ownedRows());
  }

  @Test
  void anIbanStoredWithSpacesJoinsItsOtherSpellingsUnderOneName() throws IOException {
    applyAsFirstVersion("x", SPACED);
    bank.add("a,x,b," + IBAN + ",2");
    bank.restart();
    bank.add("a,x,b,gb82west12345698765432,4", "a,x,b," + SPACED + ",8");
    Snapshot cut = bank.cut(1, 0);
    assertEquals(Map.of("x>b:" + IBAN, 15f), Replica.edges(cut, Weighting.AMOUNT));
    assertEquals(1, cut.accounts().find(1, IBAN.getBytes(UTF_8)));
  }

  /** Voters checkpoint at different places, so a replay must number accounts as it first did. */
  @Test
  void spellingsThatWereStoredApartReplayApartAndAreThenJoined() {
    applyAsFirstVersion("x", SPACED);
    applyAsFirstVersion("x", IBAN);
    applyAsSecondVersion("key", Terms.NONE, "a,x,b," + SPACED + ",2");
    bank.ledger.cut(1, ++bank.position, bank.ledger.stamp(), 0, null);
    assertEquals(Map.of("x>b:" + IBAN, 4f), Replica.edges(bank.cut(2, 0), Weighting.AMOUNT));
    assertEquals(
        Map.of("x>b:" + SPACED, 1f, "x>b:" + IBAN, 3f),
        Replica.edges(bank.ledger.snapshot(1), Weighting.AMOUNT));
  }

  /** A payment of 1 from this bank to "b", logged with its ids as they were sent. */
  private void applyAsFirstVersion(String payer, String payee) {
    ByteWriter rows = new ByteWriter();
    Batch.writeAccount(rows, 0, payer.getBytes(UTF_8), 0, payer.length());
    Batch.writeAccount(rows, 1, payee.getBytes(UTF_8), 0, payee.length());
    Decimal one = new Decimal();
    one.set(1, 0);
    one.write(rows, false);
    ByteWriter entry = new ByteWriter().writeSignedVarLong(bank.nowMillis);
    entry.writeInt(0).writeLong(++bank.position).writeLong(0);
    PeerTotals.write(List.of(), entry);
    entry.writeBytes(rows.toArray());
    bank.ledger.apply(bank.position, Envelope.seal("crosscut.transfers", 1, entry.toArray()));
  }

  private void passDays(int days, int windowDays) {
    for (int day = 0; day < days; day++) {
      bank.nowMillis += Window.DAY_MILLIS;
      bank.add("b,p,a,q,1");
      long round = bank.position;
      bank.cut(round, windowDays);
      bank.ledger.published(round);
      bank.ledger.release(round);
    }
  }

  private static Terms part(long first, long last) {
    return new Terms("", false, new Load.Part("load", new Rows(first, last), "note"));
  }

  private Receipt submit(String key, Terms terms, String... rows) {
    return bank.intake.submit(
        key, (Replica.HEADER + String.join("\n", rows)).getBytes(UTF_8), terms);
  }
}
