package org.crosscut.client.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.crosscut.ledger.rows.Misread.show;

import java.math.BigDecimal;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.client.input.InputOptions.Credits;
import org.crosscut.client.input.InputOptions.DecimalMark;
import org.crosscut.client.input.InputOptions.Skip;
import org.crosscut.ledger.Intake;
import org.crosscut.ledger.marks.Ends;
import org.crosscut.ledger.rows.Currencies;
import org.crosscut.ledger.rows.Direction;
import org.crosscut.ledger.rows.Ids;
import org.crosscut.ledger.rows.Misread.Doubt;
import org.crosscut.ledger.rows.OtherColumns;
import org.crosscut.ledger.rows.OtherColumns.Meaning;
import org.crosscut.ledger.rows.WrittenAmount;
import org.jspecify.annotations.Nullable;

/** Turns the rows of one table into transfers, or says what is wrong with them. */
final class RowReader {
  static final int OUTSIDER = -1;

  private final Layout layout;
  private final InputOptions options;
  private final @Nullable String holder;
  private final ToIntFunction<String> bankIndex;
  private final AmountReader amounts;
  private final Map<String, BigDecimal> rates = new HashMap<>();
  private final Map<Skip, Long> skipped = new EnumMap<>(Skip.class);
  private final Currencies currencies = new Currencies();
  private final Legs legs = new Legs();
  private final OtherColumns others;
  private final String heading;
  private final int currencyField;
  private final Direction meaningOfYes;
  private final boolean oneByteEncoding;

  /** Whether the user has said what to do with credits, and there is a column that marks them. */
  private final boolean knowsCredits;

  /** The last row's {@link Transfer#foreign}. */
  private String foreign = "";

  /**
   * @param bankIndex a member's index, or {@link #OUTSIDER}
   */
  RowReader(
      Table table, InputOptions options, @Nullable String holder, ToIntFunction<String> bankIndex) {
    this.layout = table.layout();
    this.options = options;
    this.holder = holder;
    this.bankIndex = bankIndex;
    amounts =
        new AmountReader(
            table.hasTypedAmounts() ? DecimalMark.POINT : options.decimalMark(),
            table.suggestsDecimalComma(),
            () -> table.place(table.line()));
    options.rates().forEach((name, rate) -> rates.put(Currencies.canonical(name), rate));
    currencyField = layout.currencyColumns().taken();
    heading = layout.currencyOfHeading();
    oneByteEncoding =
        table instanceof TextTable
            && options.encoding().canEncode()
            && options.encoding().newEncoder().maxBytesPerChar() == 1;
    int direction = layout.field(Column.DIRECTION);
    meaningOfYes =
        direction == Layout.ABSENT
            ? Direction.NEITHER
            : Direction.flaggedBy(layout.header().get(direction));
    knowsCredits = direction != Layout.ABSENT && options.actsOnCredits();
    boolean chosen = options.columns().containsKey(Column.DIRECTION);
    others =
        new OtherColumns(
            layout.header(),
            layout.currencyColumns(),
            chosen || knowsCredits
                ? IntStream.of(direction).filter(field -> field != Layout.ABSENT).toArray()
                : layout.otherFields(),
            new OtherColumns.Told(direction, chosen, meaningOfCredits()));
  }

  private Meaning meaningOfCredits() {
    if (options.credits() == Credits.SIGNED) {
      return Meaning.SIGNED;
    }
    if (options.credits() == Credits.NEGATIVE) {
      return Meaning.NEGATIVE;
    }
    if (options.credits() == Credits.INCOMING) {
      return Meaning.INCOMING;
    }
    return options.actsOnCredits()
        ? Meaning.OTHERWISE
        : options.credits() == null ? Meaning.UNKNOWN : Meaning.PAYMENTS;
  }

