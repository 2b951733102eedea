package org.crosscut.ledger;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.rows.BankIndex;
import org.crosscut.ledger.rows.BankNames;
import org.crosscut.ledger.rows.Change;
import org.crosscut.ledger.rows.ChangeColumns;
import org.crosscut.ledger.rows.Column;
import org.crosscut.ledger.rows.Currencies;
import org.crosscut.ledger.rows.Facts;
import org.crosscut.ledger.rows.Layout;
import org.crosscut.ledger.rows.Meaning;
import org.crosscut.ledger.rows.Medium;
import org.crosscut.ledger.rows.Misread;
import org.crosscut.ledger.rows.Misread.Doubt;
import org.crosscut.ledger.rows.Profile;
import org.crosscut.ledger.rows.Profile.Skip;
import org.crosscut.ledger.rows.RowShape;
import org.crosscut.ledger.rows.WrittenAmount;
import org.crosscut.ledger.store.Prefix;
import org.jspecify.annotations.Nullable;

/** Checks one batch of CSV and encodes it, or names the first line that is wrong. */
final class BatchParser {
  private static final String HEADER = "from_bank,from_account,to_bank,to_account,amount";
  private static final int OUTSIDER = -1;

  /** Under the log's limit for an entry. Only a full batch of tiny rows with names is over it. */
  private static final int MAX_ENCODED_BYTES = 8_000_000;

  /** How often the encoded rows are in the heap at once, on their way through the log. */
  private static final long COPIES = 6;

  /** What a name takes while it is decided, if it is corrected. */
  private static final long HEAP_BYTES_AN_ID = 120;

  private static final long MOST_HEAP_BYTES = Runtime.getRuntime().maxMemory() / 2;

  /** A file's batches name their currency in a header, and their rows say who paid. */
  static final Profile OF_FILES =
      Profile.parse(
          "{\"columns\": {\"currency\": \"\", \"direction\": \"\", \"operation\": \"\"}}");

  /** A batch, the line of each of its rows, and the first line that names its currency. */
  record Parsed(Batch batch, IntList lines, long currencyLine) {
    Parsed withoutTimes() {
      return new Parsed(batch.withoutTimes(), lines, currencyLine);
    }

    /** Says which line the ledger has refused. */
    Refused locate(Refusal refusal) {
      if (refusal.cause().equals(Refusal.CURRENCY)) {
        return new Refused(refusal.atLine(currencyLine));
      }
      int row = (int) refusal.line() - 1;
      return new Refused(row < 0 ? refusal : refusal.atLine(lines.getInt(row)));
    }
  }

  private final Members members;
  private final boolean guarded;
  private final boolean correct;

  private final BankIndex bankNames;
  private final Profile profile;
  private final CsvScanner row;
  private final Layout layout;
  private final Meaning meaning;
  private final Way way;
  private final RowNames names;
  private final @Nullable ChangeWriter changes;
  private final FileColumns fileColumns;

  private final int neededFields;
  private final boolean isPlain;
  private final boolean named;

  private final boolean skips;
  private final boolean[] hasLeft;
  private final @Nullable KnownAccounts known;
  private final ByteWriter encoded;

  /** The latest few, with their ids spelled out. */
  private final ByteWriter rows = new ByteWriter(1 << 10);

  private final IntList lines = new IntArrayList();

  /** Up to the last row that has one. */
  private final ByteWriter times = new ByteWriter();

  private int timedRows;
  private final Currencies currencies = new Currencies();
  private final Transfer transfer = new Transfer();
  private final AccountId from = new AccountId();
  private final AccountId to = new AccountId();
  private boolean hasRow;
  private int spelledBytes;
  private int ids;

