package org.crosscut.ledger.rows;

import static java.util.stream.Collectors.joining;
import static org.crosscut.ledger.rows.Misread.show;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.ledger.rows.Direction.Mark;
import org.crosscut.ledger.rows.Misread.Doubt;
import org.crosscut.ledger.rows.Profile.Skip;
import org.jspecify.annotations.Nullable;

/**
 * Judges rows of one layout that have no neighbours, as a topic's records have none. It settles all
 * that {@link Meaning#finish} would judge by a whole text, and keeps only the fields that say
 * something of the transfer. So such a row means the same in any batch.
 */
public final class LoneRows {
  /** Here IN is India, and CR is Costa Rica. In a file, the other rows show that. */
  private static final Predicate<String> NAMES_A_PLACE =
      Pattern.compile(
              "country|ctry|cntry|province|jurisdiction|residen|locale|language|nationality"
                  + "|(land|state|region|destination|\\b(pays|nation|lang))(code|cd|iso)?\\b")
          .asPredicate();

  /** And here C is a grade. A payment's own class may well be its side. */
  private static final Predicate<String> NAMES_A_GRADE =
      Pattern.compile(
              "\\brisk|(grade|score|tier|segment|priority|initials?|channel|(\\b|credit)rating"
                  + "|(customer|client|merchant|asset|share|fare|service|product|tax) ?class)"
                  + " ?(code|cd|id|level|band|group|class|category|type)?$")
          .asPredicate();

  private static final Pattern BETWEEN_WORDS = Pattern.compile("\\P{L}+|(?<=\\p{Ll})(?=\\p{Lu})");

  static final Predicate<String> NAMES_ITS_CURRENCY =
      Pattern.compile(
              "(txn?|trx|trans|transaction|payment|pmt|amount|amt)?(currency|ccy|crncy)"
                  + "(code|cd|iso|num|number|no|nr|id|key)*")
          .asMatchPredicate();

  private static final String NUMBER_OF_THE_EURO = "978";
  private static final int MOST_VERDICTS = 256;

  /** More than it takes for a column of one word, such as TRY, to name a currency. */
  private static final int ROWS_OF_A_FILE = 8;

  /**
   * The fields that are kept.
   *
   * @param roles what each says, in the same words for all layouts
   * @param operations the places of a change stream's operations
   */
  public record Form(List<String> names, List<String> roles, List<Integer> operations) {}

  /**
   * @param values one for each field of the form. An old image has those of its row's delete.
   * @param kind rows of one kind may share a batch, with empty cells for each other's fields
   * @param currency the one that the row names anywhere, or ""
   * @param facts null if the bank will leave it out or refuse it
   * @param name of a change stream's row: what names its row beside the id. The last part is a
   *     non-member's account, which a bank may do without.
   */
  public record Judged(
      Form form,
      List<String> values,
      String kind,
      String currency,
      @Nullable Facts facts,
      List<String> name,
      FeedOrder.By order) {
    /** Whether the rows of one commit come in any order. */
    public boolean isInAnyOrder() {
      return order == FeedOrder.By.NET;
    }

    public String valueOf(String role) {
      int at = form.roles.indexOf(role);
      return at < 0 ? "" : values.get(at);
    }

    /** An insert that takes the place of whatever has its name. */
    public Judged asUpsert() {
      List<String> cells = new ArrayList<>(values);
      form.operations.forEach(at -> cells.set(at, "upsert"));
      return new Judged(form, cells, kind, currency, facts, name, order);
    }
  }

  record Fields(List<String> values) implements Row {
    @Override
    public int fields() {
      return values.size();
    }

    @Override
    public String text(int field) {
      return values.get(field);
    }

    @Override
    public long line() {
      return 2;
    }

    @Override
    public boolean spansLines() {
      return false;
    }
  }

  private final Layout layout;
  private final Profile profile;
  private final String holder;
  private final boolean allCorrect;
  private final BankNames banks;
  private final BankNames payers;
  private final Meaning meaning;
  private final int[] kept;
  private final int[] others;
  private final Form form;
  private final FeedOrder.By order;
  private final String kind;

  /** A declared value may mean something else once its column has a flag beside it. */
  private final List<Standing> standings;

  private final List<Standing> besideAFlag;

  private final int direction;
  private final int updateFlag;
  private final Direction[] meaningsOfYes;
  private final int currencyField;

