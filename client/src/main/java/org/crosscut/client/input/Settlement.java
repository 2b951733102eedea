package org.crosscut.client.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.crosscut.base.Hashing;
import org.crosscut.client.Failure;
import org.crosscut.client.Scratch;
import org.crosscut.client.input.InputFile.Summary;
import org.crosscut.ledger.rows.Change;
import org.crosscut.ledger.rows.Column;
import org.crosscut.ledger.rows.Facts;
import org.crosscut.ledger.rows.Layout;
import org.crosscut.ledger.rows.Profile;
import org.crosscut.ledger.rows.Profile.Credits;
import org.crosscut.ledger.rows.Profile.Minus;
import org.crosscut.ledger.rows.Profile.Skip;
import org.jspecify.annotations.Nullable;

/**
 * One reading of a file, and what its rows say of each other: which of a name's rows stands, which
 * rows with no id are equal, which credit is a debit's other leg, and which minus has nothing to
 * reverse. Every command reads through this, so all see one graph. Its digests wait on disk.
 */
public final class Settlement implements AutoCloseable {
  /** A row in the form that banks take, under {@link #header}. One object shows each in turn. */
  public static final class Line {
    public int fromBank;
    public int toBank;

    /** Has the row, without a line end, from {@link #from} up to {@link #to}. */
    public byte[] text = new byte[0];

    public int from;
    public int to;
    public int line;
    public int day = Facts.UNDATED;
    public boolean payment = true;

    /** Whether it is one of the {@link Reports}' traces, which belongs with the line before it. */
    public boolean trace;

    /** The same for any spelling of the row, and at any rate. */
    public long digest;

    /** What the digest would gain if the row's non-member joined; 0 if it has none, or an id. */
    public long onJoining;

    /** Of a change: the same as a tombstone with only its key, or nothing. */
    public byte[] bare = new byte[0];

    /** Of a row with an id: a digest of all but its banks, whose names a join may change; or 0. */
    public long withoutBanks;
  }

  private final InputFile file;
  private final Profile profile;
  private final RowForm form;
  private final @Nullable Consumer<Line> lines;
  private final Scratch scratch = new Scratch();
  private final Namesakes namesakes;
  private final Latest latest;
  private final Zeros zeros;
  private final Piles equalRows = new Piles(3);
  private final Reversals reversals = new Reversals();
  private final Legs legs = new Legs();
  private final boolean mayHaveLegs;
  private final boolean compared;
  private final @Nullable Lookup banks;

  /** The lines of transactions that count under another report. */
  private final BitSet reported = new BitSet();

  private final RowText text;
  private final RowText cells = new RowText();
  private final Worth worth = new Worth();
  private final Line shown = new Line();
  private int lastLine;
  private long allRows;
  private long rowsOfNonMembers;

  private Notes notes = new Notes(0, false, scratch);

  /**
   * @param lines null if the rows are not to be sent
   * @param alone whether their banks will never be sent any others
   */
  public Settlement(InputFile file, @Nullable Consumer<Line> lines, boolean alone) {
    this(file, lines, alone, null);
  }

  /** The same for a file that {@linkplain #dependsOnSavedRows depends on what is saved}. */
  public Settlement(
      InputFile file, @Nullable Consumer<Line> lines, boolean alone, @Nullable SavedRows saved) {

    this.file = file;
    this.lines = lines;
    profile = file.profile();
    Layout layout = file.layout();
    form = new RowForm(file, layout, saved != null);
    text = form.text;
    banks = saved == null ? null : new Lookup(saved, file, form);
    namesakes = new Namesakes(file.corrects());
    latest = new Latest(file.corrects());
    zeros = new Zeros(file, layout);
    compared = lines != null && !(alone && !hasIds() && !file.hasRates());
    mayHaveLegs =
        profile.minus() == Minus.DEBIT
            || (layout.has(Column.DIRECTION)
                && profile.credits() != null
                && profile.credits() != Credits.REVERSALS);
  }

  /** Or row keys. */
  public boolean hasIds() {
    return form.isNamed();
  }

