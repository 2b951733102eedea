package org.crosscut.client.input;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.crosscut.base.codec.Sha256;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.input.InputOptions.Skip;
import org.crosscut.ledger.rows.Misread;
import org.jspecify.annotations.Nullable;

/** One file of an INPUT. It can be read any number of times, from any thread. */
public final class InputFile {
  private final Path path;
  private final InputOptions options;
  private final @Nullable String holderName;
  private final Map<String, Integer> members = new HashMap<>();
  private final List<String> banks;
  private final int holder;
  private boolean asRelease02;
  private boolean topLevelOnly;

  /**
   * What a file held.
   *
   * @param skipped the rows left out at the user's request
   * @param currency the one currency of its amounts; empty if it is not named
   * @param otherColumns a digest that tells apart files which differ only in columns that are
   *     ignored
   */
  public record Summary(
      long transfers, Map<Skip, Long> skipped, String currency, String otherColumns) {
    /** Says how many rows were left out, so that none goes silently. */
    public void noteSkipped(Path file, Reporter reporter) {
      skipped.forEach((kind, rows) ->
          reporter.note(
              "%s: skipped %,d of its rows (%s)."
                  .formatted(file, rows, kind.name().toLowerCase(Locale.ROOT))));
    }
  }

  InputFile(Path path, InputOptions options, @Nullable String holderName, List<String> banks) {
    this.path = path;
    this.options = options;
    this.holderName = holderName;
    this.banks = banks;
    banks.forEach(bank -> members.put(bank, members.size()));
    holder = holderName == null ? -1 : banks.indexOf(holderName);
  }

  public Path path() {
    return path;
  }

  /** Whether its amounts are converted. */
  public boolean hasRates() {
    return !options.rates().isEmpty();
  }

  /** Whether the user has said what credits are, or that amounts mean just what they say. */
  public boolean hasExplainedSigns() {
    return (options.actsOnCredits() && marksCredits())
        || "".equals(options.columns().get(Column.DIRECTION));
  }

  /** The bank whose own file this is; empty if it is one file for all banks. */
  public OptionalInt holder() {
    return holderName == null ? OptionalInt.empty() : OptionalInt.of(holder);
  }

  /** Whether the file, or the folder that it is in, is named after this member. */
  public boolean isNamedAfter(int bank) {
    Path folder = path.toAbsolutePath().normalize().getParent();
    return TransferInput.isNamedAfter(String.valueOf(path.getFileName()), banks.get(bank), options)
        || (folder != null && folder.endsWith(banks.get(bank)));
  }

  /** Whether a row of this file adds weight, as opposed to being a payee's mirror. */
  public boolean owns(Transfer transfer) {
    return owns(transfer.fromBank());
  }

  /** The same, for a row whose payer is at this bank. */
  public boolean owns(int fromBank) {
    return holderName == null || fromBank == holder;
  }

  /** Whether a row of this file goes to its payee's bank as a mirror. */
  public boolean mirrors(Transfer transfer) {
    return mirrors(transfer.fromBank(), transfer.toBank());
  }

  /** The same, for a row between these banks. */
  public boolean mirrors(int fromBank, int toBank) {
    return toBank != fromBank && (holderName == null || !owns(fromBank));
  }

  /**
   * Gives the lines of a {@linkplain PlainLines plain} file to {@code sink}, several times faster
   * than {@link #read} would give their transfers.
   *
   * @return empty if the file is not plain, and then what the sink has had must be discarded
   */
  public Optional<Summary> readIfPlain(PlainLines.Sink sink) {
    if (!options.leavesPlainLines()) {
      return Optional.empty();
    }
    try (InputStream bytes = TextTable.bytesOf(path)) {
      long transfers = new PlainLines(banks, holder, sink).read(bytes);
      return transfers == PlainLines.NOT_PLAIN
          ? Optional.empty()
          : Optional.of(new Summary(transfers, Map.of(), "", new Sha256().hex()));
    } catch (IOException failure) {
      throw unreadable(failure);
    }
  }

