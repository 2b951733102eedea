package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Packed;
import org.crosscut.base.files.ContentName;
import org.crosscut.ledger.marks.Ends;
import org.crosscut.ledger.rows.Currencies;
import org.crosscut.ledger.rows.CurrencyColumns;
import org.crosscut.ledger.rows.Digests;
import org.crosscut.ledger.rows.Ids;
import org.crosscut.ledger.rows.Misread;
import org.crosscut.ledger.rows.Misread.Doubt;
import org.crosscut.ledger.rows.OtherColumns;
import org.crosscut.ledger.rows.RowShape;
import org.crosscut.ledger.rows.WrittenAmount;
import org.crosscut.ledger.store.Decimal;
import org.jspecify.annotations.Nullable;

/** Checks one batch of CSV and encodes it, or names the first line that is wrong. */
final class BatchParser {
  private static final List<String> COLUMNS =
      List.of("from_bank", "from_account", "to_bank", "to_account", "amount");
  private static final int FROM_BANK = 0;
  private static final int FROM_ACCOUNT = 1;
  private static final int TO_BANK = 2;
  private static final int TO_ACCOUNT = 3;
  private static final int AMOUNT = 4;

  /**
   * Under the log's limit for an entry. Only a full batch of the tiniest rows goes without marks.
   */
  private static final int MAX_ENCODED_BYTES = 8_000_000;

  private static final class Tally {
    final Decimal sum = new Decimal();
    long rows;
    long payees;
  }

  private final Members members;
  private final byte[][] bankNames;
  private final Tally[] ownedToward;
  private final Tally[] mirroredFrom;
  private final ByteWriter rows;
  private final CsvScanner row;
  private final Decimal amount = new Decimal();
  private final int[] fieldOf = new int[COLUMNS.size()];
  private final Terms terms;
  private final Ids.Spelling spelling;
  private final Predicate<byte[]> storedBefore;
  private final Currencies currencies = new Currencies();
  private final Digests digests = new Digests();
  private final Name payer = new Name();
  private final Name payee = new Name();
  private int headerFields;
  private int neededFields;
  private int currencyField;
  private int[] markedFields = new int[0];
  private FeedMarker marker = new FeedMarker(List.of());

  /** An account's id, as a range of an array. */
  private static final class Name {
    byte[] bytes = new byte[0];
    int from;
    int to;

    void set(byte[] text, int start, int end) {
      bytes = text;
      from = start;
      to = end;
    }

    /** False if either end is anything that may be padding, or begins a guard. */
    boolean isBare() {
      return from < to && bytes[from] > ' ' && bytes[from] != '=' && bytes[to - 1] > ' ';
    }

    String text() {
      return new String(bytes, from, to - from, UTF_8);
    }

    boolean is(Name other) {
      return Arrays.equals(bytes, from, to, other.bytes, other.from, other.to);
    }
  }

  private BatchParser(
      Members members,
      byte[] csv,
      Terms terms,
      Ids.Spelling spelling,
      Predicate<byte[]> storedBefore) {
    this.spelling = spelling;
    this.storedBefore = storedBefore;
    this.terms = terms;
    row = new CsvScanner(csv);
    this.members = members;
    bankNames = members.names().stream().map(name -> name.getBytes(UTF_8)).toArray(byte[][]::new);
    ownedToward = Stream.generate(Tally::new).limit(bankNames.length).toArray(Tally[]::new);
    mirroredFrom = Stream.generate(Tally::new).limit(bankNames.length).toArray(Tally[]::new);
    rows = new ByteWriter(csv.length);
  }

  static Batch parse(Members members, String key, byte[] csv, Terms terms) {
    return parse(members, key, csv, terms, _ -> false);
  }

  /**
   * @param storedBefore whether an earlier release stored an account, given as its bank and name
   */
  static Batch parse(
      Members members, String key, byte[] csv, Terms terms, Predicate<byte[]> storedBefore) {
    return parse(new BatchParser(members, csv, terms, Ids.CANONICAL, storedBefore), key, csv);
  }

  /** With the ids that release 0.3 would have digested. */
  static Batch parseAsRelease03(Members members, byte[] csv) {
    Terms literal = new Terms("", true, null);
    return parse(new BatchParser(members, csv, literal, Ids.AS_RELEASE_03, _ -> false), "", csv);
  }

  /** Only a batch's digests, by which it is known again whatever its text is. */
  static Batch unread(String key, byte[] csv, Terms terms) {
    byte[] origin = new Origin("", 0, terms.part(), Map.of()).encode();
    return new Batch(keyDigest(key), bodyDigest(csv), List.of(), new byte[0], origin);
  }

  private static Batch parse(BatchParser parser, String key, byte[] csv) {
    try {
      parser.readAll();
    } catch (Misread misread) {
      throw new BadBatch(misread.line(), misread.getMessage() + remedy(misread.doubt()));
    }
    Batch batch =
        new Batch(
            keyDigest(key),
            bodyDigest(csv),
            parser.totals(),
            parser.rows.toArray(),
            parser.origin().encode());
    byte[] marks = parser.marker.finish();
    return marks.length + batch.rows().length > MAX_ENCODED_BYTES ? batch : batch.withMarks(marks);
  }

