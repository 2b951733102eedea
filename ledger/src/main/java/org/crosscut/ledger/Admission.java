package org.crosscut.ledger;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.stream.Stream;
import org.crosscut.ledger.Terms.Unchecked;
import org.crosscut.ledger.Ways.Use;
import org.crosscut.ledger.store.Extent;

/**
 * Decides whether a row whose name is unknown is therefore new. It may not be: its name may have
 * been forgotten, or the same transfer may have been saved under another kind of name.
 */
final class Admission {
  private final LedgerState state;
  private final Batch batch;
  private final Batch.Sender sender;
  private final boolean ofFile;
  private final boolean named;

  /** By day, the saved rows that this batch's cannot be compared with. */
  private final Int2ObjectMap<List<Use>> obstacles = new Int2ObjectOpenHashMap<>();

  Admission(LedgerState state, Batch batch) {
    this.state = state;
    this.batch = batch;
    sender = batch.sender();
    ofFile = batch.file() != null;
    named = !batch.way().equals(Way.KEYS);
  }

  /**
   * Says whether to take the row, or else to leave it out.
   *
   * @throws Refused if its sender must say
   */
  boolean admits(Transfer row) {
    if (sender.unchecked() == Unchecked.ADD || (!ofFile && row.day == Bins.UNDATED)) {
      return true;
    }
    if (named && isBeforeHorizon(row.day)) {
      if (row.role != Role.OWNED || sender.unchecked() == Unchecked.SKIP) return false;
      if (!row.payment && !row.corrects) return false;
      throw beforeHorizon(row);
    }
    if (row.role == Role.OWNED && row.payment) {
      List<Use> uses = obstacles.computeIfAbsent(row.day, this::obstaclesOn);
      if (!uses.isEmpty()) refuseIfAmong(uses, row);
    }
    return true;
  }

  private boolean isBeforeHorizon(int day) {
    return day == Bins.UNDATED ? state.names.hasForgottenAny() : state.names.isBeforeHorizon(day);
  }

  private List<Use> obstaclesOn(int day) {
    return usesThatMayHave(day)
        .filter(use -> !use.way().equals(batch.way()))
        .filter(use -> !state.sources.areDisjoint(sender, use.source()))
        .toList();
  }

  /** Undated rows may be of any day. But a feed cannot stop for that, nor to go on as it did. */
  private Stream<Use> usesThatMayHave(int day) {
    Ways ways = state.ways;
    if (!ofFile) {
      return ways.goesOnAsBefore(sender.source(), batch.way())
          ? Stream.empty()
          : ways.on(day).stream();
    }
    if (day == Bins.UNDATED) {
      return ways.all().stream();
    }
    List<Use> undated = sender.changedOver() ? List.of() : ways.on(Bins.UNDATED);
    return Stream.concat(ways.on(day).stream(), undated.stream());
  }

  private static boolean isSurelyOf(int day, Use use) {
    return use.way().equals(Way.EARLIER_RELEASE) || (day != Bins.UNDATED && use.day() == day);
  }

  /** Where only the lack of a date makes them a doubt, the row's accounts may settle it. */
  private void refuseIfAmong(List<Use> uses, Transfer row) {
    Extent known = state.books.accounts().extent();
    int payer = row.find(row.payerAt, state.books);
    int payee = row.find(row.payeeAt, state.books);
    for (Use use : uses) {
      boolean mayBeAmong =
          payer >= 0
              && payee >= 0
              && use.mayHave(known.arrival(payer))
              && use.mayHave(known.arrival(payee));
      if (mayBeAmong || isSurelyOf(row.day, use)) {
        throw namedOtherwise(row, use);
      }
    }
  }

  private static Refused beforeHorizon(Transfer row) {
    String names = row.day == Bins.UNDATED ? "old names" : "names of " + DayCount.text(row.day);
    return new Refused(
        Refusal.ofRow(
            Refusal.HORIZON,
            row,
            ("the bank has forgotten %s, so it cannot tell whether this row is saved. Send the"
                    + " header Unchecked: add to save such rows, or Unchecked: skip to leave them out")
                .formatted(names)));
  }

  private Refused namedOtherwise(Transfer row, Use use) {
    String detail =
        ("this row may be among the %s that %s (source %s), and cannot be compared with them. If"
                + " the sources have no transfer in common, give this one a name and declare"
                + " disjoint_from. If it takes over from a later day on, declare that changeover."
                + " To save such rows anyway, send the header Unchecked: add")
            .formatted(
                use.day() == Bins.UNDATED ? "undated rows" : "rows of " + DayCount.text(use.day()),
                use.way().describe(),
                use.source());
    return new Refused(
        new Refusal(
            detail,
            Refusal.OTHER_WAY,
            row.index + 1,
            DayCount.text(row.day),
            use.way().name(),
            use.source()));
  }
}
