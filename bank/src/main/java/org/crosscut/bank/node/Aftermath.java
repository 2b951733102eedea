package org.crosscut.bank.node;

import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.crosscut.bank.node.WatermarkSeal.Mark;
import org.crosscut.ledger.Intake;
import org.crosscut.ledger.Ledger;
import org.crosscut.ledger.Receipt;
import org.crosscut.ledger.Recovery;
import org.crosscut.ledger.Recovery.Turn;
import org.crosscut.ledger.Terms;
import org.crosscut.protocol.control.BankState;
import org.crosscut.site.node.Voter;
import org.jspecify.annotations.Nullable;

/** What a bank does between a loss and its acceptance, from what the lost watermark says. */
record Aftermath(
    Voter<BankState, ?, ?> voter, Ledger ledger, LedgerMarks marks, Positions positions) {
  private static final Duration LOOK = Duration.ofMillis(100);

  void start() {
    voter
        .node()
        .repeat(
            "leap",
            LOOK,
            () -> {
              if (voter.log().isLeader()) leap().exceptionally(_ -> new byte[0]).join();
            });
  }

  /** Takes positions past those of the lost history, unless that is done. */
  CompletableFuture<byte[]> leap() {
    return voter
        .state()
        .unacceptedLoss()
        .filter(loss -> loss.id() != positions.last().loss() && !loss.isErasure())
        .map(loss -> voter.log().appendControl(marks.leapPast(loss)))
        .orElseGet(() -> CompletableFuture.completedFuture(new byte[0]));
  }

  LostProfiles profiles(Intake intake) {
    return new LostProfiles(voter, ledger, marks, positions, intake);
  }

  /**
   * Where a batch may stand among the lost ones.
   *
   * @param inOrder its sender's word that all are coming again in their first order
   */
  Recovery recovery(Terms terms, @Nullable String key, boolean inOrder) {
    boolean unexamined = marks.isUnexamined();
    Optional<BankState.Loss> loss =
        voter.state().unacceptedLoss().filter(open -> !open.isErasure());
    if ((loss.isEmpty() && !unexamined) || terms.isOfTopic()) return Recovery.NONE;
    boolean redeclared =
        loss.isPresent()
            && positions.last().to() > 0
            && ledger.declaredAt(terms.source()) > positions.last().to();
    // A file has no keys, and its sender gives the word as for any other doubt.
    if (terms.file() == null ? inOrder : terms.unchecked() != Terms.Unchecked.REFUSE)
      return new Recovery(Turn.IN_ORDER, redeclared);
    boolean isLast =
        key != null
            && loss.flatMap(marks::lacked)
                .filter(lost -> lost.watermark().endsWith(key))
                .isPresent();
    return new Recovery(isLast ? Turn.LAST_LOST : Turn.UNSURE, redeclared);
  }

  Receipt submit(Intake intake, String key, byte[] csv, Terms terms) {
    // The leap tells the backup's receipts, which stand, from those given since.
    if (voter.log().isLeader()) leap().exceptionally(_ -> new byte[0]).join();
    profiles(intake).requireNoneSkippedEarly(key, csv, terms);
    Receipt first = intake.submit(key, csv, terms);
    if (first.replayed() && terms.recovery().turn() == Turn.IN_ORDER)
      intake.putBack(key, csv, terms);
    return profiles(intake).readAgain(first, key, csv, terms);
  }

  /** For the bank's own status: the loss, with how many rows it had and has, if that is known. */
  String describe(BankState.Loss loss) {
    if (loss.mark() == null || loss.isErasure()) return loss.detail();
    Optional<Mark> lost = marks.lacked(loss);
    return loss.detail()
        + (lost.isEmpty()
            ? ". Or else it is whole but cannot prove it: the hub's watermark is from another bank.secret"
            : String.format(
                Locale.ROOT,
                ". It had at least %,d rows, and has %,d",
                lost.get().mostRows(),
                ledger.watermark().rows()));
  }
}
