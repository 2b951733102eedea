package org.crosscut.ledger.rows;

import static org.crosscut.ledger.rows.Misread.show;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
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
  /** Here C is a grade and IN is India. In a file, the other rows show that. */
  private static final Predicate<String> NAMES_NO_SIDE =
      Pattern.compile(
              "country|ctry|cntry|land|pays|nation|state|region|province|jurisdiction|residen|lang"
                  + "|locale|grade|rating|risk|score|class|tier|segment|priority|initial|channel")
          .asPredicate();

  private static final Predicate<String> NAMES_ITS_CURRENCY =
      Pattern.compile(
              "(txn?|trx|trans|transaction|payment|pmt|amount|amt)?(currency|ccy|crncy)"
                  + "(code|cd|iso|num|number|no|nr|id|key)*")
          .asMatchPredicate();

  private static final String NUMBER_OF_THE_EURO = "978";
  private static final int MOST_VERDICTS = 256;

  /** More than it takes for a column of one word, such as TRY, to name a currency. */
  private static final int ROWS_OF_A_FILE = 8;

  /**
   * @param values one for each name of the {@link #header}
   * @param currency the one that the row names anywhere, or ""
   * @param facts null if the bank will leave it out or refuse it
   */
  public record Judged(List<String> values, String currency, @Nullable Facts facts) {}

  private record Fields(List<String> values) implements Row {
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
  private final List<String> header;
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
            .filter(field -> layout.uses(field) && field != layout.field(Column.CURRENCY))
            .toArray();
    direction = layout.field(Column.DIRECTION);
    others =
        IntStream.range(0, names.size())
            .filter(field -> field == direction || Arrays.binarySearch(kept, field) < 0)
            .toArray();
    header = IntStream.of(kept).mapToObj(names::get).toList();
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
    return header;
  }

  /**
   * @return null for the image from before an update, which is no news
   * @throws Misread if the row cannot be saved. The bank may still refuse one that passes.
   */
  public @Nullable Judged judge(List<String> values) {
    Row row = new Fields(values);
    Facts facts = factsOf(row);
    if (facts != null && facts.change() == Change.OLD_IMAGE) return null;
    String currency = "";
    if (facts != null) {
      if (verdicts.size() == MOST_VERDICTS) verdicts.clear();
      currency = verdicts.computeIfAbsent(clues(row), _ -> verdict(values));
    }
    if (!profile.ibanBanks().isEmpty()) requireBanks(row);
    String[] cells = new String[kept.length];
    for (int at = 0; at < cells.length; at++) {
      cells[at] = kept[at] == direction ? plainSide(row) : values.get(kept[at]);
    }
    return new Judged(Arrays.asList(cells), currency, facts);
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
    String amount = row.bare(layout.field(Column.AMOUNT));
    int sign = 0;
    boolean minus = false;
    for (int at = 0;
        at < amount.length() && Character.toLowerCase(amount.charAt(at)) != 'e';
        at++) {
      minus |= "-\u2212(".indexOf(amount.charAt(at)) >= 0;
      if (amount.charAt(at) >= '1' && amount.charAt(at) <= '9') sign = 1;
    }
    return by.read(row, minus ? -sign : sign, false, false);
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
          && !NAMES_NO_SIDE.test(Row.simplify(layout.header().get(field)))) {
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
