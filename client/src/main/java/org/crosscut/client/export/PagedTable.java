package org.crosscut.client.export;

import static java.util.stream.Collectors.joining;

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

/**
 * All pages of one of a clustering's tables.
 *
 * @param firstColumns lead the file, and are followed by any others that the site gives
 */
public record PagedTable(List<String> firstColumns, List<JsonNode> rows) {
  private static final int PAGE_ROWS = 10_000;

  public static PagedTable clusters(SiteClient site, long id) {
    return new PagedTable(
        List.of("cluster", "accounts", "banks", "volume", "cut", "conductance"),
        fetch(site, id, "clusters"));
  }

  public static PagedTable candidates(SiteClient site, long id) {
    return new PagedTable(
        List.of("rank", "accounts", "banks", "volume", "cut", "conductance", "cross_bank_share"),
        fetch(site, id, "candidates"));
  }

  private static List<JsonNode> fetch(SiteClient site, long id, String name) {
    List<JsonNode> rows = new ArrayList<>();
    while (true) {
      String query = "?offset=" + rows.size() + "&limit=" + PAGE_ROWS;
      JsonNode page =
          site.send(Request.get("/v1/clusterings/" + id + "/" + name + query)).orFail().json();
      rows.addAll(page.path(name).values());
      if (rows.size() >= page.path("total").asLong()) {
        return rows;
      }
      if (page.path(name).isEmpty()) {
        throw new Failure(site.site() + " ended the " + name + " early, at row " + rows.size());
      }
    }
  }

  void write(Path file) throws IOException {
    Set<String> columns = new LinkedHashSet<>(firstColumns);
    rows.forEach(row -> columns.addAll(row.propertyNames()));
    try (CsvWriter csv = CsvFiles.writer(file)) {
      csv.writeRecord(columns);
      for (JsonNode row : rows) {
        csv.writeRecord(columns.stream().map(name -> cell(row.path(name))).toList());
      }
    }
  }

  /** A list becomes {@code 3|8}, and a map {@code north=5|south=2}. */
  private static String cell(JsonNode value) {
    if (value.isObject()) {
      return value
          .propertyStream()
          .map(entry -> entry.getKey() + "=" + cell(entry.getValue()))
          .collect(joining("|"));
    }
    return value.isArray()
        ? value.valueStream().map(PagedTable::cell).collect(joining("|"))
        : value.asString("");
  }
}