  /** The fields whose values may name the currency, and those in which a number may. */
  private final BitSet watched = new BitSet();

  private final BitSet takesNumbers = new BitSet();

  /** The currency of rows that have passed, by their {@link #clues}. A verdict is slow. */
  private final Map<List<String>, String> verdicts = new HashMap<>();

  /**
   * @param holder the bank whose rows they are
   * @param joined all banks that ever were members
   * @param allCorrect whether the sender has said that every row corrects
   * @throws Misread if no row of that layout can be read
   */
  public LoneRows(Layout layout, String holder, List<String> joined, boolean allCorrect) {
    this.allCorrect = allCorrect;
    this.layout = layout;
    this.holder = holder;
    profile = layout.profile();
    List<String> members =
        Stream.of(List.of(holder), profile.bankNames().values(), profile.ibanBanks().values())
            .flatMap(some -> some.stream())
            .filter(name -> !name.equals(BankNames.OUTSIDER))
            .distinct()
            .toList();
    banks = new BankNames(profile, members, Medium.BATCH);
    payers = new BankNames(profile, joined, Medium.BATCH);
    meaning = newMeaning();
    List<String> names = layout.header();
    kept =
        IntStream.range(0, names.size())
            .filter(field -> layout.uses(field) || meaning.order().isCommit(field))
            .filter(field -> field != layout.field(Column.CURRENCY))
            .toArray();
    direction = layout.field(Column.DIRECTION);
    updateFlag =
        IntStream.of(layout.unusedNamed(Feed.UPDATE_FLAG::equals))
            .findFirst()
            .orElse(Layout.ABSENT);
    others =
        IntStream.range(0, names.size())
            .filter(field -> field == direction || Arrays.binarySearch(kept, field) < 0)
            .toArray();
    form =
        new Form(
            IntStream.of(kept).mapToObj(names::get).toList(),
            IntStream.of(kept).mapToObj(this::roleOf).toList(),
            layout
                .fieldsOf(Column.OPERATION)
                .mapToObj(field -> Arrays.binarySearch(kept, field))
                .toList());
    order = new FeedOrder(layout).by();
    standings = Standing.of(layout);
    Layout flagged = standings.size() == 1 ? widen(layout, "is_voided_flag") : null;
    besideAFlag =
        flagged == null
            ? List.of()
            : Standing.of(flagged).stream().filter(each -> each.field < names.size()).toList();
    kind =
        (order == FeedOrder.By.NET)
            + IntStream.of(kept)
                .filter(layout::needs)
                .mapToObj(this::roleOf)
                .filter(role ->
                    !role.equals(Column.BOOKING_DATE.name()) && !role.equals(Column.VERSION.name()))
                .sorted()
                .collect(joining("\n", "\n", ""));
    meaningsOfYes = names.stream().map(Direction::flaggedBy).toArray(Direction[]::new);
    currencyField =
        layout.currencyField() != Layout.ABSENT || profile.rulesOut(Column.CURRENCY)
            ? layout.currencyField()
            : IntStream.of(layout.unusedNamed(NAMES_ITS_CURRENCY))
                .findFirst()
                .orElse(Layout.ABSENT);
    layout.currencyColumns().watches().forEach(this::probe);
    layout.currencyColumns().watchesOfOthers().forEach(this::probe);
  }

  /** With one more field, or null if it can have none of that name. */
  static @Nullable Layout widen(Layout layout, String name) {
    try {
      List<String> names = Stream.concat(layout.header().stream(), Stream.of(name)).toList();
      return new Layout(names, 1, layout.profile(), Medium.BATCH, true);
    } catch (Misread _) {
      return null;
    }
  }

  /** What a status or an operation says depends on its name. */
  private String roleOf(int field) {
    return EnumSet.range(Column.FROM_BANK, Column.VERSION).stream()
        .filter(column -> layout.field(column) == field)
        .map(Column::name)
        .findFirst()
        .orElse(":" + layout.header().get(field));
  }

  private void probe(CurrencyWatch watch) {
    watched.set(watch.field);
    var _ =
        watch.see(new Fields(Collections.nCopies(layout.header().size(), NUMBER_OF_THE_EURO)), 1);
    watch.finish();
    takesNumbers.set(watch.field, watch.namesCurrencies());
  }

  private Meaning newMeaning() {
    Meaning fresh = new Meaning(layout, banks, holder).eachAlone();
    fresh.keepCorrectionsBeforeChangeover(allCorrect);
    return fresh;
  }

