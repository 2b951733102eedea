package org.crosscut.client.input;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.crosscut.base.codec.Sha256;
import org.crosscut.client.Failure;
import org.crosscut.ledger.rows.Facts;
import org.crosscut.ledger.rows.Profile;
import org.jspecify.annotations.Nullable;

/**
 * Counts once what several ISO 20022 messages report, and apart what only shares a reference. Two
 * messages may know a payment by different references or days, and one reference may be booked,
 * undone and booked again.
 *
 * <p>A bank keeps one name for a payment. So a transaction also leaves <i>traces</i>: rows that are
 * no payments, whose ids are digests of what else it was known by. They are stored, so the digests
 * never change. Each question is put to the input's earlier rows and to the bank alike.
 */
final class Reports implements AutoCloseable {
  /** A weekend and two holidays may lie between booking and settlement. */
  private static final int DAYS_APART = 4;

  private static final int[] NEARBY = {1, -1, 2, -2, 3, -3, 4, -4};
  private static final int ID_DIGITS = 32;

  /** Something that may be known of a transaction under one of its references. */
  private enum Fact {
    /** It is saved so, on its day or on a day nearby. */
    SAVED,
    SAVED_ON_ANY_DAY,
    /** The same with a minus. */
    UNDONE,
    /** Traces: a pacs.008 has reported it between these accounts. */
    SENT,
    /** A statement has. */
    BOOKED,
    /** A statement has reported its undoing. */
    BOOKED_BACK,
    /** A statement has undone this amount between these accounts, under any reference. */
    AMOUNT_BACK,
    /** This very entry, or this day's message, stands for it. */
    THIS_REPORT,
    /** It is saved under its other reference, in about this week. */
    ELSEWHERE,
    /** For an entry with no reference: see {@link Reference.Unnamed}. */
    CONTENT,
    CONTENT_AT_BALANCE
  }

  /**
   * @param byTxId whether the reference is the TxId, and not the transaction's id
   * @param days after the transaction's own day
   */
  private record Question(Fact fact, boolean byTxId, int days) {}

  /** Takes each transaction in turn. */
  interface Sink {
    /**
     * @param counted whether another report of it counts already, so that only its traces are sent
     */
    void accept(Posting row, boolean counted, List<Posting> traces);
  }

  private final InputFile file;
  private final @Nullable Lookup banks;
  private final Sink sink;
  private final boolean idsByDay;
  private final DigestSet seen = new DigestSet();
  private final List<Posting> waiting = new ArrayList<>();
  private final Map<Question, BitSet> answers = new HashMap<>();
  private final List<Posting> traces = new ArrayList<>();
  private int at;

  /**
   * @param banks null if they cannot be asked, and then no trace is sent
   */
  Reports(InputFile file, @Nullable Lookup banks, Sink sink) {
    this.file = file;
    this.banks = banks;
    this.sink = sink;
    idsByDay = file.profile().idScope().contains(Profile.Scope.DAY);
  }

  void add(Posting row) {
    waiting.add(row);
    if (waiting.size() == Lookup.MOST_ROWS) flush();
  }

  void flush() {
    for (at = 0; at < waiting.size(); at++) {
      Posting row = waiting.get(at);
      Reference reference = row.reference();
      String id = reference == null || !isTraced(row) ? row.facts().id() : idOf(row, reference);
      if (id != null) {
        row = row.as(id, row.facts().day(), row.facts().payment());
        remember(row);
        remember(row.as(id, Facts.UNDATED, row.facts().payment()));
      }
      sink.accept(row, id == null, traces);
      traces.clear();
    }
    waiting.clear();
    answers.clear();
  }

  private static boolean isTraced(Posting row) {
    return row.facts().payment() && !row.written().equals("0");
  }

  /** Null if it counts already. */
  private @Nullable String idOf(Posting row, Reference reference) {
    String id = row.facts().id();
    if (row.isNegative()) leave(Fact.AMOUNT_BACK, false);
    if (reference.unnamed() != null) return isAnotherCopy(row, reference.unnamed()) ? null : id;
    if (!isShared(row, reference)) return id;
    boolean hasBoth = !reference.txId().isEmpty() && !id.equals(reference.txId());
    boolean byTxId = hasBoth && isKnown(true) && !isKnown(false) && isSavedNearby(true);
    if (reference.isOfStatement() && isFurtherBooking(row, reference, byTxId)) {
      return digest(
          row,
          "booking",
          row.isNegative(),
          row.facts().day(),
          reference.booking(),
          hasBoth ? reference.txId() : id);
    }
    boolean counted =
        (isElsewhere() && !has(Fact.SAVED_ON_ANY_DAY, false, 0))
            || isSavedOnOtherDay(row, reference, byTxId);
    if (reference.isOfStatement() || byTxId || !id.equals(reference.uetr())) {
      Fact kind = reference.isOfStatement() ? Fact.BOOKED : Fact.SENT;
      if (!has(kind, byTxId, 0)) leave(Fact.THIS_REPORT, byTxId);
      leave(kind, byTxId);
    }
    if (hasBoth) leave(Fact.ELSEWHERE, !byTxId);
    return counted ? null : byTxId ? reference.txId() : id;
  }

