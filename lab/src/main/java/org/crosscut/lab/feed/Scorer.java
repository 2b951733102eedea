package org.crosscut.lab.feed;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.crosscut.client.Failure;
import org.crosscut.client.Folders;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.lab.verify.Agreement;
import org.crosscut.lab.verify.ResultFiles;
import org.crosscut.protocol.Manifest;

/**
 * Holds a clustering against the graph that was fed. Each bank's part is worked out where that bank
 * was fed, and kept in a small file that names no account; the parts then add up anywhere.
 */
public final class Scorer {
  /**
   * One bank's part.
   *
   * @param cut as the bank publishes it
   * @param fed the generator's count and sum up to that cut
   * @param labelled the accounts that have a label
   * @param cells as {@link Agreement#cells}
   */
  record Part(Manifest.Cut cut, Receipts.Totals fed, long labelled, List<int[]> cells) {}

  /** A whole clustering's score. */
  public record Score(long transfers, long accounts, double ari, long ringsFound, int rings) {}

  private final ClusterClient cluster;
  private final long id;
  private final MadeUpGraph graph;
  private final Dataset dataset;

  public Scorer(ClusterClient cluster, long id) {
    this.cluster = cluster;
    this.id = id;
    this.graph = MadeUpGraph.recorded(cluster);
    this.dataset = graph.dataset(cluster, 0, 0);
  }

  /** Works out one bank's part, unless it is there already, and returns its file. */
  public Path scoreBank(String bank) throws IOException {
    Path file = MadeUpGraph.folder(cluster).resolve("%s.score-%d.json".formatted(bank, id));
    if (!Files.exists(file)) {
      Folders.writeJson(file, part(bank));
    }
    return file;
  }

  /** Adds up all banks' parts. Fails if a cut does not hold exactly what was fed up to it. */
  public Score score() {
    List<Part> parts =
        Tasks.map(cluster.banks(), bank -> Folders.readJson(scoreBank(bank), Part.class));
    Agreement agreement = new Agreement();
    for (int bank = 0; bank < parts.size(); bank++) {
      requireWhole(cluster.banks().get(bank), parts.get(bank));
      parts.get(bank).cells.forEach(cell -> agreement.add(cell[0], cell[1], cell[2]));
    }
    return new Score(
        parts.stream().mapToLong(part -> part.cut.transfers()).sum(),
        parts.stream().mapToLong(Part::labelled).sum(),
        agreement.adjustedRandIndex(),
        agreement.found(dataset.rings().keySet()),
        dataset.rings().size());
  }

  private static void requireWhole(String bank, Part part) {
    if (part.cut.transfers() != part.fed.transfers()
        || part.cut.amount().compareTo(part.fed.amount()) != 0) {
      throw new Failure(
          "the cut of %s holds %,d transfers of %s in all, but %,d of %s were fed up to it."
              .formatted(
                  bank,
                  part.cut.transfers(),
                  part.cut.amount(),
                  part.fed.transfers(),
                  part.fed.amount()));
    }
  }

  private Part part(String bank) throws IOException {
    Manifest.Cut cut = cluster.manifest(bank, id).cutOf(bank);
    Agreement agreement = new Agreement();
    long[] labelled = {0};
    Path labels = Files.createTempFile(MadeUpGraph.folder(cluster), bank, ".labels.csv");
    try {
      cluster.site(bank).download("/v1/clusterings/" + id + "/labels", labels).orFail();
      ResultFiles.read(
          labels,
          List.of("account", "cluster"),
          row -> {
            int planted = dataset.clusterOf().applyAsInt(account(bank, row[0]));
            if (planted != Dataset.UNPLANTED) {
              agreement.add(planted, Integer.parseInt(row[1]), 1);
            }
            labelled[0]++;
          });
    } finally {
      Files.deleteIfExists(labels);
    }
    return new Part(
        cut, new Receipts(cluster, bank).upTo(cut.position()), labelled[0], agreement.cells());
  }

  private int account(String bank, String name) {
    long serial = graph.ids().account(name);
    int account = (int) (serial % dataset.accounts());
    if (account < 0
        || (serial != account && graph.market().churn() == 0)
        || !cluster.banks().get(dataset.bank(account)).equals(bank)) {
      throw new Failure("%s labels the account %s, which it was never fed.".formatted(bank, name));
    }
    return account;
  }
}