  /** If not, banks are to take the rows as they come, and {@link Line}s may have no digest. */
  public boolean isCompared() {
    return compared;
  }

  public boolean hasChanges() {
    return form.hasChanges;
  }

  public boolean hasVersions() {
    return form.hasVersions();
  }

  /** After the reading: refuses the {@link Zeros} that stay in doubt. */
  public void checkZeros(SavedRows saved) {
    zeros.check(new Lookup(saved, file, form));
  }

  /** Ask after the reading whether it must be read again, once its banks can be asked. */
  public boolean dependsOnSavedRows() {
    return hasIds() && file.isMessage();
  }

  public boolean hasDates() {
    return form.hasDates();
  }

  /** The columns of the {@link Line}s. */
  public String header() {
    return form.header();
  }

  /** After the reading: how many rows the file has, also those that are skipped. */
  public long allRows() {
    return allRows;
  }

  /** How many of those have no member at either end. */
  public long rowsOfNonMembers() {
    return rowsOfNonMembers;
  }

  /** Ask after the reading. */
  public Notes notes() {
    return notes;
  }

  /**
   * Ask after the reading what to send in place of a {@link Line}: the same with the day and the
   * version that it has from its namesakes. A correction with no version of its own follows once
   * more without, since it replaces any version that a bank has.
   *
   * @return nothing if the line is to be sent as it is
   */
  public List<String> merged(int line, byte[] row, int from, int length) {
    if (!notes.inherits(line)) {
      return List.of();
    }
    String own = new String(row, from, length, UTF_8);
    String start = hasVersions() ? own.substring(0, own.lastIndexOf(',')) : own;
    if (notes.day(line) != Facts.UNDATED) {
      int field = start.lastIndexOf(',') + 1;
      String date = LocalDate.ofEpochDay(notes.day(line)).toString();
      // Its own may have a time of day.
      if (!start.startsWith(date, field)) start = start.substring(0, field) + date;
    }
    if (!hasVersions()) {
      return List.of(start);
    }
    if (notes.version(line) == Facts.NO_VERSION) {
      return List.of(start + ",");
    }
    String versioned = start + "," + notes.version(line);
    return own.endsWith(",") ? List.of(versioned, start + ",") : List.of(versioned);
  }

  /**
   * Reads a {@linkplain PlainLines plain} file, several times faster than {@link #read} would.
   *
   * @return null if the file is not plain. This settlement and its lines must then be discarded.
   */
  public @Nullable Summary readIfPlain() {
    Summary summary = file.readIfPlain(this::addPlain);
    return summary == null ? null : settle(summary);
  }

  /**
   * @throws Failure naming the file, the line and the cause
   */
  public Summary read() {
    return read(_ -> {});
  }

  Summary read(Consumer<Posting> sink) {
    Summary summary;
    try (Reports reports = new Reports(file, banks, this::addReported);
        Relay<Posting> relay =
            new Relay<>(hasIds() && file.isMessage() ? reports::add : this::add)) {
      summary = file.readPostings(relay.andThen(sink), lines != null);
      relay.finish();
      reports.flush();
    }
    return settle(summary);
  }

  private void addPlain(int fromBank, int toBank, byte[] row, int from, int to, int line) {
    lastLine = line;
    int amount = to;
    boolean fraction = false;
    while (row[amount - 1] != ',') {
      fraction |= row[--amount] == '.';
    }
    int end = to;
    while (fraction && row[end - 1] == '0') {
      end--;
    }
    end -= row[end - 1] == '.' ? 1 : 0;
    if (profile.minus() == null) {
      long pair = RowText.digest(row, from, amount - 1, 0)[0];
      if (row[amount] != '-') {
        reversals.addPayment(pair);
      } else if (file.owns(fromBank)) {
        reversals.addMinus(pair, line, true);
      }
    }
    long first = 0;
    if (compared) {
      long[] digest = RowText.digest(row, from, end, Facts.UNDATED);
      addEqual(digest, line);
      first = digest[0];
    }
    if (lines != null) {
      lines.accept(show(fromBank, toBank, row, from, to, first));
    }
  }

