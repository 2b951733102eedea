package org.crosscut.bank.node;

import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.crosscut.bank.node.WatermarkSeal.Mark;
import org.crosscut.base.Levels;
import org.crosscut.base.Unavailable;
import org.crosscut.base.codec.Sha256;
import org.crosscut.ledger.Intake;
import org.crosscut.ledger.Ledger;
import org.crosscut.ledger.Receipt;
import org.crosscut.ledger.Recovery;
import org.crosscut.ledger.Recovery.Turn;
import org.crosscut.ledger.Terms;
import org.crosscut.protocol.control.BankState;
import org.crosscut.site.http.ApiError;
import org.crosscut.site.node.Voter;
import org.jspecify.annotations.Nullable;

/** What a bank does between a loss and its acceptance, from what the lost watermark says. */
record Aftermath(
    Voter<BankState, ?, ?> voter, Ledger ledger, LedgerMarks marks, Positions positions) {
  private static final Duration LOOK = Duration.ofMillis(100);

  /** A restored bank that is in touch with the hub has heard from it after so many. */
  private static final int LOOKS = 30;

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
        .filter(_ -> voter.level().allows(Levels.GUARDS))
        .map(loss -> voter.log().appendControl(marks.leapPast(loss)))
        .orElseGet(() -> CompletableFuture.completedFuture(new byte[0]));
  }

  /** Profiles go back with the log, and a batch that one of them misreads would use up its key. */
  void requireKnownProfile(String source) {
    long declaredAt = ledger.declaredAt(source);
    for (int look = 0; declaredAt > 0 && marks.isUnexamined(); look++) {
      if (look == LOOKS) {
        throw new Unavailable(
            "this bank was restored, and has yet to hear from the hub whether it has lost a change of this source's profile; send the batch again shortly");
      }
      LockSupport.parkNanos(LOOK.toNanos());
    }
    BankState.Loss loss = voter.state().unacceptedLoss().orElse(null);
    Positions.Leap leap = positions.last();
    if (loss == null || (leap.loss() == loss.id() && declaredAt > leap.to())) return;
    if (marks
        .lacked(loss)
        .map(Mark::context)
        .filter(had -> !marks.hasProfiles(had.profiles()))
        .isPresent()) {
      throw new Unavailable(
          ("this bank was restored, and has lost a change of its sources' profiles. Declare the source %s again, as it was when"
                  + " this batch was first sent, and then send the batch again")
              .formatted(source));
    }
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
    // A file has no keys, so loading it again under its own word puts it back in its place.
    if (terms.file() == null ? inOrder : terms.correct())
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
    Receipt first = intake.submit(key, csv, terms);
    boolean wasSaved = first.replayed() || (terms.part() != null && first.repeated() > 0);
    if (wasSaved && terms.recovery().turn() == Turn.IN_ORDER && terms.file() == null) {
      intake.putUpdatesBack(csv, terms);
    }
    return readAgain(first, intake, key, csv, terms);
  }

  /**
   * No watermark tells of a profile that changed in the last second before the loss. So a batch
   * whose rows a profile has skipped since the loss is read once more, if that saves no row twice.
   */
  private Receipt readAgain(Receipt first, Intake intake, String key, byte[] csv, Terms terms) {
    if (!first.replayed() || first.skipped() == 0 || voter.state().unacceptedLoss().isEmpty())
      return first;
    voter.log().awaitCurrent();
    if (first.position() < positions.last().to()) return first;
    long declaredAt = ledger.declaredAt(terms.source());
    if (declaredAt < first.position()) return first;
    Receipt now = intake.preview(csv, terms.during(Recovery.NONE), false).receipt();
    if (now.skipped() >= first.skipped() || now.corrected() > 0) return first;
    String again = new Sha256().add(key).hex() + " read again";
    boolean savedSince = ledger.watermark().position() > first.position();
    if (now.repeated() < first.changes() + first.repeated()
        || (savedSince && intake.takesAllAsNew(again, csv, terms))) {
      throw new ApiError(
          409,
          "under the restored profile, this key has skipped rows that are now payments, and without ids they might count twice. Unless another batch has saved them, send only the skipped ones, under a new key");
    }
    return intake.submit(again, csv, terms);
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
