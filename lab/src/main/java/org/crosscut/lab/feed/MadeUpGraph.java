package org.crosscut.lab.feed;

import java.nio.file.Files;
import java.nio.file.Path;
import org.crosscut.client.Failure;
import org.crosscut.client.Folders;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.lab.generate.AccountIds;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.lab.generate.Market;
import org.crosscut.lab.generate.Payments;
import org.jspecify.annotations.Nullable;

/**
 * The accounts and planted clusters that all nights of a feed share.
 *
 * @param processors at each bank
 * @param firstBankShare of the communities; absent if the banks are equal
 * @param scattered as {@link Payments#scattered}
 * @param families how many communities are nested in each; 0 for none
 * @param month as {@link Payments#month}
 */
public record MadeUpGraph(
    int accounts,
    int k,
    int rings,
    long seed,
    double mixing,
    int processors,
    @Nullable Double firstBankShare,
    AccountIds ids,
    Market market,
    boolean scattered,
    int families,
    boolean month) {
  private static final double AWAY_SHARE = 0.07;

  /** One night's transfers among a cluster's banks, which must be named bank0, bank1 and so on. */
  Dataset dataset(ClusterClient cluster, int night, long transfers) {
    Payments payments =
        new Payments(accounts, transfers, k, seed)
            .banks(cluster.banks().size())
            .market(market)
            .rings(rings)
            .mixing(mixing)
            .away(AWAY_SHARE)
            .processors(processors)
            .night(night);
    if (scattered) payments.scattered();
    if (month) payments.month();
    if (families != 0) payments.families(families);
    Dataset dataset =
        (firstBankShare == null ? payments : payments.firstBank(firstBankShare)).build();
    if (!dataset.bankNames().equals(cluster.banks())) {
      throw new Failure(
          "made-up transfers go only into a cluster of %s, and this one has %s."
              .formatted(dataset.bankNames(), cluster.banks()));
    }
    return dataset;
  }

  /** Notes that the cluster holds this graph. Two in one cluster would have no truth. */
  void record(ClusterClient cluster) {
    if (!Files.exists(file(cluster))) {
      Folders.writeJson(file(cluster), this);
    } else if (!recorded(cluster).equals(this)) {
      throw new Failure("this cluster was fed another graph; give the options in " + file(cluster));
    }
  }

  static MadeUpGraph recorded(ClusterClient cluster) {
    if (!Files.exists(file(cluster))) {
      throw new Failure("there is no " + file(cluster) + ". Run 'crosscut feed' first.");
    }
    return Folders.readJson(file(cluster), MadeUpGraph.class);
  }

  static Path folder(ClusterClient cluster) {
    return cluster.folder().resolve("feed");
  }

  private static Path file(ClusterClient cluster) {
    return folder(cluster).resolve("graph.json");
  }
}
