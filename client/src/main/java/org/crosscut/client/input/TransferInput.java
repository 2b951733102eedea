package org.crosscut.client.input;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.crosscut.client.Failure;
import org.crosscut.ledger.rows.Column;
import org.crosscut.ledger.rows.Draft;
import org.crosscut.ledger.rows.Layout;
import org.crosscut.ledger.rows.Profile;
import org.crosscut.ledger.rows.Row;
import org.crosscut.ledger.rows.WrittenAmount;

/**
 * An INPUT: a folder with one file for each bank, or one file. Any of those files may be a folder
 * of {@link Parts}.
 *
 * @param banks the members, which {@link Transfer} refers to by index
 */
public record TransferInput(List<String> banks, List<InputFile> files) {
  /** As dataframe libraries and warehouses name the pieces of one table. */
  private static final Predicate<String> PART =
      Pattern.compile("(?i)^((part|chunk|data)[-_.]?)?\\d").asPredicate();

  /**
   * Opens an INPUT whose members are its files' names or, for one file, the banks that it names,
   * which takes one reading. Members are sorted by name.
   */
  public static TransferInput open(Path input, InputOptions options) {
    Holders holders = new Holders(options.bank(), options.profile(), List::of);
    if (!holders.isOneTable(input)) {
      SortedSet<String> names = new TreeSet<>(holders.bankFiles(input).keySet());
      names.removeIf(name -> name.endsWith("XXX") && names.contains(name.replaceFirst("XXX$", "")));
      TransferInput found = open(input, options, List.copyOf(names));
      found.refuseParts();
      return found;
    }
    String holder = holders.holderOf(input);
    String named = holders.bankOf(input);
    if (named != null && holder == null && namesNoBank(input, options, named)) {
      return open(input, options, List.of(named));
    }
    SortedSet<String> spellings = new InputFile(input, options, holder, List::of).namedBanks();
    return open(input, options, FoundBanks.among(input, spellings, options.profile()));
  }

  /** Such a file can only be one bank's, as it would be in a folder. */
  private static boolean namesNoBank(Path file, InputOptions options, String named) {
    try {
      Layout layout = new InputFile(file, options, named, () -> List.of(named)).layout();
      return !layout.has(Column.FROM_BANK)
          && !layout.has(Column.TO_BANK)
          && options.profile().ibanBanks().isEmpty();
    } catch (Failure _) {
      // Reading it will say what is wrong.
      return false;
    }
  }

  /** Files become banks by their names, so one bank's parts would split each of its accounts. */
  private void refuseParts() {
    for (InputFile file : files.size() > 1 ? files : List.<InputFile>of()) {
      Layout layout = file.layout();
      Profile profile = file.profile();
      List<Column> assumed =
          Stream.of(Column.FROM_BANK, Column.TO_BANK)
              .filter(end -> !layout.has(end) && !profile.rulesOut(end))
              .toList();
      boolean isPart = PART.test(String.valueOf(file.path().getFileName()));
      if (assumed.size() == 2 || (isPart && !assumed.isEmpty())) {
        throw new Failure(
            ("%s does not name its own bank, and may be one part of an export. Join a bank's parts"
                    + " into one BANK.csv. If each file is a bank of its own, add --columns %s.")
                .formatted(
                    file.path(),
                    String.join(",", assumed.stream().map(end -> end + "=").toList())));
      }
    }
  }

  /**
   * Opens an INPUT for known members. A single file that is named after a member is that member's
   * own: sending its mirrors to their payers too would count them twice.
   */
  public static TransferInput open(Path input, InputOptions options, List<String> banks) {
    return open(input, options, () -> banks);
  }

  /** The same, for banks that can be asked. */
  public static TransferInput open(Path input, InputOptions options, Receivers receivers) {
    List<InputFile> files =
        find(input, options, receivers).stream()
            .map(table -> new InputFile(table.path(), options, table.holder(), receivers))
            .map(file -> file.under(receivers.storedFor(file)))
            .toList();
    files.forEach(InputFile::refuseIfSplitByBank);
    if (files.stream()
        .allMatch(file -> file.profile().actsOnCredits() && !file.layout().has(Column.DIRECTION))) {
      throw new Failure(
          input
              + ": no column is known to mark credits, so --credits and --skip credits cannot be"
              + " applied. Name it with --columns direction=NAME.");
    }
    return new TransferInput(receivers.banks(), files);
  }

  /** One bank's load must not wait for another bank, so all are asked only if need be. */
  private static List<Holders.Held> find(Path input, InputOptions options, Receivers receivers) {
    try {
      List<Holders.Held> found =
          new Holders(options.bank(), options.profile(), receivers).find(input);
      if (found.getFirst().holder() != null) return found;
    } catch (Failure _) {
      // Unless a stored name for a bank settles it, it is refused again below.
    }
    Profile stored = receivers.storedAnywhere();
    return new Holders(options.bank(), stored.with(options.profile()), receivers).find(input);
  }

  /**
   * A profile for its source, with a question for each thing that is not declared yet.
   *
   * @param banks the members, or none if they are not known
   */
  public static String draft(Path input, InputOptions options, List<String> banks) {
    Draft draft = new Draft(options.profile(), banks);
    Holders holders = new Holders(options.bank(), options.profile(), () -> banks);
    for (Path file :
        holders.isOneTable(input) ? List.of(input) : holders.bankFiles(input).values()) {
      // Whose file it is may not be known yet, so it may leave out its bank.
      new InputFile(file, options, "", List::of).withTable(table -> addTo(draft, table));
    }
    return draft.toJson();
  }

  private static Draft addTo(Draft draft, Table table) throws IOException {
    Consumer<Row> rows = draft.begin(table.layout());
    AmountReader amounts = new AmountReader(null, table.suggestsDecimalComma(), () -> "");
    for (TableRow row = table.next(); row != null; row = table.next()) {
      if (table.entry().leftOutAs.isEmpty()) rows.accept(row);
      String amount = row.text(table.layout().field(Column.AMOUNT));
      if (!table.hasTypedAmounts() && WrittenAmount.isAmount(amount)) {
        askIfUnclear(draft, () -> amounts.read(amount));
      }
    }
    askIfUnclear(draft, amounts::finish);
    return draft;
  }

  private static void askIfUnclear(Draft draft, Runnable reading) {
    try {
      if (!draft.hasDecimal()) reading.run();
    } catch (BadInput _) {
      draft.askForDecimal();
    }
  }

  /** Refuses an INPUT that its user has called one file for all banks, and that is not read so. */
  public void requireForAllBanks() {
    if (files.getFirst().holder().isPresent()) {
      throw new Failure(
          "--all-banks is for a single file, without --bank and under a name that is no bank's.");
    }
  }

  /** Refuses files that name different currencies, and returns the one that they name, or "". */
  public String requireOneCurrency(List<InputFile.Summary> summaryOfEachFile) {
    String first = "";
    for (int file = 0; file < files.size(); file++) {
      String currency = summaryOfEachFile.get(file).currency();
      if (first.isEmpty()) {
        first = currency;
      } else if (!currency.isEmpty() && !currency.equals(first)) {
        throw new Failure(
            ("%s: this is in %s, but earlier files are in %s. Give each currency's worth with"
                    + " --rates '%3$s=1,%2$s=RATE'.")
                .formatted(files.get(file).path(), currency, first));
      }
    }
    return first;
  }
}
