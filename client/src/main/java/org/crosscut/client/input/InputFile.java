package org.crosscut.client.input;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.ledger.rows.BankNames;
import org.crosscut.ledger.rows.ChangeColumns;
import org.crosscut.ledger.rows.Column;
import org.crosscut.ledger.rows.Layout;
import org.crosscut.ledger.rows.Misread;
import org.crosscut.ledger.rows.Profile;
import org.crosscut.ledger.rows.ZeroIds;
import org.jspecify.annotations.Nullable;

/**
 * One file of an INPUT, or one folder of its {@link Parts}. It can be read any number of times,
 * from any thread.
 */
public final class InputFile {
  /** Rows are known by their lines, as ints. */
  static final int MOST_LINES = 2_000_000_000;

  private final Path path;
  private final @Nullable Parts parts;
  private final InputOptions options;
  private final @Nullable String holderName;
  private final Map<String, Integer> members = new HashMap<>();
  private final Receivers receivers;
  private final List<String> banks;
  private final int holder;
  private final boolean isMessage;
  private @Nullable Survey survey;
  private @Nullable Profile naming;

  /**
   * What a file held.
   *
   * @param rows that are transfers, or speak of one by its id
   * @param leftOut the rows that are skipped, by the reason
   * @param currency the one currency of its amounts; empty if it is not named
   * @param loneMinus the refusal that is due unless a bank has the payments that it reverses
   * @param remarks what else its user should know, in sentences
   */
  public record Summary(
      long rows,
      Map<String, Sum> leftOut,
      String currency,
      @Nullable String loneMinus,
      List<String> remarks) {
    /** How many rows are left out, by the reason. */
    public Map<String, Long> skipped() {
      Map<String, Long> counts = new TreeMap<>();
      leftOut.forEach((why, sum) -> counts.put(why, sum.rows()));
      return counts;
    }

    /** Says how many rows were left out, so that none goes silently. */
    public void noteSkipped(Path file, Reporter reporter) {
      noteChanges(new Summary(0, Map.of(), "", null, List.of()), file, reporter);
    }

    /** The same for what an earlier reading did not say. */
    public void noteChanges(Summary earlier, Path file, Reporter reporter) {
      List<String> said = earlier.sentences().toList();
      sentences()
          .filter(note -> !said.contains(note))
          .forEach(note -> reporter.note(file + ": " + note));
    }

    private Stream<String> sentences() {
      return Stream.concat(
          leftOut.entrySet().stream()
              .map(kind ->
                  "skipped %,d of its rows (%s), %s."
                      .formatted(kind.getValue().rows(), kind.getKey(), kind.getValue().worth())),
          remarks.stream());
    }

    /** For a file that is all there is. */
    public Summary requireSomethingToReverse() {
      if (loneMinus != null) {
        throw new Failure(loneMinus);
      }
      return this;
    }
  }

  InputFile(Path path, InputOptions options, @Nullable String holderName, Receivers receivers) {
    this.path = path;
    parts = Parts.of(path);
    // A message has no signs of its own: its only minus is that of a marked reversal.
    isMessage = Format.of(parts == null ? path : parts.all.getFirst().file()) == Format.XML;
    this.options = isMessage ? options.withMinusAsReversal() : options;
    this.holderName = holderName;
    this.receivers = receivers;
    banks = receivers.banks();
    banks.forEach(bank -> members.put(bank, members.size()));
    holder = holderName == null ? -1 : banks.indexOf(holderName);
  }

  /** The same file, under what a bank has stored for its source too. */
  InputFile under(Profile stored) {
    try {
      return new InputFile(path, options.over(stored), holderName, receivers);
    } catch (IllegalArgumentException contradiction) {
      throw new Failure("with the stored profile, " + contradiction.getMessage() + ".");
    }
  }

  public Path path() {
    return path;
  }

  public Profile profile() {
    return options.profile();
  }

  /** Only what a bank still needs of its profile, once its rows are in the form that banks take. */
  public synchronized Profile naming() {
    if (naming == null) {
      ChangeColumns changes = profile().rowKey().isEmpty() ? null : layout().changes();
      boolean byId = changes != null && changes.keyName().equals(ChangeColumns.BY_ID);
      naming = profile().naming(byId ? Set.of(ChangeColumns.BY_ID) : profile().rowKey());
    }
    return naming;
  }

