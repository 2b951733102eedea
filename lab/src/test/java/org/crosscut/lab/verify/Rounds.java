package org.crosscut.lab.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.base.Method;
import org.crosscut.base.Progress;
import org.crosscut.base.Weighting;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.lab.central.Central;
import org.crosscut.lab.central.ClusterScores;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.lab.generate.DatasetFiles;
import org.crosscut.ledger.LabelTable;
import org.crosscut.ledger.LocalLedger;
import org.crosscut.ledger.Snapshot;
import org.crosscut.node.inprocess.InProcessRound;
import org.crosscut.node.inprocess.InProcessRound.Result;
import org.crosscut.protocol.RoundSpec;

/** Rounds in one process on a generated dataset, and their results held against its transfers. */
final class Rounds implements AutoCloseable {
  static final double EPSILON = 0.5;

  private final Dataset data;
  private final Path folder;
  private final List<LocalLedger> ledgers = new ArrayList<>();

  /** A round's clusters and the centralized run's, both on the whole graph. */
  record Comparison(ClusterScores ours, ClusterScores central) {
    double worstRatio(int k) {
      return Quality.worstRatio(ours.sortedConductances(k), central.sortedConductances(k));
    }

    void assertWithinTwice(int k) {
      double ratio = worstRatio(k);
      assertTrue(ratio <= 2, "the worst rank is " + ratio + " times the centralized run's");
    }
  }

  /**
   * The first few, whatever comes of them. The system property {@code crosscut.seeds} adds more.
   */
  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("crosscut.seeds", 3));
  }

  Rounds(Dataset data, Path folder) {
    this.data = data;
    this.folder = folder;
  }

  /** Loads the transfers into a new ledger for each bank. */
  List<Snapshot> load(boolean mirrors) {
    List<Snapshot> cuts = new ArrayList<>();
    for (int bank = 0; bank < data.banks(); bank++) {
      ledgers.add(
          new LocalLedger(folder.resolve("ledger" + ledgers.size()), data.bankNames(), bank));
      for (int chunk = 0; chunk < data.chunks(); chunk++) {
        ledgers.getLast().addCsv(DatasetFiles.batch(data, chunk, bank, mirrors));
      }
      cuts.add(ledgers.getLast().cut());
    }
    return cuts;
  }

  /** An audited round, whose number is also its seed. */
  InProcessRound round(List<Snapshot> cuts, long number, int k, Method method) {
    RoundSpec spec =
        new RoundSpec(number, k, EPSILON, number, method, data.bankNames(), true, Weighting.AMOUNT);

    return new InProcessRound(spec, cuts, _ -> Progress.NONE);
  }

  /** A vertex for every account, with or without edges. */
  Graph whole() {
    EdgeList edges = new EdgeList();
    for (int chunk = 0; chunk < data.chunks(); chunk++) {
      data.transfers(chunk, (payer, payee, amount) -> edges.add(payer, payee, (float) amount));
    }
    return Graph.build(Team.SOLO, Partition.even(data.accounts(), 1), List.of(edges));
  }

  static List<LabelTable> tables(Result result) {
    return result.banks().stream().map(bank -> LabelTable.of(bank.labelTable())).toList();
  }

  /** By account; negative for one that is no vertex. */
  int[] labels(Result result) {
    List<LabelTable> tables = tables(result);
    return IntStream.range(0, data.accounts())
        .map(a -> tables.get(data.bank(a)).clusterOf(Dataset.accountName(a).getBytes(UTF_8)))
        .toArray();
  }

  Comparison compare(Result result, int k, Method method, long seed) {
    Labelled ours = labelled(result);
    return new Comparison(
        ClusterScores.of(ours.graph, ours.label),
        ClusterScores.of(ours.graph, Central.cluster(ours.graph, k, method, seed, Progress.NONE)));
  }

  /** The graph of the accounts that have edges, with a round's labels and the planted ones. */
  @SuppressWarnings("ArrayRecordComponent")
  record Labelled(Graph graph, int[] label, int[] planted) {}

  Labelled labelled(Result result) {
    int[] label = labels(result);
    int[] live = IntStream.range(0, label.length).filter(account -> label[account] >= 0).toArray();
    int[] vertex = new int[label.length];
    Arrays.setAll(vertex, account -> Math.max(-1, Arrays.binarySearch(live, account)));
    return new Labelled(
        whole().contract(vertex, Partition.even(live.length, 1)),
        Arrays.stream(live).map(account -> label[account]).toArray(),
        Arrays.stream(live).map(data.clusterOf()).toArray());
  }

  @Override
  public void close() {
    ledgers.forEach(LocalLedger::close);
  }
}
