package org.crosscut.lab.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.crosscut.client.inprocess.InProcessRound;
import org.crosscut.client.inprocess.Switchboard;
import org.crosscut.client.input.InputOptions;
import org.crosscut.client.input.TransferInput;
import org.crosscut.graph.Method;
import org.crosscut.graph.Progress;
import org.crosscut.lab.central.Central;
import org.crosscut.lab.central.ClusterScores;
import org.crosscut.lab.central.WholeGraph;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.lab.generate.DatasetFiles;
import org.crosscut.lab.generate.HardGraph;
import org.crosscut.ledger.LabelTable;
import org.crosscut.ledger.LocalLedger;
import org.crosscut.protocol.RoundSpec;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rounds that ask for 40 clusters of a graph with nine crisp communities. */
class SpareClustersTest {
  private static final int ACCOUNTS = 10_000;
  private static final int K = 40;

  @TempDir Path folder;
  private final List<LocalLedger> ledgers = new ArrayList<>();

  @AfterEach
  void closeLedgers() {
    ledgers.forEach(LocalLedger::close);
  }

  /**
   * In the first three, k-means at the hub halves communities that the centralized run keeps whole.
   * In the last, the centralized run would pull ahead if single accounts could take spare labels.
   */
  @ParameterizedTest
  @CsvSource({"LEAVES, 42", "LEAVES, 45", "DENSITY_1, 48", "EQUAL_AMOUNTS, 103"})
  void theRoundIsWithinTwiceTheCentralizedRun(HardGraph graph, long seed) throws IOException {
    Dataset data = graph.build(ACCOUNTS, seed);
    DatasetFiles.write(data, folder.resolve("input"), true);
    WholeGraph whole =
        WholeGraph.read(TransferInput.open(folder.resolve("input"), InputOptions.DEFAULT));
    List<LabelTable> tables = round(data, seed);
    var vertices = whole.vertices();
    int[] ours = new int[vertices.count()];
    Arrays.setAll(
        ours, v -> tables.get(vertices.bank(v)).clusterOf(vertices.account(v).getBytes(UTF_8)));
    int[] central = Central.cluster(whole.graph(), K, Method.MULTILEVEL, seed, Progress.NONE);

    double ratio =
        Verifier.worstRatio(
            ClusterScores.of(whole.graph(), ours).sortedConductances(K),
            ClusterScores.of(whole.graph(), central).sortedConductances(K));
    assertTrue(ratio <= 2, "the worst rank is " + ratio + " times the centralized run's");
  }

  private List<LabelTable> round(Dataset data, long seed) {
    for (int bank = 0; bank < data.banks(); bank++) {
      ledgers.add(new LocalLedger(folder.resolve("ledger" + bank), data.bankNames(), bank));
      for (int chunk = 0; chunk < data.chunks(); chunk++) {
        ledgers.getLast().addCsv(DatasetFiles.batch(data, chunk, bank, true));
      }
    }
    RoundSpec spec =
        new RoundSpec(seed, K, 0.5, seed, Method.MULTILEVEL, 1, data.bankNames(), false);
    return new InProcessRound(
            spec, ledgers.stream().map(LocalLedger::cut).toList(), _ -> Progress.NONE)
        .attempt(new Switchboard(), _ -> 1).banks().stream()
            .map(bank -> LabelTable.of(bank.labelTable()))
            .toList();
  }
}
