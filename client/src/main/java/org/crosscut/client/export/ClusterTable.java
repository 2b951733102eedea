package org.crosscut.client.export;

import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.crosscut.client.Failure;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.SiteClient;
import tools.jackson.databind.JsonNode;

/** All pages of a clustering's table, with whatever columns the site gives. */
public record ClusterTable(List<JsonNode> rows) {
  static final List<String> FIRST_COLUMNS =
      List.of("cluster", "accounts", "banks", "volume", "cut", "conductance");

  private static final int PAGE_ROWS = 1000;

  public static ClusterTable fetch(SiteClient site, long id) {
    List<JsonNode> rows = new ArrayList<>();
    while (true) {
      String path =
          "/v1/clusterings/" + id + "/clusters?offset=" + rows.size() + "&limit=" + PAGE_ROWS;
      JsonNode page = site.send(Request.get(path)).orFail().json();
      rows.addAll(page.path("clusters").values());
      if (rows.size() >= page.path("total").asLong()) {
        return new ClusterTable(rows);
      }
      if (page.path("clusters").isEmpty()) {
        throw new Failure(site.site() + " ended the cluster table early, at row " + rows.size());
      }
    }
  }

  /** Writes every column that holds single values. */
  void write(Path file) throws IOException {
    Set<String> columns = new LinkedHashSet<>(FIRST_COLUMNS);
    for (JsonNode row : rows) {
      row.propertyNames().stream()
          .filter(name -> row.path(name).isValueNode())
          .forEach(columns::add);
    }
    try (CsvWriter csv = CsvFiles.writer(file)) {
      csv.writeRecord(columns);
      for (JsonNode row : rows) {
        csv.writeRecord(columns.stream().map(name -> row.path(name).asString("")).toList());
      }
    }
  }
}
