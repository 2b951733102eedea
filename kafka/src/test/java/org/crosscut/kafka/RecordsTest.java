package org.crosscut.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.crosscut.client.Tasks;
import org.crosscut.kafka.Scene.Books;
import org.crosscut.ledger.Load;
import org.junit.jupiter.api.Test;

/** A record means the same in any batch, and each is accounted for. */
class RecordsTest extends OnABroker {
  private static final List<String> PAYMENTS =
      List.of(
          "",
          ",'currency':'EUR'",
          ",'currency':null",
          ",'currency_cd':'EUR'",
          ",'type':'D'",
          ",'country':'IN'",
          ",'rating':'C'",
          ",'riskClass':'C'",
          ",'billing_state':'IN'",
          ",'valuta':978",
          ",'unit':392",
          ",'event':'booking'",
          ",'direction':'D'",
          ",'direction':null",
          ",'transaction':{'id':'one for all'}",
          ",'merchant':{'currency':'USD'}",
          ",'settlement':{'status':'pending'}",
          ",'pending':null",
          ",'original_currency':'USD','original_amount':0.5");
  private static final List<String> NO_PAYMENTS =
      List.of(",'status':'pending','currency':'JPY'", ",'pending':true");
  private static final List<String> BAD =
      List.of(
          ",'currency':'USD'",
          ",'currency_cd':'JPY'",
          ",'currency_cd':'BTC'",
          ",'unit':'TRY'",
          ",'type':'C'",
          ",'statement_type':'C'",
          ",'txn_class':'C'",
          ",'designation':'CR'",
          ",'operating_code':'C'",
          ",'leg':'CR'",
          ",'currency_cd':392",
          ",'valuta':392",
          ",'original_currency':'USD','original_amount':AMOUNT",
          ",'event':'D'",
          ",'event':'removed'",
          ",'direction':'C'",
          ",'status':'odd'",
          ",'pending':{'boolean':true}",
          ",'booking_date':'soon'");

  @Test
  void aMixedTopicGivesTheSameLedgerAndLettersHoweverItIsCut() {
    Set<List<String>> allLetters = new HashSet<>();
    for (int seed = 0; seed < 4; seed++) {
      Command command = new Command(scene, "cut" + seed, 1);
      command.ignored = List.of("transaction.id", "settlement.status");
      Books expected = scene.books().plus(1, 100);
      Set<String> bad = new TreeSet<>();
      List<String> records = new ArrayList<>(List.of(json("'amount':1,'currency':'EUR'")));
      List<String> kinds = new ArrayList<>();
      for (int copy = 0; copy < 2; copy++) {
        List.of(PAYMENTS, NO_PAYMENTS, BAD).forEach(kinds::addAll);
      }
      Random mixture = new Random(46);
      Collections.shuffle(kinds, mixture);
      for (String kind : kinds) {
        int amount = 1 + mixture.nextInt(1_000_000);
        String id =
            mixture.nextInt(4) == 0 ? ",'tx_id':'%d-%d'".formatted(seed, records.size()) : "";
        if (BAD.contains(kind)) bad.add(command.topic + "-0@" + records.size());
        if (PAYMENTS.contains(kind)) expected = expected.plus(1, 100L * amount);
        records.add(
            json("'amount':" + amount + id + kind.replace("AMOUNT", String.valueOf(amount))));
      }
      Random cuts = new Random(seed);
      try (Running running = new Running(command.feed())) {
        for (int from = 0; from < records.size(); ) {
          int to =
              seed == 0
                  ? records.size()
                  : Math.min(
                      records.size(), from + 1 + (cuts.nextBoolean() ? 0 : cuts.nextInt(30)));
          scene.send(command.topic, 0, records.subList(from, to));
          assertTrue(
              Tasks.await(
                  Scene.PATIENCE,
                  () -> running.end().isDone() || running.feed().lag().equals(Map.of("0", 0L))));
          from = to;
        }
      }
      Map<String, String> letters = scene.deadLetters(command.topic);
      assertEquals(bad, letters.keySet(), letters::toString);
      assertEquals(expected, scene.books());
      allLetters.add(letters.values().stream().map(letter -> letter.split("\n", 2)[0]).toList());
    }
    assertEquals(1, allLetters.size(), allLetters::toString);
  }