  /** Reads the header, and stops at the first row. */
  private BatchParser(
      Members members,
      boolean guarded,
      byte[] csv,
      Terms terms,
      Profile stored,
      @Nullable KnownAccounts known) {
    this.guarded = guarded;
    correct = terms.correct();

    this.members = members;
    this.known = known;
    hasLeft = new boolean[members.names().size()];
    members.left().forEach(bank -> hasLeft[bank] = true);
    bankNames = new BankIndex(members.names());

    row = new CsvScanner(csv);
    encoded = new ByteWriter(csv.length / 2);
    if (!nextRow()) {
      throw new BadBatch(1, "the batch is empty; it needs the header " + HEADER);
    }
    List<String> header = IntStream.range(0, row.fields()).mapToObj(row::text).toList();
    long headerLine = row.line();
    currencies.see(terms.currency(), headerLine);
    if (!nextRow()) {
      refuseIfOneLine(header, headerLine);
    }
    Heading heading =
        Heading.of(header, headerLine, terms.file() == null ? stored : OF_FILES, terms.declared());
    profile = heading.profile;
    layout = heading.layout;
    // No line is at fault, so a feed stops and does not set its rows aside one by one.
    if (hasRow && !heading.lackOfKey.isEmpty()) throw new BadBatch(heading.lackOfKey, true);
    meaning =
        new Meaning(
            layout,
            new BankNames(profile, members.names(), Medium.BATCH),
            members.names().get(members.self()));
    if (guarded) {
      meaning.keepCorrectionsBeforeChangeover(terms.correct());
      meaning.keepReceiptsFrom(members.departed());
    }
    currencies.see(heading.currency, headerLine);
    way = wayOf(terms);
    named = !way.equals(Way.KEYS);
    names = new RowNames(way.plain(), terms.source(), profile.idScope());
    fileColumns = new FileColumns(header, terms.file());
    changes = way.isKeyed() ? new ChangeWriter(layout, terms, way, names, fileColumns) : null;
    neededFields = heading.neededFields;
    isPlain = header.size() == 5 + fileColumns.counters() && heading.hasPlainProfile;
    skips = !profile.skip().isEmpty();
  }

  /**
   * @param stored the profile that the bank keeps for the batch's source
   * @param known null to leave all ids spelled out
   * @throws BadBatch if it is wrong
   */
  static Parsed parse(
      Members members,
      boolean guarded,
      String key,
      byte[] csv,
      Terms terms,
      Sources.Stored stored,
      @Nullable KnownAccounts known) {
    if (members.left().contains(members.self())) {
      throw new BadBatch("this bank has left the consortium, and saves no more transfers");
    }
    try {
      BatchParser parser = new BatchParser(members, guarded, csv, terms, stored.profile(), known);
      parser.readRows();
      return parser.finish(key, csv, terms, stored.position());
    } catch (Misread misread) {
      throw new BadBatch(misread.line(), misread.getMessage() + remedy(misread.doubt()));
    }
  }

  private static String remedy(Doubt doubt) {
    return switch (doubt) {
      case SHAPE -> "";
      case PLACEHOLDER, DAMAGED_ID -> ". If it is a real id, send the header Literal-Ids: true";
      case CURRENCY_COLUMN -> ". Call the right one currency";
      case CURRENCIES -> ". Convert all to one currency, and name that in a column called currency";
      case NO_CURRENCY, ENCODING -> ". Write one such as EUR, or leave it out";
    };
  }

  private Way wayOf(Terms terms) {
    ChangeColumns keyed = layout.changes();
    if (keyed != null && hasRow) {
      // A batch of tombstones need not have the column of ids.
      boolean hasIds =
          layout.has(Column.TRANSACTION_ID) || keyed.keyName().equals(ChangeColumns.BY_ID);
      return (hasIds ? Way.ids(profile.idScope()) : Way.CHANGES).keyedBy(keyed.keyName());
    }
    if (layout.has(Column.TRANSACTION_ID)) return Way.ids(profile.idScope());
    if (terms.file() == null) return Way.KEYS;
    return layout.has(Column.BOOKING_DATE) ? Way.DATED_ROWS : Way.UNDATED_ROWS;
  }