  /** Whether other messages, and further bookings, carry its id too. */
  private static boolean isShared(Posting row, Reference reference) {
    return row.facts().id().equals(reference.uetr()) || row.facts().id().equals(reference.txId());
  }

  private boolean isKnown(boolean byTxId) {
    return has(Fact.SAVED_ON_ANY_DAY, byTxId, 0)
        || has(Fact.SENT, byTxId, 0)
        || has(Fact.BOOKED, byTxId, 0);
  }

  /** Or with another amount, which is then a conflict. A TxId may be used again after a while. */
  private boolean isSavedNearby(boolean byTxId) {
    return has(Fact.SAVED, byTxId, 0)
        || !has(Fact.SAVED_ON_ANY_DAY, byTxId, 0)
        || IntStream.of(NEARBY).anyMatch(days -> has(Fact.SAVED, byTxId, days));
  }

  private boolean isElsewhere() {
    return has(Fact.ELSEWHERE, false, -DAYS_APART) || has(Fact.ELSEWHERE, false, DAYS_APART);
  }

  /** A payment may come back in parts, and be booked again once it has been undone. */
  private boolean isFurtherBooking(Posting row, Reference reference, boolean byTxId) {
    boolean booked = has(Fact.BOOKED, byTxId, 0);
    if (booked && has(Fact.THIS_REPORT, byTxId, 0)) return false;
    if (reference.again() || (booked && row.isNegative())) return true;
    if (row.isNegative() || !(booked || has(Fact.SAVED_ON_ANY_DAY, byTxId, 0))) return false;
    boolean undone = has(Fact.BOOKED_BACK, byTxId, 0) || has(Fact.UNDONE, byTxId, 0);
    if (booked && (undone || has(Fact.AMOUNT_BACK, false, 0))) return true;
    // Release 0.5 left no traces, and statements may come out of order.
    boolean sameDay = has(Fact.SAVED, byTxId, 0);
    boolean inDoubt = booked ? sameDay || isByUetr(row, reference, byTxId) : undone && !sameDay;
    if (!inDoubt || (banks != null && banks.saved.doubtsAreNew())) return inDoubt;
    if (!file.corrects()) {
      requireSaved(
          row, "a payment with this entry's reference is booked already, by another entry");
    }
    leave(Fact.THIS_REPORT, byTxId);
    return false;
  }

  private static boolean isByUetr(Posting row, Reference reference, boolean byTxId) {
    return !byTxId && row.facts().id().equals(reference.uetr());
  }

  private void requireSaved(Posting row, String doubt) {
    if (banks == null || !banks.saved.doubtsAreSaved()) {
      throw new Failure(
          ("%s: %s. Load this statement by itself, after those before it. If the doubt remains, add"
                  + " --resume if they are the same, or --as-new if this is a further payment.")
              .formatted(file.at(row.line()), doubt));
    }
  }

  /** A statement has the day of booking, and a pacs.008 that of settlement. */
  private boolean isSavedOnOtherDay(Posting row, Reference reference, boolean byTxId) {
    boolean byUetr = isByUetr(row, reference, byTxId);
    if ((idsByDay ? !byUetr : file.corrects() || !has(Fact.SAVED_ON_ANY_DAY, byTxId, 0))
        || has(Fact.SAVED, byTxId, 0)) {
      return false;
    }
    Fact kind = reference.isOfStatement() ? Fact.BOOKED : Fact.SENT;
    if (idsByDay) {
      return IntStream.of(NEARBY)
          .anyMatch(days -> has(Fact.SAVED, false, days) && !has(kind, false, days));
    }
    if (has(Fact.THIS_REPORT, byTxId, 0)) return true;
    return !has(kind, byTxId, 0) && (byUetr || isSavedNearby(byTxId));
  }

