package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.crosscut.base.codec.Envelope;
import org.crosscut.ledger.Recovery.Turn;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Batches that come while a restored bank lacks others. */
class RecoveryTest extends OneBank {
  RecoveryTest(@TempDir Path folder) {
    super(folder);
  }

  private Receipt send(Turn turn, String csv, String... headers) {
    return bank.intake.submit(
        "key " + bank.position,
        csv.getBytes(UTF_8),
        Replica.terms(headers).during(new Recovery(turn, true)));
  }

  private static String change(String op, int id, int amount) {
    return changes("a,x%d,a,y,%d,@0,T%1$d,,%s".formatted(id, amount, op));
  }

  /** The backup has some of an id's changes, the next are lost, and the feed goes on first. */
  @Test
  void aReplayEndsAtTheNewestChangeOrIsRefusedWithAdviceThatWorks() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    Map<String, Float> truth = new TreeMap<>();
    for (int id = 0; id < 300; id++) {
      List<String> history = new ArrayList<>();
      for (int at = 0; at < 4; at++) {
        int amount = random.nextInt(1, 4);
        String op = at == 0 ? "insert" : at == 3 && random.nextBoolean() ? "delete" : "update";
        history.add(change(op, id, amount));
        truth.compute(
            "x" + id + ">a:y", (_, _) -> op.equals("delete") ? null : (Float) (float) amount);
      }
      int kept = random.nextInt(4);
      int sent = random.nextInt(kept, 5);
      history.subList(0, kept).forEach(bank::post);
      Set<Integer> saved = new HashSet<>();
      try {
        for (int at :
            IntStream.concat(IntStream.range(sent, 4), IntStream.range(kept, sent)).toArray()) {
          send(Turn.UNSURE, history.get(at));
          saved.add(at);
          if (id % 100 == 0) bank.restart();
        }
      } catch (Refused refused) {
        assertEquals(Refusal.ORDER, refused.refusal().cause());
        for (int at = kept; at < 4; at++) {
          if (saved.contains(at)) {
            bank.intake.putUpdatesBack(history.get(at).getBytes(UTF_8), Terms.NONE);
          } else {
            send(Turn.IN_ORDER, history.get(at));
          }
        }
      }
    }
    assertEquals(truth, bank.graph());
    bank.replay();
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
    bank.mayGuard = false;
    bank.intake.note("declared");
    bank.restart();
    assertEquals(
        List.of(true, false), List.of(bank.intake.isNoted("declared"), bank.intake.isNoted("not")));
    assertEquals(4, Envelope.version(bank.entries.getLast()));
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
    bank.intake.putUpdatesBack(first.getBytes(UTF_8), Terms.NONE);
    assertRefused("order", () -> send(Turn.UNSURE, first));
    assertRefused("order", () -> send(Turn.IN_ORDER, csv("", "a,x,b,y,2")));
    assertCounts("owned 2", send(Turn.UNSURE, csv("", "a,x,b,y,2", "a,x,a,y,4")));
    assertCounts("owned 2", send(Turn.UNSURE, first, "Unchecked", "add"));
    assertEquals(6, bank.ledger.ownedRows());
  }
}