  /**
   * Gives every transfer, mirrors included, to {@code sink} in the file's order.
   *
   * @throws Failure naming the file, the line and the cause. Some causes show only in later rows,
   *     so do nothing lasting with the transfers until one reading has returned.
   */
  public Summary read(Consumer<Transfer> sink) {
    return readAsWritten((transfer, _) -> sink.accept(transfer.canonical()));
  }

  /**
   * The same, with IBANs as the file spells them, and with the values of each row's other fields.
   */
  public Summary readAsWritten(BiConsumer<Transfer, String[]> sink) {
    return read(bank -> members.getOrDefault(bank, RowReader.OUTSIDER), sink);
  }

  /** The names of the other fields whose values {@link #readAsWritten} gives, in that order. */
  public List<String> otherColumns() {
    try (Table table = Table.open(path, options, holderName != null)) {
      return IntStream.of(otherFields(table)).mapToObj(table.layout().header()::get).toList();
    } catch (BadInput bad) {
      throw new Failure(path + ": " + bad.getMessage());
    } catch (IOException failure) {
      throw unreadable(failure);
    }
  }

  /** Whether a column of it is known to mark debits and credits. */
  boolean marksCredits() {
    try (Table table = Table.open(path, options, holderName != null)) {
      return table.layout().field(Column.DIRECTION) != Layout.ABSENT;
    } catch (BadInput | IOException | UncheckedIOException _) {
      // Reading it will say what is wrong.
      return true;
    }
  }

  private int[] otherFields(Table table) {
    return topLevelOnly ? table.layout().topLevelOtherFields() : table.layout().otherFields();
  }

  /** The file with the other fields that release 0.3 digested: none from inside nested columns. */
  public InputFile asRelease03() {
    InputFile old = new InputFile(path, options, holderName, banks);
    old.topLevelOnly = true;
    return old;
  }

  /** The file as release 0.2 read it, if that gave other ids: unmarked bytes were hexadecimal. */
  public Optional<InputFile> asRelease02() {
    try (Table table = Table.open(path, options, holderName != null)) {
      InputFile old = new InputFile(path, options, holderName, banks);
      old.asRelease02 = true;
      old.topLevelOnly = true;
      return table.readAsRelease02() ? Optional.of(old) : Optional.empty();
    } catch (IOException failure) {
      throw unreadable(failure);
    }
  }

  Summary read(ToIntFunction<String> bankIndex, BiConsumer<Transfer, String[]> sink) {
    try (Table table = Table.open(path, options, holderName != null)) {
      if (topLevelOnly) {
        table.readAsRelease03();
      }
      if (asRelease02) {
        table.readAsRelease02();
      }
      try {
        RowReader rows = new RowReader(table, options, holderName, bankIndex);
        long transfers = readRows(table, rows, sink);
        return rows.finish(transfers, table.digestOfOtherColumns());
      } catch (Misread misread) {
        throw new BadInput(table.place(misread.line()) + ": " + BadInput.explain(misread));
      }
    } catch (BadInput bad) {
      throw new Failure(path + ": " + bad.getMessage());
    } catch (IOException failure) {
      throw unreadable(failure);
    } catch (UncheckedIOException failure) {
      throw unreadable(Objects.requireNonNull(failure.getCause()));
    }
  }

  private long readRows(Table table, RowReader rows, BiConsumer<Transfer, String[]> sink)
      throws IOException {
    int[] otherFields = otherFields(table);
    long transfers = 0;
    try {
      for (TableRow row = table.next(); row != null; row = table.next()) {
        Transfer transfer = rows.read(row);
        if (transfer != null) {
          sink.accept(transfer, row.select(otherFields));
          transfers++;
        }
      }
      return transfers;
    } catch (BadInput bad) {
      throw new BadInput(table.place(table.line()) + ": " + bad.getMessage());
    }
  }

  private Failure unreadable(IOException failure) {
    String cause =
        switch (failure) {
          case EOFException _ -> "it ends too early";
          case AccessDeniedException _ -> "permission denied";
          default -> String.valueOf(failure.getMessage());
        };
    return new Failure("cannot read " + path + ": " + cause);
  }
}
