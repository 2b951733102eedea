package org.crosscut.bank.traces;

import static org.crosscut.bank.traces.Payments.DAY;
import static org.crosscut.bank.traces.Payments.NOTICES;
import static org.crosscut.ledger.trace.Payment.NO_DAY;
import static org.crosscut.ledger.trace.Payment.NO_TIME;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.crosscut.base.codec.FormatException;
import org.crosscut.ledger.trace.Payment;
import org.crosscut.protocol.traces.Letter;
import org.crosscut.protocol.traces.Notice;
import org.junit.jupiter.api.Test;

class NoticesTest {
  private static final Payment SENT = paid("500", DAY, 3600);

  private static Payment paid(String amount, int day, int second) {
    return Payments.toBank(1, "mule", amount, day, second);
  }

  private static Notice noticeOf(String key, Payment sent, Payment... out) {
    return Objects.requireNonNull(
        NOTICES.step(0, NOTICES.traceId(key), 1, sent, List.of(out)).notice());
  }

  private static Optional<Payment> match(Payment sent, Payment... mirrors) {
    return Notices.match(noticeOf("key", sent), List.of(mirrors), Set.of());
  }

  @Test
  void theSameRowComesBeforeItsLikes() {
    Payment[] mirrors = {
      paid("500", DAY, 10), SENT, paid("500", DAY, 9000), paid("500", DAY + 1, 3600)
    };
    assertEquals(Optional.of(SENT), match(SENT, mirrors));
  }

  @Test
  void theBanksMayDifferInClockDayScaleAndDetail() {
    for (Payment mirror :
        List.of(
            paid("500.00", DAY, 3600),
            paid("500", DAY, 3602),
            paid("500", DAY + 3, 50),
            paid("500", DAY - 1, NO_TIME),
            paid("485", DAY, 3600),
            paid("500", DAY - 1, 86_399),
            paid("740", DAY, NO_TIME),
            paid("500", NO_DAY, NO_TIME))) {
      assertEquals(Optional.of(mirror), match(SENT, mirror));
    }
    assertEquals(Optional.of(paid("500", DAY, NO_TIME)), match(paid("740", DAY, NO_TIME), SENT));
    assertEquals(Optional.of(SENT), match(paid("500", NO_DAY, NO_TIME), SENT));
  }

  @Test
  void anEarlierEqualPaymentDoesNotStandInForALateMirror() {
    Payment earlier = paid("500", DAY, 10);
    Notice notice = noticeOf("key", SENT, earlier, SENT);
    assertEquals(Optional.empty(), Notices.match(notice, List.of(earlier), Set.of()));
    Payment ahead = paid("500", DAY, 3602);
    List<Payment> three = List.of(earlier, ahead, paid("500", DAY, 9000));
    assertEquals(Optional.of(ahead), Notices.match(notice, three, Set.of()));
  }

  @Test
  void aSumMeansAllTheDaysRowsAndEachOfThoseMeansTheSum() {
    Payment sum = paid("503", DAY, NO_TIME);
    assertEquals(Optional.of(sum), match(sum, SENT, paid("3", DAY, 9000), paid("7", DAY - 1, 5)));
    Notice notice = noticeOf("key", SENT);
    assertEquals(Optional.of(sum), Notices.match(notice, List.of(sum), Set.of(sum.key())));
    assertEquals(Optional.empty(), Notices.match(notice, List.of(SENT), Set.of(SENT.key())));
  }

  /** A byte of hash lets one in 256 through. */
  @Test
  void thePairsOtherPaymentsSeldomStandInForALateMirror() {
    for (Payment other :
        List.of(
            paid("500", DAY - 1, 3600),
            paid("500", DAY - 7, 5),
            paid("20", DAY, 3000),
            paid("9000", NO_DAY, NO_TIME))) {
      long wrong =
          IntStream.range(0, 2000)
              .filter(n ->
                  Notices.match(noticeOf("key" + n, SENT), List.of(other), Set.of()).isPresent())
              .count();
      assertTrue(wrong < 50, wrong + " of 2000 for " + other);
    }
  }

  @Test
  void aNoticeFitsManyAmountsAndNoOtherPayer() {
    Notice notice = noticeOf("key", SENT);
    long amounts =
        IntStream.range(1, 25_600)
            .filter(
                n -> Notices.match(notice, List.of(paid("" + n, DAY, 3600)), Set.of()).isPresent())
            .count();
    assertTrue(amounts > 50, amounts + " amounts fit");
    assertEquals(
        List.of(77), IntStream.range(0, 10_000).filter(Notices.payerOf(notice)).boxed().toList());
  }

  @Test
  void lettersRoundTripAndTruncationIsRefused() {
    for (Letter letter :
        List.of(
            new Letter.Receipt(-5, true),
            new Letter.Greeting(new Letter.Receipt(7, false)),
            new Letter.Parcel(3, -9, List.of(noticeOf("key", SENT))))) {
      byte[] bytes = letter.encode();
      assertEquals(letter, Letter.decode(bytes));
      for (int length = 0; length < bytes.length; length++) {
        byte[] shortened = Arrays.copyOf(bytes, length);
        assertThrows(FormatException.class, () -> Letter.decode(shortened));
      }
    }
  }
}