  private void readRows() {
    RowShape shape = layout.shape(',');
    boolean lineEnds = true;
    for (; hasRow; nextRow()) {
      shape.check(row);
      if (row.fields() < neededFields) {
        throw row.bad(
            "the row has " + row.fields() + " fields, and the header " + layout.header().size());
      }
      lines.add((int) row.line());
      if (changes != null) {
        readChange(changes);
      } else if (!readTransfer(null)) {
        Transfer.writeVoid(rows);
      }
      lineEnds = row.hasLineEnd();
      if (lines.size() % KnownAccounts.MOST_ROWS == 0) encodeRows();
    }
    encodeRows();
    shape.finish(lineEnds);
    meaning.finish(currencies);
    if (spelledBytes + (timedRows == 0 ? 0 : 3L * lines.size()) > MAX_ENCODED_BYTES) {
      throw new BadBatch("the batch has too many rows to name; send it in two halves");
    }
  }

  /** A change whose row is left out still ends the row that its key had. */
  private void readChange(ChangeWriter writer) {
    Change change = Objects.requireNonNull(meaning.changeOf(row));
    if (change.isIgnored()) {
      Transfer.writeVoid(rows);
      return;
    }
    writer.begin(transfer, row, change, lines.size() - 1);
    ids += 3;
    if (change.isTombstone() ? readsAsWhole(change) : readTransfer(change)) return;
    writer.writeBare(transfer, meaning.bare(row, change), rows);
    ids += members.names().size() / 4;
  }

  /** A tombstone needs only its key. If it has more, that may lead to a plain row. */
  private boolean readsAsWhole(Change tombstone) {
    try {
      return meaning.isWhole(row) && readTransfer(tombstone);
    } catch (BadBatch | Misread _) {
      return false;
    }
  }

  private void encodeRows() {
    if (known == null) {
      encoded.writeRaw(rows.lendArray(), 0, rows.size());
    } else {
      known.copy(rows.lendArray(), rows.size(), encoded);
    }
    spelledBytes += rows.size();
    rows.clear();
    if (COPIES * spelledBytes + HEAP_BYTES_AN_ID * ids > MOST_HEAP_BYTES) {
      throw new BadBatch(
          "the batch has too many rows for this voter's heap; send it in two halves");
    }
  }

  private Parsed finish(String key, byte[] csv, Terms terms, long profileAt) {
    Load.Part part = terms.part();
    if (part != null && !part.isFilledBy(lines.size())) {
      throw new BadBatch(
          "the batch has " + lines.size() + " rows, which do not fill its place in the stream");
    }
    Batch.Sender sender =
        new Batch.Sender(
            terms.source(),
            profileAt,
            profile.disjointFrom(),
            profile.changeover() != null,
            terms.correct(),
            terms.unchecked(),
            guarded && changes == null ? terms.recovery() : Recovery.NONE);
    FileLoad file = terms.file();
    if (timedRows > 0) padTimes(lines.size());
    boolean afterALoss = sender.recovery().turn() != Recovery.Turn.SURE;
    Batch batch =
        new Batch(
            guarded,
            guarded && way.isById() && ((file == null && correct) || afterALoss),
            RowNames.ofKey(key),
            RowNames.ofBody(csv),
            currencies.one(),
            sender,
            way,
            part,
            terms.file(),
            members.names().size(),
            members.left().size(),
            lines.size(),
            known == null ? Prefix.EMPTY : known.prefix(),
            encoded.toArray(),
            times.toArray());
    return new Parsed(batch, lines, currencies.firstLine());
  }

  /** Moves to the next row that is not blank, if there is one. */
  private boolean nextRow() {
    do {
      hasRow = row.next();
      if (hasRow && row.longerThan(Intake.MAX_LINE_CHARS)) {
        throw row.bad("the row is longer than " + Intake.MAX_LINE_CHARS + " characters");
      }
    } while (hasRow && row.blankFrom(0));
    return hasRow;
  }

