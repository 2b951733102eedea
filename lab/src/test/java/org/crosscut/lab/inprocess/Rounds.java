package org.crosscut.lab.inprocess;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosscut.base.Method;
import org.crosscut.base.Progress;
import org.crosscut.base.Weighting;
import org.crosscut.base.codec.WeightCode;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.lab.generate.DatasetFiles;
import org.crosscut.lab.generate.Payments;
import org.crosscut.ledger.LabelTable;
import org.crosscut.ledger.LocalLedger;
import org.crosscut.ledger.Snapshot;
import org.crosscut.node.inprocess.InProcessRound;
import org.crosscut.node.inprocess.InProcessRound.Result;
import org.crosscut.node.inprocess.Switchboard;
import org.crosscut.node.inprocess.Switchboard.Message;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.outcome.Cluster;
import org.crosscut.protocol.outcome.Outcome;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What the tests of whole rounds in one process share. */
@Timeout(300)
abstract class Rounds {
  static final int K = 8;
  static final Dataset PAYMENTS = new Payments(3000, 40_000, K, 1).banks(3).build();
  static final int HUB = 3;

  @TempDir Path folder;

  final List<LocalLedger> ledgers = new ArrayList<>();

  @AfterEach
  void closeLedgers() {
    ledgers.forEach(LocalLedger::close);
  }

  /** One of a bank's, which it rounds coarsely if it has only one pair. */
  private record Sum(int bank, int cluster, boolean isCut) {}

  static void assertTableIsTrue(Dataset data, Result result) {
    int[] label = labels(data, result);
    List<Cluster> table = Outcome.decode(result.hub().outcome()).clusters();
    double[] volume = new double[table.size()];
    double[] cut = new double[table.size()];
    Map<Sum, Map<Long, Double>> weights = new HashMap<>();
    byte[] bank = data.bankOf();
    for (int chunk = 0; chunk < data.chunks(); chunk++) {
      data.transfers(
          chunk,
          (payer, payee, amount) -> {
            int first = bank[payer] == bank[payee] ? Math.min(payer, payee) : payer;
            long pair = (long) first << Integer.SIZE | (payer + payee - first);
            for (int end : payer == payee ? new int[0] : new int[] {payer, payee}) {
              weights
                  .computeIfAbsent(
                      new Sum(bank[payer], label[end], label[payer] != label[payee]),
                      _ -> new HashMap<>())
                  .merge(pair, amount, Double::sum);
            }
          });
    }
    int k = Outcome.decode(result.hub().outcome()).k();
    weights.forEach((sum, byPair) -> {
      double weight = byPair.values().stream().mapToDouble(Double::doubleValue).sum();
      if (byPair.size() == 1 && sum.cluster < k) weight = WeightCode.round((float) weight);
      volume[sum.cluster] += weight;
      cut[sum.cluster] += sum.isCut ? weight : 0;
    });
    for (Cluster row : table) {
      int c = row.cluster();
      double rest =
          IntStream.range(0, volume.length).mapToDouble(d -> d == c ? 0 : volume[d]).sum();
      double conductance = cut[c] / Math.min(volume[c], rest);
      assertEquals(conductance, row.conductance(), 0.01 * conductance, "cluster " + c);
      assertEquals(Arrays.stream(label).filter(found -> found == c).count(), row.accounts());
      assertNotEquals(0, row.accounts());
    }
  }

  static boolean isUpload(Message message) {
    return message.kind().equals("upload");
  }

  static String address(Message message) {
    return message.from() + ">" + message.to() + " " + message.topic();
  }

  static Map<String, ByteBuffer> bodies(Switchboard links, Predicate<Message> chosen) {
    return links.messages().stream()
        .filter(chosen)
        .collect(Collectors.toMap(Rounds::address, message -> ByteBuffer.wrap(message.body())));
  }

  static int[] labels(Dataset data, Result result) {
    List<LabelTable> tables =
        result.banks().stream().map(bank -> LabelTable.of(bank.labelTable())).toList();
    return IntStream.range(0, data.accounts())
        .map(account ->
            tables.get(data.bank(account)).clusterOf(Dataset.accountName(account).getBytes(UTF_8)))
        .toArray();
  }

  InProcessRound round(Dataset data, boolean mirrors, long round) {
    return new InProcessRound(spec(data, round, 1), snapshots(data, mirrors), _ -> Progress.NONE);
  }

  static RoundSpec spec(Dataset data, long round, long seed) {
    return new RoundSpec(
        round, K, 0.5, seed, Method.MULTILEVEL, data.bankNames(), true, Weighting.AMOUNT);
  }

  List<Snapshot> snapshots(Dataset data, boolean mirrors) {
    List<Snapshot> snapshots = new ArrayList<>();
    for (int bank = 0; bank < data.banks(); bank++) {
      LocalLedger ledger = ledger(data.bankNames(), bank);
      for (int chunk = 0; chunk < data.chunks(); chunk++) {
        ledger.addCsv(DatasetFiles.batch(data, chunk, bank, mirrors));
      }
      snapshots.add(ledger.cut());
    }
    return snapshots;
  }

  LocalLedger ledger(List<String> banks, int bank) {
    ledgers.add(new LocalLedger(folder.resolve("ledger" + ledgers.size()), banks, bank));
    return ledgers.getLast();
  }
}
