package org.crosscut.bank.node;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.crosscut.bank.node.WatermarkSeal.Mark;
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

/** Keeps a restored bank from reading batches by profiles that are older than they are. */
record LostProfiles(
    Voter<BankState, ?, ?> voter,
    Ledger ledger,
    LedgerMarks marks,
    Positions positions,
    Intake intake) {
  private static final Duration LOOK = Duration.ofMillis(100);

  /** A restored bank that is in touch with the hub has heard from it after so many. */
  private static final int LOOKS = 30;

  /** As {@link Intake#declare}, and notes in the log if that answers a loss. */
  String declare(String source, String json) {
    String kept = intake.declare(source, json);
    voter.log().awaitCurrent();
    voter.state().unacceptedLoss().ifPresent(loss -> intake.note(answer(source, loss)));
    return kept;
  }

  private static String answer(String source, BankState.Loss loss) {
    return source + " is declared after loss " + loss.id();
  }

  boolean mayLackBatches() {
    return marks.isUnexamined()
        || voter.state().unacceptedLoss().filter(loss -> !loss.isErasure()).isPresent();
  }

  boolean isDeclaredSince(String source, BankState.Loss loss) {
    return intake.isNoted(answer(source, loss));
  }

  /** Profiles go back with the log, and a batch that one of them misreads would use up its key. */
  void requireKnown(Terms terms, byte[] csv) {
    String source = terms.source();
    boolean waits =
        marks.isUnexamined()
            && (ledger.declaredAt(source) > 0
                || (terms.file() == null && !Intake.speaksForItself(csv)));
    for (int look = 0; waits && marks.isUnexamined(); look++) {
      if (look == LOOKS) {
        throw new Unavailable(
            "this bank was restored, and has yet to hear from the hub whether it has lost a change of this source's profile; send the batch again shortly");
      }
      LockSupport.parkNanos(LOOK.toNanos());
    }
    BankState.Loss loss = voter.state().unacceptedLoss().orElse(null);
    if (loss == null || isDeclaredSince(source, loss)) return;
    if (marks
        .lacked(loss)
        .map(Mark::context)
        .filter(had -> ProfileDigest.mayDiffer(had.profiles(), source, ledger))
        .isPresent()) {
      throw new Unavailable(
          ("this bank was restored, and has lost a change of its sources' profiles. Declare the source %s again, as it was when"
                  + " this batch was first sent, or as {} if it had no profile, and then send the batch again")
              .formatted(source));
    }
  }

  /** While rows are missing, a batch may be from before a declaration that came again too soon. */
  void requireNoneSkippedEarly(String key, byte[] csv, Terms terms) {
    boolean lacksRows =
        voter
            .state()
            .unacceptedLoss()
            .flatMap(marks::lacked)
            .filter(lost -> lost.mostRows() > ledger.watermark().rows())
            .isPresent();
    if (terms.recovery().redeclared() && terms.recovery().turn() != Turn.IN_ORDER && lacksRows) {
      intake.refuseIfFormerProfileSavesMore(key, csv, terms);
    }
  }

  /**
   * No watermark tells of a profile that changed in the last second before the loss. So a batch
   * whose rows a profile has skipped since the loss is read once more, if that saves no row twice.
   */
  Receipt readAgain(Receipt first, String key, byte[] csv, Terms terms) {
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
}