  /** Without their line ends, rows would pass for further columns of an empty batch. */
  private void refuseIfOneLine(List<String> header, long line) {
    if (header.stream()
        .anyMatch(name -> members.names().contains(name) || WrittenAmount.isAmount(name))) {
      throw new BadBatch(
          line,
          "the header and the rows are all on one line. With curl, use --data-binary, since -d"
              + " drops line ends, as does a shell from a variable that is not quoted");
    }
  }

  /** Encodes the row, unless it is one to leave out. */
  private boolean readTransfer(@Nullable Change change) {
    from.read(row, layout.field(Column.FROM_ACCOUNT), profile.literalIds());
    to.read(row, layout.field(Column.TO_ACCOUNT), profile.literalIds());

    transfer.clearAliases();
    if (skips && isDeclaredSkipped()) return false;
    int fromBank = readBank(Column.FROM_BANK);
    int toBank = readBank(Column.TO_BANK);
    if (fromBank != members.self() && toBank != members.self()) {
      throw row.bad("neither end of the transfer is at " + members.names().get(members.self()));
    }
    readAmount();
    Facts facts =
        isPlain
            ? Facts.PLAIN
            : meaning.read(
                row,
                change,
                transfer.amount.signum(),
                fromBank == members.self() || fromBank == OUTSIDER,
                toBank == members.self() || toBank == OUTSIDER);
    if (facts == null) return false;
    transfer.beforeChangeover = meaning.isBeforeChangeover(facts.day());
    from.check(row, Column.FROM_ACCOUNT, layout.field(Column.FROM_ACCOUNT), profile.literalIds());
    to.check(row, Column.TO_ACCOUNT, layout.field(Column.TO_ACCOUNT), profile.literalIds());
    if (layout.currencyField() != Layout.ABSENT
        && layout.currencyField() < row.fields()
        && (change == null || facts.payment())) {
      currencies.see(row.text(layout.currencyField()), row.line());
    }
    if (facts.negated()) {
      transfer.amount.set(transfer.amount.toBigDecimal().negate());
    }
    if (facts.swapped()) {
      write(facts, toBank, to, fromBank, from);
    } else {
      write(facts, fromBank, from, toBank, to);
    }

    return true;
  }

  private boolean isDeclaredSkipped() {
    return (profile.skip().contains(Skip.INCOMPLETE)
            && (from.isEmpty()
                || to.isEmpty()
                || row.text(layout.field(Column.AMOUNT)).isBlank()
                || meaning.bank(row, Column.FROM_BANK).isBlank()
                || meaning.bank(row, Column.TO_BANK).isBlank()))
        || (profile.skip().contains(Skip.PLACEHOLDERS)
            && (from.isPlaceholder(profile) || to.isPlaceholder(profile)));
  }

  private void write(Facts facts, int payerBank, AccountId payer, int payeeBank, AccountId payee) {
    Role role = payerBank == members.self() ? Role.OWNED : Role.MIRROR;
    int other = role == Role.OWNED ? payeeBank : payerBank;
    // A feed goes on naming a bank that has left, so that needs no declaration.
    boolean left = other != OUTSIDER && hasLeft[other];
    role = other == OUTSIDER || left ? role.outside() : role;
    transfer.leftBank = left && guarded ? other : Transfer.NO_BANK;
    transfer.role = role;
    transfer.day = facts.day();
    if (facts.second() != Facts.NO_TIME && guarded) {
      padTimes(lines.size() - 1);
      Batch.writeSecond(times, facts.second());
      timedRows++;
    }
    if (named) {
      name(facts, payer, payee, payeeBank == members.self());
    }
    transfer.writeHead(rows, named);
    Transfer.writeAccount(
        rows,
        role == Role.FROM_OUTSIDER ? 0 : payerBank,
        payer.bytes,
        payer.from,
        payer.to,
        role.knowsPayer());
    Transfer.writeAccount(
        rows,
        role == Role.TO_OUTSIDER ? 0 : payeeBank,
        payee.bytes,
        payee.from,
        payee.to,
        role.knowsPayee());
    transfer.amount.write(rows, false);
  }

