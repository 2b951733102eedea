package org.crosscut.client.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.crosscut.client.input.Element.firstOf;
import static org.crosscut.client.input.Transfer.OUTSIDER;
import static org.crosscut.ledger.rows.Misread.show;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosscut.ledger.Intake;
import org.crosscut.ledger.rows.BankNames;
import org.crosscut.ledger.rows.Change;
import org.crosscut.ledger.rows.Column;
import org.crosscut.ledger.rows.Currencies;
import org.crosscut.ledger.rows.Facts;
import org.crosscut.ledger.rows.Ids;
import org.crosscut.ledger.rows.Layout;
import org.crosscut.ledger.rows.Meaning;
import org.crosscut.ledger.rows.Misread;
import org.crosscut.ledger.rows.Misread.Doubt;
import org.crosscut.ledger.rows.Profile;
import org.crosscut.ledger.rows.Profile.DecimalMark;
import org.crosscut.ledger.rows.Profile.Skip;
import org.crosscut.ledger.rows.WrittenAmount;
import org.crosscut.ledger.rows.ZeroIds;
import org.jspecify.annotations.Nullable;

/** Turns the rows of one table into postings, or says what is wrong with them. */
final class RowReader {
  private static final int MOST_NAMES = 100_000;
  private static final int OUTSIDERS_SHOWN = 10;
  static final String NO_MEMBER = "no member at either end";
  private static final Predicate<String> GROUPED_ALIKE =
      Pattern.compile("[1-9]\\d{0,2}([,.'\\h])\\d{3}(\\1\\d{3})*\\n\\D*\\d{1,3}\\1\\d{3}.*")
          .asMatchPredicate();

  private final Table table;
  private final Layout layout;
  private final Meaning meaning;
  private final BankNames names;
  private final InputOptions options;
  private final Profile profile;
  private final @Nullable String holder;
  private final ToIntFunction<String> bankIndex;
  private final AmountReader amounts;
  private final ZeroIds zeros;
  private final Map<String, BigDecimal> rates = new HashMap<>();
  private final Map<String, Sum> skipped = new TreeMap<>();
  private final Map<String, Long> tombstones = new TreeMap<>();
  private final Map<String, Long> outsiders = new HashMap<>();
  private final Map<Unread, BigDecimal> unread = new HashMap<>();
  private final Currencies currencies = new Currencies();
  private final String heading;
  private final boolean oneByteEncoding;

  /** The last row's {@link Posting#foreign}. */
  private String foreign = "";

  /** That of the last row that was skipped. */
  private String reason = "";

  private record Unread(String reason, String currency) {}

  /**
   * @param bankIndex a member's index, or {@link Transfer#OUTSIDER}
   */
  RowReader(
      Table table,
      InputOptions options,
      @Nullable String holder,
      BankNames names,
      ToIntFunction<String> bankIndex) {
    this.table = table;
    this.options = options;
    this.holder = holder;
    this.names = names;
    this.bankIndex = bankIndex;
    layout = table.layout();
    profile = options.profile();
    meaning = new Meaning(layout, names, holder);
    amounts =
        new AmountReader(
            table.hasTypedAmounts() ? DecimalMark.POINT : profile.decimal(),
            table.suggestsDecimalComma(),
            () -> table.place(table.line()));
    options.rates().forEach((name, rate) -> rates.put(Currencies.canonical(name), rate));
    zeros = new ZeroIds(profile);
    heading = layout.currencyOfHeading();
    oneByteEncoding =
        table.isText()
            && options.encoding().canEncode()
            && options.encoding().newEncoder().maxBytesPerChar() == 1;
  }

  /** Adds the banks of a row that is complete. */
  void addBanks(TableRow row, Set<String> into) {
    String fromBank = meaning.bank(row, Column.FROM_BANK);
    String toBank = meaning.bank(row, Column.TO_BANK);
    if (isComplete(row, fromBank, toBank)) {
      into.add(fromBank);
      into.add(toBank);
    }
  }

  /** Null if it is incomplete or unreadable, which only a row that {@link #read} skips can be. */
  @Nullable WrittenRow asWritten(TableRow row) {
    try {
      String fromBank = meaning.bank(row, Column.FROM_BANK);
      String toBank = meaning.bank(row, Column.TO_BANK);
      if (!isComplete(row, fromBank, toBank)) {
        return null;
      }
      return new WrittenRow(
          fromBank,
          unguarded(field(row, Column.FROM_ACCOUNT)),
          toBank,
          unguarded(field(row, Column.TO_ACCOUNT)),
          amounts.read(field(row, Column.AMOUNT)),
          meaning.day(row));
    } catch (BadInput | Misread skipped) {
      return null;
    }
  }

