package org.crosscut.bank.traces;

import static org.crosscut.bank.traces.Payments.alerted;
import static org.crosscut.bank.traces.Payments.log;
import static org.crosscut.bank.traces.Payments.report;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.crosscut.protocol.traces.Letter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Bank 0 reports payments to bank 1, over a made-up line. No timer runs, so none is relied on. */
class ExchangeTest {
  private static final int QUOTA = Integer.MAX_VALUE;

  @TempDir Path scratch;

  private int noticesSent;
  private boolean matches = true;
  private Bank sender = new Bank(0);
  private Bank receiver = new Bank(1);

  private final class Bank implements Exchange.Lines {
    final int number;
    final TraceBook book;
    final Deque<byte[]> inFlight = new ArrayDeque<>();
    Exchange.Inbox inbox = new Exchange.Inbox();
    Exchange exchange;
    long line = 1;

    /** It does not yet take the other's leader for one, as after that bank's restore. */
    boolean isDeaf;

    boolean takesPart = true;
    long bytesLeft = 200;

    Bank(int number) {
      this.number = number;
      book = new TraceBook(number);
      exchange = new Exchange(book, inbox, this);
    }

    @Override
    public long line(int bank) {
      return isDeaf ? 0 : line;
    }

    @Override
    public void post(int bank, Letter letter) {
      if (letter instanceof Letter.Parcel parcel) noticesSent += parcel.notices().size();
      (number == 0 ? receiver : sender).inFlight.add(letter.encode());
    }

    void hear() {
      if (isDeaf) inFlight.clear();
      if (!inFlight.isEmpty()) inbox.add(1 - number, Letter.decode(inFlight.remove()));
    }

    void step() {
      log(book, 0, exchange.listen(List.of(1 - number), takesPart).toArray(Fact[]::new));
      for (Trace trace : matches ? book.all() : List.<Trace>of()) {
        for (Trace.Waiting one : trace.waiting()) {
          // Each match has a mirror of its own, so only the notice's id can tell a repeat.
          var mirror = Payments.toBank(1, one.notice().payee(), "5", Payments.DAY, noticesSent);
          log(book, 0, new Fact.Matched(trace.id(), 0, one.notice().id(), mirror));
        }
      }
      exchange.speak(List.of(1 - number), takesPart, bytesLeft, 0);
    }

    /** An append's outcome was unknown. */
    void beginAgain() {
      exchange = new Exchange(book, inbox, this);
    }

    void believe() {
      if (isDeaf) {
        inFlight.clear();
        line++;
      }
      isDeaf = false;
    }

    void elect() {
      inbox = new Exchange.Inbox();
      beginAgain();
      cut();
    }
  }

  private void cut() {
    sender.line++;
    receiver.line++;
    sender.inFlight.clear();
    receiver.inFlight.clear();
  }

  private void settle() {
    for (int turn = 0; turn < 60; turn++) {
      for (Bank bank : List.of(sender, receiver)) {
        bank.hear();
        bank.step();
      }
    }
    assertTrue(sender.inFlight.isEmpty() && receiver.inFlight.isEmpty(), "the line never rests");
  }

  @Test
  void eachNoticeRaisesOneAlertThroughCutsElectionsAndRestores() throws IOException {
    for (int seed = 0; seed < 200; seed++) {
      sender = new Bank(0);
      receiver = new Bank(1);
      List<String> keys =
          disturb(new Random(seed), Files.createDirectory(scratch.resolve("" + seed)));
      receiver.takesPart = true;
      settle();
      sender.believe();
      receiver.believe();
      settle();
      assertEquals(
          keys.stream().sorted().toList(),
          alerted(receiver.book).stream().sorted().toList(),
          "seed " + seed);
      assertEquals(0, sender.book.standing(1).due(), "seed " + seed);
    }
  }

  private List<String> disturb(Random random, Path backups) throws IOException {
    List<String> keys = new ArrayList<>();
    for (int step = 0; step < 200; step++) {
      Bank bank = random.nextBoolean() ? sender : receiver;
      Path backup = Files.createDirectories(backups.resolve("" + bank.number));
      switch (random.nextInt(30)) {
        case 0 -> cut();
        case 1 -> bank.elect();
        case 2 -> bank.beginAgain();
        case 3 -> receiver.takesPart ^= true;
        case 4 -> bank.book.checkpoint(backup);
        case 5 -> {
          bank.book.restore(backup);
          bank.elect();
          (bank == sender ? receiver : sender).isDeaf = random.nextBoolean();
          // Analysts send their reports again, in another order.
          Collections.shuffle(keys, random);
          keys.forEach(key -> log(sender.book, 0, report(key, 1, QUOTA)));
        }
        case 6, 7, 8 -> {
          keys.add("k" + step);
          log(sender.book, 0, report(keys.getLast(), 1, QUOTA));
        }
        case 9 -> bank.believe();
        default -> {
          if (random.nextBoolean()) bank.hear();
          else bank.step();
        }
      }
    }
    return keys;
  }

  @Test
  void noNoticeGoesToABankThatDeclinesOrBeyondTheAllowance() {
    receiver.takesPart = false;
    log(sender.book, 0, report("a", 1, QUOTA));
    settle();
    sender.bytesLeft = 0;
    receiver.takesPart = true;
    settle();
    assertEquals(0, noticesSent);
    sender.bytesLeft = 1;
    settle();
    sender.elect();
    settle();
    assertEquals(1, noticesSent);
    assertEquals(List.of("a"), alerted(receiver.book));
  }

  @Test
  void noticesBeyondThoseOfADayWaitForTheNext() {
    sender.bytesLeft = Integer.MAX_VALUE;
    int count = Link.MOST_NOTICES_A_DAY + 5;
    log(
        sender.book,
        0,
        IntStream.range(0, count).mapToObj(n -> report("k" + n, 1, QUOTA)).toArray(Fact[]::new));
    matches = false;
    settle();
    assertEquals(5, sender.book.standing(1).due());
    assertEquals(Link.MOST_NOTICES_A_DAY, receiver.book.unmatched());
    log(receiver.book, TraceBook.DAY_MILLIS);
    settle();
    assertEquals(count, receiver.book.unmatched());
    assertEquals(count, noticesSent);
  }

  @Test
  void aBankWithNoTracesLogsNothing() {
    settle();
    assertEquals(List.of(), sender.exchange.listen(List.of(1), true));
    assertEquals(null, sender.book.standing(1).answer());
  }
}