  /** Whether a row replaces one with its id that says something else. */
  public boolean corrects() {
    return options.correct();
  }

  List<String> banks() {
    return banks;
  }

  boolean hasRates() {
    return !options.rates().isEmpty();
  }

  /** The bank whose own file this is; empty if it is one file for all banks. */
  public OptionalInt holder() {
    return holderName == null ? OptionalInt.empty() : OptionalInt.of(holder);
  }

  /** Whether the file, or the folder that it is in, is named after this member. */
  public boolean isNamedAfter(int bank) {
    Path folder = path.toAbsolutePath().normalize().getParent();
    return Holders.isNamedAfter(Surroundings.nameOf(path), banks.get(bank), profile())
        || (folder != null && folder.endsWith(banks.get(bank)));
  }

  /** Whether a row of this file adds weight, as opposed to being a mirror or with a non-member. */
  public boolean owns(Transfer transfer) {
    return !transfer.isOutside() && owns(transfer.fromBank());
  }

  /** Whether a row whose payer is at this bank goes to it. */
  public boolean owns(int fromBank) {
    return fromBank != Transfer.OUTSIDER && (holderName == null || fromBank == holder);
  }

  /** Whether a row between these banks goes to its payee's. */
  public boolean mirrors(int fromBank, int toBank) {
    return toBank != Transfer.OUTSIDER
        && toBank != fromBank
        && (holderName == null || !owns(fromBank));
  }

  /**
   * Gives {@code sink} the transfers that empty banks would save of it, mirrors included, in the
   * file's order: each name once, as its last correction has it, and only payments.
   *
   * @throws Failure naming the file, the line and the cause. Some causes show only in later rows,
   *     so do nothing lasting with the transfers until one reading has returned.
   */
  public Summary read(Consumer<Transfer> sink) {
    try (Settlement settlement = new Settlement(this, null, true)) {
      if (!settlement.hasIds() && !profile().skip().contains(Profile.Skip.LEGS)) {
        return settlement.read(row -> sink.accept(row.transfer()));
      }
      Summary summary = settlement.read();
      readPostings(row -> {
        if (row.facts().payment() && !settlement.notes().isLeftOut(row.line())) {
          sink.accept(row.transfer());
        }
      });
      return summary;
    }
  }

  /** Null if the file is not plain, and then what the sink has had must be discarded. */
  @Nullable Summary readIfPlain(PlainLines.Sink sink) {
    boolean isWhole =
        parts == null || (Files.isRegularFile(path) && parts.all.getFirst().partition().isEmpty());
    if (!isWhole || !options.leavesPlainLines()) {
      return null;
    }
    try (InputStream bytes = TextTable.bytesOf(path)) {
      long rows = new PlainLines(banks, holder, new ZeroIds(options.profile()), sink).read(bytes);
      return rows == PlainLines.NOT_PLAIN ? null : new Summary(rows, Map.of(), "", null, List.of());
    } catch (IOException unreadable) {
      throw failure(path, this::place, unreadable);
    }
  }

  /** Its holder, and each bank of a complete row as the profile or else the row calls it. */
  SortedSet<String> namedBanks() {
    SortedSet<String> found = new TreeSet<>(Stream.ofNullable(holderName).toList());
    return withTable(table -> {
      RowReader reader = readerOf(table);
      forEachRow(table, row -> reader.addBanks(row, found));
      return found;
    });
  }

  /** Gives {@code sink} every complete row, also those that a {@link #read} leaves out. */
  public void readAsWritten(Consumer<WrittenRow> sink) {
    var _ =
        withTable(table -> {
          RowReader reader = readerOf(table);
          forEachRow(table, row -> Optional.ofNullable(reader.asWritten(row)).ifPresent(sink));
          return reader;
        });
  }

  private RowReader readerOf(Table table) {
    return new RowReader(
        table,
        options,
        holderName,
        receivers.names(profile()),
        bank -> members.getOrDefault(bank, Transfer.OUTSIDER));
  }

  Summary readPostings(Consumer<Posting> sink) {
    return readPostings(sink, false);
  }

  /** {@code besideSaved} keeps the rows before a changeover that may correct saved ones. */
  Summary readPostings(Consumer<Posting> sink, boolean besideSaved) {
    return withTable(table -> {
      RowReader reader = readerOf(table);
      if (besideSaved) reader.keepEarlierCorrections();
      long[] rows = {0};
      forEachRow(
          table,
          row -> {
            Posting posting = reader.read(row);
            if (posting != null) {
              sink.accept(posting);
              rows[0]++;
            }
          });
      return reader.finish(rows[0]);
    });
  }