  private String unguarded(String id) {
    return profile.literalIds() ? id : Ids.unguarded(id);
  }

  private boolean isComplete(TableRow row, String fromBank, String toBank) {
    return !fromBank.isEmpty()
        && !toBank.isEmpty()
        && !field(row, Column.FROM_ACCOUNT).isBlank()
        && !field(row, Column.TO_ACCOUNT).isBlank()
        && !field(row, Column.AMOUNT).isBlank();
  }

  /** Null if the row is blank or to be skipped. */
  @Nullable Posting read(TableRow row) {
    Change change = row.isBlank() ? null : meaning.changeOf(row);
    Posting posting = change == null ? postingOf(row, null) : postingOfChange(row, change);
    if (posting == null && !row.isBlank()) addUnread(row);
    return posting;
  }

  /**
   * Nothing is refused here. An amount that is unclear, or in a currency with no rate, counts 0.
   */
  private void addUnread(TableRow row) {
    String text = field(row, Column.AMOUNT);
    String amount = amounts.ifClear(text);
    if (amount != null && unread.size() < MOST_NAMES) {
      String unit = Objects.requireNonNull(WrittenAmount.of(text)).unit();
      String currency =
          Currencies.canonical(firstOf(row.text(layout.currencyField()).strip(), unit, heading));
      unread.merge(new Unread(reason, currency), new BigDecimal(amount), BigDecimal::add);
    }
  }

  /** A change whose row is left out still ends the row that its key had. */
  private @Nullable Posting postingOfChange(TableRow row, Change change) {
    if (change.isIgnored()) return skipped(Meaning.LeftOut.OLD_IMAGE.toString());
    Posting whole = change.isTombstone() ? wholeTombstone(row, change) : postingOf(row, change);
    return whole != null
        ? whole
        : new Posting(
            Transfer.NONE, "", "0", "", meaning.bare(row, change), (int) row.line(), null);
  }

  /** A tombstone needs only its key. If it has more, that may lead to a plain row. */
  private @Nullable Posting wholeTombstone(TableRow row, Change tombstone) {
    try {
      return meaning.isWhole(row) ? postingOf(row, tombstone) : null;
    } catch (BadInput | Misread _) {
      return null;
    }
  }

  private @Nullable Posting postingOf(TableRow row, @Nullable Change change) {
    Entry entry = table.entry();
    if (!entry.leftOutAs.isEmpty()) {
      return skipped(entry.leftOutAs);
    }

    String fromBank = meaning.bank(row, Column.FROM_BANK);
    String toBank = meaning.bank(row, Column.TO_BANK);
    String fromAccount = field(row, Column.FROM_ACCOUNT);
    String toAccount = field(row, Column.TO_ACCOUNT);
    String amount = field(row, Column.AMOUNT);
    if (!isComplete(row, fromBank, toBank)) {
      return incomplete(row, fromBank);
    }
    String servicer = entry == Entry.PAID ? fromBank : toBank;
    if (entry != Entry.NONE && !servicer.equals(holder)) {
      throw new BadInput(
          ("this is read as %s's own, but is a statement of %s. Load each bank's apart, or if the two"
                  + " are one, use --bank-names '%2$s=%1$s'.")
              .formatted(holder, servicer));
    }
    int from = bankIndex.applyAsInt(fromBank);
    int to = bankIndex.applyAsInt(toBank);
    String outsider = from == OUTSIDER ? fromBank : to == OUTSIDER ? toBank : "";
    if (!outsider.isEmpty()) {
      requireOutsiders(outsider, amount);
      if (outsiders.size() < MOST_NAMES) outsiders.merge(outsider, 1L, Long::sum);
      if (from == to) {
        return skipped(NO_MEMBER);
      }
    }
    if (holder != null && !holder.equals(fromBank) && !holder.equals(toBank)) {
      throw new BadInput(
          ("this is read as %s's own file, but the transfer is from %s to %s. A file for all banks"
                  + " is given alone, without --bank and under a name that is no bank's.")
              .formatted(holder, fromBank, toBank));
    }
    if (entry == Entry.RECEIVED && fromBank.equals(toBank)) {
      return skipped("receipts from within the bank, which count on the payer's statement");
    }
    String payer = account(fromAccount, row.line());
    String payee = account(toAccount, row.line());
    if (payer == null || payee == null) {
      return skipped("placeholders");
    }
    String written = amounts.read(amount);
    refuseIfGrouped(payer, amount, written);
    refuseIfGrouped(payee, amount, written);
    int sign = signOf(written);
    Facts facts = meaning.read(row, change, sign, pays(from, fromBank), pays(to, toBank));
    if (facts == null) {
      return skipped(meaning.leftOut().toString());
    }
    if (change == null
        && facts.day() == Facts.UNDATED
        && facts.id().isEmpty()
        && layout.has(Column.BOOKING_DATE)) {
      return lacksDate();
    }
    String value = convert(written, row);
    require("amount", amount, Intake.amountProblem(value));
    if (facts.negated() && sign != 0) {
      written = Posting.negated(written);
      value = Posting.negated(value);
    }
    Transfer transfer =
        facts.swapped()
            ? new Transfer(to, payee, from, payer, value)
            : new Transfer(from, payer, to, payee, value);
    String compared = shortest(foreign.isEmpty() ? value : written);
    return new Posting(
        transfer, outsider, compared, foreign, facts, (int) row.line(), table.reference());
  }

