package org.crosscut.lab.faults.check;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.client.input.InputOptions;
import org.crosscut.client.input.TransferInput;
import org.crosscut.lab.central.WholeGraph;
import org.crosscut.lab.faults.history.Workload;
import org.crosscut.ledger.rows.Profile;
import org.crosscut.protocol.Manifest;

/** Replays acknowledged batches in whole cents, up to one clustering's cuts after another. */
final class Snapshots {
  private final Workload workload;
  private final Receipts receipts;
  private final List<String> banks;
  private final Long2LongOpenHashMap centsByPair = new Long2LongOpenHashMap();
  private final int[] replayed;
  private final int[] expired;
  private final long[] transfers;
  private final long[] cents;

  Snapshots(Workload workload, Receipts receipts) {
    this.workload = workload;
    this.receipts = receipts;
    banks = workload.plan().banks();
    replayed = new int[banks.size()];
    expired = new int[banks.size()];
    transfers = new long[banks.size()];
    cents = new long[banks.size()];
  }

  /**
   * The graph at the manifest's cuts, from the start of their windows.
   *
   * @param file receives the pairs' sums, as input for the same reader that {@code verify} uses
   */
  WholeGraph at(Manifest manifest, Path file) throws IOException {
    for (int bank = 0; bank < banks.size(); bank++) {
      Manifest.Cut cut = manifest.cutOf(banks.get(bank));
      move(replayed, bank, cut.position(), 1);
      move(expired, bank, Objects.requireNonNullElse(cut.windowStart(), 0L) - 1, -1);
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
    List<String> all = Stream.concat(banks.stream(), manifest.banks().stream()).distinct().toList();
    for (String guest : all.subList(banks.size(), all.size())) {
      Files.writeString(file, workload.guestRows(guest), StandardOpenOption.APPEND);
    }
    WholeGraph summed =
        WholeGraph.read(
            TransferInput.open(
                file, InputOptions.of(Profile.parse("{\"minus\": \"reversal\"}")), all));
    List<WholeGraph.Owned> owned =
        IntStream.range(0, all.size())
            .mapToObj(bank ->
                bank >= banks.size()
                    ? new WholeGraph.Owned(
                        Workload.GUEST_ROWS, BigDecimal.valueOf(Workload.GUEST_ROWS))
                    : new WholeGraph.Owned(transfers[bank], BigDecimal.valueOf(cents[bank], 2)))
            .toList();
    return new WholeGraph(summed.graph(), summed.vertices(), owned);
  }

  /** Moves one end of a bank's span either way, to just after that position. */
  private void move(int[] end, int bank, long position, int sign) {
    List<Receipts.Receipt> log = receipts.at(banks.get(bank));
    while (end[bank] < log.size() && log.get(end[bank]).position() <= position) {
      add(bank, log.get(end[bank]++).batch(), sign);
    }
    while (end[bank] > 0 && log.get(end[bank] - 1).position() > position) {
      add(bank, log.get(--end[bank]).batch(), -sign);
    }
  }

  private void add(int bank, int batch, int sign) {
    workload.owned(
        batch,
        (payer, payee, amount) -> {
          centsByPair.addTo((long) payer << Integer.SIZE | payee, sign * amount);
          transfers[bank] += sign;
          cents[bank] += sign * amount;
        });
  }
}
