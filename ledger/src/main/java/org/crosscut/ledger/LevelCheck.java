package org.crosscut.ledger;

import org.crosscut.base.Levels;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.ledger.BatchParser.Parsed;
import org.jspecify.annotations.Nullable;

/**
 * Until a site is at {@link Levels#GUARDS}, its log decides batches by the rules of release 0.5,
 * which lose or double some rows in silence. So a voter first decides each batch by both rules, and
 * logs it only if they agree on all but mirrors.
 */
final class LevelCheck {
  private LevelCheck() {}

  /**
   * Takes one batch, as each rule has read it.
   *
   * @param catchUp has the ledger apply all that is acknowledged, which a follower may not have
   * @throws Refused if the newer rule refuses it, or the older would do something else with it
   */
  static void require(Ledger ledger, Parsed guarded, Batch early, Runnable catchUp) {
    catchUp.run();
    if (objection(ledger, guarded.batch(), early) == null) return;
    // This time no entry may come between the two decisions.
    var _ =
        ledger.between(state -> {
          Refusal refusal = objection(ledger, guarded.batch(), early);
          if (refusal != null) throw guarded.locate(refusal);
          return state;
        });
  }

  /** What is wrong with a batch as a whole is the same by both rules, and for the log to say. */
  private static @Nullable Refusal objection(Ledger ledger, Batch guarded, Batch early) {
    if (ledger.find(guarded.keyDigest()) != null) return null;
    Decision right;
    Decision logged;
    try {
      right = DryRun.decision(ledger, guarded);
    } catch (Refused refused) {
      return refused.refusal().line() == 0 ? null : refused.refusal();
    }
    try {
      logged = DryRun.decision(ledger, early);
    } catch (Refused refused) {
      return refused.refusal().line() == 0 ? null : tooEarly(refused.refusal().line());
    }
    ByteReader in = new ByteReader(guarded.rows());
    Transfer row = new Transfer();
    for (int index = 0; index < guarded.count(); index++) {
      if (row.read(guarded.rows(), in, index).isVoid) continue;
      if (row.role == Role.MIRROR && !right.meetsOutside.get(index)) continue;
      if (right.adds[index] != logged.adds[index]) return tooEarly(index + 1);
    }
    return right.takenBack == logged.takenBack ? null : tooEarly(0);
  }

  private static Refusal tooEarly(long row) {
    String detail =
        ("this cannot be saved rightly until the bank is at level %d. Upgrade all of its nodes, end"
                + " any hold on its level, and send it again")
            .formatted(Levels.GUARDS);
    return new Refusal(detail, Refusal.LEVEL, row, "", "", "");
  }
}
