package org.crosscut.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.crosscut.base.Method;
import org.crosscut.client.Failure;
import org.crosscut.client.input.Piped;
import org.crosscut.client.input.TransferInput;
import org.crosscut.lab.central.Central;
import org.crosscut.lab.central.ClusterScores;
import org.crosscut.lab.central.WholeGraph;
import org.crosscut.spectral.Solution;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "central",
    description =
        "Clusters test data in one process, with no sparsifier: the reference for quality.",
    footer = "  crosscut central transfers/ --k 100 --out central/")
final class CentralCommand extends Action {
  @Parameters(
      paramLabel = "INPUT",
      description = "A folder with a BANK.csv for each bank, or one file.")
  private Path input;

  @Option(names = "--k", required = true, paramLabel = "K", description = "How many clusters.")
  private int k;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "OUT",
      description = "The folder for labels.csv and clusters.csv.")
  private Path out;

  @Option(
      names = "--method",
      paramLabel = "METHOD",
      description = "multilevel (the default) or textbook.")
  private Method method = Method.MULTILEVEL;

  @Option(names = "--seed", paramLabel = "S", description = "Default: 1.")
  private long seed = 1;

  @Mixin private InputFlags reading;

  @Override
  void run(Terminal terminal) throws IOException {
    input = Piped.kept(input);
    if (k < 1) {
      throw new Failure("k must be at least 1, got " + k);
    }
    if (Files.exists(out.resolve("clustering.json"))) {
      throw new Failure(
          out + " holds an export, whose files this would replace. Choose another --out.");
    }
    TransferInput transfers = TransferInput.open(input, reading.options());
    Files.createDirectories(out);
    terminal.note("Reading " + input);
    WholeGraph whole = WholeGraph.read(transfers);
    Solution solution = Central.solve(whole.graph(), k, method, seed, terminal::progress);
    int[] label = solution.label();
    ClusterScores scores = Central.write(whole, label, out);
    terminal.print(
        "Wrote %s: %,d accounts in %,d clusters and %,d islands, mean conductance %.4f.",
        out, label.length, k, scores.accounts().length - k, scores.meanConductance(k));
    solution.warning(k).ifPresent(terminal::note);
  }
}
