package org.crosscut.lab.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import org.crosscut.client.Failure;
import org.crosscut.client.Tasks;
import org.crosscut.client.export.Export;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.client.input.InputOptions;
import org.crosscut.client.input.TransferInput;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.Link;
import org.crosscut.lab.central.WholeGraph;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.lab.generate.DatasetFiles;
import org.crosscut.lab.generate.Payments;
import org.crosscut.lab.verify.Report;
import org.crosscut.lab.verify.Verifier;
import org.crosscut.protocol.Manifest;

/**
 * The first round on a new cluster over slow links, and a round after each of some more nights.
 *
 * @param nights each adds 2% more transfers
 * @param verify whether to keep an audit, and check the first round's export against the promises
 */
public record RoundBench(
    int accounts, RoundRequest round, long seed, int nodesPerSite, int nights, boolean verify) {
  private static final int TRANSFERS_AN_ACCOUNT = 15;
  private static final double NIGHTLY_SHARE = 0.02;

  /** Lets nodes finish the last round's tidying, as a day between rounds would. */
  private static final Duration DAYTIME = Duration.ofSeconds(2);

  public void run(Rig rig) throws IOException {
    long transfers = (long) TRANSFERS_AN_ACCOUNT * accounts;
    Dataset first = new Payments(accounts, transfers, round.k(), seed).build();
    Path input = rig.generate("input", first);
    Path out = rig.scratch("out");
    rig.up(
        ClusterSpec.of(first.bankNames(), nodesPerSite)
            .withWan(ClusterSpec.DEFAULT_WAN_MBPS)
            .withAudit(verify));
    rig.print("start: %.0f CPU-s", rig.cpuSeconds());
    try (MemoryWatch memory = new MemoryWatch(rig.processes())) {
      export(rig, ingestAndCluster(rig, input), out);
      for (int night = 1; night <= nights; night++) {
        Payments more = new Payments(accounts, (long) (transfers * NIGHTLY_SHARE), round.k(), seed);
        Path added = rig.generate("night" + night, more.night(night).build());
        Tasks.sleep(DAYTIME);
        ingestAndCluster(rig, added);
      }
      rig.print("peak memory: %.1f GiB, nodes and link process together", memory.peakGibibytes());
    }
    rig.cluster().down();
    if (verify) {
      verify(rig, input, out);
    }
  }

  private Manifest ingestAndCluster(Rig rig, Path input) {
    double cpuBefore = rig.cpuSeconds();
    long began = System.nanoTime();
    long owned = rig.ingest(input).owned();
    double cpuBetween = rig.cpuSeconds();
    rig.print(
        "ingest: %,d transfers in %.1f s, %.0f CPU-s",
        owned, Rig.secondsSince(began), cpuBetween - cpuBefore);
    Manifest manifest = rig.client().round(round, rig.reporter());
    rig.print(
        "round %d: %.2f s, %.0f CPU-s, %.2f bytes a vertex, stages %s",
        manifest.id(),
        manifest.seconds().total(),
        rig.cpuSeconds() - cpuBetween,
        (double) manifest.bytes().total() / manifest.vertices(),
        manifest.seconds().stages());
    return manifest;
  }

  private void export(Rig rig, Manifest manifest, Path out) {
    long began = System.nanoTime();
    Set<Export.Extra> extras = verify ? Set.of(Export.Extra.AUDIT) : Set.of();
    Export.write(rig.client(), Link::observedBytes, manifest.id(), out, extras, rig.reporter());
    rig.print("export%s: %.1f s", verify ? " with the audit" : "", Rig.secondsSince(began));
  }

  private static void verify(Rig rig, Path input, Path out) {
    rig.reporter().progress("Verifying");
    Report report =
        Verifier.verify(
            WholeGraph.read(TransferInput.open(input, InputOptions.DEFAULT)),
            out,
            new Verifier.References(null, DatasetFiles.truthFile(input)),
            check -> rig.print("%s", check));
    rig.print("%s", report.figures());
    if (!report.failures().isEmpty()) {
      throw new Failure("a promise was broken, so the times above do not count.");
    }
  }
}
