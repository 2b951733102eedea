package org.crosscut.bank.node;

import io.javalin.http.Context;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.crosscut.bank.node.WatermarkSeal.Mark;
import org.crosscut.base.Unavailable;
import org.crosscut.ledger.Ledger;
import org.crosscut.ledger.Receipt;
import org.crosscut.ledger.Watermark;
import org.crosscut.protocol.control.BankEvent;
import org.crosscut.protocol.control.BankState;
import org.crosscut.site.http.ReceiptHeaders;
import org.crosscut.site.node.Voter;

/**
 * Makes witnesses of those who send batches. Other sites hear of a bank's log once a second, and
 * not while they are cut off, so only a sender can show that the last batches were rolled back.
 *
 * <p>A receipt is a sealed watermark. So none can be made up to stop the bank's rounds, and one of
 * another consortium is passed over.
 */
record Senders(
    Voter<BankState, ?, ?> voter,
    Ledger ledger,
    LedgerMarks marks,
    Function<BankEvent, byte[]> entryOf) {

  /** Gives the sender something to return with a later batch. */
  void give(Context request, String key, Receipt receipt) {
    if (receipt.changes() == 0) return;
    Watermark mark = Watermark.of(ledger.watermark().rows(), receipt.position(), key);
    if (receipt.replayed() && !ledger.holds(mark)) return;
    request.header(ReceiptHeaders.GIVEN, marks.receipt(mark, voter.state().loss()));
  }

  /** If the log lacks the receipt that a request returns, this says so, and logs the loss. */
  void hear(Context request) {
    String sealed = request.header(ReceiptHeaders.RETURNED);
    Optional<Mark> lacked = Optional.ofNullable(sealed).flatMap(marks::unheld);
    if (sealed == null || lacked.isEmpty()) return;
    request.header(ReceiptHeaders.LACKED, String.valueOf(lacked.get().watermark().position()));
    if (marks.willLogALoss() || marks.accountsFor(lacked.get(), voter.state().loss())) return;
    try {
      voter.log().appendControl(entryOf.apply(new BankEvent.Lost(sealed))).join();
    } catch (CompletionException e) {
      throw new Unavailable("this bank lacks an earlier batch, and could not yet log that", e);
    }
    voter.log().awaitCurrent();
  }
}
