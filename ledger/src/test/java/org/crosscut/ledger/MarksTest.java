package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.Load.Rows;
import org.crosscut.ledger.marks.Ends;
import org.crosscut.ledger.marks.RowDigest;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MarksTest {
  private final Replica bank;

  MarksTest(@TempDir Path folder) {
    bank = new Replica(folder, 64);
  }

  @AfterEach
  void close() {
    bank.close();
  }

  @Test
  void everyRowIsFoundAsOftenAsItWasSavedAcrossPagesAndRestarts() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    long[] digests = random.longs(40).toArray();
    long[] sought = Arrays.copyOf(digests, 20);
    List<String> expected = new ArrayList<>();
    for (int load = 0; load < 30; load++) {
      int[] picks = random.ints(random.nextInt(1, 50), 0, 40).toArray();
      long[] rows = Arrays.stream(picks).mapToLong(pick -> digests[pick]).toArray();
      submit("load" + load, basis(), 0, 1, rows);
      for (int row = 0; row < rows.length; row++) {
        if (picks[row] < sought.length) {
          expected.add(rows[row] + " load" + load + " " + row);
        }
      }
      if (load % 7 == 0) {
        bank.restart();
      }
    }
    assertEquals(expected.stream().sorted().toList(), twins(sought));
  }

  @Test
  void ofTwoLoadsComparedWithTheSameOnlyOneIsTaken() throws IOException {
    String empty = basis();
    submit("one", empty, 0, 1, 7);
    assertThrows(LoadsChanged.class, () -> submit("two", empty, 0, 1, 7));
    String begun = basis();
    submit("one", empty, 0, 2, 8);
    assertThrows(LoadsChanged.class, () -> submit("two", begun, 0, 1, 7));
    bank.restart();
    submit("two", basis(), 0, 1, 9);
    assertThrows(LoadsChanged.class, () -> submit("one", empty, 0, 3, 9));
    assertTrue(submit("one", empty, 0, 2, 8).replayed());
    assertEquals(List.of("7 one 0", "8 one 0", "9 two 0"), twins(7, 8, 9));
    assertEquals(3, bank.ledger.ownedRows());
  }

  @Test
  void marksGoWithTheirTransfersUnlessALaterLoadReliesOnThem() throws IOException {
    submit("alone", basis(), 0, 1, 1);
    long first = submit("first", basis(), 0, 1, 2).position();
    passDays(8);
    submit("grown", basis(), first, 1, 3);
    passDays(8);
    bank.restart();
    assertEquals(List.of("2 first 0", "3 grown 0"), twins(1, 2, 3));
    passDays(8);
    assertEquals(List.of(), twins(1, 2, 3));
    assertEquals(List.of(), bank.ledger.provenance().loads());
  }

  @Test
  void marksThatDoNotFitTheirBatchAreRefused() {
    byte[] csv = (Replica.HEADER + "a,x,a,y,1").getBytes(UTF_8);
    Terms terms = new Terms("", false, new Load.Part("load", new Rows(1, 1), "note"));
    byte[] marks = new Marks("", 0, 1, new byte[9]).encode();
    assertThrows(BadBatch.class, () -> bank.intake.submit("key", csv, Terms.NONE, marks));
    for (int length = 1; length < marks.length; length++) {
      byte[] cut = Arrays.copyOf(marks, length);
      assertThrows(BadBatch.class, () -> bank.intake.submit("key", csv, terms, cut));
    }
    assertThrows(BadBatch.class, () -> bank.ledger.twins(new Twins.Question(0, new byte[3])));
  }

  @Test
  void postedRowsAreFoundOnceAcrossPagesUntilNoLoadReliesOnThem() throws IOException {
    long digest = new RowDigest().of(new Ends("a", "x", "a", "y"), "1");
    long last = 0;
    for (int batch = 0; batch < 10; batch++) {
      byte[] csv = dated("a,x,a,y,1.00,2027-01-04\n".repeat(50));
      last = bank.intake.submit("feed " + batch, csv).position();
      assertTrue(bank.intake.submit("feed " + batch, csv).replayed());
    }
    bank.restart();
    assertEquals(500, twins(digest).size());
    passDays(8);
    submit("file", basis(), last, 1, 3);
    passDays(8);
    assertEquals(50, twins(digest).size());
    passDays(8);
    assertEquals(List.of(), twins(digest));
  }

  @Test
  void aFullBatchIsSavedThoughItsMarksMakeItLarger() {
    int rows = 150_000;
    StringBuilder text = new StringBuilder(Replica.HEADER.strip()).append(",day,ref\n");
    for (int row = 0; row < rows; row++) {
      text.append("a,x,a,y,1,20270104,").append(100_000 + row).append('\n');
    }
    bank.intake.submit("full", text.toString().getBytes(UTF_8));
    assertTrue(bank.entries.getLast().length > Intake.MAX_BATCH_BYTES);
    assertEquals(rows, twins(new RowDigest().of(new Ends("a", "x", "a", "y"), "1")).size());
  }

  private static byte[] dated(String rows) {
    return (Replica.HEADER.strip() + ",day\n" + rows).getBytes(UTF_8);
  }

  private String basis() {
    return bank.ledger.provenance().basis();
  }

  /** Each row's mark is its place in the batch. */
  private Receipt submit(String load, String basis, long reliesOn, long first, long... digests) {
    ByteWriter rows = new ByteWriter();
    for (int row = 0; row < digests.length; row++) {
      rows.writeLong(digests[row]).writeByte(row);
    }
    Load.Part part = new Load.Part(load, new Rows(first, first + digests.length - 1), "note");
    return bank.intake.submit(
        load + "-" + first,
        (Replica.HEADER + "a,x,a,y,1\n".repeat(digests.length)).getBytes(UTF_8),
        new Terms("", false, part),
        new Marks(basis, reliesOn, 1, rows.toArray()).encode());
  }

  private List<String> twins(long... digests) {
    List<String> found = new ArrayList<>();
    long after = 0;
    do {
      Twins page = bank.ledger.twins(Twins.Question.of(after, digests));
      page.forEach((digest, load, mark) -> found.add(digest + " " + load + " " + mark[0]));
      after = page.next();
    } while (after != 0);
    return found.stream().sorted().toList();
  }

  private void passDays(int days) {
    for (int day = 0; day < days; day++) {
      bank.nowMillis += Window.DAY_MILLIS;
      bank.add("b,p,a,q,1");
      long round = bank.position;
      bank.cut(round, 10);
      bank.ledger.published(round);
      bank.ledger.release(round);
    }
  }
}
