package org.crosscut.client.export;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.ClusterFile;
import org.crosscut.client.http.Reply;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.SiteClient;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.Manifest;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Writes the files of one clustering, whatever is published meanwhile.
 *
 * <p>Accounts come from the banks for which there is a token, so a bank can export its own side.
 */
public final class Export {
  static final String MANIFEST = "clustering.json";
  static final String SPARSIFIER = "sparsifier.csv";
  static final String LABELS = "labels";
  static final String MEMBERS = "members";
  static final String PAYMENTS = "payments";
  static final String CLUSTERS = "clusters";
  static final String CANDIDATES = "candidates";
  static final String FLOWS = "flows";
  static final String FLOW_MEMBERS = "flow_members";
  static final String FLOW_PAYMENTS = "flow_payments";
  static final String GROUPS = "groups";
  static final String GROUP_MEMBERS = "group_members";

  /** The banks' pinned cases, which belong to no one clustering. */
  private static final List<String> CASE_TABLES = List.of("cases", "case_members", "case_payments");

  /** The tables that name accounts, which only banks have. */
  private static final List<String> ACCOUNT_TABLES =
      Stream.concat(
              Stream.of(LABELS, MEMBERS, PAYMENTS, FLOW_MEMBERS, FLOW_PAYMENTS, GROUP_MEMBERS),
              CASE_TABLES.stream())
          .toList();

  private static final List<String> TABLES =
      Stream.concat(ACCOUNT_TABLES.stream(), Stream.of(CLUSTERS, CANDIDATES, FLOWS, GROUPS))
          .toList();

  /** Files beyond those that every export has. */
  public enum Extra {
    /** The merged sparsifier, with its accounts named. */
    AUDIT,
    /** Every table as Parquet. */
    PARQUET,
    /** The tables of accounts in a form whose ids a spreadsheet keeps as text. */
    SPREADSHEET
  }

  /** Asks a local cluster's link process for the bytes that crossed it during a round. */
  @FunctionalInterface
  public interface LinkCount {
    OptionalLong observedBytes(Path clusterFolder, Manifest round);
  }

  private final ClusterClient cluster;
  private final LinkCount link;
  private final long id;
  private final Path draft;

  /** The clustering's banks that there is a token for. */
  private List<String> banks = List.of();

  private Export(ClusterClient cluster, LinkCount link, long id, Path draft) {
    this.link = link;
    this.cluster = cluster;
    this.id = id;
    this.draft = draft;
  }

  /** Writes clustering {@code id} into {@code out}, and returns the manifest that it wrote. */
  public static Manifest write(
      ClusterClient cluster,
      LinkCount link,
      long id,
      Path out,
      Set<Extra> extras,
      Reporter reporter) {
    try (Draft draft = new Draft(out)) {
      Manifest manifest = new Export(cluster, link, id, draft.folder()).gather(extras, reporter);
      draft.moveIn();
      return manifest;
    } catch (IOException e) {
      throw cannotWrite(out, e);
    } catch (UncheckedIOException e) {
      throw cannotWrite(out, Objects.requireNonNull(e.getCause()));
    }
  }

  /** Makes {@code out}, and refuses before a long run what would be refused or lost after it. */
  public static void prepare(Path out, Path input) throws IOException {
    EarlierExport.in(Files.createDirectories(out))
        .requireRoomFor(
            Stream.of(LABELS, MEMBERS, PAYMENTS, CLUSTERS, CANDIDATES, GROUPS, GROUP_MEMBERS)
                .map(table -> table + ".csv")
                .toList());
    for (String name : filesIn(out)) {
      if (Files.exists(out.resolve(name)) && Files.isSameFile(out.resolve(name), input)) {
        throw new Failure("the export would replace " + input + ". Choose another --out.");
      }
    }
  }

  /** Trouble with a site is a {@link Failure}, so this is the local disk's. */
  private static RuntimeException cannotWrite(Path out, IOException cause) {
    return cause instanceof FileSystemException named && named.getReason() == null
        ? new UncheckedIOException(cause)
        : new Failure(
            "cannot write to %s on this machine: %s.".formatted(out, cause.getMessage()), cause);
  }

