package org.crosscut.lab.guarantees;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.crosscut.bank.align.CapturedNames;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.client.ingest.Doubts;
import org.crosscut.client.ingest.Ingest;
import org.crosscut.client.input.InputOptions;
import org.crosscut.client.input.TransferInput;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.net.gateway.Capture;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.control.HubSite;
import org.crosscut.protocol.control.Signal;
import org.crosscut.protocol.flows.FlowLinks;
import org.crosscut.protocol.groups.Slip;
import org.crosscut.protocol.traces.Letter;
import org.crosscut.protocol.wire.EarlierLabels;
import org.crosscut.protocol.wire.LabelChanges;
import org.crosscut.protocol.wire.PageBundles;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Raw edges stay home: plants ids, amounts and times in every column and header, has batches and a
 * round refused, runs two rounds, and looks for them elsewhere.
 */
class PrivacyTest {
  private static final String MARK = "PLANTED";
  private static final String PAYER = MARK + "-payer-at-0";
  private static final String INNER_PAYEE = MARK + "-payee-at-0";
  private static final String FOREIGN_PAYEE = MARK + "-unmirrored-payee-at-1";
  private static final String MIRRORED_PAYEE = MARK + "-mirrored-payee-at-2";
  private static final String ISLAND = MARK + "-island-at-0";

  /** Each is the whole weight of an edge that no sparsifier can drop. The last is an island's. */
  private static final List<BigDecimal> AMOUNTS =
      Stream.of("7351462.93", "6118207.49", "8840513.71", "5276094.17")
          .map(BigDecimal::new)
          .toList();

  /** Passed round a cycle over all banks, on the day of {@link #TIME}. */
  private static final BigDecimal LAUNDERED = new BigDecimal("91735264.83");

  private static final String TIME = "2019-03-17T04:31:59";
  private static final String HEADER = "from_bank,from_account,to_bank,to_account,amount";

  private static final Set<String> BETWEEN_BANKS =
      Set.of(
          "greeting",
          "offer",
          "request",
          "sketch",
          "tokens",
          "names",
          "ghost-classes",
          "ghost-support",
          "ghost-labels",
          "credits",
          "equal-ask",
          "equal-answer",
          "flow-ask-1",
          "flow-ask-2",
          "flow-ask-3",
          "flow-names",
          "flow-halves",
          "flow-pass-1",
          "flow-pass-2",
          "flow-chosen",
          "label-changes");
  private static final Set<String> TO_THE_HUB =
      Set.of(
          "upload-header",
          "upload",
          "upload-part",
          "earlier-labels",
          "earlier-page",
          "earlier-rings",
          "non-members",
          "ring-probe",
          "label-changes",
          "cluster-sums",
          "tally-sums",
          "flow-peers",
          "flow-links",
          "ring-overlaps");
  private static final int HUB = HubSite.HUB.site();

  private static Scene scene;
  private static final List<String> hubReplies = new ArrayList<>();
  private static final List<String> hubPages = new ArrayList<>();
  private static final List<BigDecimal> exactAmounts = new ArrayList<>(AMOUNTS);
  private static final List<List<String>> pseudonyms = new ArrayList<>();

  @BeforeAll
  static void plantAndRun(@TempDir Path folder) throws IOException {
    scene = new Scene(ClusterSpec.of(Scene.BANKS, 1).withAudit(true).withCapture());
    Dataset dataset = Scene.payments(3000, Scene.BANKS.size());
    scene.ingest(dataset, 0);
    String mirrored = "bank0,%s,bank2,%s,%s".formatted(PAYER, MIRRORED_PAYEE, AMOUNTS.get(2));
    send("bank2", mirrored);
    int ordinary =
        IntStream.range(0, dataset.accounts())
            .filter(account -> dataset.bankOf()[account] == 0)
            .findFirst()
            .orElseThrow();
    send(
        "bank0",
        mirrored,
        "bank0,%s,bank0,%s,100".formatted(PAYER, Dataset.accountName(ordinary)),
        "bank0,%s,bank0,%s,%s".formatted(PAYER, INNER_PAYEE, AMOUNTS.get(0)),
        "bank0,%s,bank1,%s,%s".formatted(PAYER, FOREIGN_PAYEE, AMOUNTS.get(1)),
        "bank0,%s,bank0,%s-too,%s".formatted(ISLAND, ISLAND, AMOUNTS.get(3)));
    exactAmounts.add(AMOUNTS.get(3).multiply(BigDecimal.TWO));
    plantInALoad(folder);
    plantInRefusedCalls();
    plantAFlow();
    for (int round = 0; round < 2; round++) {
      long id = scene.round().id();
      exactAmounts.add(scene.client().manifest("bank0", id).cutOf("bank0").amount());
      for (String page : List.of("", "/clusters", "/candidates", "/flows", "/audit/sparsifier")) {
        hubReplies.add(read("hub", id, page));
      }
      pseudonyms.add(read("bank0", id, "/audit/pseudonyms").lines().toList());
    }
    for (String page : List.of("/v1/status", "/v1/rounds", "/v1/audit", "/metrics")) {
      hubPages.add(scene.client().hub().send(Request.get(page)).orFail().text());
    }
    scene.cluster().down();
  }