  @Test
  void onlyDeclaredNestedFieldsAndTheAmountsCurrencyAreRead() {
    Command command = new Command(scene, "nested", 1);
    command.ignored = List.of("transaction.id", "meta.currency");
    command.profile = "{\"columns\": {\"amount\": \"money.value\", \"status\": \"meta.state\"}}";
    String rest = ",'transaction':{'id':'7'},'meta':{'state':'%s','currency':'USD'}";
    command.send(
        json("'money':{'value':1,'currency':'EUR'}" + rest.formatted("booked")),
        json("'money':{'value':10}" + rest.formatted("booked")),
        json("'money':{'value':100}" + rest.formatted("pending")),
        json("'money':{'value':1000,'currency':'JPY'}" + rest.formatted("booked")));
    assertEquals("2 records saved, 0 repeated, 1 skipped, 1 dead letters", command.once());
    assertEquals(before.plus(2, 1100), scene.books());
  }

  @Test
  void aBatchKeepsItsDecimalMarkThoughTheProfileChanges() {
    Command command = new Command(scene, "marks", 0);
    command.source = "marks";
    scene.declare("marks", "{}");
    Bank bank = new Bank(scene.bank(), command.settings().reading());
    Rules earlier = bank.rules();
    var record =
        new ConsumerRecord<>("marks", 0, 0, new byte[0], json("'amount':1.250").getBytes(UTF_8));
    Batch batch =
        new Batch(
            List.of(new RecordReader(earlier, command.settings().reading(), "a").read(record)), 1);
    scene.declare("marks", "{'decimal':'comma'}");
    bank.save(
        Load.Part.parse("marks 0 0"), batch, Bank.amountsAsIn(earlier.profile()), bank.rules());
    assertEquals(before.plus(1, 125), scene.books());
  }

  @Test
  void optionsThatCannotWorkOnATopicAreRefused() {
    Command command = new Command(scene, "options", 1);
    command.send(EURO);
    command.profile = "{\"skip\": [\"legs\"]}";
    command.refused("--skip credits");
    command.profile = "{\"encoding\": \"ISO-8859-1\"}";
    command.refused("UTF-8");
    command.profile =
        "{\"bank_names\": {%s}}"
            .formatted(
                String.join(
                    ",", IntStream.range(0, 1500).mapToObj("\"B%d\": \"b\""::formatted).toList()));
    command.refused("crosscut declare");
    command.profile = "{}";
    command.source = "misspelt";
    command.refused("no source is called misspelt");
    assertEquals(before, scene.books());
  }

  @Test
  void noTombstoneNoLargeRecordAndNoDeletedTopicOfLettersStopsTheFeed() {
    Command command = new Command(scene, "odd", 1);
    scene.make("odd.dead", 1, Map.of("max.message.bytes", "1000"));
    String large = json("'amount':1,'memo':'" + "invoice 12345, ".repeat(100_000) + "'");
    try (Running _ = new Running(command.feed());
        Producer<String, String> producer =
            scene.producer(Map.of("compression.type", "gzip", "max.request.size", 5 << 20))) {
      Scene.send(producer, "odd", 0, Arrays.asList(null, large, EURO));
      awaitRows(before.plus(1, 0));
      Map<String, String> letters = scene.deadLetters("odd");
      assertTrue(String.valueOf(letters.get("odd-0@0")).contains("tombstone"));
      assertTrue(String.valueOf(letters.get("odd-0@1")).contains("read it at its origin"));
      scene.drop("odd.dead");
      Scene.send(producer, "odd", 0, List.of(large, EURO));
      awaitRows(before.plus(2, 0));
    }
    assertTrue(String.valueOf(scene.deadLetters("odd").get("odd-0@3")).endsWith(large));
  }

  @Test
  void goodRecordsAreSavedWhileTheDeadLettersHaveNoLeader() throws IOException {
    Command command = new Command(scene, "alone", 1);
    scene.broker.withASecond(() -> {
      Tasks.result(
          scene
              .admin
              .createTopics(List.of(new NewTopic("alone.dead", Map.of(0, List.of(2)))))
              .all());
      command.send("junk", EURO);
      command.once();
    });
    command.send(EURO);
    command.once();
    assertEquals(before.plus(2, 200), scene.books());
  }

