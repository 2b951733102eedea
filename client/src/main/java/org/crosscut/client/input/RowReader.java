package org.crosscut.client.input;

import static org.crosscut.client.input.BadInput.show;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;
import org.crosscut.client.input.InputOptions.Skip;
import org.crosscut.ledger.Intake;
import org.jspecify.annotations.Nullable;

/** Turns the rows of one table into transfers, or says what is wrong with them. */
final class RowReader {
  static final int OUTSIDER = -1;

  private static final Pattern SPREADSHEET_NUMBER = Pattern.compile("\\d([.,]\\d+)?E\\+\\d+");

  private final Layout layout;
  private final InputOptions options;
  private final @Nullable String holder;
  private final ToIntFunction<String> bankIndex;
  private final AmountReader amounts;
  private final Map<String, BigDecimal> rates = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private final Map<Skip, Long> skipped = new EnumMap<>(Skip.class);
  private String currency = "";

  /**
   * @param bankIndex a member's index, or {@link #OUTSIDER}
   */
  RowReader(
      Table table, InputOptions options, @Nullable String holder, ToIntFunction<String> bankIndex) {
    this.layout = table.layout();
    this.options = options;
    this.holder = holder;
    this.bankIndex = bankIndex;
    amounts = new AmountReader(options.decimalMark(), table.suggestsDecimalComma(), table::place);
    rates.putAll(options.rates());
  }

  /** The row's transfer, or null if the row is blank, a repeated header or to be skipped. */
  @Nullable Transfer read(String[] row) {
    checkWidth(row);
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
    if (isHeader(row, amount)) {
      return null;
    }
    int from = bankIndex.applyAsInt(fromBank);
    int to = bankIndex.applyAsInt(toBank);
    if (from == OUTSIDER || to == OUTSIDER) {
      return outsider(from == OUTSIDER ? fromBank : toBank);
    }
    if (holder != null && !holder.equals(fromBank) && !holder.equals(toBank)) {
      throw new BadInput(
          ("this is read as %s's own file, but the transfer is from %s to %s. A file for all banks"
                  + " is given alone, without --bank and under a name that is no bank's.")
              .formatted(holder, fromBank, toBank));
    }
    String value = convert(amounts.read(amount), field(row, Column.CURRENCY).strip());
    Transfer transfer = new Transfer(from, account(fromAccount), to, account(toAccount), value);
    // What a bank would refuse must show now, while nothing has been sent.
    require("account", transfer.fromAccount(), Intake.accountProblem(transfer.fromAccount()));
    require("account", transfer.toAccount(), Intake.accountProblem(transfer.toAccount()));
    require("amount", amount, Intake.amountProblem(value));
    return transfer;
  }

  private static void require(String what, String value, Optional<String> problem) {
    if (problem.isPresent()) {
      throw new BadInput("the " + what + " " + show(value) + " " + problem.get() + ".");
    }
  }

  InputFile.Summary finish(long transfers, String otherColumns) {
    amounts.finish();
    return new InputFile.Summary(transfers, skipped, currency, otherColumns);
  }

  /** An unquoted 1,234.50 makes two fields, and the first alone is a valid amount. */
  private void checkWidth(String[] row) {
    List<String> header = layout.header();
    for (int field = header.size(); field < row.length; field++) {
      if (!row[field].isEmpty()) {
        throw new BadInput(
            "the row has %d fields, but the header %d. Quote any value that holds the separator."
                .formatted(row.length, header.size()));
      }
    }
  }

  private String field(String[] row, Column column) {
    int field = layout.field(column);
    return field == Layout.ABSENT || field >= row.length ? "" : row[field];
  }

  private String bankName(String[] row, Column column) {
    String name = field(row, column).strip();
    return name.isEmpty() && holder != null ? holder : options.bankNames().getOrDefault(name, name);
  }

  private boolean isHeader(String[] row, String amount) {
    return amount.equals(layout.header().get(layout.field(Column.AMOUNT)))
        && Arrays.asList(row).equals(layout.header());
  }

  private @Nullable Transfer incomplete(String[] row) {
    if (Arrays.stream(row).allMatch(String::isBlank)) {
      return null;
    }
    Column empty =
        Arrays.stream(Column.values())
            .filter(column -> holder == null || !column.toString().endsWith("bank"))
            .filter(column -> field(row, column).isBlank())
            .findFirst()
            .orElse(Column.FROM_BANK);
    return skip(
        Skip.INCOMPLETE, empty + " is empty. Fill it in, or leave such rows out with --skip ");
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
    skipped.merge(kind, 1L, Long::sum);
    return null;
  }

  private String account(String id) {
    if (id.indexOf('\uFFFD') >= 0) {
      throw new BadInput(
          "the account %s is not %s text. Name the file's encoding, as in --encoding windows-1252."
              .formatted(show(id), options.encoding()));
    }
    if (options.literalIds()) {
      return id;
    }
    if (id.indexOf('+') > 0 && SPREADSHEET_NUMBER.matcher(id).matches()) {
      throw new BadInput(
          "the account %s looks like a long id that a spreadsheet has rounded.".formatted(show(id))
              + " Save the column as text, or take ids as they are with --literal-ids.");
    }
    // ="007" is how exports keep a spreadsheet from dropping the zeros.
    boolean guarded = id.length() > 3 && id.startsWith("=\"") && id.endsWith("\"");
    return guarded ? id.substring(2, id.length() - 1) : id;
  }

  private String convert(String amount, String currencyField) {
    String named = currencyField.isEmpty() ? amounts.unit() : currencyField;
    if (!rates.isEmpty()) {
      BigDecimal rate = rates.get(named);
      if (rate == null) {
        throw new BadInput(
            named.isEmpty()
                ? "the row names no currency for --rates. Give its column: --columns currency=NAME."
                : "there is no rate for %s. Add '%s=RATE' to --rates."
                    .formatted(show(named), named));
      }
      return new BigDecimal(amount).multiply(rate).stripTrailingZeros().toPlainString();
    }
    if (currency.isEmpty()) {
      currency = named;
    } else if (!named.isEmpty() && !named.equalsIgnoreCase(currency)) {
      throw new BadInput(severalCurrencies(currency, named));
    }
    return amount;
  }

  static String severalCurrencies(String earlier, String later) {
    return ("this is in %s, but earlier amounts are in %s. Give each currency's worth with"
            + " --rates '%s=1,%s=RATE'.")
        .formatted(show(later), show(earlier), earlier, later);
  }
}
