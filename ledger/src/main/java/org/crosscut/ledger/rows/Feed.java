package org.crosscut.ledger.rows;

import static org.crosscut.ledger.rows.Misread.show;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.crosscut.ledger.rows.Misread.Doubt;

/**
 * Reads the operations of one text's rows, and notices a column of them that nobody has declared.
 */
final class Feed {
  static final String UPDATE_FLAG = "metadataisupdate";

  private static final Set<String> DELETES =
      Set.of("delete", "deleted", "remove", "removed", "del", "dl");
  private static final Set<String> OTHER_OPERATIONS =
      Set.of(
          ("insert inserted ins i update updated upd u upsert modify modified create created c"
                  + " read r snapshot refresh load add added new b pt up ub")
              .split(" "));
  private static final Predicate<String> NAMES_A_CHANGE =
      Pattern.compile("^op|op$|oper|change|cdc|dml|(?<!trans)action|event").asPredicate();

  private final Layout layout;
  private final Medium medium;
  private final List<Standing> standings;

  private final int[] updateFlags;
  private final List<Suspect> suspects = new ArrayList<>();

  /** A column that nobody has explained, as long as all its values may be operations. */
  private final class Suspect {
    private final int field;
    private boolean plain;
    private long firstDelete;

    Suspect(int field) {
      this.field = field;
    }

    boolean see(Row row) {
      String word = row.bare(field).strip().toLowerCase(Locale.ROOT);
      boolean deletes = word.equals("d") || DELETES.contains(word);
      if (deletes && firstDelete == 0) firstDelete = row.line();
      // D and C are a debit and a credit, and D and I domestic and international.
      plain |= word.length() > 1 || word.equals("u");
      if (word.equals("i") && !plain) plain = NAMES_A_CHANGE.test(Row.simplify(nameOf(field)));
      return deletes || word.isEmpty() || OTHER_OPERATIONS.contains(word);
    }
  }

  Feed(Layout layout, List<Standing> standings) {
    this.layout = layout;
    this.standings = standings;
    medium = layout.medium();

    updateFlags = layout.unusedNamed(UPDATE_FLAG::equals);
    if (standings.stream().noneMatch(Standing::isOperation)
        && !layout.profile().rulesOut(Column.OPERATION)) {
      for (int field :
          layout.unusedNamed(
              name -> !CreditWatch.NAMES_A_TEXT.test(name) || NAMES_A_CHANGE.test(name))) {
        if (standings.stream().noneMatch(standing -> standing.field == field)) {
          suspects.add(new Suspect(field));
        }
      }
    }
  }

  /** Whether a value may say that its row is deleted, where no other rows can tell. */
  static boolean mayDelete(String name, String value) {
    return value.equalsIgnoreCase("d")
        ? NAMES_A_CHANGE.test(Row.simplify(name))
        : DELETES.contains(value.toLowerCase(Locale.ROOT));
  }

  /** Takes in each row. */
  void see(Row row) {
    if (!suspects.isEmpty()) suspects.removeIf(suspect -> !suspect.see(row));
  }

  /** A delete's other cells are never read, since many streams leave them empty. */
  Operation operationOf(Row row) {
    Operation operation = Operation.STATE;
    for (Standing standing : standings) {
      Operation said = standing.knows(row) ? standing.operationOf(row) : Operation.STATE;
      if (said.compareTo(operation) > 0) operation = said;
    }
    // Snowflake writes an update as a delete and an insert, and flags both.
    for (int field : updateFlags) {
      if (Direction.YES.contains(row.bare(field).strip().toLowerCase(Locale.ROOT))) {
        if (operation == Operation.INSERT) return Operation.UPDATE;
        if (operation == Operation.DELETE) return Operation.IGNORE;
      }
    }
    return operation;
  }

  /** After the last row. */
  void finish() {
    for (Suspect suspect : suspects) {
      if (suspect.firstDelete > 0 && suspect.plain) {
        throw new Misread(
            Doubt.SHAPE,
            suspect.firstDelete,
            "column %s may say that this row is deleted. If it holds a change stream's operations, add %s. If not, add %s"
                .formatted(
                    show(nameOf(suspect.field)),
                    medium.declare("columns", Column.OPERATION, nameOf(suspect.field)),
                    medium.declare("columns", Column.OPERATION, "")));
      }
    }
  }

  private String nameOf(int field) {
    return layout.header().get(field);
  }
}