  /** Its place names such an entry, but the next download of its statement has another Id. */
  private boolean isAnotherCopy(Posting row, Reference.Unnamed unnamed) {
    boolean hasBalance = !unnamed.atBalance().isEmpty();
    boolean copy = false;
    if (!has(Fact.SAVED, false, 0)) {
      boolean surely = hasBalance && has(Fact.CONTENT_AT_BALANCE, false, 0);
      copy =
          surely || (has(Fact.CONTENT, false, 0) && (banks == null || !banks.saved.doubtsAreNew()));
      seen.add(unnamed.statement(), row.facts().day(), copy);
      boolean inDoubt =
          hasBalance
              ? copy && !surely
              : seen.contains(unnamed.statement(), row.facts().day(), !copy);
      if (inDoubt) {
        requireSaved(
            row, "this day's entries have no references, and some equal another statement's");
      }
    }
    leave(Fact.CONTENT, false);
    leave(Fact.CONTENT_AT_BALANCE, false);
    return copy;
  }

  /** The bank is asked for all waiting transactions at once. */
  private boolean has(Fact fact, boolean byTxId, int days) {
    Question question = new Question(fact, byTxId, days);
    Posting sign = signOf(waiting.get(at), question);
    if (sign == null) return false;
    if (seen.contains(keyOf(sign))) return true;
    Lookup lookup = banks;
    return lookup != null
        && answers
            .computeIfAbsent(
                question,
                _ -> {
                  List<@Nullable Posting> signs = new ArrayList<>();
                  waiting.forEach(row -> signs.add(signOf(row, question)));
                  return lookup.same(signs);
                })
            .get(at);
  }

  private void leave(Fact fact, boolean byTxId) {
    Posting trace = signOf(waiting.get(at), new Question(fact, byTxId, 0));
    if (trace != null && !has(fact, byTxId, 0)) {
      remember(trace);
      if (banks != null) traces.add(trace);
    }
  }

  private void remember(Posting row) {
    seen.add(keyOf(row));
  }

  private Object[] keyOf(Posting row) {
    Transfer paid = row.transfer();
    return new Object[] {
      paid.fromBank(),
      paid.fromAccount(),
      paid.toBank(),
      paid.toAccount(),
      row.written(),
      row.foreign(),
      row.facts().id(),
      row.facts().payment() || idsByDay ? row.facts().day() : 0,
      row.facts().payment()
    };
  }

  /** The row that a bank has if the answer is yes. Null if the question does not apply. */
  private @Nullable Posting signOf(Posting row, Question question) {
    Reference reference = row.reference();
    if (reference == null || !isTraced(row)) return null;
    String id = question.byTxId ? reference.txId() : row.facts().id();
    int own = row.facts().day();
    int day = own == Facts.UNDATED ? own : own + question.days;
    if (question.byTxId && (id.isEmpty() || id.equals(row.facts().id()))) return null;
    Reference.Unnamed unnamed = reference.unnamed();
    if (question.fact == Fact.AMOUNT_BACK) {
      return trace(row, day, "back", row.written().replace("-", ""));
    }
    if (unnamed == null && !isShared(row, reference)) return null;
    boolean minus = row.isNegative();
    return switch (question.fact) {
      case SAVED -> row.as(id, day, true);
      case SAVED_ON_ANY_DAY -> row.as(id, idsByDay ? day : Facts.UNDATED, true);
      case UNDONE -> row.negated().as(id, idsByDay ? day : Facts.UNDATED, true);
      case SENT -> trace(row, day, "sent", id);
      case BOOKED -> trace(row, day, "booked", id, minus);
      case BOOKED_BACK -> trace(row, day, "booked", id, true);
      case THIS_REPORT ->
          trace(
              row, day, "report", id, minus, reference.isOfStatement() ? reference.booking() : own);
      case ELSEWHERE -> trace(row, own, "elsewhere", id, minus, Math.floorDiv(day, 2 * DAYS_APART));
      case CONTENT -> unnamed == null ? null : trace(row, day, "content", unnamed.content());
      case CONTENT_AT_BALANCE ->
          unnamed == null || unnamed.atBalance().isEmpty()
              ? null
              : trace(row, day, "balance", unnamed.atBalance());
      case AMOUNT_BACK -> null;
    };
  }

  private static Posting trace(Posting row, int day, Object... parts) {
    return row.trace(digest(row, parts), day);
  }

  private static String digest(Posting row, Object... parts) {
    Sha256 sha = new Sha256().add(row.transfer().fromAccount()).add(row.transfer().toAccount());
    for (Object part : parts) sha.add(part.toString());
    return "iso20022:" + sha.hex().substring(0, ID_DIGITS);
  }

  @Override
  public void close() {
    seen.close();
  }
}
