package org.crosscut.lab.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.base.Method;
import org.crosscut.base.Progress;
import org.crosscut.base.Weighting;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.hub.round.AuditGraph;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.node.inprocess.InProcessRound;
import org.crosscut.node.inprocess.InProcessRound.Result;
import org.crosscut.node.inprocess.Switchboard;
import org.crosscut.protocol.RoundSpec;

/**
 * The merged sparsifier of a whole round, as the hub decoded it, held against the transfers.
 *
 * @param errors what the manifest says, by bank
 * @param traffic the round's bytes, over their bound
 */
record Audit(double error, Map<String, Map<String, Double>> errors, double traffic) {
  static Audit of(Dataset data, double epsilon, long seed, Path folder) throws IOException {
    RoundSpec spec =
        new RoundSpec(
            1, 2, epsilon, seed, Method.MULTILEVEL, data.bankNames(), true, Weighting.AMOUNT);
    try (Rounds rounds = new Rounds(data, folder)) {
      Switchboard links = new Switchboard();
      Result result =
          new InProcessRound(spec, rounds.load(true), _ -> Progress.NONE).attempt(links, _ -> 1);
      int[] label = rounds.labels(result);
      int[] live =
          IntStream.range(0, label.length).filter(account -> label[account] >= 0).toArray();
      int[] vertex = new int[label.length];
      Arrays.setAll(vertex, account -> Math.max(-1, Arrays.binarySearch(live, account)));
      Partition all = Partition.even(live.length, 1);
      DoubleSummaryStatistics ratios =
          Distortion.ratios(
              rounds.whole().contract(vertex, all), sparsifier(data, result).contract(vertex, all));
      double sent = links.messages().stream().mapToLong(message -> message.body().length).sum();
      return new Audit(
          Math.max(1 - ratios.getMin(), ratios.getMax() - 1),
          result.hub().figures().errors(),
          sent / spec.boundBytes(live.length));
    }
  }

  private static Graph sparsifier(Dataset data, Result result) throws IOException {
    Map<String, Integer> byName = new HashMap<>();
    IntStream.range(0, data.accounts()).forEach(a -> byName.put(Dataset.accountName(a), a));
    Map<String, Integer> byPseudonym = new HashMap<>();
    for (int bank = 0; bank < data.banks(); bank++) {
      String name = data.bankNames().get(bank);
      rows(result.banks().get(bank).pseudonymsCsv())
          .forEach(row -> byPseudonym.put(name + "," + row[0], requireNonNull(byName.get(row[1]))));
    }
    ByteArrayOutputStream csv = new ByteArrayOutputStream();
    AuditGraph.writeCsv(requireNonNull(result.hub().auditGraph()), csv);
    EdgeList edges = new EdgeList();
    rows(csv.toByteArray())
        .forEach(row ->
            edges.add(
                requireNonNull(byPseudonym.get(row[0] + "," + row[1])),
                requireNonNull(byPseudonym.get(row[2] + "," + row[3])),
                Float.parseFloat(row[4])));
    return Graph.build(Team.SOLO, Partition.even(data.accounts(), 1), List.of(edges));
  }

  private static Stream<String[]> rows(byte[] csv) {
    return new String(csv, UTF_8).lines().skip(1).map(line -> line.split(",", -1));
  }
}