  private Manifest gather(Set<Extra> extras, Reporter reporter) throws IOException {
    List<String> lacking =
        cluster.file().sites().keySet().stream().filter(site -> !cluster.hasToken(site)).toList();
    if (cluster.ownBanks().isEmpty()) {
      throw new Failure(
          "only banks have accounts, and " + ClusterFile.NAME + " has no bank's token.");
    }
    if (extras.contains(Extra.AUDIT) && !lacking.isEmpty()) {
      throw new Failure(
          "--audit needs every site's token, and lacks " + String.join(", ", lacking) + ".");
    }
    reporter.progress("Exporting clustering " + id);
    SiteClient overview = cluster.overview(id);
    ObjectNode manifest = manifest(overview, reporter);
    if (extras.contains(Extra.AUDIT)) {
      if (banks.size() < manifest.path("cuts").size()) {
        throw new Failure("--audit needs all of the clustering's banks, and one has left.");
      }
      NamedSparsifier.write(cluster, banks, id, draft, reporter);
    }
    PagedTable clusters = PagedTable.clusters(overview, id);
    clusters.undoInPlace(Tasks.map(banks, this::roundings).stream().flatMap(List::stream).toList());
    PagedTable candidates = PagedTable.candidates(overview, id);
    clusters.write(csv(CLUSTERS));
    candidates.write(csv(CANDIDATES));
    Map<String, ToLongFunction<String>> counts =
        new HashMap<>(Map.of(LABELS, clusters::accountsAt, MEMBERS, candidates::accountsAt));
    Optional<PagedTable> flows = PagedTable.flows(overview, id);
    if (flows.isPresent()) {
      List<PagedTable> byBank =
          Tasks.map(banks, bank -> flows.get().withWatchedFlowsOf(cluster.site(bank), id));
      flows.get().joinedWith(byBank).write(csv(FLOWS));
      counts.put(FLOW_MEMBERS, bank -> byBank.get(banks.indexOf(bank)).accountsAt(bank));
    }
    Set<String> absent = new HashSet<>();
    if (flows.isEmpty()) absent.addAll(List.of(FLOWS, FLOW_MEMBERS, FLOW_PAYMENTS));
    List<Boolean> hasCases = Tasks.map(banks, bank -> hasCases(bank, reporter));
    List<String> pinning =
        banks.stream().filter(bank -> hasCases.get(banks.indexOf(bank))).toList();
    if (pinning.isEmpty()) absent.addAll(CASE_TABLES);
    // Banks get the list last, and a hub that has since taken over has none.
    List<SiteClient> sites = banks.stream().map(cluster::site).toList();
    JsonNode groups = AwaitedGroups.at(sites, id, reporter);
    if (!groups.isMissingNode()) manifest.set(GROUPS, groups);
    if (AwaitedGroups.areReady(groups)) {
      PagedTable.writeGroups(sites.getFirst(), id, csv(GROUPS));
    } else {
      absent.addAll(List.of(GROUPS, GROUP_MEMBERS));
    }
    for (String table : ACCOUNT_TABLES) {
      if (absent.contains(table)) continue;
      gatherFromBanks(CASE_TABLES.contains(table) ? pinning : banks, table, counts.get(table));
      if (extras.contains(Extra.SPREADSHEET)) {
        Copies.writeForSpreadsheets(csv(table), draft.resolve(table + Copies.SPREADSHEET));
      }
    }
    if (extras.contains(Extra.PARQUET)) {
      for (String table : TABLES) {
        if (absent.contains(table)) continue;
        reporter.progress("Writing " + table + Copies.PARQUET);
        Copies.writeParquet(csv(table), draft.resolve(table + Copies.PARQUET));
      }
    }
    filesIn(draft).forEach(manifest.putArray(EarlierExport.FILES)::add);
    Files.writeString(draft.resolve(MANIFEST), Json.pretty(manifest));
    return Json.MAPPER.treeToValue(manifest, Manifest.class);
  }

  /** The manifest, with each bank's exact cut and the link process's count. */
  private ObjectNode manifest(SiteClient overview, Reporter reporter) {
    Manifest first = cluster.finishedManifest(overview.site(), id);
    banks = first.banks().stream().filter(cluster.ownBanks()::contains).toList();
    if (banks.isEmpty()) {
      throw new Failure(
          "no bank that there is a token for is in clustering " + id + ". Run a round first.");
    }
    if (!banks.equals(first.banks())) {
      reporter.note(
          "Only the accounts of %s are exported: there is no token for the other banks."
              .formatted(String.join(", ", banks)));
    }
    List<Manifest> own = Tasks.map(banks, bank -> cluster.manifest(bank, id));
    Manifest hub = withFigures(first, own);
    ObjectNode manifest = Json.MAPPER.valueToTree(hub);
    for (int bank = 0; bank < banks.size(); bank++) {
      String name = banks.get(bank);
      manifest
          .withObjectProperty("cuts")
          .set(name, Json.MAPPER.valueToTree(own.get(bank).cuts().get(name)));
    }
    if (cluster.file().link() != null) {
      OptionalLong observed = link.observedBytes(cluster.folder(), hub);
      observed.ifPresentOrElse(
          bytes -> manifest.withObjectProperty("bytes").put("observed", bytes),
          () -> reporter.note("The link process has no count for this round."));
    }
    return manifest;
  }

