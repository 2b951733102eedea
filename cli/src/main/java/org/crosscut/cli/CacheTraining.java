package org.crosscut.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.crosscut.client.Failure;
import org.crosscut.client.cluster.OneJvmCluster;
import org.crosscut.lab.generate.DatasetFiles;
import org.crosscut.lab.generate.Payments;

/**
 * A small night's work inside one JVM, which {@code bin/crosscut} records into the JDK's
 * ahead-of-time cache. Nodes and commands then start with their classes loaded and verified.
 */
public final class CacheTraining {
  private static final int ACCOUNTS = 4_000;
  private static final int TRANSFERS = 60_000;
  private static final int K = 10;
  private static final int BANKS = 2;

  private CacheTraining() {}

  /** The one argument is a scratch folder, which the caller deletes. */
  public static void main(String[] arguments) {
    try {
      train(Path.of(arguments[0]));
      System.exit(0);
    } catch (IOException | RuntimeException failure) {
      System.err.println("Training failed: " + failure);
      System.exit(1);
    }
  }

  private static void train(Path scratch) throws IOException {
    var dataset = new Payments(ACCOUNTS, TRANSFERS, K, 1).banks(BANKS).build();
    Path input = scratch.resolve("transfers");
    DatasetFiles.write(dataset, input, true);
    Path cluster = scratch.resolve("cluster");
    OneJvmCluster.start(cluster, dataset.bankNames());
    run("ingest", cluster.toString(), input.toString());
    run("round", cluster.toString(), "--k", Integer.toString(K));
    run("export", cluster.toString(), "--out", scratch.resolve("out").toString());
    run("status", cluster.toString());
  }

  private static void run(String... command) {
    if (Main.commandLine().execute(command) != 0) {
      throw new Failure(command[0] + " failed");
    }
  }
}