  private static String remedy(Doubt doubt) {
    return switch (doubt) {
      case SHAPE -> "";
      case PLACEHOLDER, DAMAGED_ID -> ". If it is a real id, send the header Literal-Ids: true";
      case CURRENCY_COLUMN -> ". Call the right one currency";
      case CURRENCIES -> ". Convert all to one currency, and name that in a column called currency";
      case NO_CURRENCY, ENCODING -> ". Write one such as EUR, or leave it out";
      case SIGN -> ". Give only reversals a minus, and leave that column out";
      case CREDIT -> ". Put the payer in from_account, and leave that column out";
    };
  }

  private void readAll() {
    if (!nextRow()) {
      throw new BadBatch(1, "the batch is empty; it needs the header " + String.join(",", COLUMNS));
    }
    currencies.see(terms.currency(), row.line());
    List<String> header = IntStream.range(0, row.fields()).mapToObj(row::text).toList();
    long headerLine = row.line();
    boolean hasRows = nextRow();
    if (!hasRows) {
      refuseIfOneLine(header, headerLine);
    }
    int[] unused = readHeader(header, headerLine);
    CurrencyColumns currencyColumns = new CurrencyColumns(header, unused, fieldOf[AMOUNT]);
    currencyField = currencyColumns.taken();
    markedFields = IntStream.of(unused).filter(at -> at != currencyColumns.named()).toArray();
    marker = new FeedMarker(IntStream.of(markedFields).mapToObj(header::get).toList());
    RowShape shape =
        new RowShape(
            ',',
            header.size(),
            fieldOf[AMOUNT],
            new int[] {fieldOf[FROM_ACCOUNT], fieldOf[TO_ACCOUNT]},
            new int[] {fieldOf[FROM_BANK], fieldOf[TO_BANK]});
    OtherColumns others =
        new OtherColumns(header, currencyColumns, unused, OtherColumns.Told.NOTHING);
    boolean lineEnds = true;
    for (; hasRows; hasRows = nextRow()) {
      shape.check(row);
      readTransfer();
      others.see(row, amount.signum());
      lineEnds = row.hasLineEnd();
    }
    shape.finish(lineEnds);
    others.finish(currencies);
  }

