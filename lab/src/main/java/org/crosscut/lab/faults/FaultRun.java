package org.crosscut.lab.faults;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.function.Consumer;
import org.crosscut.client.Reporter;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.lab.faults.clients.Recorder;
import org.crosscut.lab.faults.clients.Wire;
import org.crosscut.lab.faults.history.History;
import org.crosscut.lab.faults.history.HistoryWriter;
import org.crosscut.lab.faults.history.Plan;
import org.crosscut.lab.faults.nemesis.Nemesis;
import org.crosscut.lab.faults.nemesis.Testbed;

/** Records a history into {@code folder}, while something goes wrong with a cluster. */
public record FaultRun(Plan plan, Path folder, Reporter reporter) {
  /** Uses a running cluster while {@code trouble} runs, which may log its faults. */
  public History record(ClusterClient cluster, Wire wire, Consumer<HistoryWriter> trouble)
      throws IOException {
    HistoryWriter history = new HistoryWriter(folder, plan);
    try (Recorder recorder = new Recorder(cluster, wire, plan, history, reporter)) {
      recorder.start();
      reporter.note("A first clustering is published. Faults may begin.");
      trouble.accept(history);
      recorder.finish();
    }
    return History.read(folder);
  }

  /** Uses a local cluster while {@code blows} has a nemesis strike it. */
  public History record(Testbed bed, Consumer<Nemesis> blows) throws IOException {
    LocalCluster cluster = bed.cluster();
    return record(
        cluster.client(),
        Wire.to(cluster.client()),
        history -> blows.accept(new Nemesis(bed, history, reporter, Set.of())));
  }
}
