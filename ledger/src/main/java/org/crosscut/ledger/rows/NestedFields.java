package org.crosscut.ledger.rows;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.crosscut.ledger.rows.Profile.Says;
import org.jspecify.annotations.Nullable;

/**
 * Says which undeclared nested fields of a record would be read, if they stood beside the fields of
 * its layout. None is: {@code transaction.id} is a payment's in one topic, and a commit's in
 * another.
 */
public final class NestedFields {
  private static final Predicate<String> NAMES_ANOTHER_THING =
      Pattern.compile(
              "before|old|prev(ious)?|orig(inal)?|parent|related|schema|fx|fees?|tax|charges?"
                  + "|.*(merchant|customer|client|user|payer|payee|debtor|creditor|sender|receiver"
                  + "|recipient|beneficiary|party|card|address|device|terminal|balance)")
          .asMatchPredicate();
  private static final Predicate<String> NAMES_THE_PAYMENT =
      Pattern.compile("payment|pmt|transaction|transfer|txn?|trx").asMatchPredicate();
  private static final int MOST_REMEMBERED = 1024;

  /**
   * @param mayBeOwn false if the field is plainly of something else, or its value changes nothing
   */
  public record Likeness(Column column, boolean mayBeOwn) {}

  /**
   * @param matters whether a value would change what is saved
   */
  private record Suspect(Likeness likeness, Predicate<String> matters) {}

  private final Layout layout;
  private final Map<String, Optional<Suspect>> suspects = new HashMap<>();

  /** The path of the object that has the amount and both accounts, with its last dot. */
  private final String home;

  public NestedFields(Layout layout) {
    this.layout = layout;
    String common = holderOf(nameOf(Column.AMOUNT));
    while (!nameOf(Column.FROM_ACCOUNT).startsWith(common)
        || !nameOf(Column.TO_ACCOUNT).startsWith(common)) {
      common = holderOf(common.substring(0, common.length() - 1));
    }
    home = common;
  }

  private String nameOf(Column column) {
    return layout.isWhole() ? layout.header().get(layout.field(column)) : "";
  }

  private static String holderOf(String path) {
    return path.substring(0, path.lastIndexOf('.') + 1);
  }

  /**
   * @param currency the one that the record's other fields name, or ""
   * @return null if the field has no known name, is empty, or repeats the currency
   */
  public @Nullable Likeness of(String path, String value, String currency) {
    if (suspects.size() == MOST_REMEMBERED) suspects.clear();
    Suspect suspect = suspects.computeIfAbsent(path, this::suspect).orElse(null);
    if (suspect == null || value.isBlank()) return null;
    if (!suspect.matters.test(value)) return new Likeness(suspect.likeness.column, false);
    if (suspect.likeness.column != Column.CURRENCY || currency.isEmpty()) return suspect.likeness;
    return currency.equals(Currencies.canonical(value.strip()))
        ? null
        : new Likeness(Column.CURRENCY, false);
  }

  /** A field goes by its holder's name and its own, or by its own alone. */
  private Optional<Suspect> suspect(String path) {
    List<String> parts = List.of(path.split("\\.", -1));
    List<String> holders = parts.subList(0, parts.size() - 1).stream().map(Row::simplify).toList();
    boolean mayBeOwn =
        Stream.of(
                holderOf(path.startsWith(home) ? path.substring(home.length()) : path).split("\\."))
            .map(Row::simplify)
            .noneMatch(NAMES_ANOTHER_THING);
    boolean ofPayment = holderOf(path).equals(home) || NAMES_THE_PAYMENT.test(holders.getLast());
    for (String name : List.of(holders.getLast() + "." + parts.getLast(), parts.getLast())) {
      Layout wider = LoneRows.widen(layout, name);
      Column column = wider == null ? null : columnOfLast(wider, name);
      if (wider == null || column == null) continue;
      boolean isNamed = ofPayment || name.contains(".");
      boolean isOnly = layout.fieldsOf(column).findAny().isEmpty();
      Likeness asOnly = new Likeness(column, mayBeOwn && isOnly);
      return Optional.of(
          switch (column) {
            case STATUS, OPERATION ->
                new Suspect(
                    new Likeness(column, mayBeOwn && (isOnly || ofPayment)),
                    mayUndo(wider, isNamed));
            case DIRECTION ->
                new Suspect(
                    asOnly,
                    value -> Direction.of(value, Direction.flaggedBy(name)) == Direction.CREDIT);
            case CURRENCY -> new Suspect(new Likeness(column, mayBeOwn), _ -> true);
            case VERSION -> new Suspect(asOnly, _ -> isNamed);
            // Outside the object that has the transfer, these are the envelope's.
            default ->
                new Suspect(
                    new Likeness(column, asOnly.mayBeOwn && path.startsWith(home)), _ -> true);
          });
    }
    boolean mayBeItsId =
        ofPayment
            && !layout.has(Column.TRANSACTION_ID)
            && !layout.profile().rulesOut(Column.TRANSACTION_ID)
            && Meaning.MAY_BE_AN_ID.test(Row.simplify(parts.getLast()));
    return Optional.of(new Suspect(new Likeness(Column.TRANSACTION_ID, false), _ -> true))
        .filter(_ -> mayBeItsId);
  }

  private @Nullable Column columnOfLast(Layout wider, String name) {
    int last = layout.header().size();
    if (!layout.profile().columns().containsKey(Column.CURRENCY)
        && LoneRows.NAMES_ITS_CURRENCY.test(Row.simplify(name))) {
      return Column.CURRENCY;
    }
    return Stream.of(Column.values())
        .filter(column -> wider.fieldsOf(column).anyMatch(field -> field == last))
        .filter(column -> column != Column.CURRENCY || wider.currencyField() == last)
        .findFirst()
        .orElse(null);
  }

  /** Anything may have a status, so an unknown word counts only under a payment's name. */
  private static Predicate<String> mayUndo(Layout wider, boolean isNamed) {
    int fields = wider.header().size();
    Standing standing =
        Standing.of(wider).stream()
            .filter(each -> each.field == fields - 1)
            .findFirst()
            .orElseThrow();
    return value -> {
      Row row = new LoneRows.Fields(Collections.nCopies(fields, value));
      return standing.knows(row) ? standing.of(row) != Says.PAYMENT : isNamed;
    };
  }
}