  private static void plantAFlow() {
    for (String bank : Scene.BANKS) {
      String rows =
          IntStream.range(0, 6)
              .mapToObj(n ->
                  "bank%d,%s-mule-%d,bank%d,%2$s-mule-%d,%s,%sZ"
                      .formatted(n % 3, MARK, n, (n + 1) % 3, (n + 1) % 6, LAUNDERED, TIME))
              .filter(row -> row.contains(bank))
              .collect(Collectors.joining("\n", HEADER + ",booked_at\n", ""));
      scene.client().site(bank).send(Request.transfers("flow", rows.getBytes(UTF_8))).orFail();
    }
  }

  private static void plantInALoad(Path folder) throws IOException {
    Path file =
        Files.writeString(
            Files.createDirectory(folder.resolve(MARK)).resolve("bank0.csv"),
            "%s,booked,%s,transaction_id\nbank0,%s,bank1,%s,0,%s,%2$s-7,%2$s-8\n"
                .formatted(HEADER, MARK, PAYER, FOREIGN_PAYEE, TIME));
    TransferInput input = TransferInput.open(file, InputOptions.DEFAULT, Scene.BANKS);
    try (Ingest ingest = Ingest.check(input, MARK, Reporter.SILENT)) {
      assertEquals(1, ingest.send(scene.client(), Doubts.NEW).owned());
    }
  }

  private static void plantInRefusedCalls() {
    String planted = MARK + " " + AMOUNTS.getFirst() + " " + TIME;
    String row = "bank0,%s,bank1,%s,%s".formatted(PAYER, FOREIGN_PAYEE, AMOUNTS.get(1));
    List<Request> calls = new ArrayList<>();
    Stream.of(
            planted + "\n" + row,
            HEADER + "\n" + row.replace("bank0", planted),
            HEADER + "\n" + row.replace("bank1", planted),
            HEADER + "\n" + row.replace(PAYER, planted.repeat(4)),
            HEADER + "\n" + row.replace(FOREIGN_PAYEE, '"' + planted),
            HEADER + "\n" + row + planted,
            HEADER + "\n" + row + "," + planted,
            HEADER + ",ccy\n" + row + "," + planted)
        .forEach(csv -> calls.add(Request.transfers(MARK, csv.getBytes(UTF_8))));
    Request sound = Request.transfers(MARK, (HEADER + "\n" + row).getBytes(UTF_8));
    Stream.of("Currency", "Load", "Source", "Profile", "Unchecked")
        .forEach(name -> calls.add(sound.withHeader(name, planted)));
    calls.add(sound.withHeader("File", planted));
    calls.add(sound.withHeader("Idempotency-Key", MARK + "-key"));
    calls.add(Request.get("/v1/clusterings/latest/accounts/" + MARK));
    for (Request call : calls) {
      int status = scene.client().site("bank0").send(call).status();
      assertEquals(4, status / 100, call.toString());
    }
    assertThrows(Failure.class, () -> scene.client().round(RoundRequest.of(5000), Reporter.SILENT));
  }

  @AfterAll
  static void close() {
    scene.close();
  }

