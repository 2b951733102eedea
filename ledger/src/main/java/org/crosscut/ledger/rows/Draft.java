package org.crosscut.ledger.rows;

import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.ledger.rows.Profile.Skip;
import tools.jackson.databind.node.ObjectNode;

/**
 * Drafts a source's {@link Profile} from its rows: what is declared already, and a question for
 * each thing that is still open. A question is a value that begins with "?", and no profile is
 * taken while it has one. So the draft guesses nothing.
 */
public final class Draft {
  private static final Predicate<String> LIKE_A_DATE =
      Pattern.compile("date|datum|fecha|booked|posted|time|tag$|day$").asPredicate();

  /** A column with more values than this is no status. */
  private static final int MOST_STATUSES = 500;

  private final ObjectNode json;
  private final Profile profile;
  private final Set<Skip> gaps = EnumSet.noneOf(Skip.class);
  private final List<String> members;
  private final BankNames banks;

  /**
   * @param members none if they are not known, and then any name of a bank goes
   */
  public Draft(Profile declared, List<String> members) {
    profile = declared;
    this.members = members;
    banks = new BankNames(declared, members, Medium.FILE);
    json = declared.toTree();
  }

  /** Takes in a text's header, and returns what takes in its rows. */
  public Consumer<Row> begin(Layout layout) {
    askForColumn(layout, Column.TRANSACTION_ID, Meaning.MAY_BE_AN_ID);
    askForColumn(layout, Column.BOOKING_DATE, LIKE_A_DATE);
    if (!layout.lackOfKey().isEmpty()) json.put("row_key", "? the table's primary key");
    int[] dates =
        layout.has(Column.BOOKING_DATE) || profile.rulesOut(Column.BOOKING_DATE)
            ? new int[] {layout.field(Column.BOOKING_DATE)}
            : layout.unusedNamed(LIKE_A_DATE);
    List<Standing> standings = Standing.of(layout);
    Times times = new Times(profile.dateFormat());
    return row -> {
      standings.stream()
          .filter(standing -> !standing.knows(row))
          .forEach(standing -> askAbout(standing, row));
      for (int field : dates) {
        String date = row.bare(field).strip();
        if (!date.isEmpty() && !json.has("date_format") && times.read(date) == null) {
          json.put(
              "date_format",
              "? a pattern such as dd/MM/yyyy, for "
                  + date
                  + (layout.has(Column.BOOKING_DATE)
                      ? ""
                      : ", or leave this out if that is not the booking date"));
        }
      }
      askAboutSigns(layout, row);
      askAboutBank(layout, row, Column.FROM_BANK, Column.FROM_ACCOUNT);
      askAboutBank(layout, row, Column.TO_BANK, Column.TO_ACCOUNT);
      askAboutGaps(layout, row);
    };
  }

  private void askAbout(Standing standing, Row row) {
    ask("statuses", standing.keyOf(row), standing.choices());
    if (json.path("statuses").size() > MOST_STATUSES + profile.statuses().size()) {
      throw standing.hasTooManyValues(row);
    }
  }

  private void askAboutGaps(Layout layout, Row row) {
    for (Column column : List.of(Column.FROM_ACCOUNT, Column.TO_ACCOUNT, Column.AMOUNT)) {
      String text = row.bare(layout.field(column)).strip();
      Skip kind = text.isEmpty() ? Skip.INCOMPLETE : Skip.PLACEHOLDERS;
      if ((text.isEmpty() || (!profile.literalIds() && Ids.isPlaceholder(text)))
          && !profile.skip().contains(kind)
          && gaps.add(kind)) {
        gaps.addAll(profile.skip());
        json.put(
            "skip",
            "? the list %s, to leave out rows that lack an account or amount"
                .formatted(gaps.toString().toLowerCase(Locale.ROOT)));
      }
    }
  }

  public boolean hasDecimal() {
    return json.has("decimal");
  }

  public void askForDecimal() {
    json.put("decimal", "? point or comma");
  }

  private void askForColumn(Layout layout, Column column, Predicate<String> likely) {
    List<String> names =
        IntStream.of(layout.unusedNamed(likely)).mapToObj(layout.header()::get).toList();
    if (!layout.has(column) && !profile.rulesOut(column) && !names.isEmpty()) {
      ask("columns", column.toString(), String.join(", ", names) + ", or empty for none");
    }
  }

  private void askAboutSigns(Layout layout, Row row) {
    boolean marked = layout.has(Column.DIRECTION);
    if (marked && profile.credits() == null && !profile.actsOnCredits()) {
      json.put("credits", "? incoming, signed, negative, reversals or payments");
    }
    if (!marked && !json.has("minus") && layout.profile().minus() == null) {
      String amount = row.bare(layout.field(Column.AMOUNT));
      if (Stream.of("-", "−", "(").anyMatch(amount::contains)) {
        json.put("minus", "? reversal, out or debit");
      }
    }
  }

  private void askAboutBank(Layout layout, Row row, Column end, Column account) {
    String name = row.bare(layout.field(end)).strip();
    String id = Ids.unguarded(row.bare(layout.field(account)));
    Optional<BankNames.Bank> bank = banks.of(name, id);
    if (id.isBlank()
        || profile.rulesOut(end)
        || bank.filter(known ->
                known.kind() == BankNames.Kind.MEMBER || known.name().equals(BankNames.OUTSIDER))
            .isPresent()) {
      return;
    }
    String iban = banks.isMissing(name) ? Ibans.withoutCheckDigits(id) : null;
    if (iban != null) {
      askWhose("iban_banks", Ibans.bankOf(iban));
    } else if (bank.isEmpty()
        ? layout.has(end) && !profile.bankNames().containsKey(name)
        : !members.isEmpty()) {
      askWhose("bank_names", name);
    }
  }

  /** Each bank is asked about, so none becomes a non-member unless an answer says so. */
  private void askWhose(String field, String key) {
    ask(field, key, "a member, or " + BankNames.OUTSIDER);
    json.put("outsiders", true);
  }

  private void ask(String field, String key, String choices) {
    json.withObjectProperty(field).put(key, "? " + choices);
  }

  public String toJson() {
    return json.toPrettyString();
  }
}
