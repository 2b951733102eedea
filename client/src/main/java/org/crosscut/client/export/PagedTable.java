package org.crosscut.client.export;

import static java.util.stream.Collectors.joining;

import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.crosscut.client.Failure;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.SiteClient;
import org.crosscut.protocol.outcome.ClusterTable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * All pages of one of a clustering's tables.
 *
 * @param columns of the file, whatever fields tonight's rows happen to have
 */
public record PagedTable(List<String> columns, List<JsonNode> rows) {
  private static final int PAGE_ROWS = 10_000;

  public static PagedTable clusters(SiteClient site, long id) {
    return new PagedTable(
        List.of(
            "cluster",
            "accounts",
            "banks",
            "volume",
            "cut",
            "conductance",
            "accounts_by_bank",
            "change",
            "from"),
        fetch(site, id, "clusters"));
  }

  public static PagedTable candidates(SiteClient site, long id) {
    return new PagedTable(
        List.of(
            "rank",
            "accounts",
            "banks",
            "volume",
            "cut",
            "conductance",
            "cross_bank_share",
            "accounts_by_bank",
            "links",
            "score",
            "cluster",
            "found_as",
            "reason",
            "id",
            "first_clustering",
            "first_at",
            "change",
            "earlier_rank",
            "joined",
            "left"),
        fetch(site, id, "candidates"));
  }

  /** Empty if no bank has searched for any. */
  public static Optional<PagedTable> flows(SiteClient site, long id) {
    Request first = Request.get("/v1/clusterings/" + id + "/flows?limit=1");
    if (site.send(first).orFail().json().path("searched").isEmpty()) return Optional.empty();
    String columns =
        "rank,id,shape,accounts,banks,score,list,accounts_by_bank,pairs,cross_bank_pairs,reason,"
            + "first_clustering,first_at,change,earlier_rank,joined,left";
    return Optional.of(new PagedTable(List.of(columns.split(",")), fetch(site, id, "flows")));
  }

  /** Writes them page by page, since there may be hundreds of thousands. */
  static void writeGroups(SiteClient site, long id, Path file) throws IOException {
    List<String> columns = List.of("rank,id,cluster,accounts,banks,kept,score".split(","));
    try (CsvWriter csv = CsvFiles.writer(file)) {
      csv.writeRecord(columns);
      forEachRow(site, id, "groups", "&sort=rank", row -> csv.writeRecord(cells(columns, row)));
    }
  }

  /** These flows, but with the watched ones that a bank lists, which only it may know. */
  PagedTable withWatchedFlowsOf(SiteClient bank, long id) {
    Stream<JsonNode> shared =
        rows.stream().filter(row -> !row.path("list").asString().equals("watched"));
    return new PagedTable(
        columns,
        Stream.concat(shared, fetch(bank, id, "flows", "&list=watched").stream()).toList());
  }

  /** With the rows of the others whose ids it lacks, all by rank. */
  PagedTable joinedWith(List<PagedTable> others) {
    Map<String, JsonNode> byId = new LinkedHashMap<>();
    Stream.concat(Stream.of(this), others.stream())
        .flatMap(table -> table.rows.stream())
        .forEach(row -> byId.putIfAbsent(row.path("id").asString(), row));
    return new PagedTable(
        columns,
        byId.values().stream()
            .sorted(Comparator.comparingInt(row -> row.path("rank").asInt()))
            .toList());
  }

  private static List<JsonNode> fetch(SiteClient site, long id, String name) {
    return fetch(site, id, name, "");
  }

  private static List<JsonNode> fetch(SiteClient site, long id, String name, String filter) {
    List<JsonNode> rows = new ArrayList<>();
    forEachRow(site, id, name, filter, rows::add);
    return rows;
  }

  private static void forEachRow(
      SiteClient site, long id, String name, String filter, Consumer<JsonNode> action) {
    int done = 0;
    while (true) {
      String query =
          "?offset="
              + done
              + "&limit="
              + PAGE_ROWS
              + filter
              + (name.equals("clusters") ? "" : "&dismissed=show");
      JsonNode page =
          site.send(Request.get("/v1/clusterings/" + id + "/" + name + query)).orFail().json();
      page.path(name).forEach(action);
      done += page.path(name).size();
      if (done >= page.path("total").asLong()) return;
      if (page.path(name).isEmpty()) {
        throw new Failure(site.site() + " ended the " + name + " early, at row " + done);
      }
    }
  }

  /** Adds to a table of clusters what banks' coarse roundings have left out of its sums. */
  void undoInPlace(List<JsonNode> roundings) {
    if (roundings.isEmpty()) return;
    for (JsonNode rounding : roundings) {
      ObjectNode row = (ObjectNode) rows.get(rounding.path("cluster").asInt());
      for (String sum : List.of("volume", "cut")) {
        row.put(sum, row.path(sum).asDouble() + rounding.path(sum).asDouble());
      }
    }
    double[] conductance = ClusterTable.conductances(numbers("volume"), numbers("cut"));
    for (int id = 0; id < conductance.length; id++) {
      ((ObjectNode) rows.get(id)).put("conductance", conductance[id]);
    }
  }

  private double[] numbers(String column) {
    return rows.stream().mapToDouble(row -> row.path(column).asDouble()).toArray();
  }

  /** How many of a bank's accounts the rows have in all. */
  long accountsAt(String bank) {
    return rows.stream().mapToLong(row -> row.path("accounts_by_bank").path(bank).asLong(0)).sum();
  }

  void write(Path file) throws IOException {
    try (CsvWriter csv = CsvFiles.writer(file)) {
      csv.writeRecord(columns);
      for (JsonNode row : rows) {
        csv.writeRecord(cells(columns, row));
      }
    }
  }

  private static List<String> cells(List<String> columns, JsonNode row) {
    return columns.stream().map(name -> cell(row.path(name))).toList();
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
