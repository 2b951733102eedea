package org.crosscut.bank.traces;

import static org.crosscut.bank.traces.Payments.NOTICES;
import static org.crosscut.bank.traces.Payments.alerted;
import static org.crosscut.bank.traces.Payments.log;
import static org.crosscut.bank.traces.Payments.report;
import static org.crosscut.bank.traces.TraceBook.DAY_MILLIS;
import static org.crosscut.bank.traces.TraceBook.KEPT_MILLIS;
import static org.crosscut.bank.traces.TraceBook.LIVE_MILLIS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.crosscut.bank.traces.TraceBook.Verdict;
import org.crosscut.base.files.Disk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TraceBookTest {
  private static final int MANY = 1000;

  @TempDir Path folder;

  private final TraceBook book = new TraceBook(0);

  @Test
  void theQuotaIsOfTheLastDayAndARepeatedStartUsesNone() {
    assertEquals(Verdict.DONE, log(book, 0, report("a", 0, 2)));
    assertEquals(Verdict.DONE, log(book, 5, report("a", 0, 2)));
    assertEquals(Verdict.DONE, log(book, 5, report("b", 0, 2)));
    assertEquals(Verdict.OVER_QUOTA, log(book, DAY_MILLIS - 1, report("c", 0, 2)));
    assertEquals(Verdict.DONE, log(book, DAY_MILLIS, report("d", 0, 2)));
    assertEquals(Verdict.OVER_QUOTA, log(book, DAY_MILLIS, report("e", 0, 2)));
    assertEquals(List.of("a", "b", "d"), alerted(book));
  }

  @Test
  void accountsAreDisarmedAndNoticesGivenUpBeforeAlertsGo() {
    log(book, 0, report("here", 0, MANY), report("there", 1, MANY));
    log(book, LIVE_MILLIS - 1);
    assertEquals(Set.of("here"), book.watched());
    assertEquals(1, book.standing(1).due());
    log(book, LIVE_MILLIS);
    assertEquals(Set.of(), book.watched());
    assertEquals(0, book.standing(1).due());
    assertEquals(1, book.trace(NOTICES.traceId("there")).orElseThrow().lapsed().size());
    assertEquals(List.of("here"), alerted(book));
    log(book, KEPT_MILLIS);
    assertTrue(book.isEmpty() && alerted(book).isEmpty() && book.tracesAt("here").isEmpty());
  }

  @Test
  void aFullBookForgetsItsStalestTracesAndTheirNotices() {
    TraceBook small = new TraceBook(0, 20);
    IntStream.range(0, 100).forEach(n -> log(small, n * DAY_MILLIS, report("k" + n, n % 2, MANY)));
    assertEquals(List.of("k92", "k94", "k96", "k98"), alerted(small));
    assertEquals(50, small.lastAlert());
    assertTrue(small.standing(1).due() >= 4 && small.standing(1).due() <= 5);
  }

  @Test
  void aFullBookTakesNoMoreUntilItsStalestTraceIsAWeekOld() {
    TraceBook small = new TraceBook(0, 6);
    log(small, 0, report("a", 0, MANY), report("b", 0, MANY));
    assertEquals(Verdict.FULL, log(small, 7 * DAY_MILLIS - 1, report("c", 0, MANY)));
    assertFalse(small.standing(1).hasRoom());
    assertEquals(List.of("a", "b"), alerted(small));
    log(small, 7 * DAY_MILLIS);
    assertTrue(small.standing(1).hasRoom());
    assertEquals(Verdict.DONE, log(small, 7 * DAY_MILLIS, report("c", 0, MANY)));
    assertEquals(List.of("b", "c"), alerted(small));
  }

  @Test
  void onlyARoundRenewsTheAllowance() {
    log(book, 0, new Fact.Spent(4, 90, 90));
    log(book, 3 * DAY_MILLIS, new Fact.Spent(4, 10, 10));
    assertEquals(100, book.use().bytesAfter(4));
    assertEquals(0, book.use().bytesAfter(5));
  }

  @Test
  void aCheckpointHasTheStateAtItsMomentThoughItIsWrittenLater() throws IOException {
    new TraceBook(0).checkpoint(folder);
    assertEquals(List.of(), Disk.list(folder));
    log(book, 3, report("a", 0, MANY), report("b", 1, MANY), new Fact.Spent(4, 90, 60));
    Fact next = report("c", 0, MANY);
    try (Closeable _ = book.prepareCheckpoint(folder, () -> {})) {
      book.checkpoint(folder);
      log(book, 9, next);
    }
    TraceBook copy = new TraceBook(0);
    copy.restore(folder);
    assertEquals(List.of("a"), alerted(copy));
    log(copy, 9, next);
    assertEquals(book.all(), copy.all());
    assertEquals(book.next(1, MANY), copy.next(1, MANY));
    assertEquals(3, copy.startsToday());
    assertEquals(60, copy.use().owedAfter(4));
    assertEquals(0, copy.use().owedAfter(5));
  }

  @Test
  void afterALossNumbersLeapPastAnyThatAReaderHasHad() {
    log(book, 0, report("a", 0, MANY));
    book.apply(new Entry(0, "overruled", Instant.ofEpochSecond(9), List.of(report("b", 0, MANY))));
    book.apply(new Entry(0, "overruled", Instant.ofEpochSecond(50), List.of(report("c", 0, MANY))));
    assertEquals(9002, book.lastAlert());
  }
}
