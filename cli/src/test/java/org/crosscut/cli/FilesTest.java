package org.crosscut.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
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
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.crosscut.base.codec.Sha256;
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
    String one = "east,g1,west,\"g\n2\",1,2026-03-01";
    String two = "east,g3,east,g4,2,2026-03-02";
    String three = "west,g5,west,g6,4,2026-03-03";
    String four = "west,g7,east,g8,8,2026-03-04";
    Path first = write("1.csv", ",day", one, two);
    succeed("ingest", cluster, first);
    succeed("ingest", cluster, write("2.csv", ",day", one, two, three));
    succeed("ingest", cluster, write("3.csv", ",day", four, one, two, three));
    assertContains(succeed("ingest", cluster, first), "already saved");
    assertContains(succeed("ingest", cluster, write("4.csv", ",day", four, one)), "already saved");
    refuse("shares rows", "ingest", cluster, write("5.csv", ",day", two, three, three + " late"));
    assertAdded(15);
  }

  @Test
  void smallExportsWithNoTellingNameCountOnce() throws IOException {
    String shared = "west,s1,east,s2,1";
    succeed(
        "ingest", cluster, write("p.csv", ",day", shared + ",2026-03-01", "east,s2,east,s3,2,"));
    Path peer = write("q.csv", ",booked", "west,s1,west,s4,4,1.3.2026", shared + ",1.3.2026");
    refuse("--resume", "ingest", cluster, peer);
    assertAdded(3);
    Path nextDay = write("r.csv", ",day", "west,s1,west,s4,4,2026-03-02", shared + ",2026-03-02");
    succeed("ingest", cluster, nextDay);
    refuse("--resume", "ingest", cluster, peer, "--bank", "west");
    assertAdded(8);

    String paid = "west,s5,east,s6,16";
    succeed("ingest", cluster, write("west.csv", "", "west,s5,west,s7,1\n".repeat(20) + paid));
    Path small = write("s.csv", "", paid, "east,s6,east,s8,32");
    refuse("--bank", "ingest", cluster, small);
    succeed("ingest", cluster, small, "--bank", "east");
    assertAdded(76);
  }

  @Test
  void aFileThatOverlapsTheMiddleOfALoadIsRefusedUnlessDatesShowIt() throws IOException {
    for (String day : List.of("", "2026-03-01")) {
      succeed("ingest", cluster, stretch(1000, 2000, day));
      for (int[] rows : new int[][] {{1997, 3000}, {0, 1003}}) {
        refuse("shares rows", "ingest", cluster, stretch(rows[0], rows[1], day));
      }
      succeed("ingest", cluster, stretch(2000, 2100, day));
      succeed("ingest", cluster, stretch(1400, 1480, day), "--load-id", "new");
    }
    refuse("shares rows", "ingest", cluster, stretch(900, 2100, ""));
    refuse("shares rows", "ingest", cluster, stretch(1500, 1580, ""));
    assertAdded(2 * 1180);
    succeed("ingest", cluster, stretch(900, 2100, "2026-03-01"));
    succeed("ingest", cluster, stretch(1500, 1580, "2026-03-01"));
    assertAdded(2 * 1180 + 100);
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
    Path few = write("n3.csv", "", payments("n", 300, 302, "") + orders);
    refuse("--as-new", "ingest", cluster, few);
    succeed("ingest", cluster, few, "--load-id", "third");
    assertAdded(214);
  }

  @Test
  void noExcerptOfALoadIsAddedUnlessItsRowsAreOfOtherDays() throws IOException {
    succeed("ingest", cluster, write("all.csv", ",day", payments("e", 0, 5000, ",01/03/2026")));
    for (String day : List.of(",01/03/2026", ",1/3/2026 10:15", ",2026-03-01", ",")) {
      for (int rows : List.of(1, 20)) {
        Path part = write("part.csv", ",day", payments("e", 1200, 1200 + rows, day));
        if (rows == 1 || day.equals(",")) {
          refuse("all.csv, which ", "ingest", cluster, part);
        } else {
          assertContains(succeed("ingest", cluster, part), "already saved");
        }
      }
    }
    succeed("ingest", cluster, write("next.csv", ",day", payments("e", 1200, 1220, ",01/04/2026")));
    assertAdded(5020);
  }

  @Test
  void anUndatedOverlapIsRefusedInAnyOrder() throws IOException {
    succeed("ingest", cluster, write("week.csv", "", shuffled(payments("o", 1000, 2000, ""))));
    for (int[] rows : new int[][] {{1800, 2800}, {1500, 1510}, {0, 30_000}}) {
      Path other = write("other.csv", "", shuffled(payments("o", rows[0], rows[1], "")));
      refuse("shares rows with", "ingest", cluster, other);
    }
    assertAdded(1000);
  }

  @Test
  void aStatementDrawnFromManyLoadsIsRefused() throws IOException {
    StringBuilder statement = new StringBuilder();
    for (int from = 0; from < 40; from += 10) {
      succeed("ingest", cluster, write(from + ".csv", "", payments("t", from, from + 10, "")));
      statement.append(payments("t", from + 5, from + 6, ""));
    }
    refuse("1 row of ", "ingest", cluster, write("one.csv", "", statement.toString()));
    assertAdded(40);
  }

  @Test
  void aFileThatJoinsTwoLoadsAddsNeither() throws IOException {
    String monday = payments("j", 0, 500, ",2026-06-01");
    String tuesday = payments("j", 495, 505, ",2026-06-02");
    succeed("ingest", cluster, write("mon.csv", ",day", monday));
    succeed("ingest", cluster, write("tue.csv", ",day", tuesday));
    assertContains(
        succeed("ingest", cluster, write("both.csv", ",day", monday + tuesday)), "already saved");
    succeed("ingest", cluster, write("more.csv", ",day", monday + tuesday.replace("-02", "-03")));
    assertAdded(520);
  }

  /** Lines that both banks own, each of another pair. */
  private static String payments(String prefix, int from, int to, String more) {
    return IntStream.range(from, to)
        .mapToObj(row -> (row % 2 == 0 ? "east," : "west,") + prefix + row)
        .map(payer -> "%s,%s,%s,1%s\n".formatted(payer, payer.substring(0, 4), prefix, more))
        .collect(joining());
  }

  private static String shuffled(String lines) {
    List<String> rows = new ArrayList<>(lines.lines().toList());
    Collections.shuffle(rows, new SplittableRandom(1));
    return String.join("\n", rows);
  }

  private Path stretch(int from, int to, String day) throws IOException {
    return write(
        from + "-" + to + ".csv",
        day.isEmpty() ? "" : ",day",
        IntStream.range(from, to)
            .mapToObj(
                row -> "east,m" + row + ",east,m" + day + (day.isEmpty() ? ",1" : ",1," + day))
            .toArray(String[]::new));
  }

  @Test
  void undatedRowsUnderAnotherPathAreInDoubt() throws IOException {
    String rent = "east,u1,west,u2,1";
    succeed("ingest", cluster, write("march/orders.csv", "", rent));
    Path april = write("april/orders.csv", "", rent);
    refuse("march/orders.csv, which east saved at 2", "ingest", cluster, april);
    refuse("--load-id", "ingest", cluster, april);
    Path resaved = write("march/copy.csv", "", rent + ".00");
    assertContains(succeed("ingest", cluster, resaved), "already saved");
    assertContains(succeed("ingest", cluster, april, "--resume"), "already saved");
    refuse("--as-new", "ingest", cluster, write("more.csv", "", rent, "east,u1,west,u3,2"));
    assertAdded(1);
    succeed("ingest", cluster, april, "--load-id", "april");
    succeed("ingest", cluster, write("march/orders.csv", "", rent, "east,u1,west,u3,2"));
    assertAdded(4);
  }

  @Test
  void aResavedFileIsTheSameLoadAndAnotherNightIsNot() throws IOException {
    String[] rows = {"east,r1,west,r2,1.50,2026-03-01", "east,r3,west,r4,0100.00,2026-03-01"};
    succeed("ingest", cluster, write("in.csv", ",day", rows));
    Path sorted =
        write(
            "in (2).csv",
            ",day",
            "east,r3,west,r4,1E+2,2026-03-01",
            "east,r1,west,r2,1.5,2026-03-01");
    assertContains(succeed("ingest", cluster, sorted), "already saved");
    Path redated = write("in.csv", ",day", String.join("\n", rows).replace("2026-03-01", "1/3/26"));
    assertContains(succeed("ingest", cluster, redated), "already saved");
    assertAdded(101.5);
    succeed(
        "ingest", cluster, write("in.csv", ",day", String.join("\n", rows).replace("-01", "-02")));
    assertAdded(203);
  }

  /** That release sent a key and nothing else, and cut batches at a million characters. */
  @Test
  void aLoadThatTheLastReleaseBeganIsResumed() throws IOException {
    List<String> batches = List.of(rowsOf25Chars(0, 40_000), rowsOf25Chars(40_000, 50_000));
    Sha256 content = new Sha256().add("");
    batches.forEach(rows -> content.add((PlainLines.HEADER + "\n" + rows).getBytes(UTF_8)));
    String key = content.add(new Sha256().hex()).hex().substring(0, 32) + "-40001-50000";
    byte[] second = (PlainLines.HEADER + "\n" + batches.get(1)).getBytes(UTF_8);
    client.site("east").send(Request.transfers(key, second)).orFail();

    Path file = write("east.csv", "", String.join("", batches));
    assertContains(succeed("ingest", cluster, file), "10,000 were already saved");
    Files.writeString(file, Files.readString(file).replace(",1\n", ",1.0\n"));
    assertContains(succeed("ingest", cluster, file), "already saved");
    assertAdded(50_000);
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

  private static String rowsOf25Chars(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj("east,o%05d,east,oooo1,1\n"::formatted)
        .collect(joining());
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
