package org.crosscut.lab.faults.check;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.client.input.InputOptions;
import org.crosscut.client.input.TransferInput;
import org.crosscut.lab.central.WholeGraph;
import org.crosscut.lab.faults.history.Workload;
import org.crosscut.protocol.Manifest;

/** Replays acknowledged batches in whole cents, up to one clustering's cuts after another. */
final class Snapshots {
  private final Workload workload;
  private final Receipts receipts;
  private final List<String> banks;
  private final Long2LongOpenHashMap centsByPair = new Long2LongOpenHashMap();
  private final int[] replayed;
  private final long[] transfers;
  private final long[] cents;

  Snapshots(Workload workload, Receipts receipts) {
    this.workload = workload;
    this.receipts = receipts;
    banks = workload.plan().banks();
    replayed = new int[banks.size()];
    transfers = new long[banks.size()];
    cents = new long[banks.size()];
  }

  /**
   * The graph at the manifest's cuts, which must not lie before the last one's.
   *
   * @param file receives the pairs' sums, as input for the same reader that {@code verify} uses
   */
  WholeGraph at(Manifest manifest, Path file) throws IOException {
    for (int bank = 0; bank < banks.size(); bank++) {
      advance(bank, manifest.cutOf(banks.get(bank)).position());
    }
    Files.write(
        file,
        workload.csv(rows ->
            centsByPair
                .long2LongEntrySet()
                .fastForEach(pair -> {
                  if (pair.getLongValue() > 0) {
                    rows.row(
                        (int) (pair.getLongKey() >>> Integer.SIZE),
                        (int) pair.getLongKey(),
                        pair.getLongValue());
                  }
                })));
    WholeGraph summed = WholeGraph.read(TransferInput.open(file, InputOptions.DEFAULT, banks));
    List<WholeGraph.Owned> owned =
        IntStream.range(0, banks.size())
            .mapToObj(
                bank -> new WholeGraph.Owned(transfers[bank], BigDecimal.valueOf(cents[bank], 2)))
            .toList();
    return new WholeGraph(summed.graph(), summed.vertices(), owned);
  }

  private void advance(int bank, long cut) {
    List<Receipts.Receipt> log = receipts.at(banks.get(bank));
    while (replayed[bank] < log.size() && log.get(replayed[bank]).position() <= cut) {
      workload.owned(
          log.get(replayed[bank]++).batch(),
          (payer, payee, amount) -> {
            centsByPair.addTo((long) payer << Integer.SIZE | payee, amount);
            transfers[bank]++;
            cents[bank] += amount;
          });
    }
  }
}
