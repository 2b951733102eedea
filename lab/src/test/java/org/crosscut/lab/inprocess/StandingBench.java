package org.crosscut.lab.inprocess;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.crosscut.bank.round.build.Layout;
import org.crosscut.bank.round.build.LedgerSource;
import org.crosscut.bank.round.build.Residue;
import org.crosscut.bank.round.build.Share;
import org.crosscut.bank.round.build.Shares;
import org.crosscut.bank.standing.Standing;
import org.crosscut.base.Parallel;
import org.crosscut.base.Progress;
import org.crosscut.base.Weighting;
import org.crosscut.base.codec.Packed;
import org.crosscut.base.files.Disk;
import org.crosscut.base.files.SpareMemory;
import org.crosscut.bsp.Team;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.lab.generate.AccountIds;
import org.crosscut.lab.generate.Batches;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.lab.generate.Payments;
import org.crosscut.ledger.Intake;
import org.crosscut.ledger.Ledger;
import org.crosscut.ledger.Pin;
import org.crosscut.ledger.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * What each way to a share costs the first of nine banks. It has 27 days of scattered payments when
 * it is prepared, and one more at the cut. Each stage is given in seconds, and in CPU seconds.
 *
 * <p>Arguments: a folder, which keeps the ledger for the next run, all banks' accounts, and runs.
 */
public final class StandingBench implements Progress {
  private static final List<String> BANKS =
      IntStream.range(0, 9).mapToObj(b -> "bank" + b).toList();
  private static final int DAYS = 28;
  private static final int ACCOUNTS_A_COMMUNITY = 200_000;

  private final Ledger ledger;
  private final Intake intake;
  private long position;
  private String stage = "";
  private long cpuNanos;
  private long wallNanos;

  private StandingBench(Ledger ledger) {
    this.ledger = ledger;
    this.intake = new Intake(ledger, entry -> CompletableFuture.completedFuture(apply(entry)));
  }

  private synchronized byte[] apply(byte[] entry) {
    return ledger.apply(++position, entry);
  }

  public static void main(String[] args) throws IOException {
    Path folder = Path.of(args[0]);
    int accounts = Integer.parseInt(args[1]);
    Dataset data =
        new Payments(accounts, 15L * accounts, Math.max(18, accounts / ACCOUNTS_A_COMMUNITY), 1)
            .banks(BANKS.size())
            .mixing(.15)
            .away(.07)
            .processors(4)
            .scattered()
            .build();
    Path work = folder.resolve("work");
    Disk.deleteTree(work);
    try (Ledger ledger = new Ledger(Files.createDirectories(work), BANKS, 0);
        var _ = SpareMemory.OF_PROCESS.open()) {
      StandingBench bench = new StandingBench(ledger);
      bench.load(data, folder.resolve("checkpoint"));
      bench.run(data, work.resolve("standing"), Integer.parseInt(args[2]));
    }
    Disk.deleteTree(work);
  }

  private void load(Dataset data, Path checkpoint) throws IOException {
    if (!Files.exists(checkpoint)) {
      for (int day = 0; day < DAYS - 1; day++) feed(data, day);
      try (var _ = ledger.prepareCheckpoint(Files.createDirectories(checkpoint))) {
        ledger.checkpoint(checkpoint);
      }
    }
    ledger.restore(checkpoint);
    position = 1 << 30;
  }

  private void feed(Dataset data, int day) {
    Dataset part = data.part(day, DAYS);
    LocalDate date = LocalDate.now(ZoneOffset.UTC).minusDays(DAYS - 1 - day);
    Parallel.forEach(
        part.chunks(),
        chunk -> {
          Batches batches =
              new Batches(part, AccountIds.IBAN, new int[1], new Batches.Further(date, null));
          part.transfers(chunk, batches);
          for (Batches.Batch batch : batches.take()) {
            if (batch.rows() > 0) intake.submit(day + "/" + chunk, batch.csv());
          }
        });
  }

  private void run(Dataset data, Path files, int runs) throws IOException {
    Layout layout;
    try (Pin pin = ledger.pin(0)) {
      stage("layout");
      layout = Layout.make(source(pin.settled()), 2);
      for (int district = 0; district < layout.districts(); district++) {
        stage("prepare");
        var _ =
            Standing.prepare(files, layout, district, pin.mark(), source(pin.settled()))
                .orElseThrow();
      }
      stage("");
    }
    System.out.printf("%d pairs stand in %d bytes%n", layout.pairs(), Disk.bytesUnder(files));
    feed(data, DAYS - 1);
    ledger.cut(1, ++position, ledger.stamp(), 0, ledger.clocks(System.currentTimeMillis()));
    Snapshot cut = ledger.snapshot(1);
    for (int run = 0; run < runs; run++)
      build(cut, layout, Standing.atVoter(files, cut::tailSince));
    for (int run = 0; run < Math.min(2, runs); run++) build(cut, layout, null);
    for (int run = 0; run < Math.min(2, runs); run++) build(cut, null, null);
  }

  private void build(Snapshot cut, @Nullable Layout layout, @Nullable Standing standing) {
    try (Share share =
        Shares.build(Team.SOLO, source(cut), layout, standing, Shares.Listener.NONE, this)) {
      stage("");
      System.out.printf(
          "%d pairs, %d vertices, %d bytes, digest %x%n",
          share.pairs().count(), share.pairs().vertices(), share.pairs().bytes(), digest(share));
    }
  }

  /** The same for a fold and a read on one layout. */
  private static int digest(Share share) {
    List<byte[]> tiles =
        share
            .pairs()
            .gather(tile -> {
              long sum = 0;
              while (tile.next()) {
                for (int i = 0; i < tile.size(); i++) {
                  sum = 31 * sum + Tile.order(tile.near[i], tile.far[i]) * (tile.weightBits[i] + i);
                }
              }
              return Packed.of(new long[] {sum});
            });
    int[] checksums = IntStream.range(0, Residue.BUCKETS).map(share.residue()::checksum).toArray();
    return Arrays.deepHashCode(new Object[] {tiles.toArray(), share.live(), checksums});
  }

  private static LedgerSource source(Snapshot sums) {
    List<Integer> members = IntStream.range(0, BANKS.size()).boxed().toList();
    LedgerSource.Bank bank =
        new LedgerSource.Bank(
            members, 0, sums.accounts().size(), sums.accounts().numbering(), new byte[16]);
    return new LedgerSource(bank, Weighting.AMOUNT, sums, sums::namePage);
  }

  @Override
  public void stage(String name) {
    long cpu = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
    long wall = System.nanoTime();
    if (!stage.isEmpty()) {
      System.out.printf("%s %.2f/%.2f; ", stage, (wall - wallNanos) / 1e9, (cpu - cpuNanos) / 1e9);
    }
    stage = name;
    cpuNanos = cpu;
    wallNanos = wall;
  }
}
