package org.crosscut.lab.verify;

import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.crosscut.base.Method;
import org.crosscut.base.Progress;
import org.crosscut.client.Failure;
import org.crosscut.client.Folders;
import org.crosscut.graph.Graph;
import org.crosscut.lab.central.Central;
import org.crosscut.lab.central.ClusterScores;
import org.crosscut.lab.central.WholeGraph;
import org.crosscut.protocol.Manifest;
import org.crosscut.spectral.components.Components;
import org.jspecify.annotations.Nullable;

/** Checks each promise that an export can show. The numbers here are the promises' own. */
public final class Verifier {
  private static final long OVERHEAD_BYTES_A_BANK = 128 << 10;
  private static final double METER_TOLERANCE = 0.02;
  private static final double CONDUCTANCE_TOLERANCE = 0.01;

  private final WholeGraph whole;
  private final Path out;
  private final Manifest manifest;
  private final Report report;
  private final int k;

  /**
   * What to compare with.
   *
   * @param central what {@code crosscut central} wrote; if null, that run is made here
   * @param truth planted clusters, as {@code bank,account,cluster,ring}
   * @param independent whether to make the textbook and the regularized run too
   */
  public record References(@Nullable Path central, @Nullable Path truth, boolean independent) {
    public static final References NONE = new References(null, null, false);

    public References(@Nullable Path central, @Nullable Path truth) {
      this(central, truth, true);
    }
  }

  private Verifier(WholeGraph whole, Path out, Consumer<Report.Check> listener) {
    this.whole = whole;
    this.out = out;
    manifest = Folders.readJson(out.resolve("clustering.json"), Manifest.class);
    report = new Report(listener);
    k = manifest.k();
  }

  /** Verifies the export in {@code out}, telling {@code listener} of each check as it ends. */
  public static Report verify(
      WholeGraph whole, Path out, References references, Consumer<Report.Check> listener) {
    Verifier verifier = new Verifier(whole, out, listener);
    verifier.run(references);
    return verifier.report;
  }

  private void run(References references) {
    report.figure("vertices", whole.vertices().count());
    report.figure("edges", whole.graph().entries() / 2.0);
    report.figure("seconds", manifest.seconds().total());
    checkCuts();
    checkBytes();
    ResultFiles.Labels labels = ResultFiles.labels(out, whole.vertices());
    int[] label = labels.byVertex();
    boolean isLabelled =
        report.check(
            "labels",
            labels.missing() == 0 && labels.strayRows() == 0,
            "%d vertices, %d without a label, %d stray rows",
            label.length,
            labels.missing(),
            labels.strayRows());
    // Each later check assumes the ones before it.
    if (!isLabelled || !checkClusterCount(label) || !checkIslands(label)) {
      return;
    }
    ClusterScores scores = ClusterScores.of(whole.graph(), label);
    checkClusterTable(scores);
    Path sparsifier = out.resolve("sparsifier.csv");
    if (manifest.groupSize() > 1) {
      report.skip(
          "subgraph and epsilon", "the sparsifier joins groups, which an export does not list");
    } else if (Files.exists(sparsifier)) {
      SparsifierCheck.run(sparsifier, whole, manifest, label, report);
    } else {
      report.skip("subgraph and epsilon", "there is no sparsifier.csv; run with --audit");
    }
    describe(scores);
    checkQuality(label, references);
    if (references.truth() != null) {
      Agreement.measure(references.truth(), whole.vertices(), label, report);
    }
    checkCandidates(references.truth());
  }

  private void checkCandidates(@Nullable Path truth) {
    if (!Files.exists(out.resolve(CandidateCheck.CANDIDATES))) {
      report.skip("candidates", "there is no " + CandidateCheck.CANDIDATES);
      return;
    }
    CandidateCheck candidates = new CandidateCheck(out, whole, report);
    if (truth != null) {
      candidates.measureRecall(truth);
    }
  }

  private void checkCuts() {
    List<String> banks = whole.vertices().banks();
    List<String> wrong =
        IntStream.range(0, banks.size())
            .filter(bank -> !matches(manifest.cuts().get(banks.get(bank)), whole.owned().get(bank)))
            .mapToObj(banks::get)
            .toList();
    long named = manifest.cuts().values().stream().mapToLong(Manifest.Cut::transfers).sum();
    long given = whole.owned().stream().mapToLong(WholeGraph.Owned::transfers).sum();
    report.check(
        "cuts",
        wrong.isEmpty() && named == given && manifest.vertices() == whole.vertices().count(),
        "%d of %d transfers and %d of %d vertices named%s",
        named,
        given,
        manifest.vertices(),
        whole.vertices().count(),
        wrong.isEmpty() ? "" : "; the count or sum is wrong at " + String.join(", ", wrong));
  }

  private static boolean matches(Manifest.@Nullable Cut cut, WholeGraph.Owned owned) {
    long transfers = cut == null ? 0 : cut.transfers();
    BigDecimal amount = cut == null ? BigDecimal.ZERO : cut.amount();
    return transfers == owned.transfers() && amount.compareTo(owned.amount()) == 0;
  }