  private void padTimes(int upToRow) {
    for (; timedRows < upToRow; timedRows++) Batch.writeSecond(times, Facts.NO_TIME);
  }

  private void name(Facts facts, AccountId payer, AccountId payee, boolean payeeIsHere) {
    String written = fileColumns.writtenAmount(row);
    if (changes != null || layout.has(Column.TRANSACTION_ID)) {
      transfer.version = facts.version();
      transfer.payment = facts.payment();

      transfer.written = written.isEmpty() ? 0 : names.ofWritten(written);
      if (changes == null) {
        nameById(facts, payer, payee, payeeIsHere);
      } else if (!facts.id().isEmpty()) {
        names.addPlainNames(transfer, facts.id(), payer, payee, isPayeesEntry(facts, payeeIsHere));
      }
      return;
    }
    if (facts.day() == Facts.UNDATED && layout.has(Column.BOOKING_DATE)) {
      throw row.bad("the row has no booking date, by which a file with no ids is compared");
    }
    transfer.copy = fileColumns.copy(row);
    transfer.again = fileColumns.again(row);
    names.nameByContent(transfer, written, payer, payee);
  }

  private void nameById(Facts facts, AccountId payer, AccountId payee, boolean payeeIsHere) {
    ids++;
    boolean received = !transfer.role.knowsPayer();
    if (!guarded) {
      names.nameById(transfer, facts.id(), payer, payee, received);
      return;
    }
    transfer.again = facts.id().isEmpty();
    if (transfer.again) {
      names.nameWithoutId(transfer, payer, payee);
      return;
    }
    boolean payeesEntry = isPayeesEntry(facts, payeeIsHere);
    // A mirror may correct a receipt from before its bank joined.
    boolean isOrdered = correct || facts.version() != Facts.NO_VERSION;
    String outsider =
        transfer.role == Role.FROM_OUTSIDER || (received && isOrdered)
            ? meaning.bank(row, facts.swapped() ? Column.TO_BANK : Column.FROM_BANK)
            : "";
    names.nameById(transfer, facts.id(), payer, payee, payeesEntry);
    names.addAliases(transfer, facts.id(), payer, payee, payeesEntry, payeeIsHere, outsider);
    names.addLead(transfer, facts.id(), payeeIsHere ? payee : payer);
    if (transfer.hasAliases()) ids++;
  }

  private boolean isPayeesEntry(Facts facts, boolean payeeIsHere) {
    return fileColumns.isPayeesEntry(
        row, !transfer.role.knowsPayer() || (facts.swapped() && payeeIsHere));
  }

  private int readBank(Column end) {
    int field = layout.field(end);
    if (!meaning.mapsBanks()) {
      int member = bankNames.indexOf(row.bytes(), row.start(field), row.end(field));
      if (member >= 0) return member;
    }
    String name = meaning.bank(row, end);
    int bank = members.names().indexOf(name);
    if (bank >= 0 || (profile.outsiders() && !name.isBlank())) {
      return bank >= 0 ? bank : OUTSIDER;
    }
    throw row.bad(
        "%s %s is not one of the member banks %s%s"
            .formatted(
                end,
                Misread.show(name),
                members.present(),
                name.isBlank() ? "" : ". If it is no member, send the header Outsiders: true"));
  }

  private void readAmount() {
    int field = layout.field(Column.AMOUNT);
    boolean comma = profile.decimal() == Profile.DecimalMark.COMMA;
    if (comma
        || !Amounts.readPlain(row.bytes(), row.start(field), row.end(field), transfer.amount)) {
      String text = comma ? WrittenAmount.withDecimalComma(row.text(field)) : row.text(field);
      String problem = Amounts.read(text, transfer.amount);
      if (problem != null) {
        throw row.bad("amount " + row.quote(field) + " " + problem);
      }
    }
  }
}