  private static void forEachRow(Table table, Consumer<TableRow> work) throws IOException {
    try {
      for (TableRow row = table.next(); row != null; row = table.next()) {
        if (row.line() > MOST_LINES) {
          throw new BadInput("a file has at most %,d lines. Split it.".formatted(MOST_LINES));
        }
        work.accept(row);
      }
    } catch (BadInput bad) {
      throw new BadInput(table.place(table.line()) + ": " + bad.getMessage());
    }
  }

  Layout layout() {
    return withTable(Table::layout);
  }

  /** Opens the file for some work, and names it in what goes wrong. */
  <R> R withTable(Tasks.Task<Table, R> work) {
    return withTable(new Dossier(this::survey), work);
  }

  /** Whether it is of ISO 20022. */
  boolean isMessage() {
    return isMessage;
  }

  private synchronized Survey survey() {
    if (survey == null) {
      Survey filled = new Survey();
      Tasks.Task<Table, Survey> reading =
          table -> {
            forEachRow(table, _ -> {});
            return filled;
          };
      withTable(new Dossier(filled), reading);
      survey = filled.wantsParties() ? withTable(new Dossier(filled), reading) : filled;
    }
    return survey;
  }

  private <R> R withTable(Dossier dossier, Tasks.Task<Table, R> work) {
    try (dossier;
        Table table =
            parts == null
                ? Table.open(path, options, holderName, List.of(), false, dossier)
                : new PartsTable(parts, options, holderName, dossier)) {
      return work.run(table);
    } catch (Misread | BadInput | IOException | UncheckedIOException cause) {
      throw failure(path, this::place, cause);
    }
  }

  /** Partitions by who has seen the rows would each have a transfer between two banks. */
  void refuseIfSplitByBank() {
    if (parts == null || holderName != null) return;
    Layout layout = layout();
    BankNames names = receivers.names(profile());
    for (Parts.Part part : parts.all) {
      part.partition()
          .forEach((name, value) -> {
            int field = layout.header().lastIndexOf(name);
            if (field != layout.field(Column.FROM_BANK)
                && field != layout.field(Column.TO_BANK)
                && names.named(value).kind() != BankNames.Kind.OUTSIDER) {
              throw new Failure(
                  ("%s: %s=%s may be all that one bank sees, and then its receipts would count twice."
                          + " Call the top folders bank=BANK, or give each bank's by itself with --bank.")
                      .formatted(path, name, value));
            }
          });
    }
  }

  /** For a message: the file, and the line in it unless that is 0. */
  public String at(long line) {
    return line == 0 ? path.toString() : path + ": " + place(line);
  }

  String place(long line) {
    return parts == null ? Format.of(path).place(line) : parts.place(line);
  }

  /** The refusal of a minus that has nothing to reverse. */
  public String loneMinus(int line) {
    String advice =
        profile().actsOnCredits()
            ? " If debits have a minus, use --credits signed; if credits have one, --credits"
                + " negative; if neither has, --credits incoming."
            : " If a minus only marks money out, and from_account is the payer in every row, add"
                + " --minus out. If rows without one are money that came in to from_account, add"
                + " --minus debit.";
    return at(line)
        + ": this would be saved as a reversal, but there is no payment between its accounts to"
        + " reverse. If it is one, add --minus reversal."
        + advice;
  }

  /** Names a file in what went wrong with it. */
  static Failure failure(Path file, LongFunction<String> place, Exception cause) {
    String unreadable = "cannot read " + file + ": ";
    return switch (cause) {
      case Misread misread ->
          new Failure(
              file
                  + ": "
                  + (misread.line() == 0 ? "" : place.apply(misread.line()) + ": ")
                  + BadInput.explain(misread));
      case BadInput bad -> new Failure(file + ": " + bad.getMessage());
      case UncheckedIOException wrapped ->
          failure(file, place, Objects.requireNonNull(wrapped.getCause()));
      case EOFException _ -> new Failure(unreadable + "it ends too early");
      case AccessDeniedException _ -> new Failure(unreadable + "permission denied");
      default -> new Failure(unreadable + cause.getMessage());
    };
  }
}
