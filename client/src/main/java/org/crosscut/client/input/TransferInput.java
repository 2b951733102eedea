package org.crosscut.client.input;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.crosscut.client.Failure;
import org.crosscut.ledger.rows.Column;
import org.crosscut.ledger.rows.Draft;
import org.crosscut.ledger.rows.Layout;
import org.crosscut.ledger.rows.Profile;
import org.crosscut.ledger.rows.Row;
import org.jspecify.annotations.Nullable;

/**
 * An INPUT: a folder with one file for each bank, or one file. Any of those files may be a folder
 * of {@link Parts}.
 *
 * @param banks the members, which {@link Transfer} refers to by index
 */
public record TransferInput(List<String> banks, List<InputFile> files) {
  static final Pattern BANK_FILE =
      Pattern.compile("(?i)(.+?)\\.(?:(?:csv|tsv|xml)(?:\\.gz)?|parquet)");

  private static final String BY_BANK = "bank=";

  /** Hidden files, spreadsheets' lock files, and what a delivery comes with. */
  static final Pattern NO_DATA =
      Pattern.compile("(?i)^(\\.|~\\$)|\\.(sha\\d*(sum)?|md5|crc|sig|asc|done|ok)$");

  /** As dataframe libraries and warehouses name the pieces of one table. */
  private static final Predicate<String> PART =
      Pattern.compile("(?i)^((part|chunk|data)[-_.]?)?\\d").asPredicate();

  /** Anywhere but inside a run of digits, of capitals or of small letters, or after an initial. */
  private static final String WORD_EDGE = "(?!(?<=\\d)\\d|(?<=\\p{L})\\p{Ll}|(?<=\\p{Lu})\\p{Lu})";

  /**
   * Opens an INPUT whose members are its files' names or, for one file, the banks that it names,
   * which takes one reading. Members are sorted by name.
   */
  public static TransferInput open(Path input, InputOptions options) {
    if (!isOneTable(input, options, List.of())) {
      TransferInput found = open(input, options, List.copyOf(bankFiles(input, options).keySet()));
      found.refuseParts();
      return found;
    }
    requireExists(input);
    String named = bankOf(input, options);
    if (named != null && options.bank() == null && namesNoBank(input, options, named)) {
      return open(input, options, List.of(named));
    }
    SortedSet<String> banks = new TreeSet<>();
    String holder = options.bank() != null ? options.bank() : servicer(input, options);
    holder = "".equals(holder) ? named : holder;
    if (holder != null) {
      banks.add(holder);
    }
    new InputFile(input, options, holder, List.copyOf(banks))
        .readPostings(
            bank -> {
              banks.add(bank);
              return 0;
            },
            _ -> {});
    refuseLookalikes(input, banks);
    return open(input, options, List.copyOf(banks));
  }