  /** Whether what this bank pays is no mirror: the file speaks for it, or it never was a member. */
  private boolean pays(int bank, String name) {
    return bank == OUTSIDER
        ? names.named(name).kind() != BankNames.Kind.MEMBER
        : holder == null || holder.equals(name);
  }

  /** See {@link Meaning#keepCorrectionsBeforeChangeover}. */
  void keepEarlierCorrections() {
    meaning.keepCorrectionsBeforeChangeover(options.correct());
  }

  private void requireOutsiders(String bank, String amount) {
    // The header of a second table, in other words, names no member either.
    if (!WrittenAmount.isAmount(amount)) {
      throw AmountReader.notANumber(amount);
    }
    if (!profile.outsiders()) {
      throw new BadInput(
          ("the bank %s is not a member. If it is another name for one, use --bank-names '%s=MEMBER'."
                      + " Otherwise add --outsiders, which keeps such payments as their account's totals.")
                  .formatted(show(bank), bank)
              + BankNames.adviceOnBranches(bank));
    }
  }

  /** One text for all spellings of a number. */
  private static String shortest(String amount) {
    int first = amount.startsWith("-") ? 1 : 0;
    if (amount.charAt(first) == '0' || !WrittenAmount.isPlain(amount, true)) {
      return new BigDecimal(amount).stripTrailingZeros().toPlainString();
    }
    int end = amount.length();
    if (amount.indexOf('.') >= 0) {
      while (amount.charAt(end - 1) == '0') {
        end--;
      }
    }
    return amount.substring(0, amount.charAt(end - 1) == '.' ? end - 1 : end);
  }

  private static int signOf(String amount) {
    for (int at = 0; at < amount.length() && amount.charAt(at) <= '9'; at++) {
      if (amount.charAt(at) > '0') {
        return amount.charAt(0) == '-' ? -1 : 1;
      }
    }
    return 0;
  }

  private static void require(String what, String value, Optional<String> problem) {
    if (problem.isPresent()) {
      throw new BadInput("the " + what + " " + show(value) + " " + problem.get() + ".");
    }
  }

  InputFile.Summary finish(long transfers) {
    amounts.finish();
    zeros.finish();
    meaning.finish(currencies);
    String currency = rates.isEmpty() ? currencies.one() : unitOfRates();
    List<String> remarks = new ArrayList<>(table.remarks());
    tombstones.forEach((why, rows) ->
        remarks.add("%,d of its changes leave no payment (%s).".formatted(rows, why)));
    outsiders.remove(BankNames.OUTSIDER);
    if (!outsiders.isEmpty()) remarks.add(listOutsiders());
    unread.forEach((kind, amount) -> {
      boolean isOwn = kind.currency.isEmpty() || kind.currency.equals(currency) || transfers == 0;
      BigDecimal rate = rates.getOrDefault(kind.currency, isOwn ? BigDecimal.ONE : BigDecimal.ZERO);
      skipped.merge(kind.reason, new Sum(0, amount.multiply(rate)), Sum::plus);
    });
    return new InputFile.Summary(transfers, skipped, currency, null, remarks);
  }

  /** No rule can tell a member under a name that nobody has declared, but its user can. */
  private String listOutsiders() {
    String commonest =
        outsiders.entrySet().stream()
            .sorted(
                Map.Entry.<String, Long>comparingByValue()
                    .reversed()
                    .thenComparing(Map.Entry.comparingByKey()))
            .limit(OUTSIDERS_SHOWN)
            .map(bank -> "%s (%,d)".formatted(show(bank.getKey()), bank.getValue()))
            .collect(Collectors.joining(", "));
    int more = outsiders.size() - OUTSIDERS_SHOWN;
    return "the non-members are %s%s."
        .formatted(commonest, more > 0 ? " and %,d more".formatted(more) : "");
  }

