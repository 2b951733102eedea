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
   */
  public record Form(List<String> names, List<String> roles) {}

  /**
   * @param values one for each field of the form
   * @param kind rows of one kind may share a batch, with empty cells for each other's fields. A
   *     delete that has only its key is of the kind "", which goes with any.
   * @param currency the one that the row names anywhere, or ""
   * @param facts null if the bank will leave it out or refuse it
   * @param sequencedBy the column in which a change has its sequence, or "". A batch has only one.
   */
  public record Judged(
      Form form,
      List<String> values,
      String kind,
      String currency,
      @Nullable Facts facts,
      @Nullable Change change,
      String sequencedBy) {
    public String valueOf(String role) {
      int at = form.roles.indexOf(role);
      return at < 0 ? "" : values.get(at);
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

  private final Meaning meaning;
  private final int[] kept;
  private final int[] others;
  private final Form form;

  private final String kind;

  /** A declared value may mean something else once its column has a flag beside it. */
  private final List<Standing> standings;

  private final List<Standing> besideAFlag;

  private final int direction;

  private final Direction[] meaningsOfYes;
  private final int currencyField;

  /** The fields whose values may name the currency, and those in which a number may. */
  private final BitSet watched = new BitSet();

  private final BitSet takesNumbers = new BitSet();

  /** The currency of rows that have passed, by their {@link #clues}. A verdict is slow. */
  private final Map<List<String>, String> verdicts = new HashMap<>();

  /**
   * @param holder the bank whose rows they are
   * @param allCorrect whether the sender has said that every row corrects
   * @throws Misread if no row of that layout can be read
   */
  public LoneRows(Layout layout, String holder, boolean allCorrect) {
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

    meaning = newMeaning();
    List<String> names = layout.header();
    kept =
        IntStream.range(0, names.size())
            .filter(layout::uses)
            .filter(field -> field != layout.field(Column.CURRENCY))
            .toArray();
    direction = layout.field(Column.DIRECTION);
    others =
        IntStream.range(0, names.size())
            .filter(field -> field == direction || Arrays.binarySearch(kept, field) < 0)
            .toArray();
    form = formOf(kept);
    standings = Standing.of(layout);
    Layout flagged = standings.size() == 1 ? widen(layout, "is_voided_flag") : null;
    besideAFlag =
        flagged == null
            ? List.of()
            : Standing.of(flagged).stream().filter(each -> each.field < names.size()).toList();
    kind =
        IntStream.of(kept)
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

  private Form formOf(int[] fields) {
    return new Form(
        IntStream.of(fields).mapToObj(layout.header()::get).toList(),
        IntStream.of(fields).mapToObj(this::roleOf).toList());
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
        .orElseGet(() -> {
          String name = layout.header().get(field);
          return ":" + (isOfChange(field) ? Row.simplify(name) : name);
        });
  }

  private boolean isOfChange(int field) {
    ChangeColumns changes = layout.changes();
    return changes != null && (changes.uses(field) || field == layout.field(Column.VERSION));
  }

  private void probe(CurrencyWatch watch) {
    watched.set(watch.field);
    var _ =
        watch.see(new Fields(Collections.nCopies(layout.header().size(), NUMBER_OF_THE_EURO)), 1);
    watch.finish();
    takesNumbers.set(watch.field, watch.namesCurrencies());
  }

  private Meaning newMeaning() {
    Meaning fresh = new Meaning(layout, banks, holder);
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
    Change change = meaning.changeOf(row);
    Facts facts = change != null && change.isIgnored() ? null : factsOf(row, change);
    if (change != null && change.operation() == Operation.DELETE && facts == null) {
      return bare(values, change);
    }
    String currency = "";
    boolean counts = change == null || !(change.isTombstone() || change.isIgnored());
    if (facts != null && counts) {
      if (verdicts.size() == MOST_VERDICTS) verdicts.clear();
      currency = verdicts.computeIfAbsent(clues(row), _ -> verdict(values));
    }
    if (!profile.ibanBanks().isEmpty() && counts) requireBanks(row);
    String[] cells = new String[kept.length];
    for (int at = 0; at < cells.length; at++) {
      cells[at] = kept[at] == direction ? plainSide(row) : values.get(kept[at]);
    }
    return new Judged(
        form,
        Arrays.asList(cells),
        mayShareFlags(row) ? kind : kind + form.roles,
        currency,
        facts,
        change,
        sequencedBy());
  }

  private String sequencedBy() {
    ChangeColumns changes = layout.changes();
    return changes == null ? "" : Row.simplify(changes.sequenceName());
  }

  /** A delete that says no more than its key and its sequence. */
  private Judged bare(List<String> values, Change change) {
    int flag = layout.header().indexOf(ChangeColumns.TOMBSTONE);
    int[] fields = IntStream.of(kept).filter(field -> isOfChange(field) && field != flag).toArray();
    Form own = formOf(fields);
    return new Judged(
        new Form(
            with(own.names, ChangeColumns.TOMBSTONE), with(own.roles, ChangeColumns.TOMBSTONE)),
        with(IntStream.of(fields).mapToObj(values::get).toList(), "true"),
        "",
        "",
        null,
        change,
        sequencedBy());
  }

  private static List<String> with(List<String> some, String last) {
    return Stream.concat(some.stream(), Stream.of(last)).toList();
  }

  private boolean mayShareFlags(Row row) {
    if (besideAFlag.isEmpty()) return true;
    Standing alone = standings.getFirst();
    Standing beside = besideAFlag.getFirst();
    return alone.knows(row) && beside.knows(row) && alone.of(row) == beside.of(row);
  }

  private @Nullable Facts factsOf(Row row, @Nullable Change change) {
    boolean isTombstone = change != null && change.isTombstone();
    try {
      return isTombstone && !meaning.isWhole(row) ? null : read(meaning, row, change);
    } catch (Misread misread) {
      if (isTombstone || isDeclaredSkipped(row)) return null;
      throw misread;
    }
  }

  /** Only the bank knows who owns a row, and refuses one of its own that lacks its id. */
  private @Nullable Facts read(Meaning by, Row row, @Nullable Change change) {
    return by.read(row, change, signOf(row), false, false);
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
              || StatusWatch.mayBeUnpaid(value)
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
      var _ = read(alone, row, alone.changeOf(row));
    }
    alone.finish(named);
    if (named.one().isEmpty()) named.see(row.bare(currencyField), row.line());
    return named.one();
  }
}