  /** A bank that failed as the round ended gets its last figures only once the hub is back. */
  static Manifest withFigures(Manifest first, List<Manifest> others) {
    return Stream.concat(Stream.of(first), others.stream())
        .filter(each -> each.finishedAt() != null)
        .findFirst()
        .map(each -> each.withStale(first.stale()))
        .orElse(first);
  }

  /** A bank that has restarted with no quorum serves its last clustering, but not its cases. */
  private boolean hasCases(String bank, Reporter reporter) {
    Reply reply = cluster.site(bank).send(Request.get("/v1/cases?limit=0"), Duration.ofSeconds(3));
    if (reply.status() == HttpURLConnection.HTTP_UNAVAILABLE) {
      reporter.note("Any pinned cases of %s are left out: %s".formatted(bank, reply.detail()));
      return false;
    }
    if (reply.mayBeBehind()) {
      reporter.note(
          "No voter of %s is sure to be current, so its newest pinned cases may be missing."
              .formatted(bank));
    }
    return reply.orFail().json().path("total").asInt() > 0;
  }

  /** A bank of release 0.6 has none, and no such call. */
  private List<JsonNode> roundings(String bank) {
    Reply reply = cluster.site(bank).send(Request.get(pathOf("roundings")));
    return reply.status() == HttpURLConnection.HTTP_NOT_FOUND
        ? List.of()
        : List.copyOf(reply.orFail().json().path("roundings").values());
  }

  private String pathOf(String table) {
    String name = table.replace('_', '-');
    return CASE_TABLES.contains(table)
        ? "/v1/" + name + ".csv"
        : "/v1/clusterings/" + id + "/" + name;
  }

  private Path csv(String table) {
    return draft.resolve(table + ".csv");
  }

  /**
   * Joins the banks' own parts of a table, under the first one's header. Each has a row for each of
   * the bank's accounts in {@code counts}, if given.
   */
  private void gatherFromBanks(
      List<String> sources, String table, @Nullable ToLongFunction<String> counts)
      throws IOException {
    List<Path> parts =
        Tasks.map(
            sources,
            bank -> {
              Path part = draft.resolve(table + " of " + bank);
              cluster.site(bank).download(pathOf(table), part).orFail();
              if (counts != null) requireRows(part, counts.applyAsLong(bank));
              return part;
            });
    try (OutputStream all = Files.newOutputStream(csv(table))) {
      for (Path part : parts) {
        try (InputStream rows = new BufferedInputStream(Files.newInputStream(part))) {
          if (!part.equals(parts.getFirst())) {
            skipLine(rows);
          }
          rows.transferTo(all);
        }
        Files.delete(part);
      }
    }
  }

  private static void requireRows(Path part, long expected) {
    try (CsvReader<CsvRecord> rows = CsvFiles.rows(part)) {
      long found = rows.stream().count();
      if (found != expected) {
        throw new Failure(
            "the %s have %d rows, but the clustering has %d. Nothing was exported; see 'status'."
                .formatted(part.getFileName(), found, expected));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void skipLine(InputStream text) throws IOException {
    int next;
    do {
      next = text.read();
    } while (next >= 0 && next != '\n');
  }

  /** The names that an export may have and that a folder has, the manifest first. */
  static List<String> filesIn(Path folder) {
    List<String> names = new ArrayList<>(List.of(MANIFEST, SPARSIFIER));
    TABLES.forEach(table -> names.addAll(List.of(table + ".csv", table + Copies.PARQUET)));
    ACCOUNT_TABLES.forEach(table -> names.add(table + Copies.SPREADSHEET));
    names.removeIf(name -> Files.notExists(folder.resolve(name), LinkOption.NOFOLLOW_LINKS));
    return names;
  }
}