  private String field(TableRow row, Column column) {
    return row.text(layout.field(column));
  }

  private @Nullable Posting incomplete(TableRow row, String fromBank) {
    if (row.isBlank()) {
      return null;
    }
    if (profile.skip().contains(Skip.INCOMPLETE)) {
      return skipped("incomplete");
    }
    Column empty =
        Stream.of(Column.FROM_ACCOUNT, Column.TO_ACCOUNT, Column.AMOUNT)
            .filter(column -> field(row, column).isBlank())
            .findFirst()
            .orElse(fromBank.isEmpty() ? Column.FROM_BANK : Column.TO_BANK);
    if (empty == Column.FROM_BANK || empty == Column.TO_BANK) {
      String account =
          field(row, empty == Column.FROM_BANK ? Column.FROM_ACCOUNT : Column.TO_ACCOUNT);
      if (account.matches("[A-Z]{2}\\d\\d[A-Z0-9]{11,30}") && profile.ibanBanks().isEmpty()) {
        throw new BadInput(
            empty
                + " is empty. To go by the IBAN, give each member's country and bank code, as in"
                + " --iban-banks NLINGB=north. Or leave such rows out with --skip incomplete.");
      }
    }
    String ownBank =
        holder != null && (empty == Column.FROM_BANK || empty == Column.TO_BANK)
            ? " If that always means %s, use --bank-names =%1$s.".formatted(holder)
            : "";
    throw new BadInput(
        empty
            + " is empty."
            + ownBank
            + " Fill it in, or leave such rows out with --skip incomplete.");
  }

  private @Nullable Posting lacksDate() {
    if (!profile.skip().contains(Skip.INCOMPLETE)) {
      throw new BadInput(
          "booking_date is empty, and rows with no ids are compared by it. Fill it in, or leave such"
              + " rows out until they are booked, with --skip incomplete.");
    }
    return skipped("incomplete");
  }

  private @Nullable Posting skipped(String why) {
    // A change that is left out goes on as a tombstone.
    if (layout.changes() != null && !why.equals(Meaning.LeftOut.OLD_IMAGE.toString())) {
      tombstones.merge(why, 1L, Long::sum);
      return null;
    }
    reason = why;
    skipped.merge(why, new Sum(1, BigDecimal.ZERO), Sum::plus);
    return null;
  }

  /** The id to save, or null if its row is skipped. */
  private @Nullable String account(String written, long line) {
    if (written.indexOf('\uFFFD') >= 0) {
      throw new BadInput(
          "the account %s is not %s text. Name the file's encoding, as in --encoding windows-1252."
              .formatted(show(written), options.encoding()));
    }
    if (oneByteEncoding && !profile.literalIds()) {
      refuseIfUtf8(written);
    }
    String id = unguarded(written);
    id = id.isBlank() ? "" : id;
    // What a bank would refuse must show now, while nothing has been sent.
    require("account", id, Intake.accountProblem(id));
    byte[] bytes = id.getBytes(UTF_8);
    Doubt doubt = Ids.doubt(bytes, 0, bytes.length);
    if (doubt == Doubt.PLACEHOLDER && profile.skip().contains(Skip.PLACEHOLDERS)) {
      return null;
    }
    if (doubt != null && !profile.literalIds()) {
      throw Ids.misread(doubt, id, line);
    }
    if (!zeros.keeps(bytes, 0, bytes.length, line)) {
      return null;
    }
    byte[] respelled = Ids.CANONICAL.respelled(bytes, 0, bytes.length);
    return respelled == null ? id : new String(respelled, UTF_8);
  }

  /**
   * A spreadsheet that groups the amount's thousands does so to any id that it takes for a number.
   */
  private void refuseIfGrouped(String id, String amount, String plain) {
    int mark = id.length() - ",000".length();
    if (mark > 0
        && !Character.isLetterOrDigit(id.charAt(mark))
        && !profile.literalIds()
        && GROUPED_ALIKE.test(id + "\n" + amount)
        && Math.abs(Double.parseDouble(plain)) >= 1000) {
      throw new BadInput(
          ("the account %s is grouped in thousands as the amount is, so it may have been stored as a"
                  + " number. Save the column as text, or take ids as they are with --literal-ids.")
              .formatted(show(id)));
    }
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
    String column = row.text(layout.currencyField()).strip();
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