  /** The row's transfer, or null if the row is blank or to be skipped. */
  @Nullable Transfer read(TableRow row) {
    String fromBank = bankName(row, Column.FROM_BANK);
    String toBank = bankName(row, Column.TO_BANK);
    String fromAccount = field(row, Column.FROM_ACCOUNT);
    String toAccount = field(row, Column.TO_ACCOUNT);
    String amount = field(row, Column.AMOUNT);
    if (fromBank.isEmpty()
        || toBank.isEmpty()
        || fromAccount.isBlank()
        || toAccount.isBlank()
        || amount.isBlank()) {
      return incomplete(row);
    }
    int from = bankIndex.applyAsInt(fromBank);
    int to = bankIndex.applyAsInt(toBank);
    if (from == OUTSIDER || to == OUTSIDER) {
      // The header of a second table, in other words, names no member either.
      if (!WrittenAmount.isAmount(amount)) {
        throw AmountReader.notANumber(amount);
      }
      return outsider(from == OUTSIDER ? fromBank : toBank);
    }
    if (holder != null && !holder.equals(fromBank) && !holder.equals(toBank)) {
      throw new BadInput(
          ("this is read as %s's own file, but the transfer is from %s to %s. A file for all banks"
                  + " is given alone, without --bank and under a name that is no bank's.")
              .formatted(holder, fromBank, toBank));
    }
    String payer = account(fromAccount, row.line());
    String payee = account(toAccount, row.line());
    if (payer == null || payee == null) {
      return skipped(Skip.PLACEHOLDERS);
    }
    boolean credit = knowsCredits && isCredit(row);
    if (credit && options.skip().contains(Skip.CREDITS)) {
      return skipped(Skip.CREDITS);
    }
    String written = amounts.read(amount);
    int sign = signOf(written);
    others.see(row, sign);
    Meaning meaning = meaningOfCredits();
    boolean turns =
        credit
            ? meaning == Meaning.NEGATIVE
                || (options.credits() == Credits.REVERSALS && !written.startsWith("-"))
            : knowsCredits && meaning == Meaning.SIGNED;
    String value = convert(written, row);
    require("amount", amount, Intake.amountProblem(value));
    if (turns) {
      written = negated(written);
      value = negated(value);
    }
    boolean swaps = credit && meaning.swapsCredits();
    Transfer transfer =
        swaps
            ? new Transfer(to, payee, from, payer, value, written, foreign)
            : new Transfer(from, payer, to, payee, value, written, foreign);
    boolean mayHaveBothLegs = holder == null || fromBank.equals(toBank);
    boolean weighs = sign != 0 && !(fromBank.equals(toBank) && payer.equals(payee));
    boolean creditsPay = meaning.swapsCredits() || meaning == Meaning.PAYMENTS;
    if (layout.field(Column.DIRECTION) != Layout.ABSENT
        && creditsPay
        && mayHaveBothLegs
        && weighs) {
      legs.add(
          swaps
              ? new Ends(toBank, Ids.canonical(payee), fromBank, Ids.canonical(payer))
              : new Ends(fromBank, Ids.canonical(payer), toBank, Ids.canonical(payee)),
          written,
          credit || Direction.of(field(row, Column.DIRECTION), meaningOfYes) == Direction.CREDIT);
    }
    return transfer;
  }

  private static String negated(String amount) {
    return amount.startsWith("-") ? amount.substring(1) : "-" + amount;
  }

  private static int signOf(String amount) {
    for (int at = 0; at < amount.length() && amount.charAt(at) <= '9'; at++) {
      if (amount.charAt(at) > '0') {
        return amount.charAt(0) == '-' ? -1 : 1;
      }
    }
    return 0;
  }

  private boolean isCredit(TableRow row) {
    String mark = field(row, Column.DIRECTION);
    Direction direction = Direction.of(mark, meaningOfYes);
    if (direction == Direction.NEITHER) {
      throw new BadInput("the direction " + show(mark) + " is neither a debit nor a credit.");
    }
    return direction == Direction.CREDIT;
  }

  private static void require(String what, String value, Optional<String> problem) {
    if (problem.isPresent()) {
      throw new BadInput("the " + what + " " + show(value) + " " + problem.get() + ".");
    }
  }

  InputFile.Summary finish(long transfers, String otherColumns) {
    amounts.finish();
    others.finish(currencies);
    legs.finish();
    String currency = rates.isEmpty() ? currencies.one() : unitOfRates();
    return new InputFile.Summary(transfers, skipped, currency, otherColumns);
  }

  private String field(TableRow row, Column column) {
    return row.text(layout.field(column));
  }

  /** Only a file that has no such column leaves out its own bank: an empty cell may be any. */
  private String bankName(TableRow row, Column column) {
    String name = field(row, column).strip();
    return layout.field(column) == Layout.ABSENT && holder != null
        ? holder
        : options.bankNames().getOrDefault(name, name);
  }

