package org.crosscut.ledger.rows;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.ledger.rows.Misread.Doubt;
import org.crosscut.ledger.rows.Profile.Says;
import org.jspecify.annotations.Nullable;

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
              + "|(?<deleted>(?:fivetran|snowflake|metadata|peerdbis|hevomarked)?deleted)"
              + "|(?<since>(?:abcdc|sdc)?deleted(?:at|on))|reversed|reverted|refunded|returned)(?:flag)?"
              + "|is(?<paid>settled|completed?|posted|booked|cleared|paid|success(?:ful)?)");
  private static final Predicate<String> NOT_YET =
      Pattern.compile("(is)?pending(flag)?|is(settled|completed?|posted|booked|cleared|paid)")
          .asMatchPredicate();
  private static final Predicate<String> OPERATION =
      Pattern.compile(
              "(cdc)?(op|operation|optype)|((source)?metadata)?changetype|metadataaction|rowkind"
                  + "|syschangeoperation|header(operation|changeoper)")
          .asMatchPredicate();

  static final String PAID =
      "completed complete settled booked posted paid sent executed succeeded success successful"
          + " cleared processed done book acsc accc";
  static final String UNPAID =
      "pending pdng declined denied failed failure rejected rjct cancelled canceled canc void"
          + " voided expired";

  private final String name;
  final int field;
  private final Column column;
  private final Medium medium;
  private final boolean flagsPending;
  private final boolean isFlag;

  /** Whether it holds the time at which a row was deleted. */
  private final boolean holdsTimes;

  private final boolean isAlone;

  /** Whether its name would also do for a statement's D and C. */
  private final boolean mayMarkSides;

  private final Set<String> declared = new HashSet<>();
  private final Map<String, Operation> changes = new HashMap<>();
  private final Map<String, Says> words = new HashMap<>();

  /**
   * @param others what the header's other such columns are
   */
  private Standing(
      String name,
      int field,
      Column column,
      Profile profile,
      Medium medium,
      Collection<Column> others) {
    this.name = name;
    this.field = field;
    this.column = column;
    this.medium = medium;
    String simple = Row.simplify(name);
    Matcher flag = FLAG.matcher(simple);
    flagsPending = NOT_YET.test(simple);
    isFlag = column != Column.OPERATION && flag.matches();

    holdsTimes = isFlag && flag.group("since") != null;
    isAlone = others.isEmpty();
    mayMarkSides =
        column == Column.OPERATION
            && !profile.columns().containsKey(column)
            && !name.startsWith("_")
            && (simple.equals("op") || simple.equals("optype"));
    if (column == Column.OPERATION) {
      learnOperations(simple);
    } else if (isFlag) {
      learnFlag(flag);
    } else {
      learn(PAID, Says.PAYMENT);
      learn(UNPAID, Says.NONE);
    }
    boolean numbersAreOperations =
        others.contains(Column.OPERATION)
            && profile.statuses().entrySet().stream()
                .anyMatch(entry -> isNumber(entry.getKey()) && isOfOperations(entry.getValue()));
    profile
        .statuses()
        .forEach((value, says) -> {
          if (isAlone || mayBeMeant(word(value), says, numbersAreOperations)) declare(value, says);
        });
    profile
        .statuses()
        .forEach((value, says) -> {
          int colon = value.indexOf(':');
          if (colon > 0 && Row.simplify(value.substring(0, colon)).equals(simple)) {
            declare(value.substring(colon + 1), says);
          }
        });
  }

  /** A value that is declared for no column in particular must not undo what another one knows. */
  private boolean mayBeMeant(String word, Says says, boolean numbersAreOperations) {
    if (column == Column.OPERATION) return !words.containsKey(word) || isOfOperations(says);
    return !(isFlag && words.containsKey(word)) && !(numbersAreOperations && isNumber(word));
  }

  private static boolean isOfOperations(Says says) {
    return says != Says.PAYMENT && says != Says.NONE;
  }

  private static boolean isNumber(String value) {
    return !value.isEmpty() && value.chars().allMatch(Character::isDigit);
  }

  private void declare(String value, Says says) {
    if (words.put(word(value), says) != says) changes.remove(word(value));
    declared.add(word(value));
  }

  /** Those of a header. Flags count beside a declared status, unless that is declared absent. */
  static List<Standing> of(Layout layout) {
    Map<Integer, Column> fields = new LinkedHashMap<>();
    for (Column column : List.of(Column.STATUS, Column.OPERATION)) {
      fieldsOf(layout, column).forEach(field -> fields.put(field, column));
    }
    List<Standing> found = new ArrayList<>();
    fields.forEach((field, column) -> {
      List<Column> others = new ArrayList<>(fields.values());
      others.remove(column);
      found.add(
          new Standing(
              layout.header().get(field),
              field,
              column,
              layout.profile(),
              layout.medium(),
              others));
    });
    return found;
  }

  static IntStream fieldsOf(Layout layout, Column column) {
    Profile profile = layout.profile();
    boolean isStatus = column == Column.STATUS;
    boolean declared = profile.columns().containsKey(column);
    int[] byName =
        layout.unusedNamed(name ->
            (!declared && (isStatus ? STATUS : OPERATION).test(name))
                || (isStatus && !profile.rulesOut(column) && FLAG.matcher(name).matches()));
    return IntStream.concat(IntStream.of(layout.field(column)), IntStream.of(byName))
        .filter(field -> field != Layout.ABSENT);
  }

  private void learnOperations(String simpleName) {
    learn("insert inserted create created +i", Says.PAYMENT);
    learn("read snapshot refresh", Says.PAYMENT, Operation.STATE);
    learn("update updated update_postimage +u", Says.UPDATE);
    learn("upsert", Says.UPDATE, Operation.STATE);
    learn("delete deleted -d", Says.DELETE);
    learn("update_preimage beforeimage -u", Says.IGNORE);
    if (name.equalsIgnoreCase("__$operation")) {
      learn("1", Says.DELETE);
      learn("2", Says.PAYMENT);
      learn("3", Says.IGNORE);
      learn("4", Says.UPDATE);
    }
    // Under "operation", a statement's D and C are debits and credits.
    if (!simpleName.equals("operation")) {
      learn("c i", Says.PAYMENT);
      learn("r", Says.PAYMENT, Operation.STATE);
      learn("u", Says.UPDATE);
      learn("d", Says.DELETE);
    }
  }

  private void learn(String values, Says says, Operation change) {
    learn(values, says);
    Stream.of(values.split(" ")).forEach(value -> changes.put(value, change));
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

  /** Whether any of its values means that a row is no payment. */
  boolean maySayNone() {
    return words.containsValue(Says.NONE);
  }

  boolean knows(Row row) {
    return said(row) != null;
  }

  private @Nullable Says said(Row row) {
    String value = row.bare(field).strip();
    String word = word(value);
    // No change stream writes its creates so.
    if (mayMarkSides && value.equals("C") && !declared.contains(word)) return null;
    Says says = words.get(word);
    if (says != null || !holdsTimes) return says;
    return DeletionTimes.said(word);
  }

  boolean isOperation() {
    return column == Column.OPERATION;
  }

  boolean isFlag() {
    return isFlag;
  }

  Operation operationOf(Row row) {
    Operation plain =
        switch (of(row)) {
          case PAYMENT -> isOperation() ? Operation.INSERT : Operation.STATE;
          case UPDATE -> Operation.UPDATE;
          case DELETE -> Operation.DELETE;
          case IGNORE -> Operation.IGNORE;
          case NONE -> Operation.STATE;
        };
    return changes.getOrDefault(word(row.bare(field)), plain);
  }

  /**
   * What to declare this row's value under. "true", "1" and "" mean something else in each column.
   */
  String keyOf(Row row) {
    String value = row.bare(field).strip();
    boolean isCode = value.length() == 1 || isNumber(value);
    return isFlag || value.isEmpty() || (isCode && !isAlone) ? name + ":" + value : value;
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
    Says says = said(row);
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
