package org.crosscut.lab.table;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.crosscut.lab.generate.HardGraph;
import org.crosscut.lab.verify.Report;

/**
 * One graph's result, as a row of a Markdown table.
 *
 * @param broken the promises that it broke
 */
public record Row(
    HardGraph graph, boolean mirrors, Map<String, Double> figures, List<String> broken) {
  // Targets are stricter than the promises. Missing one is reported, and is no failure.
  private static final double PLANTED_MEAN_RATIO = 1.03;
  private static final double OTHER_MEAN_RATIO = 1.10;
  private static final double MOST_BYTES_A_VERTEX = 50;
  private static final double METER_TOLERANCE = 0.02;

  private static final String NAMES = "| %-15s | %-7s | ";

  private record Column(String heading, String figure, String format) {}

  private static final List<Column> COLUMNS =
      List.of(
          new Column("vertices", "vertices", "%.0f"),
          new Column("kept/v", "kept_per_vertex", "%.2f"),
          new Column("epsilon", "epsilon", "%.3f"),
          new Column("bytes/v", "bytes_per_vertex", "%.1f"),
          new Column("mean phi", "mean_conductance", "%.4f"),
          new Column("/central", "mean_ratio", "%.3f"),
          new Column("worst rank", "central_ratio", "%.2f"),
          new Column("largest", "largest_share", "%.3f"),
          new Column("tiny", "tiny_clusters", "%.0f"),
          new Column("Rand index", "ari", "%.3f"),
          new Column("rings", "rings_found", "%.2f"),
          new Column("as candidates", "candidate_recall", "%.2f"),
          new Column("seconds", "seconds", "%.1f"));

  static Row of(HardGraph graph, boolean mirrors, Report report) {
    Map<String, Double> figures = new HashMap<>(report.figures());
    Double ours = figures.get("mean_conductance");
    Double central = figures.get("central_mean");
    if (ours != null && central != null) {
      figures.put("mean_ratio", ours / central);
    }
    List<String> broken =
        report.failures().stream()
            .map(check -> check.name() + " (" + check.detail() + ")")
            .toList();
    return new Row(graph, mirrors, figures, broken);
  }

  static Row failed(HardGraph graph, boolean mirrors, String reason) {
    return new Row(graph, mirrors, Map.of(), List.of(reason));
  }

  /** The two lines above the rows. */
  public static List<String> heading() {
    String headings = COLUMNS.stream().map(Column::heading).collect(Collectors.joining(" | "));
    String line = NAMES.formatted("graph", "mirrors") + headings + " | result |";
    return List.of(line, line.replaceAll("[^|]", "-"));
  }

  /** How traffic grew with density, for each step of which both ends ran with mirrors. */
  public static List<String> growth(List<Row> rows) {
    List<String> lines = new ArrayList<>();
    double sparse = bytesOf(rows, HardGraph.DENSITY_1);
    double dense = bytesOf(rows, HardGraph.DENSITY_16);
    double densest = bytesOf(rows, HardGraph.DENSITY_64);
    if (dense / sparse > 0) {
      lines.add(
          format("16 times the transfers cost %.2f times the bytes (target 2.5).", dense / sparse));
    }
    if (densest / dense > 0) {
      lines.add(format("64 times cost %.2f times what 16 did (target 1.15).", densest / dense));
    }
    return lines;
  }

  /** The targets that it missed. */
  public List<String> missed() {
    List<String> missed = new ArrayList<>();
    double meanRatio = graph.isPlanted() ? PLANTED_MEAN_RATIO : OTHER_MEAN_RATIO;
    if (figure("mean_ratio") > meanRatio) {
      missed.add(format("mean conductance over %.2f times central", meanRatio));
    }
    if (figure("bytes_per_vertex") > MOST_BYTES_A_VERTEX) {
      missed.add(format("over %.0f bytes a vertex", MOST_BYTES_A_VERTEX));
    }
    if (Math.abs(figure("meter_ratio") - 1) > METER_TOLERANCE) {
      missed.add(format("the meter reads %.3f of the links' count", figure("meter_ratio")));
    }
    return missed;
  }

  @Override
  public String toString() {
    StringBuilder line = new StringBuilder(NAMES.formatted(graph, mirrors ? "with" : "without"));
    for (Column column : COLUMNS) {
      double value = figure(column.figure());
      String cell = Double.isNaN(value) ? "-" : format(column.format(), value);
      line.repeat(' ', Math.max(0, column.heading().length() - cell.length()));
      line.append(cell).append(" | ");
    }
    List<String> verdicts = new ArrayList<>();
    broken.forEach(promise -> verdicts.add("FAIL: " + promise));
    missed().forEach(target -> verdicts.add("missed: " + target));
    return line + (verdicts.isEmpty() ? "ok" : String.join("; ", verdicts)) + " |";
  }

  private double figure(String name) {
    return figures.getOrDefault(name, Double.NaN);
  }

  private static double bytesOf(List<Row> rows, HardGraph graph) {
    return rows.stream()
        .filter(row -> row.graph == graph && row.mirrors)
        .mapToDouble(row -> row.figure("bytes_per_vertex") * row.figure("vertices"))
        .findFirst()
        .orElse(Double.NaN);
  }

  private static String format(String format, double value) {
    return String.format(Locale.ROOT, format, value);
  }
}
