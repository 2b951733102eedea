package org.crosscut.ledger.rows;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.crosscut.ledger.rows.Misread.Doubt;
import org.crosscut.ledger.rows.Profile.Says;

/**
 * One column that says whether rows are payments: a status, a flag or a change stream's operation.
 * Only words that can mean nothing else are known. "Reversed" is not among them, since it is said
 * both of a payment that was taken back and of the row that takes it back.
 */
final class Standing {
  private static final Predicate<String> STATUS =
      Pattern.compile(
              "(payment|pmt|transaction|transfer|txn?|trx|booking|entry|settlement)?(status|state|sts)(code)?")
          .asMatchPredicate();
  private static final Pattern FLAG =
      Pattern.compile(
          "(?:is)?(?:(?<none>pending|cancell?ed|failed|declined|rejected|void(?:ed)?)"
              + "|(?<deleted>(?:fivetran)?deleted)|reversed|reverted|refunded|returned)(?:flag)?"
              + "|is(?<paid>settled|completed?|posted|booked|cleared|paid|success(?:ful)?)");
  private static final Predicate<String> NOT_YET =
      Pattern.compile("(is)?pending(flag)?|is(settled|completed?|posted|booked|cleared|paid)")
          .asMatchPredicate();
  private static final Predicate<String> OPERATION =
      Pattern.compile("(cdc)?(op|operation|optype)|changetype|metadataaction|rowkind")
          .asMatchPredicate();

  private static final String PAID =
      "completed complete settled booked posted paid sent executed succeeded success successful"
          + " cleared processed done book acsc accc";
  private static final String UNPAID =
      "pending pdng declined denied failed failure rejected rjct cancelled canceled canc void"
          + " voided expired";

  private final String name;
  final int field;
  private final Column column;
  private final Medium medium;
  private final boolean flagsPending;
  private final Map<String, Says> words = new HashMap<>();

  private Standing(String name, int field, Column column, Profile profile, Medium medium) {
    this.name = name;
    this.field = field;
    this.column = column;
    this.medium = medium;
    String simple = Row.simplify(name);
    Matcher flag = FLAG.matcher(simple);
    flagsPending = NOT_YET.test(simple);
    if (column == Column.OPERATION) {
      learnOperations(simple);
    } else if (flag.matches()) {
      learnFlag(flag);
    } else {
      learn(PAID, Says.PAYMENT);
      learn(UNPAID, Says.NONE);
    }
    profile.statuses().forEach((value, says) -> words.put(word(value), says));
    profile
        .statuses()
        .forEach((value, says) -> {
          int colon = value.indexOf(':');
          if (colon > 0 && Row.simplify(value.substring(0, colon)).equals(simple)) {
            words.put(word(value.substring(colon + 1)), says);
          }
        });
  }

  /** Those of a header. Flags count beside a declared status, unless that is declared absent. */
  static List<Standing> of(Layout layout) {
    Profile profile = layout.profile();
    List<Standing> found = new ArrayList<>();
    for (Column column : List.of(Column.STATUS, Column.OPERATION)) {
      boolean isStatus = column == Column.STATUS;
      boolean declared = profile.columns().containsKey(column);
      int[] byName =
          layout.unusedNamed(name ->
              (!declared && (isStatus ? STATUS : OPERATION).test(name))
                  || (isStatus && !profile.rulesOut(column) && FLAG.matcher(name).matches()));
      IntStream.concat(IntStream.of(layout.field(column)), IntStream.of(byName))
          .filter(field -> field != Layout.ABSENT)
          .forEach(field ->
              found.add(
                  new Standing(
                      layout.header().get(field), field, column, profile, layout.medium())));
    }
    return found;
  }

  private void learnOperations(String simpleName) {
    learn("insert create read snapshot +i", Says.PAYMENT);
    learn("update upsert update_postimage +u", Says.UPDATE);
    learn("delete -d", Says.DELETE);
    learn("update_preimage -u", Says.IGNORE);
    // Under "operation", a statement's D and C are debits and credits.
    if (!simpleName.equals("operation")) {
      learn("c r i", Says.PAYMENT);
      learn("u", Says.UPDATE);
      learn("d", Says.DELETE);
    }
  }

  private void learnFlag(Matcher flag) {
    boolean paid = flag.group("paid") != null;
    Direction.NO.forEach(no -> words.put(no, paid ? Says.NONE : Says.PAYMENT));
    if (paid) {
      Direction.YES.forEach(yes -> words.put(yes, Says.PAYMENT));
      return;
    }
    words.put("", Says.PAYMENT);
    if (flag.group("none") != null || flag.group("deleted") != null) {
      Says says = flag.group("none") != null ? Says.NONE : Says.DELETE;
      Direction.YES.forEach(yes -> words.put(yes, says));
    }
  }

  private void learn(String values, Says says) {
    for (String value : values.split(" ")) {
      words.put(value, says);
    }
  }

  private static String word(String value) {
    return value.strip().toLowerCase(Locale.ROOT);
  }

  boolean mayBeEmpty() {
    return words.get("") == Says.PAYMENT;
  }

  /** Of a row that it calls no payment: whether that only means not yet. */
  boolean saysPending(Row row) {
    String value = word(row.bare(field));
    return flagsPending || value.equals("pending") || value.equals("pdng");
  }

  boolean knows(Row row) {
    return words.containsKey(word(row.bare(field)));
  }

  /** What to declare this row's value under. "true" and "" mean something else in each column. */
  String keyOf(Row row) {
    String value = row.bare(field).strip();
    return FLAG.matcher(Row.simplify(name)).matches() || value.isEmpty()
        ? name + ":" + value
        : value;
  }

  Misread hasTooManyValues(Row row) {
    return new Misread(
        Doubt.SHAPE,
        row.line(),
        "column %s has too many values to ask about. If it does not say whether a row is a payment, add %s"
            .formatted(Misread.show(name), medium.declare("columns", column, "")));
  }

  String choices() {
    return column == Column.OPERATION ? "payment, update, delete or ignore" : "payment or none";
  }

  Says of(Row row) {
    String value = row.bare(field);
    Says says = words.get(word(value));
    if (says == null) {
      String key = keyOf(row);
      throw new Misread(
          Doubt.SHAPE,
          row.line(),
          ("column %s has %s, which does not plainly say whether the row is a payment. If it is one,"
                  + " add %s; if no money moved, %s.%s If the column says nothing of that, add %s")
              .formatted(
                  Misread.show(name),
                  Misread.show(value),
                  medium.declare("statuses", key, "payment"),
                  medium.declare("statuses", key, "none"),
                  column == Column.OPERATION ? " It may also be update, delete or ignore." : "",
                  medium.declare("columns", column, "")));
    }
    return says;
  }
}
