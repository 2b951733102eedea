package org.crosscut.ledger.rows;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
  private static final int MOST_ENTRIES = 50;

  private final ObjectNode json;
  private final Profile profile;

  public Draft(Profile declared) {
    profile = declared;
    json = declared.toTree();
  }

  /** Takes in a text's header, and returns what takes in its rows. */
  public Consumer<Row> begin(Layout layout) {
    askForColumn(layout, Column.TRANSACTION_ID, Meaning.MAY_BE_AN_ID);
    askForColumn(layout, Column.BOOKING_DATE, LIKE_A_DATE);
    List<Standing> standings = Standing.of(layout);
    Times times = new Times(profile.dateFormat());
    return row -> {
      standings.stream()
          .filter(standing -> !standing.knows(row))
          .forEach(standing -> ask("statuses", standing.keyOf(row), standing.choices()));
      String date = row.bare(layout.field(Column.BOOKING_DATE)).strip();
      if (!date.isEmpty() && !json.has("date_format") && times.read(date) == null) {
        json.put("date_format", "? a pattern such as dd/MM/yyyy, for " + date);
      }
      askAboutSigns(layout, row);
      askAboutIban(layout, row, Column.FROM_BANK, Column.FROM_ACCOUNT);
      askAboutIban(layout, row, Column.TO_BANK, Column.TO_ACCOUNT);
    };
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
    if (!marked && !json.has("minus")) {
      String amount = row.bare(layout.field(Column.AMOUNT));
      if (Stream.of("-", "−", "(").anyMatch(amount::contains)) {
        json.put("minus", "? reversal, out or debit");
      }
    }
  }

  private void askAboutIban(Layout layout, Row row, Column bank, Column account) {
    if (!layout.has(Column.FROM_BANK)
        && !layout.has(Column.TO_BANK)
        && !profile.rulesOut(bank)
        && profile.ibanBanks().isEmpty()) {
      String iban = Ibans.withoutCheckDigits(row.bare(layout.field(account)));
      if (iban != null) {
        ask("iban_banks", Ibans.bankOf(iban), "a member, or leave this out for a non-member");
      }
    }
  }

  private void ask(String field, String key, String choices) {
    ObjectNode entries = json.withObjectProperty(field);
    if (entries.size() < MOST_ENTRIES) {
      entries.put(key, "? " + choices);
    }
  }

  public String toJson() {
    return json.toPrettyString();
  }
}