  private void add(Posting row) {
    Transfer transfer = row.transfer();
    Facts facts = row.facts();
    lastLine = row.line();
    worth.add(row, hasIds() || mayHaveLegs);
    Change change = facts.change();
    long[] name = change != null ? form.keyOf(change) : hasIds() ? form.nameOf(row) : null;
    if (change != null && lines != null) shown.bare = form.asTombstone(row);
    int ends = form.addEnds(transfer, "");
    addSign(row);
    String written = RowForm.writtenOf(row);
    text.add(written.isEmpty() ? row.written() : written);
    long[] digest = text.digest(facts.day());
    if (mayHaveLegs && facts.payment() && weighs(row)) {
      legs.add(digest, facts.credit(), row.line());
    }
    if (name != null && change != null) {
      latest.add(name, digest[0], row);
    } else if (name != null) {
      boolean mirror = !transfer.isOutside() && !file.owns(transfer.fromBank());
      namesakes.add(name, text.digest(0)[0], facts, row.line(), mirror);
      if (!mirror) zeros.add(row);
    } else if (compared) {
      addEqual(digest, row.line());
    }
    if (lines != null) {
      shown.onJoining = 0;

      shown.withoutBanks = name == null ? 0 : withoutBanks(row);
      if (transfer.isOutside()) {
        ends = form.addEnds(transfer, row.outsider());
        text.add(written.isEmpty() ? row.written() : written);
        shown.onJoining = name == null ? text.digest(facts.day())[0] - digest[0] : 0;
      }
      text.length = ends;
      form.addFurtherFields(row, written);
      shown.day = facts.day();
      shown.payment = facts.payment();
      long both = digest[0] + (name == null ? 0 : name[0]);
      lines.accept(
          show(transfer.fromBank(), transfer.toBank(), text.bytes, 0, text.length - 1, both));
    }
  }

  private long withoutBanks(Posting row) {
    Facts facts = row.facts();
    cells.clear().add(row.transfer().fromAccount()).add(row.transfer().toAccount());
    long digest = cells.add(row.written()).add(facts.id()).digest(facts.day())[0];
    return Hashing.mix(digest, facts.version(), facts.payment() ? 1 : 0);
  }

  private void addReported(Posting row, boolean counted, List<Posting> traces) {
    if (counted) {
      lastLine = row.line();
      reported.set(lastLine);
      worth.add(row, true);
    } else {
      add(row);
    }
    if (lines == null) return;
    shown.trace = true;

    shown.withoutBanks = 0;
    for (Posting trace : traces) {
      byte[] bytes = form.textOf(trace).getBytes(UTF_8);
      shown.day = trace.facts().day();
      lines.accept(
          show(row.transfer().fromBank(), row.transfer().toBank(), bytes, 0, bytes.length, 0));
    }
    shown.trace = false;
  }

  private Line show(int fromBank, int toBank, byte[] row, int from, int to, long digest) {
    shown.fromBank = fromBank;
    shown.toBank = toBank;
    shown.text = row;
    shown.from = from;
    shown.to = to;
    shown.line = lastLine;
    shown.digest = digest;
    return shown;
  }

  /** {@link #text} has the row's two ends. */
  private void addSign(Posting row) {
    Facts facts = row.facts();
    if (profile.minus() != null || !facts.payment()) {
      return;
    }
    boolean owned = file.owns(row.transfer().fromBank());
    boolean declared = facts.credit() && profile.credits() == Credits.REVERSALS;
    if (!row.isNegative()) {
      reversals.addPayment(text.digest(0)[0]);
    } else if (!declared && (owned || facts.credit())) {
      reversals.addMinus(text.digest(0)[0], row.line(), owned);
    }
  }

  /** Whether the file may list both of its accounts, and it would add weight. */
  private boolean weighs(Posting row) {
    Transfer transfer = row.transfer();
    boolean within = transfer.fromBank() == transfer.toBank();
    return (within || (file.holder().isEmpty() && !transfer.isOutside()))
        && !(within && transfer.fromAccount().equals(transfer.toAccount()))
        && !row.written().equals("0");
  }