  /** Moves to the next row that is not blank, if there is one. */
  private boolean nextRow() {
    while (row.next()) {
      if (row.longerThan(Intake.MAX_LINE_CHARS)) {
        throw row.bad("the row is longer than " + Intake.MAX_LINE_CHARS + " characters");
      }
      if (!row.blankFrom(0)) {
        return true;
      }
    }
    return false;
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

  /** Finds the five columns, and returns the other fields. */
  private int[] readHeader(List<String> header, long line) {
    headerFields = header.size();
    List<String> names =
        header.stream().map(name -> name.strip().toLowerCase(Locale.ROOT)).toList();
    for (int column = 0; column < fieldOf.length; column++) {
      String name = COLUMNS.get(column);
      fieldOf[column] = names.indexOf(name);
      if (fieldOf[column] < 0) {
        throw new BadBatch(
            line, "the header lacks " + name + "; it needs " + String.join(",", COLUMNS));
      }
      if (names.lastIndexOf(name) != fieldOf[column]) {
        throw new BadBatch(line, "the header has " + name + " twice");
      }
      neededFields = Math.max(neededFields, fieldOf[column] + 1);
    }
    return IntStream.range(0, headerFields)
        .filter(at -> !COLUMNS.contains(names.get(at)))
        .toArray();
  }

  private void readTransfer() {
    if (row.fields() < neededFields) {
      throw row.bad("the row has " + row.fields() + " fields, and the header " + headerFields);
    }
    int payerBank = readBank(FROM_BANK);
    int payeeBank = readBank(TO_BANK);
    boolean owned = payerBank == members.self();
    if (!owned && payeeBank != members.self()) {
      throw row.bad("neither end of the transfer is at " + members.names().get(members.self()));
    }
    readAccount(FROM_ACCOUNT, payerBank, payer);
    readAccount(TO_ACCOUNT, payeeBank, payee);
    readAmount();
    if (currencyField != Currencies.NO_COLUMN && currencyField < row.fields()) {
      currencies.see(row.text(currencyField), row.line());
    }

    if (marker.wantsRows()) {
      mark(payerBank, payeeBank);
    }
    Tally tally = owned ? ownedToward[payeeBank] : mirroredFrom[payerBank];
    tally.rows++;
    tally.sum.add(amount);
    if (payerBank != payeeBank) {
      tally.payees += digests.of(payee.bytes, payee.from, payee.to);
    }
    boolean toSelf = payerBank == payeeBank && payer.is(payee);
    if (!toSelf && amount.signum() != 0) {
      if (owned) {
        Batch.writeAccount(rows, payerBank, payer.bytes, payer.from, payer.to - payer.from);
      } else {
        byte[] tag = Mirrors.tag(payer.bytes, payer.from, payer.to);
        Batch.writeAccount(rows, payerBank, tag, 0, tag.length);
      }
      Batch.writeAccount(rows, payeeBank, payee.bytes, payee.from, payee.to - payee.from);
      amount.write(rows, false);
    }
  }

  private void mark(int payerBank, int payeeBank) {
    String[] values = new String[markedFields.length];
    Arrays.setAll(values, at -> markedFields[at] < row.fields() ? row.text(markedFields[at]) : "");
    List<String> banks = members.names();
    marker.add(
        new Ends(banks.get(payerBank), payer.text(), banks.get(payeeBank), payee.text()),
        amount.toBigDecimal().toPlainString(),
        values);
  }

  private int readBank(int column) {
    int field = fieldOf[column];
    if (row.is(field, bankNames[members.self()])) {
      return members.self();
    }
    for (int bank = 0; bank < bankNames.length; bank++) {
      if (row.is(field, bankNames[bank])) {
        return bank;
      }
    }
    throw row.bad(
        "%s %s is not one of the member banks %s"
            .formatted(COLUMNS.get(column), row.quote(field), members.names()));
  }

  private void readAccount(int column, int bank, Name into) {
    int field = fieldOf[column];
    into.set(row.bytes(), row.start(field), row.end(field));
    if (!into.isBare()) {
      undress(column, bank, into);
    }
    String problem = accountProblem(into.to - into.from);
    if (problem != null) {
      throw row.bad(COLUMNS.get(column) + " " + problem);
    }
    Doubt doubt = terms.literalIds() ? null : Ids.doubt(into.bytes, into.from, into.to);
    if (doubt != null) {
      throw Ids.misread(doubt, row.text(field), row.line());
    }
    byte[] respelled = spelling.respelled(into.bytes, into.from, into.to);
    if (respelled != null) {
      into.set(respelled, 0, respelled.length);
    }
  }

  /** Takes off what the reader of files takes off. Earlier releases left it on in a batch. */
  private void undress(int column, int bank, Name name) {
    int field = fieldOf[column];
    String written = row.text(field);
    String id =
        terms.literalIds()
            ? written
            : Ids.unguarded(row.isQuoted(field) ? written : Ids.unpadded(written));
    if (!Ids.canonical(id).equals(Ids.canonical(written))
        && storedBefore.test(Packed.join(new byte[] {(byte) bank}, written.getBytes(UTF_8)))) {
      throw row.bad(
          ("%s %s would be read as %s, but an earlier release saved it as it is written. To go on"
                  + " with that account, send the header Literal-Ids: true")
              .formatted(COLUMNS.get(column), Misread.show(written), Misread.show(id)));
    }
    byte[] bytes = id.getBytes(UTF_8);
    name.set(bytes, 0, id.isBlank() ? 0 : bytes.length);
  }

  static @Nullable String accountProblem(int lengthBytes) {
    if (lengthBytes > Intake.MAX_ACCOUNT_BYTES) {
      return "is longer than " + Intake.MAX_ACCOUNT_BYTES + " bytes";
    }
    return lengthBytes == 0 ? "is empty" : null;
  }

  private void readAmount() {
    int field = fieldOf[AMOUNT];
    if (!Amounts.readPlain(row.bytes(), row.start(field), row.end(field), amount)) {
      String problem = Amounts.read(row.text(field), amount);
      if (problem != null) {
        throw row.bad("amount " + row.quote(field) + " " + problem);
      }
    }
  }

  private List<PeerTotals> totals() {
    return IntStream.range(0, bankNames.length)
        .filter(bank -> ownedToward[bank].rows + mirroredFrom[bank].rows > 0)
        .mapToObj(bank ->
            new PeerTotals(
                bank,
                ownedToward[bank].rows,
                ownedToward[bank].sum.toBigDecimal(),
                mirroredFrom[bank].rows,
                mirroredFrom[bank].sum.toBigDecimal()))
        .toList();
  }

  private Origin origin() {
    Map<Integer, Payees> payees = new TreeMap<>();
    long count = 0;
    for (int bank = 0; bank < bankNames.length; bank++) {
      Tally owned = ownedToward[bank];
      Tally mirrored = mirroredFrom[bank];
      count += owned.rows + mirrored.rows;
      if (bank != members.self() && owned.rows + mirrored.rows > 0) {
        payees.put(bank, new Payees(owned.rows, owned.payees, mirrored.rows, mirrored.payees));
      }
    }
    Load.Part part = terms.part();
    if (part != null && part.rows().count() != count) {
      throw new BadBatch(
          "the batch has " + count + " rows, which do not fill its place in the load");
    }
    return new Origin(currencies.one(), currencies.firstLine(), part, payees);
  }

  static byte[] keyDigest(String key) {
    return Arrays.copyOf(sha256(key.getBytes(UTF_8)), Batch.KEY_DIGEST_BYTES);
  }

  private static long bodyDigest(byte[] csv) {
    return new ByteReader(sha256(csv)).readLong();
  }

  private static byte[] sha256(byte[] bytes) {
    return HexFormat.of().parseHex(ContentName.of(bytes));
  }
}