  /** The names of the fields that are kept. None names a currency. */
  public List<String> header() {
    return form.names;
  }

  /**
   * @throws Misread if the row cannot be saved. The bank may still refuse one that passes.
   */
  public Judged judge(List<String> values) {
    Row row = new Fields(values);
    Facts facts = factsOf(row);
    boolean isOld = facts != null && facts.change() == Change.OLD_IMAGE;
    String currency = "";
    if (facts != null && !isOld) {
      if (verdicts.size() == MOST_VERDICTS) verdicts.clear();
      currency = verdicts.computeIfAbsent(clues(row), _ -> verdict(values));
    }
    if (!profile.ibanBanks().isEmpty() && !isOld) requireBanks(row);
    String[] cells = new String[kept.length];
    for (int at = 0; at < cells.length; at++) {
      cells[at] = kept[at] == direction ? plainSide(row) : values.get(kept[at]);
      if (isOld) cells[at] = asDelete(kept[at], cells[at]);
    }
    return new Judged(
        form,
        Arrays.asList(cells),
        mayShareFlags(row) ? kind : kind + form.roles,
        currency,
        facts,
        facts != null && facts.change() != Change.NONE ? name(row, facts) : List.of(),
        order);
  }

  private boolean mayShareFlags(Row row) {
    if (besideAFlag.isEmpty()) return true;
    Standing alone = standings.getFirst();
    Standing beside = besideAFlag.getFirst();
    return alone.knows(row) && beside.knows(row) && alone.of(row) == beside.of(row);
  }

  private String asDelete(int field, String value) {
    for (Standing standing : standings) {
      if (standing.field == field) return standing.isOperation() ? "delete" : value;
    }
    return field == updateFlag ? "false" : value;
  }

  private List<String> name(Row row, Facts facts) {
    boolean swapped = facts.swapped();
    Column end = swapped ? Column.TO_BANK : Column.FROM_BANK;
    String payer = row.bare(layout.field(swapped ? Column.TO_ACCOUNT : Column.FROM_ACCOUNT));
    String payee = row.bare(layout.field(swapped ? Column.FROM_ACCOUNT : Column.TO_ACCOUNT));
    String member =
        payers
            .of(row.bare(layout.field(end)).strip(), payer)
            .map(bank -> bank.kind() == BankNames.Kind.MEMBER ? bank.name() : "")
            .orElse(layout.has(end) ? "" : holder);
    boolean payeesEntry =
        swapped
            || (facts.credit() && profile.credits() == Profile.Credits.PAYMENTS)
            || !member.equals(holder);
    NameParts parts = NameParts.of(profile.idScope(), false, payeesEntry);
    return List.of(
        member,
        (facts.negated() ? -signOf(row) : signOf(row)) < 0 ? "-" : "",
        parts.day() ? String.valueOf(facts.day()) : "",
        parts.payer() ? Ids.canonical(payer) : "",
        parts.payee() ? Ids.canonical(payee) : "",
        member.isEmpty() ? Ids.canonical(payer) : "");
  }

  private @Nullable Facts factsOf(Row row) {
    try {
      return read(meaning, row);
    } catch (Misread misread) {
      if (isDeclaredSkipped(row)) return null;
      throw misread;
    }
  }

  /** Only the bank knows who owns a row, and refuses one of its own that lacks its id. */
  private @Nullable Facts read(Meaning by, Row row) {
    return by.read(row, signOf(row), false, false);
  }

  private int signOf(Row row) {
    String amount = row.bare(layout.field(Column.AMOUNT));
    int sign = 0;
    boolean minus = false;
    for (int at = 0;
        at < amount.length() && Character.toLowerCase(amount.charAt(at)) != 'e';
        at++) {
      minus |= "-\u2212(".indexOf(amount.charAt(at)) >= 0;
      if (amount.charAt(at) >= '1' && amount.charAt(at) <= '9') sign = 1;
    }
    return minus ? -sign : sign;
  }

  private boolean isDeclaredSkipped(Row row) {
    Predicate<Column> isBlank =
        column -> layout.has(column) && row.bare(layout.field(column)).isEmpty();
    return (profile.skip().contains(Skip.INCOMPLETE)
            && Stream.of(
                    Column.FROM_BANK,
                    Column.FROM_ACCOUNT,
                    Column.TO_BANK,
                    Column.TO_ACCOUNT,
                    Column.AMOUNT)
                .anyMatch(isBlank))
        || (profile.skip().contains(Skip.PLACEHOLDERS)
            && Stream.of(Column.FROM_ACCOUNT, Column.TO_ACCOUNT)
                .anyMatch(column -> Ids.isPlaceholder(row.bare(layout.field(column)))));
  }

