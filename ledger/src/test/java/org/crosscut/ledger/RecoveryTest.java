package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.base.codec.Envelope;
import org.crosscut.ledger.Recovery.Turn;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Batches that come while a restored bank lacks others. */
class RecoveryTest extends OneBank {
  private static final List<String> KINDS =
      List.of(
          "1,booked,insert",
          "1,pending,insert",
          "1,booked,update",
          "2,booked,update",
          "1,failed,update",
          "1,booked,delete");

  RecoveryTest(@TempDir Path folder) {
    super(folder);
  }

  /** The column "sent" only says how: an update or a delete goes under Correct. */
  private static String[] headersOf(String csv, String... headers) {
    boolean corrects = csv.contains(",update") || csv.contains(",delete");
    return Stream.concat(Stream.of(headers), Stream.of("Correct", "" + corrects))
        .toArray(String[]::new);
  }

  private static byte[] plain(String csv) {
    return csv.replace("booked,delete", "cancelled,delete")
        .replaceAll(",(sent|insert|update|delete)", "")
        .getBytes(UTF_8);
  }

  private static String changes(String... rows) {
    return csv(",booking_date,transaction_id,version,status,sent", rows)
        .replaceAll(",(insert|update|delete)", ",booked,$1");
  }

  private Receipt send(Turn turn, String csv, String... headers) {
    return bank.intake.submit(
        "key " + bank.position,
        plain(csv),
        Replica.terms(headersOf(csv, headers)).during(new Recovery(turn, true)));
  }

  private static String change(String op, int id, int amount) {
    return changes("a,x%d,a,y,%d,@0,T%1$d,,%s".formatted(id, amount, op));
  }

  /** The backup has some of an id's changes, the next are lost, and the feed goes on first. */
  @Test
  void aReplayEndsAsItsHistoryDidOrIsRefusedWithAdviceThatWorks() throws IOException {
    int id = 0;
    for (int draw = 0; draw < 6 * 6 * 6; draw++) {
      List<String> kinds =
          IntStream.of(draw % 6, draw / 6 % 6, draw / 36).mapToObj(KINDS::get).toList();
      int first = id++;
      try {
        IntStream.range(0, 3).forEach(at -> send(Turn.SURE, first, kinds, at));
      } catch (Refused _) {
        continue;
      }
      for (int kept = 0; kept < 3; kept++) {
        for (int lost = kept + 1; lost <= 3; lost++) {
          int again = id++;
          boolean refused = isRefused(again, kinds, kept, lost);
          String story = kinds + " " + kept + " " + lost;
          if (!refused) assertEquals(amount(first), amount(again), story);
          for (int from : List.of(kept, 0)) {
            IntStream.range(from, 3).forEach(at -> send(Turn.IN_ORDER, again, kinds, at));
            assertEquals(amount(first), amount(again), story);
          }
        }
      }
      if (draw % 50 == 0) bank.restart();
    }
    bank.replay();
  }

  /** A batch that was refused for its order may be tried with the header before the full replay. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFullReplayEndsWithItsLastChangeWhateverCameBefore(boolean byOffsets) throws IOException {
    for (int id = 0; id < 3 * 3 * 3; id++) {
      sendChange(Turn.SURE, id, 0, byOffsets);
      for (int at : List.of(id % 3 + 1, id / 3 % 3 + 1, id / 9 + 1)) {
        try {
          sendChange(Turn.UNSURE, id, at, byOffsets);
        } catch (Refused _) {
          sendChange(Turn.IN_ORDER, id, at, byOffsets);
        }
      }
      for (int from : List.of(1, 0)) {
        for (int at = from; at <= 3; at++) sendChange(Turn.IN_ORDER, id, at, byOffsets);
        assertEquals(4f, bank.graph().get("x" + id + ">a:y"), "id " + id);
      }
    }
    bank.replay();
  }

  /** With offsets, each try has a new key. */
  private void sendChange(Turn turn, int id, int at, boolean byOffsets) {
    String csv = change(at == 0 ? "insert" : "update", id, at + 1);
    if (byOffsets) {
      send(turn, csv, "Load", "s%d %d %2$d".formatted(id, at));
    } else {
      sendUnder(id + " " + at, turn, csv);
    }
  }

  private boolean isRefused(int id, List<String> kinds, int kept, int lost) {
    IntStream.range(0, kept).forEach(at -> send(Turn.SURE, id, kinds, at));
    try {
      IntStream.concat(IntStream.range(lost, 3), IntStream.range(kept, lost))
          .forEach(at -> send(Turn.UNSURE, id, kinds, at));
      return false;
    } catch (Refused _) {
      return true;
    }
  }

  private void send(Turn turn, int id, List<String> kinds, int at) {
    sendUnder(id + " " + at, turn, batch(id, kinds.get(at)));
  }

  private void sendUnder(String key, Turn turn, String text) {
    byte[] csv = plain(text);
    Terms terms = Replica.terms(headersOf(text)).during(new Recovery(turn, false));
    if (bank.intake.submit(key, csv, terms).replayed() && turn == Turn.IN_ORDER)
      bank.intake.putBack(key, csv, terms);
  }

  private static String batch(int id, String kind) {
    return csv(",status,sent,transaction_id", "a,x,a,y," + kind + ",T" + id);
  }

  private int amount(int id) {
    return IntStream.of(1, 2)
        .filter(amount ->
            bank.intake
                    .preview(
                        plain(batch(id, amount + ",booked,update")), Replica.terms(CORRECT), false)
                    .receipt()
                    .repeated()
                > 0)
        .sum();
  }

  @Test
  void aLostUpdateFromBeforeAnInsertLeavesIt() {
    List<String> kinds = List.of("1,pending,insert", "1,pending,update", "1,booked,insert");
    var _ = isRefused(0, kinds, 0, 2);
    assertEquals(1, amount(0));
  }

