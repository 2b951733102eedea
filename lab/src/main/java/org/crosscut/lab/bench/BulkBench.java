package org.crosscut.lab.bench;

import java.io.IOException;
import java.nio.file.Path;
import org.crosscut.client.Failure;
import org.crosscut.client.ingest.Ingest;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.lab.generate.Payments;

/** Loads one file into a new bank with three voters, and then again to see that all was saved. */
public record BulkBench(int accounts, long seed) {
  private static final int TRANSFERS_AN_ACCOUNT = 15;

  public void run(Rig rig) throws IOException {
    long transfers = (long) TRANSFERS_AN_ACCOUNT * accounts;
    int communities = Math.ceilDiv(accounts, 1000);
    Dataset dataset =
        new Payments(accounts, transfers, communities, seed).banks(1).rings(0).build();
    Path input = rig.generate("input", dataset);
    rig.up(ClusterSpec.of(dataset.bankNames(), 3));
    long began = System.nanoTime();
    long owned = rig.ingest(input).owned();
    double seconds = Rig.secondsSince(began);
    Ingest.Totals again = rig.ingest(input);
    if (again.savedBefore() != owned) {
      throw new Failure("only " + again.savedBefore() + " of " + owned + " transfers were saved.");
    }
    rig.print("bulk load: %,d transfers in %.1f s, %.0f a second", owned, seconds, owned / seconds);
  }
}