  @Test
  void theHubsLinksDisksAndLogsHoldNoPlantedIdOrExactAmount() throws IOException {
    assertFalse(capture("hub").isEmpty());
    assertEquals(List.of(), find("hub", allPlanted()));
    hubPages.forEach(page -> assertFalse(allPlanted().anyMatch(page::contains), page));
    for (Capture.Entry entry : capture("hub")) {
      if (entry.topic().equals(Capture.POST) && !entry.sent()) {
        assertTrue(Slip.decode(entry.body()) instanceof Slip.Want);
        continue;
      }
      assertTrue(
          isControl(entry) || entry.sent() || TO_THE_HUB.containsAll(formatsToTheHub(entry)),
          entry.topic());
    }
  }

  @Test
  void noNumberThatTheHubDecodedIsAnExactAmount() {
    List<Double> numbers =
        hubReplies.stream()
            .flatMap(reply -> Pattern.compile("\\d+(\\.\\d+)?(E-?\\d+)?").matcher(reply).results())
            .map(found -> Double.valueOf(found.group()))
            .toList();
    for (BigDecimal amount : exactAmounts) {
      double nearest =
          numbers.stream()
              .mapToDouble(number -> Math.abs(number / amount.doubleValue() - 1))
              .min()
              .orElseThrow();
      assertTrue(nearest > 1e-6, amount + " reached the hub to a float's precision");
      assertTrue(
          nearest < 0.1, amount + " did not reach the hub even rounded, so this proves nothing");
    }
  }

  @Test
  void theHubListsTheFlowFromNumbersTooSmallToBeAnAmountOrADay() throws IOException {
    assertTrue(hubReplies.stream().anyMatch(reply -> reply.contains("\"shape\":\"cycle\"")));
    List<Capture.Entry> uploads =
        capture("hub").stream().filter(entry -> entry.topic().startsWith(FlowLinks.TOPIC)).toList();
    assertFalse(uploads.isEmpty());
    for (Capture.Entry upload : uploads) {
      String decoded =
          FlowLinks.decode(upload.body(), upload.site()).stream()
              .map(list ->
                  Arrays.deepToString(
                          new int[][] {list.lanes(), list.weights(), list.payers(), list.payees()})
                      + list.joints())
              .toList()
              .toString();
      assertFalse(Pattern.compile("\\d{3}").matcher(decoded).find(), decoded);
    }
  }

  @Test
  void banksSendEachOtherOnlyPingsWatermarksAlignmentClassesLabelsAndScores() throws IOException {
    for (String bank : Scene.BANKS) {
      for (Capture.Entry entry : capture(bank)) {
        if (entry.site() != HUB && entry.topic().equals(Capture.SIGNAL)) {
          // Whether a bank hears the hub is no secret: the hub tells every bank.
          Signal signal = Json.read(entry.body(), Signal.class);
          if (signal instanceof Signal.Mark(String sealed, var _)) {
            assertTrue(sealed == null || sealed.matches("|[A-Za-z0-9+/]{160}"), sealed);
          } else {
            assertTrue(
                List.of(
                        new Signal.Ping(null, null, null, true),
                        new Signal.Ping(null, true, null, true))
                    .contains(signal));
          }
        } else if (entry.site() != HUB && entry.topic().equals(Capture.POST)) {
          // With no trace, a bank says only that it would take notices.
          Letter.Receipt open = new Letter.Receipt(0, true);
          assertTrue(
              List.of(open, new Letter.Greeting(open)).contains(Letter.decode(entry.body())));
        } else if (entry.site() != HUB && !isControl(entry)) {
          assertTrue(BETWEEN_BANKS.contains(format(entry)), entry.topic());
        }
        String bytes = new String(entry.body(), ISO_8859_1);
        assertFalse(allPlanted().anyMatch(bytes::contains), entry.topic());
      }
    }
  }

  @Test
  void anIdCrossesOnlyToItsOwnBankAndOnlyAsAPayeeThatItLacks() throws IOException {
    Set<String> crossed = new TreeSet<>();
    for (String bank : Scene.BANKS) {
      for (Capture.Entry entry : capture(bank)) {
        if (!entry.sent() && !isControl(entry) && format(entry).equals("names")) {
          CapturedNames.decode(entry.body()).forEach(name -> crossed.add(name + " to " + bank));
        }
      }
    }
    assertEquals(Set.of(FOREIGN_PAYEE + " to bank1"), crossed);
  }

