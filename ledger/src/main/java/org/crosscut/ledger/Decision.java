package org.crosscut.ledger;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.crosscut.base.codec.ByteReader;
import org.jspecify.annotations.Nullable;

/**
 * What one batch does to a ledger. It first decides every row, and changes nothing. Only then may
 * it {@link #post}, which cannot refuse. So a batch is all or nothing, and a dry run is the same
 * decision left unposted.
 *
 * <p>This class names rows by their batch's key and their offsets. Its subclasses add names.
 */
sealed class Decision permits ById, ByContent, ByOffset, ByRowKey {
  final LedgerState state;
  final Batch batch;
  final Admission admission;

  /** How many copies of each row to add. */
  final int[] adds;

  /** Their sum, which may be far above the number of rows. */
  long copiesInAll;

  int owned;
  int mirrored;
  int outside;
  int repeated;
  int corrected;
  int skipped;

  /** How many saved payments its rows take the place of, unless both are mirrors. */
  int takenBack;

  /** The rows whose id is that of a saved payment with a non-member. */
  final BitSet meetsOutside = new BitSet();

  /** The rows that correct a reversal between the same two accounts. */
  final BitSet amendsReversal = new BitSet();

  /** For each row that moves a saved payment's payee away from another member, that bank. */
  final Map<Integer, Integer> formerPayeeBanks = new TreeMap<>();

  /** Only ever in a dry run: what {@link EarlyReceipts#payersOf} gave. */
  final Int2IntMap earlyPayers = new Int2IntOpenHashMap(0);

  final BitSet repeatedRows = new BitSet();
  final BitSet correctedRows = new BitSet();

  /** The rows whose offsets the stream has saved before. */
  private final BitSet trimmed = new BitSet();

  private final @Nullable SecondSending secondSending;
  private final Transfer row = new Transfer();
  private final ByteReader undecided;
  private int next;

  Decision(LedgerState state, Batch batch) {
    this.state = state;
    this.batch = batch;
    admission = new Admission(state, batch);
    adds = new int[batch.count()];
    secondSending =
        batch.sender().recovery().redeclared() && batch.way().equals(Way.KEYS)
            ? new SecondSending(state.names)
            : null;
    undecided = new ByteReader(batch.rows());
    Load.Part part = batch.part();
    Load stream = part == null ? null : state.loads.stream(part.id());
    if (part != null && stream != null && !part.isOfTopic()) {
      long first = part.rows().first();
      trimmed.set(0, batch.count());
      for (Load.Rows gap : stream.missing(part.rows())) {
        trimmed.clear((int) (gap.first() - first), (int) (gap.last() - first) + 1);
      }
    }
  }

  static Decision of(LedgerState state, Batch batch) {
    if (batch.way().isKeyed()) return new ByRowKey(state, batch);
    boolean guarded = batch.guarded();
    if (batch.way().isById()) {
      return guarded ? new GuardedById(state, batch) : new EarlyById(state, batch);
    }
    if (batch.way().isByContent()) {
      return guarded ? new GuardedByContent(state, batch) : new EarlyByContent(state, batch);
    }
    Load.Part part = batch.part();
    return guarded && part != null && !part.isOfTopic()
        ? new ByOffset(state, batch)
        : new Decision(state, batch);
  }

  /** Looks the batch's names up. It comes first, and needs no lock. */
  void find() throws IOException {}

  /**
   * Decides so many more rows, and says whether any are left.
   *
   * @throws Refused if one of them refuses the batch
   */
  final boolean decideNext(int rows) {
    for (int end = next + Math.min(rows, batch.count() - next); next < end; next++) {
      row.read(batch.rows(), undecided, next);
      if (trimmed.get(next) && row.isVoid) {
        repeated++;
      } else if (trimmed.get(next)) {
        decideTrimmed(row);
      } else if (row.isVoid) {
        leaveOut(row);
      } else {
        int repeatedBefore = repeated;
        int correctedBefore = corrected;
        decide(row);
        if (repeated > repeatedBefore) repeatedRows.set(next);
        if (corrected > correctedBefore) correctedRows.set(next);
      }
    }
    if (next < batch.count()) return true;
    conclude();
    return false;
  }

  /** Refuses what only all rows together show. */
  void conclude() {
    if (secondSending != null)
      secondSending.check(batch.sender().unchecked() == Terms.Unchecked.ADD);
  }

  final boolean isAppliedAgain() {
    return batch.sender().recovery().isSavedAlready();
  }

  void decide(Transfer transfer) {
    if (isAppliedAgain()) {
      repeated++;
    } else if (admission.admits(transfer)) {
      add(transfer, 1);
    }
  }

  /** Decides a void row. */
  void leaveOut(Transfer transfer) {
    skipped++;
  }

  /** Decides a row whose offset is saved. */
  void decideTrimmed(Transfer transfer) {
    repeated++;
  }

  final void add(Transfer transfer, int copies) {
    adds[transfer.index] = copies;
    copiesInAll += copies;
    if (secondSending != null)
      secondSending.add(SavedRow.Content.of(transfer, state.books.accounts()));
    switch (transfer.role) {
      case OWNED -> owned += copies;
      case MIRROR -> mirrored += copies;
      case TO_OUTSIDER, FROM_OUTSIDER -> outside += copies;
    }
  }

  /** Changes the books and the names, once all rows are decided. */
  final void postAll(Postings postings) {
    post(postings);
    if (secondSending != null) secondSending.post(postings);
  }

  void post(Postings postings) {
    postings.addAll(adds, _ -> {}, (_, _, _, _) -> {});
  }

  final Receipt receipt(long position) {
    return new Receipt(position, owned, mirrored, repeated, corrected, skipped, outside, false);
  }

  /** For a file with no ids, how each of the batch's days compares. */
  List<DayCount> days() {
    return List.of();
  }

  /** For a file with no ids, what the batch adds to each day. */
  Map<Integer, Loads.Share> shares() {
    return Map.of();
  }
}
