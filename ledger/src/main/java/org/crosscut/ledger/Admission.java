package org.crosscut.ledger;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.crosscut.ledger.Terms.Unchecked;
import org.crosscut.ledger.Transfer.Alias;
import org.crosscut.ledger.Ways.Use;
import org.crosscut.ledger.rows.Facts;
import org.crosscut.ledger.rows.Operation;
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

  /** By day, the saved rows that a feed cannot change. */
  private final Int2ObjectMap<List<Use>> unnamed = new Int2ObjectOpenHashMap<>();

  /** By day, the saved rows that a stream may have sent under other names, or none. */
  private final Int2ObjectMap<List<Use>> ofOtherFeeds = new Int2ObjectOpenHashMap<>();

  /** By what a change can be looked up with, some saved rows that it would not find. */
  private final Map<Reach, Optional<Use>> unreached = new HashMap<>();

  private record Reach(boolean hasId, boolean mayBeReceipt, boolean isSinceChangeover) {}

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
    if (sender.unchecked() == Unchecked.ADD) return true;
    if (ofFile || row.day != Bins.UNDATED) {
      if (named && isBeforeHorizon(row)) return admitsForgotten(row);
      refuseIfNamedOtherwise(row);
    }
    return true;
  }

  /** An unknown id at a saved offset is a new payment, or else an old one under another id. */
  boolean admitsAtSavedOffset(Transfer row) {
    if (!wouldKnow(row)) return false;
    if (sender.unchecked() != Unchecked.REFUSE || !guards(row))
      return sender.unchecked() == Unchecked.ADD;
    throw new Refused(
        Refusal.ofRow(
            Refusal.CONFLICT,
            row,
            "this offset is saved, but with another id. If the stream's offsets have started again,"
                + " give it a new name. If only the ids have changed, send the header Unchecked:"
                + " skip"));
  }

  /** Whether a stream that had sent the row before would have left a name that is still known. */
  private boolean wouldKnow(Transfer row) {
    if (isBeforeHorizon(row)) return false;
    List<Use> uses = ofOtherFeeds.computeIfAbsent(row.day, this::ofOtherFeedsOn);
    int own =
        uses.isEmpty()
            ? -1
            : row.find(row.role.knowsPayer() ? row.payerAt : row.payeeAt, state.books);
    if (own < 0) return true;
    long arrival = state.books.accounts().extent().arrival(own);
    return row.role != Role.MIRROR && uses.stream().noneMatch(use -> use.mayHave(arrival));
  }

  private List<Use> ofOtherFeedsOn(int day) {
    return state.ways.all().stream()
        .filter(use -> day == Bins.UNDATED || use.day() == Bins.UNDATED || use.day() == day)
        .filter(use -> !isComparable(use) && !use.way().isByContent())
        .filter(use -> !state.sources.areDisjoint(sender, use.source()))
        .toList();
  }

  /** As {@link #admits}, for a row whose name may have been forgotten. */
  boolean admitsForgotten(Transfer row) {
    if (sender.unchecked() != Unchecked.REFUSE) return sender.unchecked() == Unchecked.ADD;
    if (!guards(row) || (!row.payment && !row.corrects)) return false;
    throw beforeHorizon(row);
  }

  /**
   * The same for a feed's update or delete of an unknown name. A feed that goes on is not asked
   * about its new rows, but this one says that it replaces a row, which may be saved with no name.
   */
  boolean admitsChange(Transfer row) {
    if (ofFile || !guards(row) || sender.unchecked() == Unchecked.ADD) return true;
    List<Use> uses = unnamed.computeIfAbsent(row.day, this::unnamedOn);
    int own = row.role.knowsPayer() ? row.payerAt : row.payeeAt;
    for (Use use : uses) {
      if (!mayHaveHadRole(row, use) || row.find(own, state.books) < 0) continue;
      if (sender.unchecked() == Unchecked.SKIP) return false;
      throw new Refused(
          Refusal.ofRow(
              Refusal.HORIZON,
              row,
              ("this row changes an id that the bank does not know. Its payment may be among the rows"
                      + " that %s, and only a reversal can correct those. Send the header Unchecked:"
                      + " add to take such rows as new, or Unchecked: skip to leave them out")
                  .formatted(use.way().describe())));
    }
    return true;
  }

  /**
   * The same for an update or a delete whose key is unknown. It may have come before its insert.
   * But its row may also be saved where neither its key nor its id leads.
   */
  boolean admitsUnknownKey(Transfer row) {
    boolean replaces = row.operation == Operation.UPDATE || row.operation == Operation.DELETE;
    if (!replaces || !guards(row) || sender.unchecked() == Unchecked.ADD) return true;
    boolean isSinceChangeover = sender.changedOver() && row.day != Bins.UNDATED;
    boolean mayBeReceipt = row.isBare || row.role == Role.FROM_OUTSIDER;
    Optional<Use> use =
        unreached.computeIfAbsent(
            new Reach(row.has(Alias.ID), mayBeReceipt, isSinceChangeover), this::firstUnreached);
    if (use.isEmpty() || !(row.isBare || hasKnownAccount(row))) return true;
    if (sender.unchecked() == Unchecked.SKIP) return false;
    throw new Refused(
        Refusal.ofRow(
            Refusal.HORIZON,
            row,
            ("this changes a row whose key the bank does not know. Its payment may be among the rows"
                    + " that %s (source %s), which this change cannot reach. If the two sources have"
                    + " no transfer in common, declare disjoint_from. Otherwise send its insert"
                    + " first, or send the header Unchecked: add to take such rows as new, or"
                    + " Unchecked: skip to leave them out")
                .formatted(
                    isForgotten(use.get())
                        ? "are from before the horizon"
                        : use.get().way().describe(),
                    use.get().source())));
  }

  private boolean hasKnownAccount(Transfer row) {
    return (row.role.knowsPayer() && row.find(row.payerAt, state.books) >= 0)
        || (row.role.knowsPayee() && row.find(row.payeeAt, state.books) >= 0);
  }

  private Optional<Use> firstUnreached(Reach reach) {
    return state.ways.all().stream()
        .filter(use -> use.rows() > 0 && !state.sources.areDisjoint(sender, use.source()))
        .filter(use -> isForgotten(use) || !(reach.isSinceChangeover || reaches(reach, use)))
        .findFirst();
  }

  private boolean isForgotten(Use use) {
    return state.names.isBeforeHorizon(use.day(), false);
  }

  /** A non-member's receipt has its payer in its name, which a change may lack or alter. */
  private boolean reaches(Reach reach, Use use) {
    if (hasSameKeys(use)) return true;
    if (!reach.hasId || !isComparable(use)) return false;
    return use.way().isKeyed()
        || (batch.way().isKeyedById() && !(use.isOutside() && reach.mayBeReceipt));
  }

  /**
   * An earlier release's rows up to its last day, and those of a day that has no comparable ones.
   */
  private List<Use> unnamedOn(int day) {
    if (day != Bins.UNDATED && !state.ways.goesOnAsBefore(sender.source(), batch.way()))
      return List.of();
    List<Use> ofDay = day == Bins.UNDATED ? List.of() : state.ways.on(day);
    Stream<Use> earlier =
        state.ways.on(Bins.UNDATED).stream()
            .filter(use -> use.way().equals(Way.EARLIER_RELEASE) && !sender.changedOver())
            .filter(use -> day <= state.books.loggedOn(use.lastBin()));
    return Stream.concat(
            earlier, ofDay.stream().anyMatch(this::isComparable) ? Stream.empty() : ofDay.stream())
        .filter(use -> !state.sources.areDisjoint(sender, use.source()))
        .toList();
  }

  /**
   * Whether a known row of that day, which the window has erased, may be meant to come back. An
   * undated one would count for a second window, and a feed that starts again does not mean that.
   */
  boolean mayRestore(int day) {
    return ofFile || day != Bins.UNDATED || sender.unchecked() == Unchecked.ADD;
  }

  /**
   * Says whether to save such a row anew, or else to leave it out. With a day it counts only once.
   *
   * @throws Refused if its sender must say
   */
  boolean restores(Transfer row, int day) {
    if (sender.unchecked() != Unchecked.REFUSE) return sender.unchecked() == Unchecked.ADD;
    if (day == Bins.UNDATED) {
      if (!guards(row)) return false;
      throw new Refused(
          Refusal.ofRow(
              Refusal.HORIZON,
              row,
              "this row was saved, and the window has erased it. It has no booking day, so it would"
                  + " count as today's. Send the header Unchecked: add to save such rows, or"
                  + " Unchecked: skip to leave them out"));
    }
    if (row.day != Bins.UNDATED) refuseIfNamedOtherwise(row);
    return true;
  }

  /** Whether the row is the only copy of its payment. Release 0.5 took only owned ones for that. */
  private boolean guards(Transfer row) {
    return batch.guarded() ? row.role != Role.MIRROR : row.role == Role.OWNED;
  }

  private boolean isBeforeHorizon(Transfer row) {
    boolean mayBeMirror =
        row.role == Role.MIRROR
            || (row.role == Role.FROM_OUTSIDER && row.leftBank != Transfer.NO_BANK);
    return state.names.isBeforeHorizon(row.day, mayBeMirror);
  }

  private void refuseIfNamedOtherwise(Transfer row) {
    boolean mayUndo =
        batch.guarded() && (row.corrects || sender.correct() || row.version != Facts.NO_VERSION);
    if (guards(row) && (row.payment || mayUndo)) {
      List<Use> uses = obstacles.computeIfAbsent(row.day, this::obstaclesOn);
      if (!uses.isEmpty()) refuseIfAmong(uses, row);
    }
  }

  /** A file was checked whole before it began, and a feed's range may since have grown over it. */
  private List<Use> obstaclesOn(int day) {
    FileLoad file = batch.file();
    boolean begun = batch.guarded() && file != null && state.loads.hasBegun(file);
    return usesThatMayHave(day)
        .filter(use -> !isComparable(use))
        .filter(use -> !state.sources.areDisjoint(sender, use.source()))
        .filter(use -> !begun || isSurelyOf(day, use))
        .toList();
  }

  private boolean hasSameKeys(Use use) {
    return use.way().isKeyed()
        && use.way().key().equals(batch.way().key())
        && use.source().equals(sender.source());
  }

  private boolean isComparable(Use use) {
    Way way = use.way().plain();
    boolean isOwn = use.source().equals(sender.source());
    if (hasSameKeys(use)) return true;
    if (way.equals(Way.CHANGES)) return false;
    return way.equals(batch.way().plain()) && !(batch.guarded() && way.isBySource() && !isOwn);
  }

  /** Undated rows may be of any day. But a feed cannot stop for that, nor to go on as it did. */
  private Stream<Use> usesThatMayHave(int day) {
    Ways ways = state.ways;
    if (!ofFile && ways.goesOnAsBefore(sender.source(), batch.way())) {
      return Stream.empty();
    }
    if (day == Bins.UNDATED) {
      return ways.all().stream();
    }
    // An earlier release's rows had days, and lost them only because it did not keep any.
    Stream<Use> undated =
        ways.on(Bins.UNDATED).stream()
            .filter(use -> ofFile || (batch.guarded() && use.way().equals(Way.EARLIER_RELEASE)));
    return Stream.concat(ways.on(day).stream(), sender.changedOver() ? Stream.empty() : undated);
  }

  private static boolean isSurelyOf(int day, Use use) {
    return use.way().equals(Way.EARLIER_RELEASE) || (day != Bins.UNDATED && use.day() == day);
  }

  /** Where only the lack of a date makes them a doubt, the row's accounts may settle it. */
  private void refuseIfAmong(List<Use> uses, Transfer row) {
    Extent known = state.books.accounts().extent();
    int one = row.find(row.role.knowsPayer() ? row.payerAt : row.payeeAt, state.books);
    int other = row.role.isOutside() ? one : row.find(row.payeeAt, state.books);
    for (Use use : uses) {
      boolean mayBeAmong =
          one >= 0
              && other >= 0
              && use.mayHave(known.arrival(one))
              && use.mayHave(known.arrival(other));
      if ((mayBeAmong || isSurelyOf(row.day, use)) && mayHaveHadRole(row, use)) {
        throw namedOtherwise(row, use);
      }
    }
  }

  /** An edge and a payment with a non-member are one only if a bank has joined or left between. */
  private boolean mayHaveHadRole(Transfer row, Use use) {
    if (!row.role.isOutside()) return row.otherBank() >= use.outsideOf();
    boolean mayHideSome =
        ofFile
            && use.early()
            && state.ways.hasEarlyOutside()
            && row.day != Bins.UNDATED
            && use.day() == row.day;
    return use.isOutside() || row.leftBank != Transfer.NO_BANK || mayHideSome;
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
