package org.crosscut.cli;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.crosscut.client.Tasks;
import org.crosscut.client.input.InputFile;
import org.crosscut.client.input.Piped;
import org.crosscut.client.input.Transfer;
import org.crosscut.client.input.TransferInput;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "inspect",
    description = "Reads INPUT as 'ingest' would, and shows each bank's totals. Sends nothing.",
    footer = {
      "  crosscut inspect transfers/",
      "  crosscut inspect export.csv --bank north --decimal comma --rows 5",
      "  crosscut inspect export.csv --draft > core.json"
    })
final class InspectCommand extends Action {
  @Parameters(index = "0", paramLabel = "INPUT", description = InputFlags.INPUT)
  private Path path;

  @Option(
      names = "--banks",
      split = ",",
      paramLabel = "BANK",
      description = "The members. Default: those in INPUT.")
  private @Nullable List<String> banks;

  @Option(
      names = "--rows",
      paramLabel = "N",
      description = "Also show how the first N rows of each file are read.")
  private int rowsShown;

  @Option(
      names = "--draft",
      description =
          "Only print a profile for INPUT's source, with a question for each thing to declare.")
  private boolean draft;

  @Mixin private InputFlags flags;

  /** One bank's rows. A folder's files are read at once, but each adds only to its own bank. */
  private static final class Tally {
    long owned;
    long mirrored;
    long outside;
    BigDecimal amount = BigDecimal.ZERO;
  }

  @Override
  void run(Terminal terminal) {
    path = Piped.kept(path);
    if (draft) {
      terminal.print(
          "%s", TransferInput.draft(path, flags.options(), banks == null ? List.of() : banks));
      return;
    }
    TransferInput input =
        banks == null
            ? TransferInput.open(path, flags.options())
            : TransferInput.open(path, flags.options(), banks);
    List<Tally> tallies = Stream.generate(Tally::new).limit(input.banks().size()).toList();
    Columns sample = new Columns("FROM_BANK", "FROM_ACCOUNT", "TO_BANK", "TO_ACCOUNT", "AMOUNT");
    input.requireOneCurrency(
        Tasks.map(input.files(), file -> read(file, input.banks(), tallies, sample, terminal)));
    if (rowsShown > 0) {
      sample.print(terminal);
      terminal.print("");
    }
    Columns table = new Columns("BANK", "TRANSFERS", "AMOUNT", "MIRRORS");
    for (int bank = 0; bank < tallies.size(); bank++) {
      Tally tally = tallies.get(bank);
      table.add(input.banks().get(bank), tally.owned, Columns.plain(tally.amount), tally.mirrored);
    }
    table.print(terminal);
    long outside = tallies.stream().mapToLong(tally -> tally.outside).sum();
    if (outside > 0) {
      terminal.note(
          "%,d payments with non-members count only in their accounts' totals.".formatted(outside));
    }
  }

  private InputFile.Summary read(
      InputFile file, List<String> names, List<Tally> tallies, Columns sample, Terminal terminal) {
    int[] toShow = {rowsShown};
    InputFile.Summary summary =
        file.read(row -> {
          count(file, row, tallies);
          if (toShow[0] > 0) {
            toShow[0]--;
            sample.add(
                nameOf(row.fromBank(), names),
                row.fromAccount(),
                nameOf(row.toBank(), names),
                row.toAccount(),
                Columns.plain(new BigDecimal(row.amount())));
          }
        });
    summary.noteSkipped(file.path(), terminal);
    if (summary.loneMinus() != null) {
      terminal.note("Unless its bank has that payment, this is refused. " + summary.loneMinus());
    }
    return summary;
  }

  private static String nameOf(int bank, List<String> names) {
    return bank == Transfer.OUTSIDER ? "(no member)" : names.get(bank);
  }

  private static void count(InputFile file, Transfer row, List<Tally> tallies) {
    if (row.isOutside()) {
      tallies.get(Math.max(row.fromBank(), row.toBank())).outside++;
      return;
    }
    if (file.owns(row)) {
      Tally payer = tallies.get(row.fromBank());
      payer.owned++;
      payer.amount = payer.amount.add(new BigDecimal(row.amount()));
    }
    if (file.mirrors(row.fromBank(), row.toBank())) {
      tallies.get(row.toBank()).mirrored++;
    }
  }
}