  private String plainSide(Row row) {
    return Direction.of(row.text(direction), meaningsOfYes[direction]) == Direction.CREDIT
        ? "credit"
        : "debit";
  }

  /** An account passes for the holder's only if its own row shows that. */
  private void requireBanks(Row row) {
    RowBanks ends = new RowBanks(layout, banks, holder);
    try {
      var _ = ends.of(row, Column.FROM_BANK);
      var _ = ends.of(row, Column.TO_BANK);
    } catch (Misread _) {
      // The bank judges this, since it knows all members.
      return;
    }
    ends.finish();
  }

  /**
   * All that a verdict depends on: marks and currencies as they are, and the kind of each other.
   */
  private List<String> clues(Row row) {
    List<String> clues = new ArrayList<>(others.length);
    boolean hasOtherCurrency = false;
    for (int field : others) {
      String value = row.text(field).strip();
      boolean mayName =
          takesNumbers.get(field)
              || (watched.get(field) && !value.isEmpty() && !Character.isDigit(value.charAt(0)));
      String name = mayName ? Currencies.canonical(value) : "";
      boolean isCurrency = Currencies.isKnown(name) || name.equals("\uFFFD");
      hasOtherCurrency |= isCurrency && field != currencyField;
      boolean telling =
          isCurrency
              || field == currencyField
              || Feed.mayDelete(layout.header().get(field), value)
              || Direction.mark(value, meaningsOfYes[field]) != null;
      clues.add(telling || value.isEmpty() ? value : "?");
    }
    if (hasOtherCurrency) {
      // Another amount's currency is this one's if the two amounts are equal.
      WrittenAmount amount = WrittenAmount.of(row.text(layout.field(Column.AMOUNT)).strip());
      for (int field : others) {
        WrittenAmount other = WrittenAmount.of(row.text(field).strip());
        boolean equal = amount != null && other != null && amount.isAsLargeAs(other);
        clues.add(
            !equal
                ? ""
                : row.text(field).chars().anyMatch(digit -> digit > '0' && digit <= '9')
                    ? "="
                    : "0");
      }
    }
    return clues;
  }

  private String verdict(List<String> values) {
    List<String> spelledOut = new ArrayList<>(values);
    for (int field : others) {
      Mark mark = Direction.mark(values.get(field), Direction.NEITHER);
      // No debit can stand beside it to show that it is a mark.
      if (mark != null
          && mark.direction() == Direction.CREDIT
          && !values.get(field).strip().equalsIgnoreCase("i")
          && !isNoSide(layout.header().get(field), values.get(field).strip())) {
        spelledOut.set(field, mark.pairs() == 0 ? "cr" : "credit");
      } else if (field != direction
          && Feed.mayDelete(layout.header().get(field), values.get(field).strip())) {
        spelledOut.set(field, "delete");
      }
    }
    Row row = new Fields(spelledOut);
    String currency = currencyOf(row, 1);
    String inAFile = currencyOf(row, ROWS_OF_A_FILE);
    if (!inAFile.equals(currency)) {
      throw new Misread(
          Doubt.CURRENCY_COLUMN, row.line(), show(inAFile) + " may be the amount's currency");
    }
    return currency;
  }

  /** Whether a field's name explains a value that would otherwise mark a credit. */
  private static boolean isNoSide(String name, String value) {
    String words = BETWEEN_WORDS.matcher(name).replaceAll(" ").strip().toLowerCase(Locale.ROOT);
    return NAMES_A_GRADE.test(words) || (value.length() <= 3 && NAMES_A_PLACE.test(words));
  }

  private String currencyOf(Row row, int copies) {
    Meaning alone = newMeaning();
    Currencies named = new Currencies();
    named.see(layout.currencyOfHeading(), 1);
    named.see(row.bare(layout.currencyField()), row.line());
    for (int copy = 0; copy < copies; copy++) {
      var _ = read(alone, row);
    }
    alone.finish(named);
    if (named.one().isEmpty()) named.see(row.bare(currencyField), row.line());
    return named.one();
  }
}
