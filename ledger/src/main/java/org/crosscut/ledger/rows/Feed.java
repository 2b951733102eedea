package org.crosscut.ledger.rows;

import static org.crosscut.ledger.rows.Misread.show;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.crosscut.ledger.rows.Misread.Doubt;
import org.crosscut.ledger.rows.Profile.Says;
import org.jspecify.annotations.Nullable;

/** What one text's rows are as a change stream, and what only several of them show of that. */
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

  final FeedOrder order;
  private final Layout layout;
  private final Medium medium;
  private final List<Standing> standings;
  private final List<Standing> operations;
  private final int[] updateFlags;
  private final List<Suspect> suspects = new ArrayList<>();

  private final Set<Image> staying = new HashSet<>();
  private final Set<Image> unpaid = new HashSet<>();
  private final Set<Image> deleted = new HashSet<>();
  private final Set<Key> updated = new HashSet<>();
  private final Map<Image, Long> oldImages = new LinkedHashMap<>();
  private final Map<String, List<Versioned>> imagesById = new LinkedHashMap<>();
  private final Map<Image, BigInteger> commitsOfInserts = new HashMap<>();

  private record Key(long version, String id) {}

  /** A row of a batch: its version and id, and the rest of its name. */
  private record Image(Key key, String name) {}

  private record Versioned(String name, long version, String amount, boolean isOld, long line) {}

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
    order = new FeedOrder(layout);
    operations = standings.stream().filter(Standing::isOperation).toList();
    updateFlags = layout.unusedNamed(UPDATE_FLAG::equals);
    if (operations.isEmpty() && !layout.profile().rulesOut(Column.OPERATION)) {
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

  /** Snowflake writes an update as a delete and an insert, and flags both. */
  Change changeOf(Row row) {
    if (!suspects.isEmpty()) suspects.removeIf(suspect -> !suspect.see(row));
    Change change = Change.NONE;
    for (Standing operation : operations) {
      Change said = operation.changeOf(row);
      if (said.compareTo(change) > 0) change = said;
    }
    for (int field : updateFlags) {
      if (Direction.YES.contains(row.bare(field).strip().toLowerCase(Locale.ROOT))) {
        if (change == Change.INSERT) return Change.UPDATE;
        if (change == Change.DELETE) return Change.OLD_IMAGE;
      }
    }
    return change;
  }

  /** A name has the payer's bank and the amount's sign in it, so an id alone takes back nothing. */
  void requireWholeIfChange(Row row) {
    if (standings.isEmpty()
        || !(isMissing(row, Column.AMOUNT)
            || (isMissing(row, Column.FROM_ACCOUNT) && isMissing(row, Column.TO_ACCOUNT)))
        || isMissing(row, Column.TRANSACTION_ID)
        || changeOf(row) == Change.OLD_IMAGE) {
      return;
    }
    Set<Says> says = EnumSet.noneOf(Says.class);
    for (Standing standing : standings) {
      if (standing.knows(row) && !(standing.of(row) == Says.NONE && standing.saysPending(row))) {
        says.add(standing.of(row));
      }
    }
    boolean cancels = says.contains(Says.NONE) && !isMissing(row, Column.VERSION);
    if (!says.contains(Says.IGNORE)
        && (cancels || says.contains(Says.DELETE) || says.contains(Says.UPDATE))) {
      throw new Misread(
          Doubt.SHAPE,
          row.line(),
          "this changes or deletes a row, but lacks its accounts or its amount, and an id alone"
              + " names no payment. Export whole rows, as PostgreSQL does under REPLICA IDENTITY"
              + " FULL, or fill them in");
    }
  }

  private boolean isMissing(Row row, Column column) {
    String text = row.bare(layout.field(column)).strip();
    return text.isEmpty()
        || (!Character.isDigit(text.charAt(text.length() - 1)) && Ids.isPlaceholder(text));
  }

  /**
   * A file's rows are brought together on disk, and a batch's here.
   *
   * @param name what names the row beside its id
   * @return null if it is to be left out
   */
  @Nullable Facts inBatch(Row row, Facts facts, Supplier<String> name) {
    Change change = facts.change();
    boolean isNet = order.by() == FeedOrder.By.NET;
    BigInteger commit = facts.position();
    if (change == Change.NONE
        || (change == Change.INSERT && !isNet && commit == null && deleted.isEmpty())) return facts;
    Image image = new Image(new Key(facts.version(), facts.id()), name.get());
    boolean isOld = change == Change.OLD_IMAGE;
    if ((isOld || change == Change.UPDATE) && facts.version() != Facts.NO_VERSION) {
      imagesById
          .computeIfAbsent(facts.id(), _ -> new ArrayList<>(2))
          .add(
              new Versioned(
                  image.name,
                  facts.version(),
                  row.bare(layout.field(Column.AMOUNT)),
                  isOld,
                  row.line()));
    }
    if (isOld) {
      oldImages.putIfAbsent(image, row.line());
      return null;
    }
    if (change == Change.DELETE) {
      deleted.add(image);
      boolean isOverwritten =
          isNet
              ? staying.contains(image) && !unpaid.contains(image)
              : commit != null && commit.equals(commitsOfInserts.get(image));
      return isOverwritten ? null : facts;
    }
    if (change == Change.UPDATE) {
      updated.add(image.key);
    } else if (commit != null) {
      commitsOfInserts.put(image, commit);
    }
    staying.add(image);
    if (facts.payment()) {
      unpaid.remove(image);
    } else if (facts.version() == Facts.NO_VERSION) {
      // It needs no place. The bank may skip the delete before it, and should hear of one after it.
      unpaid.add(image);
      return facts;
    }
    return deleted.remove(image) ? facts.correcting() : facts;
  }

  private static Misread renamedAt(long line) {
    return new Misread(
        Doubt.SHAPE,
        line,
        "this row's update changes what names it, such as its sign or its payer's bank. Send"
            + " this row as a delete");
  }

  private static void requireSameNames(List<Versioned> ofOneId) {
    if (ofOneId.size() == 1) return;
    RowVersions<String, Long> versions = new RowVersions<>();
    for (Versioned image : ofOneId) {
      if (image.isOld) {
        versions.addOld(image.name, image.version, image.amount, image.line);
      } else {
        versions.addNew(image.name, image.version, image.amount);
      }
    }
    List<Long> lines = versions.takeRenamed();
    if (!lines.isEmpty()) throw renamedAt(lines.getFirst());
  }

  /** A row's own version may be that which its refund's update has just reached. */
  private boolean isUpdatedLater(Image old) {
    return old.key.version != Facts.NO_VERSION
        && imagesById.getOrDefault(old.key.id, List.of()).stream()
            .anyMatch(each ->
                !each.isOld && each.name.equals(old.name) && each.version > old.key.version);
  }

  /** After the last row. */
  void finish() {
    oldImages.forEach((old, line) -> {
      if (updated.contains(old.key) && !staying.contains(old) && !isUpdatedLater(old))
        throw renamedAt(line);
    });
    imagesById.values().forEach(Feed::requireSameNames);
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
