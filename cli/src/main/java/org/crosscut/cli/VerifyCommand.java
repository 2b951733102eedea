package org.crosscut.cli;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.crosscut.client.Failure;
import org.crosscut.client.Folders;
import org.crosscut.client.input.Piped;
import org.crosscut.client.input.TransferInput;
import org.crosscut.lab.central.WholeGraph;
import org.crosscut.lab.verify.Report;
import org.crosscut.lab.verify.Verifier;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.Manifest;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "verify",
    description = {
      "Rebuilds the graph from test data, and checks an export against each promise.",
      "Prints a line for each check, then the figures as JSON. Fails if a promise is broken."
    },
    footer = {
      "  crosscut run transfers/ --k 100 --out result/ --audit",
      "  crosscut verify transfers/ result/ --truth transfers.truth.csv"
    })
final class VerifyCommand extends Action {
  @Parameters(
      index = "0",
      paramLabel = "INPUT",
      description = "All the transfers that were ingested.")
  private Path input;

  @Parameters(index = "1", paramLabel = "OUT", description = "What run or export wrote.")
  private Path out;

  @Option(
      names = "--central",
      paramLabel = "DIR",
      description = "What 'central' wrote for INPUT. Default: make that run here.")
  private @Nullable Path central;

  @Option(
      names = "--truth",
      paramLabel = "FILE",
      description = "Planted clusters, as bank,account,cluster,ring.")
  private @Nullable Path truth;

  @Mixin private InputFlags reading;

  @Override
  void run(Terminal terminal) {
    input = Piped.kept(input);
    // Reading INPUT can take minutes, so a mistyped path should show first.
    requireFile(out.resolve("clustering.json"));
    requireFile(central == null ? null : central.resolve("labels.csv"));
    requireFile(truth);
    Manifest manifest = Folders.readJson(out.resolve("clustering.json"), Manifest.class);
    TransferInput transfers =
        TransferInput.open(input, reading.options(), List.copyOf(manifest.cuts().keySet()));
    terminal.note("Reading " + input);
    Report report =
        Verifier.verify(
            WholeGraph.read(transfers),
            out,
            new Verifier.References(central, truth),
            check -> terminal.print("%s", check));
    Map<String, BigDecimal> figures = new LinkedHashMap<>();
    report
        .figures()
        .forEach((name, value) -> {
          if (Double.isFinite(value)) {
            figures.put(
                name,
                BigDecimal.valueOf(value).setScale(5, RoundingMode.HALF_EVEN).stripTrailingZeros());
          }
        });
    terminal.print("%s", new String(Json.write(figures), StandardCharsets.UTF_8));
    if (!report.failures().isEmpty()) {
      throw new Failure(
          report.failures().stream()
              .map(Report.Check::name)
              .collect(Collectors.joining(", ", "these checks failed: ", ".")));
    }
  }

  private static void requireFile(@Nullable Path file) {
    if (file != null && !Files.isRegularFile(file)) {
      throw new Failure(file + " does not exist.");
    }
  }
}