  @Test
  void aCompressedBacklogIsFetchedByItsUnpackedSize() {
    Command command = new Command(scene, "backlog", 1);
    try (Producer<String, String> producer = scene.producer(Map.of("compression.type", "lz4"))) {
      Scene.send(producer, "backlog", 0, Collections.nCopies(200, "x".repeat(500_000)));
    }
    try (Topic topic = new Topic("backlog", command.settings());
        Fetcher fetcher = new Fetcher(command.settings(), topic)) {
      Fetcher.Run run = fetcher.fetch(Map.of(0, 0L), Scene.PATIENCE).getFirst();
      assertEquals(run.end(), run.records().size());
      assertTrue(run.end() < 120);
    }
  }

  @Test
  void badRecordsInARowAreCountedOverAllPartitionsAndRuns() {
    Command command = new Command(scene, "spread", 4);
    for (int partition = 0; partition < 4; partition++) {
      scene.send("spread", partition, Collections.nCopies(60, json("'sum':1")));
    }
    command.refused("100 records in a row");
    command.refused("100 records in a row");
    command.profile = "{\"columns\": {\"amount\": \"sum\"}}";
    command.once();
    assertEquals(60, scene.origins("spread").size());
    assertEquals(before.plus(180, 18_000), scene.books());
  }

  @Test
  void aCorrectionWaitsForItsRowInAnyPartition() {
    Command command = new Command(scene, "rehashed", 2);
    command.correct = true;
    scene.send("rehashed", 0, List.of(EURO));
    scene.send("rehashed", 1, List.of(EURO));
    command.once();
    scene.send(
        "rehashed",
        0,
        IntStream.range(0, 3000).mapToObj(at -> json("'amount':1,'tx_id':'r" + at + "'")).toList());
    awaitAnotherTimestamp();
    scene.send(
        "rehashed",
        1,
        List.of(
            json("'amount':1,'status':'void','tx_id':'r2999'"), json("'amount':5,'tx_id':'r0'")));
    awaitAnotherTimestamp();
    command.send(json("'amount':7,'tx_id':'r0'"));
    command.once();
    assertEquals(Map.of(), scene.deadLetters("rehashed"));
    assertEquals(before.cents() + 200 + 299_900 + 600, scene.books().cents());
  }

  private static void awaitAnotherTimestamp() {
    long sent = System.currentTimeMillis();
    assertTrue(Tasks.await(Scene.PATIENCE, () -> System.currentTimeMillis() > sent));
  }

  @Test
  void aHeaderPartsTheRowsOfAllPartitionsByTime() {
    Command command = new Command(scene, "two-files", 2);
    String header = "to_bank,to_account,from_bank,from_account,amount";
    command.send("a,x,b,y,1");
    scene.send("two-files", 1, Collections.nCopies(2000, "a,x,b,y,1"));
    awaitAnotherTimestamp();
    command.send(header);
    scene.send("two-files", 1, Collections.nCopies(10, "b,y,a,x,1"));
    command.refused("--header");
    assertEquals(before.plus(2001, 200_100), scene.books());
    command.header = header;
    command.once();
    assertEquals(before.plus(2011, 201_100), scene.books());
  }

  @Test
  void aNestedIdStopsTheFeedUntilItIsDeclared() {
    Command command = new Command(scene, "nested-id", 1);
    String record = json("'amount':1,'transaction':{'id':'n1'},'merchant':{'currency':'USD'}");
    command.send(record, record);
    command.refused("--columns 'transaction_id=transaction.id'");
    command.profile = "{\"columns\": {\"transaction_id\": \"transaction.id\"}}";
    assertEquals("1 records saved, 1 repeated, 0 skipped, 0 dead letters", command.once());
    assertTrue(command.notes.toString().contains("merchant.currency"), command.notes::toString);
  }

  @Test
  void aRunToTheEndWaitsForAnOpenTransaction() {
    Command command = new Command(scene, "open", 1);
    try (Producer<String, String> producer = scene.producer(Map.of("transactional.id", "open"))) {
      producer.initTransactions();
      producer.beginTransaction();
      Scene.send(producer, "open", 0, List.of(EURO));
      command.send(EURO, EURO);
      var run = CompletableFuture.supplyAsync(command::once, Thread.ofPlatform().daemon()::start);
      assertTrue(
          Tasks.await(
              Scene.PATIENCE,
              () -> run.isDone() || command.notes.toString().contains("open transaction")));
      producer.abortTransaction();
      assertEquals("2 records saved, 0 repeated, 0 skipped, 0 dead letters", Tasks.result(run));
    }
  }
}
