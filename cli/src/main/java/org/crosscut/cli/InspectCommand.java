package org.crosscut.cli;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.crosscut.client.Tasks;
import org.crosscut.client.input.InputFile;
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
      "  crosscut inspect export.csv --bank north --decimal comma --rows 5"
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

  @Mixin private InputFlags flags;

  /** One bank's rows. A folder's files are read at once, but each adds only to its own bank. */
  private static final class Tally {
    long owned;
    long mirrored;
    BigDecimal amount = BigDecimal.ZERO;
  }

  @Override
  void run(Terminal terminal) {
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
                names.get(row.fromBank()),
                row.fromAccount(),
                names.get(row.toBank()),
                row.toAccount(),
                Columns.plain(new BigDecimal(row.amount())));
          }
        });
    summary.noteSkipped(file.path(), terminal);
    return summary;
  }

  private static void count(InputFile file, Transfer row, List<Tally> tallies) {
    if (file.owns(row)) {
      Tally payer = tallies.get(row.fromBank());
      payer.owned++;
      payer.amount = payer.amount.add(new BigDecimal(row.amount()));
    }
    if (file.mirrors(row)) {
      tallies.get(row.toBank()).mirrored++;
    }
  }
}
