package org.crosscut.cli;

import static java.util.stream.Collectors.joining;
import static org.crosscut.cli.Commands.assertContains;
import static org.crosscut.cli.Commands.refuse;
import static org.crosscut.cli.Commands.succeed;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.ClusterFile;
import org.crosscut.client.http.Reply;
import org.crosscut.client.http.Request;
import org.crosscut.client.input.PlainLines;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.TemporaryCluster;
import org.crosscut.site.http.Dealings;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Files in and out of one running cluster. Each test has its own accounts. */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class FilesTest {
  private final TemporaryCluster temporary = new TemporaryCluster();
  private final ClusterClient client;
  private final Path cluster;
  private BigDecimal before = BigDecimal.ZERO;

  @TempDir Path scratch;

  FilesTest() throws IOException {
    temporary
        .cluster()
        .up(ClusterSpec.of(List.of("east", "west"), 1).forSmallGraphs(), Reporter.SILENT);
    client = temporary.cluster().client();
    cluster = client.folder();
  }

  @BeforeEach
  void noteTheSum() {
    before = sum();
  }

  @AfterAll
  void stop() {
    temporary.close();
  }

  @Test
  @Order(1)
  void twoBanksExportsOfOneDayCountOnce() throws IOException {
    String[] rows = {"east,d1,west,d2,1", "west,d3,east,d4,2"};
    Path east = write("20260301_EastExport.csv", "", rows);
    Path west = write("west/day.csv", "", rows);
    refuse("--bank east", "ingest", cluster, east);
    refuse("--bank west", "ingest", cluster, west);
    succeed("ingest", cluster, east, "--bank", "east");
    succeed("ingest", cluster, west, "--bank", "west");
    assertAdded(3);

    Path unnamed = write("out.csv", "", "west,d5,east,d6,1\n".repeat(9) + "east,d6,east,d7,1");
    refuse("--all-banks", "ingest", cluster, unnamed);
    succeed("ingest", cluster, unnamed, "--all-banks");
    assertAdded(13);
    succeed("reconcile", cluster, "--check");
  }

  @Test
  @Order(2)
  void aPayeeSpelledOtherwiseByItsOwnBankFailsToReconcileUnlessItIsAnIban() throws IOException {
    write("iban/east.csv", "", "east,p,west,gb82 west 1234 5698 7654 32,1");
    write("iban/west.csv", "", "east,p,west,GB82WEST12345698765432,1");
    succeed("ingest", cluster, scratch.resolve("iban"));
    succeed("reconcile", cluster, "--check");

    write("plain/east.csv", "", "east,p,west,q 1,1");
    write("plain/west.csv", "", "east,p,west,Q1,1");
    succeed("ingest", cluster, scratch.resolve("plain"));
    refuse("reconcile: east to west.", "reconcile", cluster, "--check");
  }

  @Test
  void aFileThatGrowsAtEitherEndAddsOnlyItsNewRows() throws IOException {
    String one = "east,g1,west,\"g\n2\",1";
    String two = "east,g3,east,g4,2";
    String three = "west,g5,west,g6,4";
    String four = "east,g7,west,g8,8";
    Path first = write("1.csv", "", one, two);
    succeed("ingest", cluster, first);
    refuse("--resume", "ingest", cluster, write("2.csv", "", one, two, three));
    succeed("ingest", cluster, write("2.csv", "", one, two, three), "--resume");
    assertContains(
        succeed("ingest", cluster, write("3.csv", "", four, one, two, three), "--resume"),
        "Saved 2 new rows of 4 transfers and 2 mirrors");
    assertContains(succeed("ingest", cluster, first), "already saved");
    assertAdded(15);
  }

  @Test
  void undatedPaymentsThatRecurAreInDoubtUntilTheyAreCalledNew() throws IOException {
    String orders = payments("n", 0, 4, "");
    String first = payments("n", 100, 150, "") + orders + payments("n", 150, 200, "");
    succeed("ingest", cluster, write("n1.csv", "", first));
    Path second = write("n2.csv", "", orders + payments("n", 200, 300, ""));
    refuse("--as-new", "ingest", cluster, second);
    refuse("Give one", "ingest", cluster, second, "--as-new", "--resume");
    succeed("ingest", cluster, second, "--as-new");
    assertContains(succeed("ingest", cluster, second, "--as-new"), "already saved");
    Path onlyOrders = write("n3.csv", "", orders);
    refuse("--as-new", "ingest", cluster, onlyOrders);
    assertContains(
        succeed("ingest", cluster, onlyOrders, "--resume"), "a new --load-id and --as-new");
    succeed("ingest", cluster, onlyOrders, "--load-id", "third", "--as-new");
    assertAdded(212);
  }

  @Test
  void aSourceIsDeclaredOnceForItsFilesAndItsBatches() throws IOException {
    String columns = ",Ref,Tag,status";
    String[] rows = {"east,s1,west,s2,-5,R1,02/03/2026,OK", "east,s1,west,s3,-7,R2,02/03/2026,NO"};
    Path export = write("east.csv", columns, rows);
    refuse("--columns transaction_id=Ref", "ingest", cluster, export);
    String draft = succeed("inspect", export, "--draft");
    Path profile = Files.writeString(scratch.resolve("core.json"), draft);
    refuse("still open", "declare", cluster, "core", "--profile", profile);
    Files.writeString(
        profile,
        draft
            .replaceAll("\\? (Ref|Tag), [^\"]*", "$1")
            .replaceAll("\\? reversal[^\"]*", "out")
            .replaceAll("\\? a pattern[^\"]*", "dd.MM.yyyy")
            .replaceFirst("\\? payment[^\"]*", "payment")
            .replaceFirst("\\? payment[^\"]*", "none"));
    succeed("declare", cluster, "core", "--bank", "east", "--profile", profile);
    refuse("--date-format", "ingest", cluster, export, "--source", "core");
    succeed("declare", cluster, "core", "--bank", "east", "--date-format", "dd/MM/yyyy");
    assertContains(succeed("declare", cluster, "core"), "core at west: nothing is declared");
    succeed("ingest", cluster, export, "--source", "core");
    assertAdded(5);

    Path batch = write("batch.csv", columns, rows[0], "east,s1,west,s4,-1,R3,03/03/2026,OK");
    Request request = Request.transfers("core-1", Files.readAllBytes(batch));
    Reply reply = client.site("east").send(request.withHeader("Source", "core")).orFail();
    assertEquals(1, reply.json().path("repeated").asInt());
    Path corrected = write("east.csv", columns, rows[0].replace("-5", "-50"));
    refuse("line 2: east has saved this id", "ingest", cluster, corrected, "--source", "core");
    assertContains(
        succeed("ingest", cluster, corrected, "--source", "core", "--correct"),
        "1 saved rows were corrected");
    assertAdded(51);
  }

  @Test
  void theDefaultProfileIsThatOfAFileWithNoSource() throws IOException {
    String path = "/v1/sources/default";
    client.site("east").send(Request.putJson(path, "{\"minus\": \"out\"}")).orFail();
    try {
      succeed("ingest", cluster, write("east.csv", "", "east,df1,east,df2,-5"));
    } finally {
      client.site("east").send(Request.putJson(path, "{}")).orFail();
    }
    assertAdded(5);
  }

  @Test
  void inspectAndCentralSeeWhatIngestSaves() throws IOException {
    Path file =
        write(
            "all.csv",
            ",transaction_id,version,status",
            "east,v1,west,v2,1,V1,1,booked",
            "east,v1,west,v2,1,V1,1,booked",
            "west,v2,east,v3,2,V1,2,booked",
            "west,v2,east,gone,64,V1,1,booked",
            "east,v3,east,gone,32,V2,1,booked",
            "east,v3,east,gone,32,V2,2,cancelled");
    succeed("ingest", cluster, file);
    assertAdded(3);
    assertContains(succeed("inspect", file).replaceAll("\\s+", " "), "east 1 1 1 west 1 2 1");
    succeed("central", file, "--k", 1, "--out", scratch.resolve("central"));
    assertEquals(1 + 3, Files.readAllLines(scratch.resolve("central/labels.csv")).size());

    Path lone = write("lone.csv", "", "east,v4,west,v5,-1", "east,v4,west,v6,1");
    refuse("--minus out", "central", lone, "--k", 1, "--out", scratch.resolve("central"));
    refuse("--minus out", "run", lone, "--k", 1, "--out", scratch.resolve("run"));
    refuse("--minus out", "ingest", cluster, lone);
    assertAdded(3);
  }

  /** Lines that both banks own, each of another pair. */
  private static String payments(String prefix, int from, int to, String more) {
    return IntStream.range(from, to)
        .mapToObj(row -> (row % 2 == 0 ? "east," : "west,") + prefix + row)
        .map(payer -> "%s,%s,%s,1%s\n".formatted(payer, payer.substring(0, 4), prefix, more))
        .collect(joining());
  }

  @Test
  void aSecondCurrencyIsRefusedAtAnyBankUnlessItIsConverted() throws IOException {
    succeed("ingest", cluster, write("east.csv", ",Moeda", "east,c1,east,c2,1,NOK"));
    Path west = write("west.csv", ",currency", "west,c3,west,c4,8,SEK");
    refuse("the cluster keeps NOK", "ingest", cluster, west);
    Request loads = Request.get("/v1/loads");
    Tasks.await(
        Duration.ofSeconds(60), () -> client.site("west").send(loads).text().contains("\"NOK\""));
    Reply reply = client.site("west").send(Request.transfers("kronor", Files.readAllBytes(west)));
    assertEquals(400, reply.status());
    assertContains(reply.detail(), "the cluster keeps NOK");
    succeed("ingest", cluster, west, "--rates", "NOK=1,SEK=0.25");
    assertAdded(3);
  }

  @Test
  @Order(3)
  void oneBankExportsItsOwnSideWithNoLiveFormula() throws IOException {
    succeed("ingest", cluster, write("east.csv", "", "east,=cmd(),east,007,1"));
    succeed("round", cluster, "--k", 1);
    Path own = Files.createDirectory(scratch.resolve("own"));
    ClusterFile file = client.file();
    for (String name : List.of("west", "hub")) {
      ClusterFile.Site site = file.site(name);
      file =
          file.withSite(
              name, new ClusterFile.Site(site.ca(), "", Map.of(), site.nodes(), site.workers()));
    }
    file.write(own);

    succeed("export", own, "--out", scratch.resolve("out"));
    String labels = Files.readString(scratch.resolve("out/labels.csv"));
    assertContains(labels, "east,'=cmd(),");
    assertContains(labels, "east,007,");
    assertFalse(labels.contains("west,"), labels);
    assertContains(succeed("reconcile", own), "one side");
    refuse("two banks", "reconcile", own, "--check");
  }

  @Test
  @Order(4)
  void aFullDiskIsNotBlamedOnABank() {
    Path full = Path.of("/dev/full");
    assumeTrue(Files.isWritable(full));
    assertThrows(
        UncheckedIOException.class, () -> client.site("east").download("/v1/status", full));
  }

  @Test
  @Order(5)
  void anExportUndoesTheRoundingOfABanksLonePair() throws IOException {
    Stream<String> star = IntStream.range(0, 40).mapToObj(i -> "east,s" + i + ",east,shop,1");
    String[] rows =
        Stream.concat(star, Stream.of("west,lone,east,shop,1100", "west,p,west,q,1"))
            .toArray(String[]::new);
    succeed("ingest", cluster, write("star.csv", "", rows));
    succeed("round", cluster, "--k", 1);
    Request first = Request.get("/v1/clusterings/latest/clusters/0");
    double served = client.site("east").send(first).orFail().json().path("volume").asDouble();
    assertEquals(2 * (40 + 1024), served, 3);
    succeed("export", cluster, "--out", scratch.resolve("out"));
    String exported = Files.readAllLines(scratch.resolve("out/clusters.csv")).get(1);
    assertEquals(2 * (40 + 1100), Double.parseDouble(exported.split(",", -1)[3]), 3);
  }

  private Path write(String name, String moreColumns, String... rows) throws IOException {
    Path file = scratch.resolve(name);
    Files.createDirectories(file.getParent());
    return Files.writeString(
        file, PlainLines.HEADER + moreColumns + "\n" + String.join("\n", rows));
  }

  private void assertAdded(double amount) {
    assertEquals(amount, sum().subtract(before).doubleValue());
  }

  /** Of all transfers that the banks own. */
  private BigDecimal sum() {
    Request request = Request.get("/v1/reconciliation");
    return client.banks().stream()
        .flatMap(bank -> client.site(bank).send(request).as(Dealings.class).peers().stream())
        .map(Dealings.Peer::ownedAmount)
        .reduce(BigDecimal.ZERO, BigDecimal::add);
  }
}