  private @Nullable Transfer incomplete(TableRow row) {
    if (row.isBlank()) {
      return null;
    }
    Column empty =
        Stream.of(Column.FROM_ACCOUNT, Column.TO_ACCOUNT, Column.AMOUNT)
            .filter(column -> field(row, column).isBlank())
            .findFirst()
            .orElse(bankName(row, Column.FROM_BANK).isEmpty() ? Column.FROM_BANK : Column.TO_BANK);
    String ownBank =
        holder != null && (empty == Column.FROM_BANK || empty == Column.TO_BANK)
            ? " If that always means %s, use --bank-names =%1$s.".formatted(holder)
            : "";
    return skip(
        Skip.INCOMPLETE,
        empty + " is empty." + ownBank + " Fill it in, or leave such rows out with --skip ");
  }

  private @Nullable Transfer outsider(String bank) {
    return skip(
        Skip.OUTSIDERS,
        "the bank %s is not a member. If it is another name for one, use --bank-names '%s=MEMBER';"
                .formatted(show(bank), bank)
            + " otherwise leave such rows out with --skip ");
  }

  private @Nullable Transfer skip(Skip kind, String reasonBeforeKind) {
    if (!options.skip().contains(kind)) {
      throw new BadInput(reasonBeforeKind + kind.name().toLowerCase(Locale.ROOT) + ".");
    }
    return skipped(kind);
  }

  private @Nullable Transfer skipped(Skip kind) {
    skipped.merge(kind, 1L, Long::sum);
    return null;
  }

  /** The id to save, or null if its row is skipped. */
  private @Nullable String account(String written, long line) {
    if (written.indexOf('\uFFFD') >= 0) {
      throw new BadInput(
          "the account %s is not %s text. Name the file's encoding, as in --encoding windows-1252."
              .formatted(show(written), options.encoding()));
    }
    if (oneByteEncoding && !options.literalIds()) {
      refuseIfUtf8(written);
    }
    String id = options.literalIds() ? written : Ids.unguarded(written);
    id = id.isBlank() ? "" : id;
    // What a bank would refuse must show now, while nothing has been sent.
    require("account", id, Intake.accountProblem(id));
    byte[] bytes = id.getBytes(UTF_8);
    Doubt doubt = Ids.doubt(bytes, 0, bytes.length);
    if (doubt == Doubt.PLACEHOLDER && options.skip().contains(Skip.PLACEHOLDERS)) {
      return null;
    }
    if (doubt != null && !options.literalIds()) {
      throw Ids.misread(doubt, id, line);
    }
    return id;
  }

  /** One --encoding serves a whole folder, and any bytes are text in such an encoding. */
  private void refuseIfUtf8(String id) {
    String other = new String(id.getBytes(options.encoding()), UTF_8);
    if (other.length() < id.length()
        && other.indexOf('\uFFFD') < 0
        && other.indexOf('?') == id.indexOf('?')) {
      throw new BadInput(
          ("the account %s is %s in UTF-8, so this file may not be %s text. Load it by itself,"
                  + " without --encoding, or take ids as they are with --literal-ids.")
              .formatted(show(id), show(other), options.encoding()));
    }
  }

  private String convert(String amount, TableRow row) {
    String column = row.text(currencyField).strip();
    String unit = Currencies.ofRow(heading, amounts.unit(), row.line());
    String named = Currencies.ofRow(column, unit, row.line());
    if (rates.isEmpty()) {
      currencies.see(named, row.line());
      return amount;
    }
    BigDecimal rate = rates.get(Currencies.canonical(named));
    if (rate == null) {
      throw new BadInput(
          named.isEmpty()
              ? "the row names no currency for --rates. Give its column: --columns currency=NAME."
              : "there is no rate for %s. Add '%s=RATE' to --rates.".formatted(show(named), named));
    }
    foreign = BigDecimal.ONE.compareTo(rate) == 0 ? "" : Currencies.canonical(named);
    return new BigDecimal(amount).multiply(rate).stripTrailingZeros().toPlainString();
  }

  /** What {@code --rates} converts to: the one code that is worth 1, or else "". */
  private String unitOfRates() {
    List<String> units =
        rates.keySet().stream()
            .filter(
                name -> Currencies.isCode(name) && BigDecimal.ONE.compareTo(rates.get(name)) == 0)
            .toList();
    return units.size() == 1 ? units.getFirst() : "";
  }
}
