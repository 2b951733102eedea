package org.crosscut.ledger;

import org.crosscut.base.Levels;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.ledger.BatchParser.Parsed;
import org.jspecify.annotations.Nullable;

/**
 * Logs batches as a site below {@link Levels#GUARDS} did, so that tests have such entries to read.
 * It took a batch only if the rules of release 0.5 and the later ones agreed on all but mirrors.
 */
final class EarlyIntake {
  private EarlyIntake() {}

  static Receipt submit(Replica bank, String key, byte[] csv, Terms terms) {
    Ledger ledger = bank.ledger;
    Sources.Stored source = ledger.source(terms.source());
    Parsed early = BatchParser.parse(ledger.members(), false, key, csv, terms, source, null);
    Parsed guarded = BatchParser.parse(ledger.members(), true, key, csv, terms, source, null);
    Refusal refusal = objection(ledger, guarded.batch(), early.batch());
    if (refusal != null) throw guarded.locate(refusal);
    return switch (new GroupCommit(bank::append, ledger::stamp).commit(early.batch().encode())) {
      case Verdict.Unsaved unsaved -> throw early.locate(unsaved.refusal());
      case Verdict.Saved saved -> saved.receipt();
    };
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
    return new Refusal("the rules disagree", Refusal.LEVEL, row, "", "", "");
  }
}