  private void checkBytes() {
    long stated = manifest.bytes().total();
    Long observed = manifest.bytes().observed();
    long overhead = OVERHEAD_BYTES_A_BANK * manifest.cuts().size();
    if (observed == null) {
      report.skip("meter", "only a local cluster has a link process to count bytes");
    } else {
      long during = manifest.bytes().duringRound();
      report.figure("meter_ratio", (double) during / observed);
      boolean agree = Math.abs(during - observed) <= METER_TOLERANCE * observed + overhead;
      report.check("meter", agree, "%d bytes stated, %d on the links", during, observed);
    }
    double n = whole.vertices().count();
    long sent = Math.max(stated, observed == null ? 0 : observed);
    double bound = n * Math.log(n) / Math.log(2) / Math.pow(manifest.epsilon(), 2) + overhead;
    report.figure("bytes_per_vertex", sent / n);
    report.check(
        "bytes",
        sent > 0 && sent <= bound,
        "%d sent (%.1f a vertex), bound %.0f",
        sent,
        sent / n,
        bound);
  }

  private boolean checkClusterCount(int[] label) {
    long used = Arrays.stream(label).filter(cluster -> cluster < k).distinct().count();
    return report.check("k", used == k, "%d clusters of %d hold accounts", used, k);
  }

  /** Of equal components any may be the k-th largest, so sizes are compared, not members. */
  private boolean checkIslands(int[] label) {
    int[] root = Components.of(whole.graph());
    int[] size = new int[root.length];
    boolean areWhole = true;
    for (int vertex = 0; vertex < root.length; vertex++) {
      size[root[vertex]]++;
      int first = label[root[vertex]];
      areWhole &= first < k ? label[vertex] < k : label[vertex] == first;
    }
    int[] roots = IntStream.range(0, root.length).filter(vertex -> size[vertex] > 0).toArray();
    int[] islandIds = Arrays.stream(roots).map(r -> label[r]).filter(id -> id >= k).toArray();
    int[] clustered =
        Arrays.stream(roots).filter(r -> label[r] < k).map(r -> size[r]).sorted().toArray();
    int[] bigEnough =
        Arrays.stream(size).filter(s -> 10L * k * s >= root.length).sorted().toArray();
    int[] expected =
        Arrays.copyOfRange(bigEnough, Math.max(0, bigEnough.length - k), bigEnough.length);
    boolean areApart = Arrays.stream(islandIds).distinct().count() == islandIds.length;
    return report.check(
        "islands",
        areWhole && areApart && Arrays.equals(clustered, expected),
        "%d islands, %d components clustered",
        islandIds.length,
        clustered.length);
  }

  private void checkClusterTable(ClusterScores scores) {
    double[] exact = scores.conductance();
    double[] error = new double[exact.length];
    Arrays.setAll(error, id -> scores.accounts()[id] == 0 ? 0 : Double.POSITIVE_INFINITY);
    long[] wrongSizes = {0};
    ResultFiles.read(
        out.resolve("clusters.csv"),
        List.of("cluster", "accounts", "conductance"),
        row -> {
          int id = Integer.parseInt(row[0]);
          if (id >= 0 && id < exact.length && Long.parseLong(row[1]) == scores.accounts()[id]) {
            error[id] = Math.abs(Double.parseDouble(row[2]) - exact[id]) / (exact[id] + 1e-9);
          } else {
            wrongSizes[0]++;
          }
        });
    double worst = Arrays.stream(error).max().orElseThrow();
    report.check(
        "cluster table",
        worst <= CONDUCTANCE_TOLERANCE && wrongSizes[0] == 0,
        "conductance off by at most %.2f%%, %d sizes wrong",
        100 * worst,
        wrongSizes[0]);
  }

  /** Low conductance alone proves little: one giant and k - 1 scraps can have the lowest. */
  private void describe(ClusterScores scores) {
    int[] sizes = Arrays.copyOf(scores.accounts(), k);
    double largest = Arrays.stream(sizes).max().orElseThrow();
    report.figure("mean_conductance", scores.meanConductance(k));
    report.figure("worst_conductance", scores.sortedConductances(k)[k - 1]);
    report.figure("largest_share", largest / Arrays.stream(sizes).sum());
    report.figure(
        "tiny_clusters", Arrays.stream(sizes).filter(size -> size < Quality.TINY).count());
  }

  private int[] centralLabels(@Nullable Path central, int[] label) {
    if (central == null) {
      Method method = Method.parse(manifest.method());
      return Central.cluster(whole.graph(), k, method, manifest.seed(), Progress.NONE);
    }
    ResultFiles.Labels labels = ResultFiles.labels(central, whole.vertices());
    if (labels.missing() > 0 || labels.strayRows() > 0) {
      throw new Failure(central + " was made from another input.");
    }
    if (!shapeOf(labels.byVertex()).equals(shapeOf(label))) {
      throw new Failure(central + " was made with another k than the export's " + k + ".");
    }
    return labels.byVertex();
  }

  /** What k fixes: the number of clusters and islands, and of the accounts in clusters. */
  private List<Long> shapeOf(int[] label) {
    return List.of(
        Arrays.stream(label).distinct().count(), Arrays.stream(label).filter(id -> id < k).count());
  }

  private void checkQuality(int[] label, References references) {
    Graph graph = whole.graph();
    Quality quality = new Quality(graph, k, centralLabels(references.central(), label));
    if (references.independent()) {
      Path truth = references.truth();
      quality.addIndependentRuns(
          Method.parse(manifest.method()),
          truth == null ? null : Agreement.planted(truth, whole.vertices()));
    }
    quality.check(label, report);
  }
}