  /** Such a file can only be one bank's, as it would be in a folder. */
  private static boolean namesNoBank(Path file, InputOptions options, String named) {
    try {
      Layout layout = new InputFile(file, options, named, List.of(named)).layout();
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

  /** With no members to compare with, each spelling of a bank would become a bank of its own. */
  private static void refuseLookalikes(Path input, SortedSet<String> banks) {
    Map<String, String> byLook = new HashMap<>();
    for (String bank : banks) {
      String look = Normalizer.normalize(bank, Normalizer.Form.NFKC).toLowerCase(Locale.ROOT);
      String other = byLook.put(look.replaceAll("^\\p{P}+|\\p{P}+$", ""), bank);
      if (other != null) {
        throw new Failure(
            ("%s: the banks \"%s\" and \"%s\" may be one. If so, use --bank-names '%2$s=%3$s';"
                    + " if not, give one of them another name in the same way.")
                .formatted(input, other, bank));
      }
    }
  }

  /**
   * Opens an INPUT for known members. A single file that is named after a member is that member's
   * own: sending its mirrors to their payers too would count them twice.
   */
  public static TransferInput open(Path input, InputOptions options, List<String> banks) {
    return open(input, options, banks, _ -> Profile.NONE);
  }

  /**
   * The same, for a source whose profile the banks keep.
   *
   * @param stored gives the profile for a file, which {@code options} add to
   */
  public static TransferInput open(
      Path input, InputOptions options, List<String> banks, Function<InputFile, Profile> stored) {
    List<InputFile> files =
        find(input, options, banks).files.stream()
            .map(file -> file.under(stored.apply(file)))
            .toList();
    files.forEach(InputFile::refuseIfSplitByBank);
    if (files.stream()
        .allMatch(file -> file.profile().actsOnCredits() && !file.layout().has(Column.DIRECTION))) {
      throw new Failure(
          input
              + ": no column is known to mark credits, so --credits and --skip credits cannot be"
              + " applied. Name it with --columns direction=NAME.");
    }
    return new TransferInput(banks, files);
  }

  private static TransferInput find(Path input, InputOptions options, List<String> banks) {
    requireExists(input);
    if (isOneTable(input, options, banks)) {
      return single(input, options, holderOf(input, options, banks), banks);
    }
    if (options.bank() != null) {
      throw new Failure("--bank is for a single file; in a folder, each file's name is its bank.");
    }
    List<InputFile> files = new ArrayList<>();
    refuseUnread(input, options, banks);
    bankFiles(input, options)
        .forEach((bank, file) -> files.addAll(single(file, options, bank, banks).files));
    return new TransferInput(banks, files);
  }

  /** A folder of messages is one, unless they are named after banks. */
  private static boolean isOneTable(Path input, InputOptions options, List<String> banks) {
    if (!Files.isDirectory(input)) return true;
    List<Path> entries = Parts.entries(input);
    if (!Parts.messagesAreIn(input)) {
      return Parts.areIn(input) && entries.stream().noneMatch(TransferInput::isByBank);
    }
    return options.bank() != null
        || entries.stream()
            .noneMatch(file -> {
              String named = bankOf(file, options);
              return named != null
                  && (banks.contains(named) || named.equals(servicer(file, options)));
            });
  }

  private static boolean isByBank(Path entry) {
    return String.valueOf(entry.getFileName()).startsWith(BY_BANK) && Files.isDirectory(entry);
  }

  private static @Nullable String holderOf(Path input, InputOptions options, List<String> banks) {
    if (options.bank() != null) return options.bank();
    String named = bankOf(input, options);
    if (named != null && banks.contains(named)) return named;
    String servicer = servicer(input, options);
    return "".equals(servicer) ? null : servicer;
  }

  /** As {@link MessageTable#servicer}, and for a folder its first file's. */
  private static @Nullable String servicer(Path input, InputOptions options) {
    Path first = Files.isDirectory(input) ? new Parts(input).all.getFirst().file() : input;
    return MessageTable.servicer(first, options.profile());
  }

  /** A profile for its source, with a question for each thing that is not declared yet. */
  public static String draft(Path input, InputOptions options) {
    requireExists(input);
    Draft draft = new Draft(options.profile());
    for (Path file :
        isOneTable(input, options, List.of())
            ? List.of(input)
            : bankFiles(input, options).values()) {
      // Whose file it is may not be known yet, so it may leave out its bank.
      new InputFile(file, options, "", List.of())
          .withTable(table -> {
            Consumer<Row> rows = draft.begin(table.layout());
            for (TableRow row = table.next(); row != null; row = table.next()) {
              rows.accept(row);
            }
            return draft;
          });
    }
    return draft.toJson();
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

  private static TransferInput single(
      Path file, InputOptions options, @Nullable String holder, List<String> banks) {
    if (holder != null && !banks.contains(holder)) {
      throw new Failure(
          "%s: the bank \"%s\" is not a member. The members are %s. If it is another name for one,"
                  .formatted(file, holder, String.join(", ", banks))
              + " use --bank-names '%s=MEMBER'.".formatted(holder));
    }
    return new TransferInput(banks, List.of(new InputFile(file, options, holder, banks)));
  }

  private static void requireExists(Path input) {
    if (!Files.exists(input)) {
      throw new Failure(input + " does not exist.");
    }
    if (!Files.isDirectory(input) && !Files.isRegularFile(input)) {
      throw new Failure(
          input + " is not a file. Input is opened more than once, so save it first.");
    }
  }

  private static Map<String, Path> bankFiles(Path folder, InputOptions options) {
    Map<String, Path> files = new TreeMap<>();
    for (Path file : list(folder)) {
      String bank = bankOf(file, options);
      Path other = bank == null ? null : files.put(bank, file);
      if (other != null) {
        throw new Failure("%s and %s are both %s's file. Keep one.".formatted(other, file, bank));
      }
    }
    if (files.isEmpty()) {
      throw new Failure(
          folder
              + " holds no BANK.csv, BANK.tsv, BANK.csv.gz, BANK.parquet or BANK.xml, and no parts.");
    }
    return files;
  }

  /** What is named after a member and left unread would be missing from the graph in silence. */
  private static void refuseUnread(Path folder, InputOptions options, List<String> banks) {
    for (Path entry : list(folder)) {
      String name = String.valueOf(entry.getFileName());
      if (bankOf(entry, options) == null && !NO_DATA.matcher(name).find()) {
        for (String bank : banks) {
          if (isNamedAfter(name, bank, options)) {
            throw new Failure(
                ("%s is named after %s, but only BANK.csv, BANK.tsv or BANK.xml, each perhaps"
                        + " with .gz, BANK.parquet and a folder BANK of parts are read. Save it as one of those, or move it out.")
                    .formatted(entry, bank));
          }
        }
      }
    }
  }

  /** Whether a file's name has, as a word of its own, this member's name or another for it. */
  static boolean isNamedAfter(String fileName, String bank, InputOptions options) {
    Stream<String> others =
        options.profile().bankNames().keySet().stream()
            .filter(
                other -> !other.isEmpty() && bank.equals(options.profile().bankNames().get(other)));
    return Stream.concat(Stream.of(bank), others)
        .map(name -> WORD_EDGE + "(?i:" + Pattern.quote(name) + ")" + WORD_EDGE)
        .anyMatch(word -> Pattern.compile(word).matcher(fileName).find());
  }

  static List<Path> list(Path folder) {
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.sorted().toList();
    } catch (IOException failure) {
      throw new Failure("cannot list " + folder + ": " + failure);
    }
  }

  private static @Nullable String bankOf(Path file, InputOptions options) {
    String name = String.valueOf(file.getFileName());
    Matcher parts = BANK_FILE.matcher(name);
    if (NO_DATA.matcher(name).find()) {
      return null;
    }
    String bank =
        isByBank(file) ? name.substring(BY_BANK.length()) : parts.matches() ? parts.group(1) : name;
    boolean isTable =
        Files.isRegularFile(file)
            ? parts.matches() && (Format.of(file) != Format.XML || MessageTable.isMessage(file))
            : isByBank(file) || Parts.areIn(file) || Parts.messagesAreIn(file);
    return isTable ? options.profile().bankNames().getOrDefault(bank, bank) : null;
  }
}
