package org.crosscut.bank.traces;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import org.crosscut.ledger.trace.Party;
import org.crosscut.ledger.trace.Payment;

/** Made-up payments from bank 0, and the facts about them. */
final class Payments {
  static final Notices NOTICES = new Notices(new byte[] {1, 2, 3});
  static final int DAY = 20_000;

  private Payments() {}

  static Payment toBank(int bank, String payee, String amount, int day, int second) {
    Party payer = new Party(0, "victim", 77);
    Party to = new Party(bank, payee, payee.hashCode());
    long key =
        Payment.keyOf(payer, to, day, second) + (second == Payment.NO_TIME ? 0 : amount.hashCode());
    return new Payment(key, payer, to, new BigDecimal(amount), day, second);
  }

  /** The report of a payment to an account that is named as the trace's key. */
  static Fact.Started report(String key, int payeeBank, int quota) {
    String trace = NOTICES.traceId(key);
    var report = new Trace.Report(key, "a scam", "ann", Instant.EPOCH, "t", "victim", null);
    Stop.Step step = NOTICES.step(0, trace, 1, toBank(payeeBank, key, "500.10", DAY, 9), List.of());
    return new Fact.Started(trace, report, step, quota);
  }

  /** Through the bytes of an entry. */
  static TraceBook.Verdict log(TraceBook book, long ageMillis, Fact... facts) {
    byte[] reply = book.apply(new Entry(ageMillis, "", Instant.EPOCH, List.of(facts)).encode());
    return TraceBook.Verdict.values()[reply[0]];
  }

  static List<String> alerted(TraceBook book) {
    return book.alerts(0, Long.MAX_VALUE, Integer.MAX_VALUE, false).stream()
        .map(raised -> raised.stop().account())
        .toList();
  }
}