  private void addEqual(long[] digest, int line) {
    LongArrayList record = equalRows.add(digest[0]);
    record.add(digest[1]);
    record.add(line);
  }

  private Summary settle(Summary read) {
    allRows = read.rows() + read.skipped().values().stream().mapToLong(Long::longValue).sum();
    rowsOfNonMembers = read.skipped().getOrDefault(RowReader.NO_MEMBER, 0L);
    notes = new Notes(lastLine, hasVersions(), scratch);
    reported.stream().forEach(line -> notes.leaveOut(line, Notes.Reason.REPORTED));
    zeros.settle();
    refuse(namesakes.settle(notes));
    refuseChanges(latest.settle(notes));
    settleLegs();
    reversals.settle(notes);
    if (reversals.firstLine(false) > 0) {
      throw new Failure(file.loneMinus(reversals.firstLine(false)));
    }
    countEqualRows();
    Map<String, Sum> skipped = worth.leftOut(read, notes);
    int lone = reversals.firstLine(true);
    List<String> remarks = new ArrayList<>(read.remarks());
    if (latest.ties.sum() > 0) {
      remarks.add(
          ("%,d of its deletes yield to a row with their sequence, as an overwrite's should. If they"
                  + " are true deletes, name a sequence that they raise: --columns version=NAME.")
              .formatted(latest.ties.sum()));
    }
    if (!skipped.isEmpty()) remarks.addFirst(worth.describe(read, Sum.of(skipped.values())));
    return new Summary(
        read.rows(), skipped, read.currency(), lone == 0 ? null : file.loneMinus(lone), remarks);
  }

  private void refuse(Namesakes.Conflict conflict) {
    if (conflict.line() > 0) {
      throw new Failure(
          ("%s: it has the id of %s, but other accounts, or another amount, day or status. If a later"
                  + " row corrects an earlier one, add --correct, or name the column that orders them"
                  + " with --columns version=NAME. If ids are used again, add --id-scope day or"
                  + " --id-scope account. If they are no ids, add --columns transaction_id=.")
              .formatted(file.at(conflict.line()), file.place(conflict.earlierLine())));
    }
  }

  private void refuseChanges(Namesakes.Conflict conflict) {
    if (conflict.line() > 0) {
      throw new Failure(
          ("%s: it has the row key of %s and says something else, but no sequence puts them in order."
                  + " If they are two rows, name the table's own key with --row-key. Otherwise name the"
                  + " column that orders them with --columns version=NAME, or add --correct if the"
                  + " later line is the newer.")
              .formatted(file.at(conflict.line()), file.place(conflict.earlierLine())));
    }
  }

  private void settleLegs() {
    boolean declared = profile.skip().contains(Skip.LEGS);
    int line = legs.settle(notes, declared);
    if (line > 0 && !declared) {
      throw new Failure(
          ("%s: this credit, and %,d in all, have an equal debit in the file, so each may be one"
                  + " transfer twice. Leave those credits out with --skip legs. If from_account is"
                  + " the payer in every row, and each row a transfer of its own, use --credits"
                  + " payments --columns direction=.")
              .formatted(file.at(line), legs.doubled.sum()));
    }
  }

  private void countEqualRows() {
    equalRows.forEach(pile -> {
      Piles.Numbers rows = new Piles.Numbers();
      IntArrayList seen = new IntArrayList();
      pile.forEach((row, at) -> {
        int line = (int) row[at + 2];
        if (mayHaveLegs && notes.isLeftOut(line)) {
          return;
        }
        int number = rows.of(row[at], row[at + 1]);
        if (number == seen.size()) {
          seen.add(1);
        } else {
          notes.setEqualBefore(line, seen.elements()[number]++);
        }
      });
    });
  }

  @Override
  public void close() {
    namesakes.close();
    latest.close();
    worth.close();
    equalRows.close();
    reversals.close();
    legs.close();
    scratch.close();
  }
}
