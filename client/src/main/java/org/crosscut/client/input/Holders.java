package org.crosscut.client.input;

import static org.crosscut.client.input.Surroundings.nameOf;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.crosscut.client.Failure;
import org.crosscut.ledger.rows.BankNames;
import org.crosscut.ledger.rows.Profile;
import org.jspecify.annotations.Nullable;

/** Finds the tables of an INPUT, and the bank whose own each is, by its name or by what it says. */
final class Holders {
  static final Pattern BANK_FILE =
      Pattern.compile("(?i)(.+?)\\.(?:(?:csv|tsv|xml)(?:\\.gz)?|parquet)");

  /** Hidden files, spreadsheets' lock files, and what a delivery comes with. */
  static final Predicate<String> NO_DATA =
      Pattern.compile("(?i)^(\\.|~\\$)|(\\.(sha\\d*(sum)?|md5|crc|sig|asc|done|ok)|_\\$folder\\$)$")
          .asPredicate();

  /** Anywhere but inside a run of digits, of capitals or of small letters, or after an initial. */
  private static final String WORD_EDGE = "(?!(?<=\\d)\\d|(?<=\\p{L})\\p{Ll}|(?<=\\p{Lu})\\p{Lu})";

  /** A table, with null for one that is for all banks. */
  record Held(Path path, @Nullable String holder) {}

  private final @Nullable String given;
  private final Profile profile;
  private final List<String> banks;
  private final BankNames names;

  /**
   * @param given by {@code --bank}
   */
  Holders(@Nullable String given, Profile profile, Receivers receivers) {
    this.given = given;
    this.profile = profile;
    banks = receivers.banks();
    names = receivers.names(profile);
  }

  /** Each holder is a member. */
  List<Held> find(Path input) {
    if (isOneTable(input)) return List.of(held(input, holderOf(input)));
    if (given != null) {
      throw new Failure("--bank is for a single file; in a folder, each file's name is its bank.");
    }
    refuseUnread(input);
    return bankFiles(input).entrySet().stream()
        .map(file -> held(file.getValue(), file.getKey()))
        .toList();
  }

  private Held held(Path table, @Nullable String holder) {
    if (holder != null && !banks.contains(holder)) {
      throw new Failure(
          "%s: the bank \"%s\" is not a member. The members are %s. If it is another name for one,"
                  .formatted(table, holder, String.join(", ", banks))
              + " use --bank-names '%s=MEMBER'.".formatted(holder)
              + BankNames.adviceOnBranches(holder));
    }
    return new Held(table, holder);
  }

  /** A folder of messages is one, unless they are named after banks. */
  boolean isOneTable(Path input) {
    if (!Files.exists(input)) throw new Failure(input + " does not exist.");
    if (Files.isRegularFile(input)) return true;
    if (!Files.isDirectory(input)) {
      throw new Failure(
          input + " is not a file. Input is opened more than once, so save it first.");
    }
    Surroundings.requirePlain(input);
    List<Path> entries = Parts.entries(input);
    if (!Parts.messagesAreIn(input)) {
      boolean isLeaf =
          Surroundings.isPartition(input) && (given != null || bankAround(input) != null);
      return (isLeaf || Parts.areIn(input)) && entries.stream().noneMatch(Holders::isByBank);
    }
    return given != null
        || entries.stream()
            .noneMatch(file -> {
              String named = bankOf(file);
              return named != null && (banks.contains(named) || named.equals(servicer(file)));
            });
  }

  private static boolean isByBank(Path entry) {
    return Surroundings.isPartition(entry)
        && Surroundings.columnOf(entry).equals(Surroundings.BANK);
  }

  /** Of one table. While the members are unknown, only a statement goes by its file's name. */
  @Nullable String holderOf(Path table) {
    if (given != null) return banks.contains(given) ? given : names.named(given).name();
    String named = bankOf(table);
    if (named != null && banks.contains(named)) return named;
    String around = bankAround(table);
    if (around != null) return around;
    String servicer = servicer(table);
    return !"".equals(servicer) ? servicer : banks.isEmpty() ? named : null;
  }

  private @Nullable String bankAround(Path table) {
    String bank = Surroundings.partitionOf(table).get(Surroundings.BANK);
    return bank == null ? null : names.named(bank).name();
  }

  /** As {@link MessageTable#servicer}, and for a folder its first statement's. */
  private @Nullable String servicer(Path table) {
    Parts parts = Parts.of(table);
    List<Path> files =
        parts == null ? List.of(table) : parts.all.stream().map(Parts.Part::file).toList();
    return files.stream()
        .takeWhile(file -> Format.of(file) == Format.XML)
        .flatMap(file -> Stream.ofNullable(MessageTable.servicer(file, names)))
        .findFirst()
        .orElse(null);
  }

  Map<String, Path> bankFiles(Path folder) {
    Map<String, Path> files = new TreeMap<>();
    for (Path file : Parts.list(folder)) {
      String bank = bankOf(file);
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
  private void refuseUnread(Path folder) {
    for (Path entry : Parts.list(folder)) {
      if (bankOf(entry) == null && !NO_DATA.test(nameOf(entry))) {
        for (String bank : banks) {
          if (isNamedAfter(nameOf(entry), bank, profile)) {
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
  static boolean isNamedAfter(String fileName, String bank, Profile profile) {
    Stream<String> others =
        profile.bankNames().keySet().stream()
            .filter(other -> !other.isEmpty() && bank.equals(profile.bankNames().get(other)));
    return Stream.concat(Stream.of(bank), others)
        .map(name -> WORD_EDGE + "(?i:" + Pattern.quote(name) + ")" + WORD_EDGE)
        .anyMatch(word -> Pattern.compile(word).matcher(fileName).find());
  }

  /** The bank that a table's name stands for, or null if the path is no table. */
  @Nullable String bankOf(Path file) {
    String name = nameOf(file);
    if (NO_DATA.test(name)) return null;
    Matcher parts = BANK_FILE.matcher(name);
    String bank =
        isByBank(file) ? Surroundings.valueOf(file) : parts.matches() ? parts.group(1) : name;
    boolean isTable =
        Files.isRegularFile(file)
            ? parts.matches() && (Format.of(file) != Format.XML || MessageTable.isMessage(file))
            : isByBank(file) || Parts.areIn(file) || Parts.messagesAreIn(file);
    if (!isTable) return null;
    BankNames.Bank found = names.named(bank);
    return found.kind() == BankNames.Kind.OUTSIDER ? bank : found.name();
  }
}
