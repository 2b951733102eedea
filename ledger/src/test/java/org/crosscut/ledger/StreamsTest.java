package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.crosscut.base.Weighting;
import org.crosscut.ledger.Load.Rows;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StreamsTest {
  private final Replica bank;

  StreamsTest(@TempDir Path folder) {
    bank = new Replica(folder, 64);
  }

  @AfterEach
  void close() {
    bank.close();
  }

  @Test
  void aLoadOutlastsItsKeysAndEndsWithItsTransfers() throws IOException {
    assertFalse(submit("first", part(1, 2), "a,x,a,y,1", "a,x,a,z,1").replayed());
    bank.passDays(12, 30);
    bank.restart();
    assertTrue(submit("first", part(1, 2), "a,x,a,y,1", "a,x,a,z,1").replayed());
    assertTrue(submit("other text", part(2, 2), "a,x,a,z,1.00").replayed());
    assertEquals(2, bank.ledger.ownedRows());

    bank.passDays(22, 30);
    assertEquals(List.of(), bank.ledger.holdings().loads());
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
    bank.passDays(12, 0);
    assertTrue(bank.ledger.holds(kept));
  }

  @Test
  void theKeyOfRowsThatALoadHasIsKeptForItsOwnWeek() throws IOException {
    long position = submit("first", part(1, 1), "a,x,a,y,1").position();
    bank.passDays(12, 0);
    Receipt reply = submit("second", part(1, 1), "a,x,a,y,1");
    assertEquals(position, reply.position());
    submit("rest", part(2, 2), "a,x,a,y,2");
    bank.passDays(6, 0);
    bank.restart();
    assertEquals(reply, submit("second", part(1, 1), "a,x,a,y,1"));
    assertThrows(Refused.class, () -> bank.submit("second", "a,x,a,z,1"));
  }

  @Test
  void aTopicsBatchSpansAnyOffsetsButOnlyTheNextAndIsNeverForgotten() throws IOException {
    String stream = Load.OF_TOPIC + "t:0 ";
    submit("first", Replica.terms("Load", stream + "0 9"), "a,x,a,y,1", "a,x,a,z,1");
    submit("markers", Replica.terms("Load", stream + "10 5000000000"));
    bank.passDays(12, 30);
    bank.passDays(22, 30);
    bank.restart();
    for (String wrong : List.of("0 9", "5000000000 5000000001", "5000000002 5000000002")) {
      Terms terms = Replica.terms("Load", stream + wrong);
      Refused refused = assertThrows(Refused.class, () -> submit(wrong, terms, "a,x,a,y,1"));
      assertEquals(Refusal.OFFSET, refused.refusal().cause());
    }
    Terms next = Replica.terms("Load", stream + "5000000001 9000000000");
    assertEquals(1, submit("next", next, "a,x,a,y,1").owned());
    assertEquals(9_000_000_001L, bank.ledger.holdings().loads().getFirst().next());
  }

  @Test
  void aReplayFixesNoCurrency() {
    submit("key", part(1, 1), "a,x,a,y,1");
    Terms yen = Replica.terms("Currency", "JPY", "Load", "load 1 1");
    assertTrue(submit("key", yen, "a,x,a,y,1").replayed());
    assertTrue(submit("other key", yen, "a,x,a,y,1").replayed());
    assertEquals("", bank.ledger.currency());
  }

  @Test
  void anOverlapOfOffsetsIsTrimmedWhereverItLies() {
    submit("first", part(0, 1), "a,x,a,y,1", "a,x,a,y,2");
    submit("later", part(3, 3), "a,x,a,y,8");
    Receipt astride =
        submit("astride", part(1, 4), "a,x,a,y,2", "a,x,a,y,4", "a,x,a,y,8", "b,x,a,y,16");
    assertEquals(new Receipt(3, 1, 1, 2, 0, 0, 0, false), astride);
    assertEquals(Map.of("x>a:y", 15f), Replica.edges(bank.cut(1, 0), Weighting.AMOUNT));
    assertEquals(List.of(new Rows(0, 4)), bank.ledger.holdings().loads().getFirst().saved());
  }

  @Test
  void tooManyStreamsAreRefusedUntilSomeHaveRestedForAWeek() {
    Carryover old = bank.ledger.carryOver();
    submit("first", part(1, 1), "a,x,a,y,1");
    for (int id = 0; id < 100_000; id++) {
      old.stream(new Load("s" + id, "", 0, 1, List.of(new Rows(1, 1))));
    }
    assertThrows(Refused.class, () -> submit("gap", part(3, 3), "a,x,a,y,1"));
    bank.passDays(5, 0);
    assertEquals(1, submit("next", part(2, 2), "a,x,a,y,1").owned());
    bank.passDays(5, 0);
    assertEquals(1, submit("gap", part(4, 4), "a,x,a,y,1").owned());
    assertEquals(1, bank.ledger.holdings().loads().size());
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
    submit("euros", Replica.terms("Currency", "€"), "a,x,a,y,1");
    bank.restart();
    byte[] francs = (Replica.HEADER.strip() + ",Divisa\n\na,x,a,y,1,CHF\n").getBytes(UTF_8);
    Refused refusal = assertThrows(Refused.class, () -> bank.intake.submit("key", francs));
    assertEquals(
        "line 3: this is in CHF, but the cluster keeps EUR. Convert the amounts first",
        refusal.getMessage());
    assertEquals(400, refusal.status());
    assertFalse(bank.submit("key", "a,x,a,y,1").replayed());
    assertEquals(3, bank.ledger.ownedRows());
  }

  private static Terms part(long first, long last) {
    return Replica.terms("Load", "load " + first + " " + last + " note");
  }

  private Receipt submit(String key, Terms terms, String... rows) {
    return bank.intake.submit(
        key, (Replica.HEADER + String.join("\n", rows)).getBytes(UTF_8), terms);
  }
}