  @Test
  void anUninvolvedBanksDiskHoldsNoPlantedId() throws IOException {
    assertEquals(
        List.of(),
        find(
            "bank1",
            Stream.of(PAYER, INNER_PAYEE, MIRRORED_PAYEE, ISLAND, MARK + " ", TIME)
                .flatMap(PrivacyTest::spellings)));
    assertEquals(
        List.of(),
        find(
            "bank2",
            Stream.of(INNER_PAYEE, FOREIGN_PAYEE, ISLAND, MARK + " ", TIME)
                .flatMap(PrivacyTest::spellings)));
  }

  @Test
  void theSearchFindsThemWhereTheyBelong() throws IOException {
    assertFalse(find("bank0", spellings(INNER_PAYEE)).isEmpty());
    assertFalse(find("bank0", exactAmounts.stream().flatMap(PrivacyTest::spellings)).isEmpty());
  }

  @Test
  void pseudonymsChangeEveryRound() {
    long kept = pseudonyms.get(0).stream().filter(Set.copyOf(pseudonyms.get(1))::contains).count();
    assertTrue(kept < pseudonyms.get(0).size() / 10, kept + " accounts kept their pseudonym");
  }

  private static void send(String bank, String... rows) {
    String csv = HEADER + "\n" + String.join("\n", rows);
    scene
        .client()
        .site(bank)
        .send(Request.transfers(bank.equals("bank0") ? MARK + "-key" : "key", csv.getBytes(UTF_8)))
        .orFail();
  }

  private static String read(String site, long id, String page) {
    return scene
        .client()
        .site(site)
        .send(Request.get("/v1/clusterings/" + id + page))
        .orFail()
        .text();
  }

  private static List<Capture.Entry> capture(String site) throws IOException {
    return Capture.read(scene.cluster().data(site + "-1").resolve("link.capture"));
  }

  private static boolean isControl(Capture.Entry entry) {
    return entry.topic().equals(Capture.SIGNAL)
        || entry.topic().equals(Capture.GATEWAY)
        || entry.body().length == 0;
  }

  /** That of each page in a bundle, or else the message's own. */
  private static List<String> formatsToTheHub(Capture.Entry entry) {
    if (!entry.topic().matches("(%s|%s)/\\d+".formatted(EarlierLabels.TOPIC, LabelChanges.TOPIC)))
      return List.of(format(entry));
    return PageBundles.decode(entry.body()).stream()
        .map(page -> new ByteReader(page).readString())
        .toList();
  }

  /** Every message begins with the name of its format. */
  private static String format(Capture.Entry entry) {
    return new ByteReader(entry.body()).readString();
  }

  /** The files of the site's node, its capture and output among them, that hold any needle. */
  private static List<Path> find(String site, Stream<String> needles) throws IOException {
    List<String> all = needles.toList();
    List<Path> holders = new ArrayList<>();
    for (Path file : Scene.files(scene.cluster().folder().node(site + "-1"))) {
      if (all.stream().anyMatch(Files.readString(file, ISO_8859_1)::contains)) {
        holders.add(file);
      }
    }
    return holders;
  }

  private static Stream<String> allPlanted() {
    return Stream.concat(
        Stream.of(MARK, TIME).flatMap(PrivacyTest::spellings),
        Stream.concat(exactAmounts.stream(), Stream.of(LAUNDERED)).flatMap(PrivacyTest::spellings));
  }

  /** Needles have one character for each byte. */
  private static Stream<String> spellings(String id) {
    return Stream.of(
            id.getBytes(UTF_8),
            id.getBytes(UTF_16LE),
            HexFormat.of().formatHex(id.getBytes(UTF_8)).getBytes(UTF_8))
        .map(bytes -> new String(bytes, ISO_8859_1));
  }

  /** Forms of four bytes would turn up by chance; the test of decoded numbers covers those. */
  private static Stream<String> spellings(BigDecimal amount) {
    long cents = amount.movePointRight(2).longValue();
    Stream<String> binary =
        LongStream.of(cents, Double.doubleToLongBits(amount.doubleValue()))
            .flatMap(bits -> LongStream.of(bits, Long.reverseBytes(bits)))
            .mapToObj(bits ->
                new String(ByteBuffer.allocate(Long.BYTES).putLong(bits).array(), ISO_8859_1));
    return Stream.concat(
        Stream.of(
            amount.toPlainString(), Long.toString(cents), Double.toString(amount.doubleValue())),
        binary);
  }
}