  @Test
  void anInsertMayBeUpdatedAndItsOwnStreamMayDeleteIt() {
    send(Turn.UNSURE, change("insert", 1, 1));
    send(Turn.UNSURE, change("update", 1, 2));
    send(Turn.UNSURE, change("insert", 2, 1), "Load", "s 0 0");
    assertRefused("conflict", () -> send(Turn.IN_ORDER, change("insert", 2, 9)));
    send(Turn.UNSURE, change("delete", 2, 1), "Load", "s 1 1");
    assertEquals(Map.of("x1>a:y", 2f), bank.graph());
  }

  @ParameterizedTest
  @CsvSource({"delete, insert, 1", "insert, delete, 0"})
  void filesThatInsertAndDeleteAnIdEndAsTheirFirstOrderDid(String first, String last, int edges) {
    load(Turn.UNSURE, "insert", change("insert", 1, 5));
    assertRefused("order", () -> load(Turn.UNSURE, "delete", change("delete", 1, 5)));
    for (int again = 0; again < 2; again++) {
      for (String op : List.of(first, last)) {
        load(Turn.IN_ORDER, op, change(op, 1, 5), "Unchecked", "skip");
      }
      assertEquals(edges, bank.graph().size());
    }
  }

  @Test
  void versionsOffsetsAndTheLastLostKeyGiveAnOrder() {
    for (int at = 1; at < 4; at++) {
      send(
          Turn.UNSURE,
          changes(
              "a,v,a,y,%d,@0,V,%1$d,update".formatted(at),
              "b,m,a,y,%d,@0,M,,update".formatted(at)));
      send(Turn.UNSURE, change("update", 1, at), "Load", "s %d %1$d".formatted(at));
    }
    assertRefused("order", () -> send(Turn.UNSURE, change("update", 1, 9), "Load", "s 0 0"));
    send(Turn.LAST_LOST, change("update", 2, 1));
    send(Turn.UNSURE, change("update", 2, 2));
    assertEquals(Map.of("v>a:y", 3f, "x1>a:y", 3f, "x2>a:y", 2f), bank.graph());
  }

  private void load(Turn turn, String file, String csv, String... headers) {
    Terms terms = bank.ofFile(file, headersOf(csv, headers)).during(new Recovery(turn, false));
    bank.intake.submit("key " + bank.position, plain(csv), terms);
  }

  @Test
  void aLostFileWhoseInsertALaterOneHasUpdatedLoadsAsItsRefusalAdvises() throws IOException {
    String monday = changes("a,x1,a,y,10,@0,T1,,insert", "a,x2,a,y,100,@0,T2,,insert");
    String tuesday = change("update", 1, 20);
    load(Turn.UNSURE, "tuesday", tuesday);
    assertRefused("order", () -> load(Turn.UNSURE, "monday", monday));
    for (int again = 0; again < 2; again++) {
      load(Turn.IN_ORDER, "monday", monday, "Unchecked", "skip");
      assertEquals(Map.of("x1>a:y", 20f, "x2>a:y", 100f), bank.graph());
      load(Turn.IN_ORDER, "tuesday", tuesday, "Unchecked", "skip");
      assertEquals(Map.of("x1>a:y", 20f, "x2>a:y", 100f), bank.graph());
    }
    assertRefused(
        "conflict",
        () -> load(Turn.IN_ORDER, "other", change("insert", 2, 7), "Unchecked", "skip"));
    bank.replay();
  }

  @Test
  void aBatchThatTheFormerProfileSavedIsNotSkipped() throws IOException {
    bank.post(csv("", "a,x,a,y,1"));
    for (String meaning : List.of("payment", "none", "none")) {
      bank.intake.declare("default", "{\"statuses\": {\"AUTH\": \"" + meaning + "\"}}");
    }
    bank.restart();
    byte[] early = csv(",status", "a,x,a,y,1,AUTH").getBytes(UTF_8);
    assertRefused(
        "order", () -> bank.intake.refuseIfFormerProfileSavesMore("k", early, Terms.NONE));
    bank.intake.refuseIfFormerProfileSavesMore(
        "k", csv(",status", "a,x,a,y,1,failed").getBytes(UTF_8), Terms.NONE);
  }

  @Test
  void aDeclarationIsNotedInAnEntryThatTheLastReleaseReads() throws IOException {
    bank.intake.note("declared");
    bank.restart();
    assertEquals(
        List.of(true, false), List.of(bank.intake.isNoted("declared"), bank.intake.isNoted("not")));
    assertEquals(6, Envelope.version(bank.entries.getLast()));
  }

  @Test
  void onlyAPlainBatchNeedsNoProfile() {
    List<String> batches =
        List.of(ids("a,x,a,y,1,@0,T"), ids("a,x,a,y,-1,@0,T"), csv(",status", "a,x,a,y,1,pending"));
    assertEquals(
        List.of(true, false, false),
        batches.stream().map(csv -> Intake.speaksForItself(csv.getBytes(UTF_8))).toList());
  }

  @Test
  void aSecondSendingOfSkippedRowsIsRefused() {
    String first = csv("", "a,x,a,y,1", "a,x,b,y,2.0");
    send(Turn.UNSURE, first);

    assertRefused("order", () -> send(Turn.UNSURE, first));
    assertRefused("order", () -> send(Turn.IN_ORDER, csv("", "a,x,b,y,2")));
    assertCounts("owned 2", send(Turn.UNSURE, csv("", "a,x,b,y,2", "a,x,a,y,4")));
    assertCounts("owned 2", send(Turn.UNSURE, first, "Unchecked", "add"));
    assertEquals(6, bank.ledger.ownedRows());
  }
}
