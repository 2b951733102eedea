package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.crosscut.ledger.Bookkeeper.DAY;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.store.Scratch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A window goes by booking day, no wrong clock or date erases a day early, and disk is bounded. */
class BookingDaysTest {
  private static final int WINDOW = 30;
  private static final long YEAR = 365 * 86_400_000L;

  private Bookkeeper bank;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    bank = new Bookkeeper(folder, 10_000);
  }

  @AfterEach
  void close() {
    bank.close();
  }

  @Test
  void rowsOf2019AreInNoClusteringUnderAWindowButComeBackWithoutIt() {
    int old = bank.pay(0, 1, (int) LocalDate.of(2019, 3, 1).toEpochDay());
    bank.pay(0, 2, bank.today() - WINDOW - 1);
    bank.pay(0, 3, bank.today() - WINDOW);
    bank.pay(0, 4, bank.today() + 1000);
    assertEquals(bank.today() - WINDOW, bank.cut(WINDOW).firstDay());
    assertEquals(2, bank.publish(WINDOW));
    assertFalse(bank.books.isErased(old));
    assertEquals(4, bank.publish(0));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, YEAR})
  void aJumpOfTheDateLeavesNoDayOut(long hubWrongByMillis) {
    bank.pay(0, 1, bank.today());
    bank.publish(WINDOW);
    bank.wrongByMillis = YEAR;
    bank.hubWrongByMillis = hubWrongByMillis;
    assertEquals(1, bank.publish(WINDOW));
    assertEquals(1, bank.publish(WINDOW));
  }

  /** Both clocks are wrong from a restart on, which nothing can tell from a long outage. */
  @Test
  void clocksThatAgreeOnAWrongYearEraseNeitherTodayNorADayToCome() throws IOException {
    int coming = bank.pay(0, 1, bank.today() + 20);
    bank.publish(WINDOW);
    bank.pass((WINDOW + 5) * DAY);
    int present = bank.pay(0, 2, bank.today());
    bank.wrongByMillis = YEAR;
    bank.hubWrongByMillis = YEAR;
    bank.restart();
    assertEquals(0, bank.publish(WINDOW));
    assertFalse(bank.books.isErased(coming) || bank.books.isErased(present));
    bank.wrongByMillis = 0;
    bank.hubWrongByMillis = 0;
    assertEquals(2, bank.publish(WINDOW));
  }

  @Test
  void theCalendarCatchesUpWhenClocksThatWereBehindArePutRight() {
    bank.wrongByMillis = -YEAR;
    bank.hubWrongByMillis = -YEAR;
    bank.pay(0, 1, bank.today() - 100);
    assertEquals(1, bank.publish(WINDOW));
    bank.wrongByMillis = 0;
    bank.hubWrongByMillis = 0;
    bank.pay(0, 2, bank.today());
    assertEquals(1, bank.publish(WINDOW));
    assertEquals(bank.today() - WINDOW, bank.cut(WINDOW).firstDay());
  }

  /** The same pairs pay daily. */
  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void theDiskStopsGrowing(int window) throws IOException {
    List<Long> bytes = new ArrayList<>();
    for (int day = 0; day < 120; day++) {
      IntStream.range(0, 2000).forEach(payee -> bank.pay(0, payee + 1, bank.today()));
      bank.pay(1, 2, bank.today() + 500);
      bank.publish(window);
      bytes.add(bank.compactedBytes());
      bank.pass(DAY);
    }
    long dayBytes = bytes.getFirst();
    // What is booked for the future stays, in a small file for each day of logging.
    long mostBytes = window == 0 ? 55 * dayBytes : 7 * dayBytes + 120 * 6000;
    assertTrue(bytes.getLast() < mostBytes, bytes.toString());
  }

  @Test
  void banksAreReadUnsignedAndTheRosterIsChecked(@TempDir Path other) throws IOException {
    byte[] record = "ÿx".getBytes(ISO_8859_1);
    bank.books.intern(record, new int[] {0, 2}, 1);
    bank.restart();
    Snapshot cut = bank.cut(0);
    assertEquals(255, cut.accounts().bank(0));
    assertEquals(0, cut.accounts().find(255, new byte[] {'x'}));
    List<Integer> banks = new ArrayList<>();
    new NamePage(cut.namePage(0)).forEach((_, number, _, _, _) -> banks.add(number));
    assertEquals(List.of(255), banks);
    ByteWriter manifest = new ByteWriter();
    bank.books.checkpoint(other, manifest);
    try (Books stranger = new Books(Bookkeeper.BANKS, 7, new Scratch(other.resolve("s")), 1)) {
      assertThrows(
          IllegalArgumentException.class,
          () -> stranger.restore(other, new ByteReader(manifest.toArray())));
    }
  }
}
