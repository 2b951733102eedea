package org.crosscut.ledger;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.crosscut.base.Unavailable;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.ledger.BatchParser.Parsed;
import org.jspecify.annotations.Nullable;

/**
 * Makes a batch's {@link Decision} in a request thread, and never posts it. It holds the ledger
 * only in short steps, so the log goes on meanwhile.
 */
final class DryRun {
  /** About a millisecond's worth. */
  private static final int ROWS_A_STEP = 1024;

  private final Ledger ledger;
  private final Batch batch;
  private final boolean isPreview;
  private final Decision decision;

  private DryRun(Ledger ledger, Batch batch, boolean isPreview) {
    this.isPreview = isPreview;
    this.ledger = ledger;
    this.batch = batch;
    decision = ledger.between(state -> state.begin(batch, isPreview));
  }

  static Preview of(Ledger ledger, Parsed parsed, boolean checkReversals) {
    try {
      DryRun run = new DryRun(ledger, parsed.batch(), true);
      var _ = run.findEarlyPayers();
      List<DayCount> days = run.decide();
      IntStream unmatched = checkReversals ? run.unmatchedReversals() : IntStream.empty();
      return new Preview(
          run.decision.receipt(0),
          days,
          unmatched.mapToObj(row -> (long) parsed.lines().getInt(row)).toList(),
          run.moved(parsed),
          run.known(),
          run.decision.takenBack);
    } catch (Refused refused) {
      if (refused.refusal().cause().equals(Refusal.STALE_RULES)) {
        throw new Unavailable(refused.refusal().detail() + "; ask again");
      }
      throw parsed.locate(refused.refusal());
    }
  }

  /**
   * The decision that a batch would get if it were logged now.
   *
   * @throws Refused with the number of a row for its line
   */
  static Decision decision(Ledger ledger, Batch batch) {
    DryRun run = new DryRun(ledger, batch, false);
    var _ = run.decide();
    return run.decision;
  }

  /**
   * Refuses a correction that would leave one of the {@link EarlyReceipts} standing. The log
   * cannot.
   *
   * @param catchUp has the ledger apply all that is acknowledged, which a follower may not have
   */
  static void refuseIfEarlyReceiptStays(Ledger ledger, Parsed guarded, Runnable catchUp) {
    if (!ledger.hasEarlyOutside() || overEarlyReceipt(ledger, guarded.batch()) == null) return;
    catchUp.run();
    Refusal refusal = overEarlyReceipt(ledger, guarded.batch());
    if (refusal != null) throw guarded.locate(refusal);
  }

  private static @Nullable Refusal overEarlyReceipt(Ledger ledger, Batch batch) {
    if (!batch.way().isById() || ledger.find(batch.keyDigest()) != null) return null;
    try {
      DryRun run = new DryRun(ledger, batch, false);
      if (run.findEarlyPayers()) {
        var _ = run.decide();
      }
      return null;
    } catch (Refused refused) {
      // What is wrong with the batch as a whole is for the log to say.
      return refused.refusal().line() == 0 ? null : refused.refusal();
    }
  }

  /** Says whether there are any. */
  private boolean findEarlyPayers() {
    LedgerState state = decision.state;
    if (!batch.way().isById() || !state.ways.hasEarlyOutside()) return false;
    decision.earlyPayers.putAll(
        offTheLog(
            () -> state.earlyReceipts.payersOf(batch, () -> step(state.names::earlyShelves))));
    return !decision.earlyPayers.isEmpty();
  }

  private Preview.@Nullable Known known() {
    if (batch.file() == null) return null;
    BitSet added = new BitSet();
    IntStream.range(0, batch.count()).filter(row -> decision.adds[row] > 0).forEach(added::set);
    added.andNot(decision.correctedRows);
    added.andNot(decision.repeatedRows);
    return Preview.Known.of(added, decision.repeatedRows, decision.correctedRows);
  }

  private List<Preview.Moved> moved(Parsed parsed) {
    List<String> banks = ledger.members().names();
    return decision.formerPayeeBanks.entrySet().stream()
        .map(row ->
            new Preview.Moved(parsed.lines().getInt(row.getKey()), banks.get(row.getValue())))
        .toList();
  }

  private List<DayCount> decide() {
    offTheLog(() -> {
      try {
        decision.find();
        return true;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    });
    while (step(() -> decision.decideNext(ROWS_A_STEP))) {
      // A monitor is not fair, so the apply thread must be let in.
      Thread.yield();
    }
    return step(() -> {
      decision.state.check(batch, isPreview);
      return decision.days();
    });
  }

  /** The rows that would be added as reversals, of pairs that have no payment to reverse. */
  private IntStream unmatchedReversals() {
    IntArrayList rows = new IntArrayList();
    IntArrayList ranges = new IntArrayList();
    ByteReader in = new ByteReader(batch.rows());
    Transfer row = new Transfer();
    for (int index = 0; index < batch.count(); index++) {
      row.read(batch.rows(), in, index);
      if (decision.adds[index] > 0
          && row.role == Role.OWNED
          && row.amount.signum() < 0
          && !decision.amendsReversal.get(index)) {
        rows.add(index);
        ranges.addAll(
            IntArrayList.of(row.payerAt, row.end(row.payerAt), row.payeeAt, row.end(row.payeeAt)));
      }
    }
    if (rows.isEmpty()) return IntStream.empty();
    Books books = decision.state.books;
    int[] ends = offTheLog(() -> books.find(batch.rows(), ranges.toIntArray(), 2 * rows.size()));
    int[] payers = IntStream.range(0, rows.size()).map(at -> ends[2 * at]).toArray();
    int[] payees = IntStream.range(0, rows.size()).map(at -> ends[2 * at + 1]).toArray();
    boolean[] paid = offTheLog(step(() -> books.paid(payers, payees)));
    return IntStream.range(0, paid.length).filter(at -> !paid[at]).map(rows::getInt);
  }

  private <T> T step(Supplier<T> work) {
    return ledger.between(state -> {
      if (!state.equals(decision.state)) {
        throw new Unavailable("the ledger was restored meanwhile; ask again");
      }
      return work.get();
    });
  }

  /** Whatever reads a state that a restore has closed meanwhile may fail in any way. */
  private <T> T offTheLog(Supplier<T> work) {
    T result;
    try {
      result = work.get();
    } catch (RuntimeException e) {
      step(() -> true);
      throw e;
    }
    return step(() -> result);
  }
}
