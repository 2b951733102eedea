package org.crosscut.lab.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.crosscut.client.Reporter;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.ingest.Doubts;
import org.crosscut.client.ingest.Ingest;
import org.crosscut.client.input.InputOptions;
import org.crosscut.client.input.TransferInput;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.cluster.TemporaryCluster;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.lab.generate.DatasetFiles;
import org.jspecify.annotations.Nullable;

/** A benchmark's temporary cluster, its input files, and the place where its figures go. */
public final class Rig implements AutoCloseable {
  private final TemporaryCluster temporary = new TemporaryCluster();
  private final Reporter reporter;
  private final Consumer<String> figures;
  private @Nullable ClusterClient attached;

  public Rig(Reporter reporter, Consumer<String> figures) {
    this.reporter = reporter;
    this.figures = figures;
  }

  Reporter reporter() {
    return reporter;
  }

  LocalCluster cluster() {
    return temporary.cluster();
  }

  ClusterClient client() {
    return attached != null ? attached : cluster().client();
  }

  Path scratch(String name) {
    return temporary.scratch(name);
  }

  void print(String format, Object... values) {
    figures.accept(format.formatted(values));
  }

  Path generate(String name, Dataset dataset) throws IOException {
    reporter.progress("Generating transfers");
    DatasetFiles.write(dataset, scratch(name), true);
    return scratch(name);
  }

  void up(ClusterSpec spec) {
    cluster().up(spec, reporter);
  }

  /** Uses a running cluster in place of the temporary one. */
  void attach(Path folder) {
    attached = ClusterClient.open(folder);
  }

  /** Does what {@code ingest --as-new} does, its check of the whole input included. */
  Ingest.Totals ingest(Path input) {
    TransferInput transfers = TransferInput.open(input, InputOptions.DEFAULT, client().banks());
    try (Ingest checked = Ingest.check(transfers, "", reporter)) {
      return checked.send(client(), Doubts.NEW);
    }
  }

  List<ProcessHandle> processes() {
    return ProcessHandle.current().descendants().toList();
  }

  /** The CPU time that the nodes, their engines and the link process have used so far. */
  double cpuSeconds() {
    return processes().stream()
        .mapToDouble(p -> p.info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1000.0)
        .sum();
  }

  static double secondsSince(long nanos) {
    return (System.nanoTime() - nanos) / 1e9;
  }

  @Override
  public void close() {
    if (attached != null) {
      attached.close();
    }
    temporary.close();
  }
}
