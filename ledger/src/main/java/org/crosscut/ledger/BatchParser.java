package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.files.ContentName;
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

  private static final class Tally {
    final Decimal sum = new Decimal();
    long rows;
  }

  private final Members members;
  private final byte[][] bankNames;
  private final Tally[] ownedToward;
  private final Tally[] mirroredFrom;
  private final ByteWriter rows;
  private final CsvScanner row;
  private final Decimal amount = new Decimal();
  private final int[] fieldOf = new int[COLUMNS.size()];
  private int headerFields;
  private int neededFields;

  private BatchParser(Members members, byte[] csv) {
    row = new CsvScanner(csv);
    this.members = members;
    bankNames = members.names().stream().map(name -> name.getBytes(UTF_8)).toArray(byte[][]::new);
    ownedToward = Stream.generate(Tally::new).limit(bankNames.length).toArray(Tally[]::new);
    mirroredFrom = Stream.generate(Tally::new).limit(bankNames.length).toArray(Tally[]::new);
    rows = new ByteWriter(csv.length);
  }

  static Batch parse(Members members, String key, byte[] csv) {
    BatchParser parser = new BatchParser(members, csv);
    parser.readAll();
    return new Batch(
        Arrays.copyOf(sha256(key.getBytes(UTF_8)), Batch.KEY_DIGEST_BYTES),
        new ByteReader(sha256(csv)).readLong(),
        parser.totals(),
        parser.rows.toArray());
  }

  private void readAll() {
    while (row.next()) {
      if (row.longerThan(Intake.MAX_LINE_CHARS)) {
        throw row.bad("the row is longer than " + Intake.MAX_LINE_CHARS + " characters");
      } else if (row.blankFrom(0)) {
        continue;
      } else if (headerFields == 0) {
        readHeader();
      } else {
        readTransfer();
      }
    }
    if (headerFields == 0) {
      throw new BadBatch(1, "the batch is empty; it needs the header " + String.join(",", COLUMNS));
    }
  }

  private void readHeader() {
    headerFields = row.fields();
    List<String> names =
        IntStream.range(0, headerFields)
            .mapToObj(field -> row.text(field).strip().toLowerCase(Locale.ROOT))
            .toList();
    for (int column = 0; column < fieldOf.length; column++) {
      String name = COLUMNS.get(column);
      fieldOf[column] = names.indexOf(name);
      if (fieldOf[column] < 0) {
        throw row.bad("the header lacks " + name + "; it needs " + String.join(",", COLUMNS));
      }
      if (names.lastIndexOf(name) != fieldOf[column]) {
        throw row.bad("the header has " + name + " twice");
      }
      neededFields = Math.max(neededFields, fieldOf[column] + 1);
    }
  }

  private void readTransfer() {
    checkFieldCount();
    int payerBank = readBank(FROM_BANK);
    int payeeBank = readBank(TO_BANK);
    boolean owned = payerBank == members.self();
    if (!owned && payeeBank != members.self()) {
      throw row.bad("neither end of the transfer is at " + members.names().get(members.self()));
    }
    int payer = checkAccount(FROM_ACCOUNT);
    int payee = checkAccount(TO_ACCOUNT);
    readAmount();

    Tally tally = owned ? ownedToward[payeeBank] : mirroredFrom[payerBank];
    tally.rows++;
    tally.sum.add(amount);
    boolean toSelf = payerBank == payeeBank && row.areEqual(payer, payee);
    if (!toSelf && amount.signum() != 0) {
      Batch.writeAccount(
          rows, payerBank, row.bytes(), row.start(payer), owned ? row.length(payer) : 0);
      Batch.writeAccount(rows, payeeBank, row.bytes(), row.start(payee), row.length(payee));
      amount.write(rows, false);
    }
  }

  /** A field beyond the header's is refused, or an unquoted 1,234.50 would be read as 1. */
  private void checkFieldCount() {
    int fields = row.fields();
    if (fields < neededFields || (fields > headerFields && !row.blankFrom(headerFields))) {
      throw row.bad("the row has " + fields + " fields, and the header " + headerFields);
    }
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

  /** Returns the account's field. */
  private int checkAccount(int column) {
    String problem = accountProblem(row.length(fieldOf[column]));
    if (problem != null) {
      throw row.bad(COLUMNS.get(column) + " " + problem);
    }
    return fieldOf[column];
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

  private static byte[] sha256(byte[] bytes) {
    return HexFormat.of().parseHex(ContentName.of(bytes));
  }
}
