package org.crosscut.lab.verify;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.crosscut.lab.central.ClusterScores;
import org.crosscut.lab.central.Vertices;
import org.crosscut.lab.central.WholeGraph;

/** Holds exported ring candidates against the whole graph, and against the planted rings. */
final class CandidateCheck {
  static final String CANDIDATES = "candidates.csv";
  static final String MEMBERS = "members.csv";

  /** A bank's sum of a single pair is rounded by up to 9.1%, and then as any sum is. */
  private static final double AMOUNT_TOLERANCE = 0.1;

  /** Recall counts the candidates up to this rank, or twice the number of rings if that is more. */
  private static final int FEWEST_RANKS = 400;

  private final WholeGraph whole;
  private final Report report;

  /** By vertex; 0 for an account in no candidate. */
  private final int[] rank;

  private final ClusterScores scores;

  private record Ring(String shape, Int2IntOpenHashMap membersByRank) {
    int size() {
      return membersByRank.values().intStream().sum();
    }
  }

  /** Checks the export in {@code out}. */
  CandidateCheck(Path out, WholeGraph whole, Report report) {
    this.whole = whole;
    this.report = report;
    this.rank = new int[whole.vertices().count()];
    long stray = readMembers(out.resolve(MEMBERS));
    this.scores = ClusterScores.of(whole.graph(), rank);
    checkTable(out.resolve(CANDIDATES), stray);
  }

  /** Returns the number of rows that name no vertex, repeat one, or give an impossible rank. */
  private long readMembers(Path file) {
    long[] stray = {0};
    ResultFiles.read(
        file,
        List.of("bank", "account", "candidate"),
        row -> {
          int vertex = whole.vertices().find(row[0], row[1]);
          int given = Integer.parseInt(row[2]);
          if (vertex == Vertices.ABSENT || rank[vertex] != 0 || given < 1 || given > rank.length) {
            stray[0]++;
          } else {
            rank[vertex] = given;
          }
        });
    return stray[0];
  }

  private void checkTable(Path file, long strayMembers) {
    List<Double> errors = new ArrayList<>();
    ResultFiles.read(
        file,
        List.of("rank", "accounts", "volume", "cut"),
        row -> errors.add(error(errors.size() + 1, row)));
    double worst = errors.stream().mapToDouble(error -> error).max().orElse(0);
    report.figure("candidates", errors.size());
    report.check(
        "candidates",
        strayMembers == 0
            && errors.size() == scores.accounts().length - 1
            && worst <= AMOUNT_TOLERANCE,
        "%d ranked, %d stray members, %d of another size, amounts within %.1f%%",
        errors.size(),
        strayMembers,
        errors.stream().filter(error -> error.isInfinite()).count(),
        100 * errors.stream().mapToDouble(e -> e).filter(Double::isFinite).max().orElse(0));
  }

  /** The relative error of the row's amounts; infinite if its members are not those listed. */
  private double error(int place, String[] row) {
    if (Integer.parseInt(row[0]) != place
        || place >= scores.accounts().length
        || Integer.parseInt(row[1]) != scores.accounts()[place]) {
      return Double.POSITIVE_INFINITY;
    }
    return Math.max(error(row[2], scores.volume()[place]), error(row[3], scores.cut()[place]));
  }

  private static double error(String stated, double exact) {
    return Math.abs(Double.parseDouble(stated) - exact) / Math.max(exact, Double.MIN_NORMAL);
  }

  /** Reports the share of planted rings among the top candidates, in all and for each shape. */
  void measureRecall(Path truthFile) {
    Map<String, Ring> rings = new HashMap<>();
    ResultFiles.read(
        truthFile,
        List.of("bank", "account", "cluster", "ring"),
        List.of("shape"),
        row -> {
          int vertex = whole.vertices().find(row[0], row[1]);
          if (vertex != Vertices.ABSENT && row[3].equals("1")) {
            rings
                .computeIfAbsent(row[2], _ -> new Ring(row[4], new Int2IntOpenHashMap()))
                .membersByRank
                .addTo(rank[vertex], 1);
          }
        });
    int ranks = Math.max(FEWEST_RANKS, 2 * rings.size());
    Map<String, List<Ring>> byFigure = new TreeMap<>();
    for (Ring ring : rings.values()) {
      byFigure.computeIfAbsent("candidate_recall", _ -> new ArrayList<>()).add(ring);
      if (!ring.shape.isEmpty()) {
        String figure = "candidate_recall_" + ring.shape.replace('-', '_');
        byFigure.computeIfAbsent(figure, _ -> new ArrayList<>()).add(ring);
      }
    }
    byFigure.forEach((figure, some) ->
        report.figure(
            figure, (double) some.stream().filter(r -> isFound(r, ranks)).count() / some.size()));
  }

  private boolean isFound(Ring ring, int ranks) {
    return ring.membersByRank
        .keySet()
        .intStream()
        .filter(given -> given >= 1 && given <= ranks)
        .anyMatch(given ->
            Agreement.isSameRing(
                ring.membersByRank.get(given), ring.size(), scores.accounts()[given]));
  }
}
