package org.crosscut.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.clients.producer.Producer;
import org.crosscut.client.Failure;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.Request;
import org.crosscut.kafka.Scene.Books;
import org.crosscut.ledger.Terms.Unchecked;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Outages, rivals, and the stops that ask an operator. */
class TopicFeedTest extends OnABroker {

  @Test
  void eachBadRecordIsADeadLetterWithItsReasonAndStopsNoOther() {
    Map<String, String> reasons = new LinkedHashMap<>();
    reasons.put("{\"amount\": 1", "JSON is malformed");
    reasons.put(json("'amount':'lots'"), "\"lots\"");
    reasons.put(json("'sum':1"), "lacks amount");
    reasons.put(json("'amount':1,'amount':2"), "a field twice");
    reasons.put(json("'amount':1,'status':{'code':'PDNG'}"), "no single value");
    reasons.put(json("'amount':1,'status':'odd'"), "does not plainly say");
    reasons.put(json("'amount':1,'currency':'USD'"), "USD");
    reasons.put(json("'amount':2,'transaction_id':'first'"), "amount");
    reasons.put(json("'amount':1,'transaction_id':null"), "names no transfer");
    reasons.put(json("'amount':1") + json("'amount':1"), "several JSON values");
    reasons.put("a,x,a,y,1,234.50", "6 fields");
    reasons.put("a,\"x,a,y,1", "quotes");
    reasons.put("a,x,elsewhere,y,1", "--outsiders");
    reasons.put(EURO + "\n" + EURO, "several rows");
    List<String> good =
        List.of(
            EURO + "\r\n",
            json("'memo':'two\\nlines\\r, \\'quoted\\'','amount':1.00,'currency':'EUR'"),
            json("'amount':'1','tags':[1,{}],'note':null"),
            "amount,from_bank,from_account,to_bank,to_account\n1,a,\"x\" ,a,y");
    List<@Nullable String> records = new ArrayList<>();
    records.add(
        json("'amount':1,'currency':'EUR','transaction_id':'first','booking_date':'2027-01-04'"));
    reasons
        .keySet()
        .forEach(bad -> {
          records.addAll(good);
          records.add(bad);
        });
    Collections.addAll(records, "", json("'amount':5,'status':'pending'"), records.getFirst());
    Command command = new Command(scene, "mixed", 1);
    scene.send("mixed", 0, records);

    assertEquals("57 records saved, 1 repeated, 2 skipped, 14 dead letters", command.once());
    assertEquals("0 records saved, 0 repeated, 0 skipped, 0 dead letters", command.once());
    assertEquals(before.plus(57, 5700), scene.books());
    Map<String, String> letters = scene.deadLetters("mixed");
    assertEquals(reasons.size(), letters.size());
    reasons.forEach((bad, reason) -> {
      String[] letter =
          String.valueOf(letters.get("mixed-0@" + records.indexOf(bad))).split("\n", 2);
      assertTrue(letter[0].contains(reason), bad + ": " + letter[0]);
      assertEquals(bad, letter[1]);
    });
  }

  @Test
  void rivalsRebalancesAndOutagesCountNothingTwiceThoughRowsHaveNoIds() throws IOException {
    Random random = new Random(37);
    Command command = new Command(scene, "busy", 3);
    Books expected = before;
    Set<String> bad = new TreeSet<>();
    List<Running> consumers = new ArrayList<>();
    for (int wave = 0; wave < 6; wave++) {
      // The second has a group of its own, and so reads all partitions beside the others.
      command.group = wave == 1 ? "rival" : "";
      if (wave < 3) {
        consumers.add(new Running(command.feed()));
        assertTrue(Tasks.await(Scene.PATIENCE, () -> !consumers.getLast().feed().lag().isEmpty()));
      }
      for (int partition = 0; partition < 3; partition++) {
        List<String> records = new ArrayList<>();
        for (int at = 0; at < 3000; at++) {
          int cents = random.nextInt(1000);
          if (cents == 0) bad.add("busy-" + partition + "@" + (3000 * wave + at));
          records.add("a,x,a,y," + (cents == 0 ? "oops" : BigDecimal.valueOf(cents, 2)));
          expected = expected.plus(Math.min(1, cents), cents);
        }
        scene.send("busy", partition, records);
      }
      if (wave == 3) {
        scene.cluster.kill("a-1");
        scene.cluster.launch("a-1");
      }
      if (wave == 4) consumers.removeFirst().close();
      if (wave == 4) scene.broker.restart();
      awaitRows(expected);
    }
    consumers.forEach(Running::close);
    assertEquals(expected, scene.books());
    assertEquals(bad, scene.deadLetters("busy").keySet());
  }

  @Test
  void anIdleFeedReadsAgainWhatARestoredBankHasLost() throws Exception {
    Command command = new Command(scene, "restored", 1);
    command.send(EURO);
    try (Running _ = new Running(command.feed())) {
      awaitRows(before.plus(1, 0));
      scene.backUpBank();
      command.send(EURO, EURO);
      awaitRows(before.plus(3, 0));
      scene.restoreBank();
      awaitRows(before.plus(3, 0));
    }
    assertEquals(before.plus(3, 300), scene.books());
  }

  @Test
  void abortedRecordsAreLeftOutAndTheMarkersOfTransactionsAreNoLoss() {
    Command command = new Command(scene, "transactions", 1);
    try (Producer<String, String> producer = scene.producer(Map.of("transactional.id", "t"))) {
      producer.initTransactions();
      for (int at = 0; at < 4; at++) {
        producer.beginTransaction();
        Scene.send(producer, command.topic, 0, List.of(EURO, EURO));
        if (at % 2 == 0) {
          producer.commitTransaction();
        } else {
          producer.abortTransaction();
        }
      }
    }
    assertTrue(
        Tasks.await(
            Scene.PATIENCE,
            () -> {
              command.once();
              return scene
                  .bank()
                  .send(Request.get("/v1/loads"))
                  .json()
                  .path("loads")
                  .valueStream()
                  .anyMatch(load ->
                      load.path("note").asString().startsWith(command.topic + ";")
                          && load.at("/saved/0/last").asInt() == 11);
            }));
    command.deleteBefore(12);
    command.send(EURO);
    command.once();
    assertEquals(before.plus(5, 500), scene.books());
  }

  @Test
  void recordsThatWereDeletedUnsavedStopTheFeedUntilTheLossIsAccepted() {
    Command command = new Command(scene, "short", 1);
    command.source = "german";
    command.header = "from_bank,Von,to_bank,An,Betrag";
    String profile =
        "{'columns':{'from_account':'Von','to_account':'An','amount':'Betrag'},'decimal':'comma'}";
    scene.bank().send(Request.putJson("/v1/sources/german", profile.replace('\'', '"'))).orFail();
    command.send(EURO, "a,x,a,y,\"1.000,50\"");
    command.deleteBefore(1);
    command.once();
    command.send(
        EURO,
        EURO,
        "{'from_bank':'a','Von':7,'to_bank':'a','An':8,'Betrag':2.250}".replace('\'', '"'));
    command.deleteBefore(4);
    command.refused("short-0 has deleted the offsets 2 to 3");
    command.acceptLoss = true;
    command.once();
    assertEquals(before.plus(2, 100_050 + 225), scene.books());
  }

  @Test
  void aTopicThatIsMadeAnewIsReadFromItsStartOnItsUsersWord() {
    Command command = new Command(scene, "twice", 1);
    command.send("junk", EURO, EURO);
    Running running = new Running(command.feed());
    awaitRows(before.plus(2, 0));
    Tasks.result(scene.admin.deleteTopics(List.of("twice")).all());
    scene.make("twice", 1);
    command.send("other junk", EURO, EURO, EURO);
    assertThrows(Failure.class, () -> Tasks.result(running.end()));
    running.feed().close();
    assertEquals(before.plus(2, 200), scene.books());
    command.newTopic = command.refused("made anew").replaceFirst(".*--new-topic=", "");
    command.once();
    command.newTopic = "";
    command.once();
    assertEquals(2, Set.copyOf(scene.origins("twice")).size());
    assertEquals(before.plus(5, 500), scene.books());
  }

  @Test
  void whatIsWrongWithAllRecordsStopsTheFeedAndPassesNone() {
    Command command = new Command(scene, "misnamed", 1);
    scene.send(
        command.topic, 0, Collections.nCopies(150, json("'sum':1,'booking_date':'2027-01-02'")));
    command.refused("100 records in a row");
    command.profile = "{\"columns\": {\"amount\": \"sum\"}}";
    command.source = "second";
    String saved =
        "from_bank,from_account,to_bank,to_account,amount,booking_date,tx_id\n"
            + EURO
            + ",2027-01-02,T\n";
    scene.bank().send(Request.transfers("other way", saved.getBytes(UTF_8))).orFail();
    command.refused("--as-new");
    command.unchecked = Unchecked.ADD;
    command.once();
    assertEquals(before.plus(151, 15_100), scene.books());
    assertEquals(Map.of(), scene.deadLetters(command.topic));
  }

  @Test
  void aRecordThatLacksTheIdWhichItsSourcesOthersHaveStopsNoFeed() {
    Command command = new Command(scene, "named", 1);
    command.source = "named";
    scene.declare("named", "{}");
    String dated = "'amount':1,'booking_date':'2027-01-03'";
    command.send(json(dated + ",'uetr':'u1'"), json(dated), json(dated + ",'uetr':'u2'"));
    assertEquals("2 records saved, 0 repeated, 0 skipped, 1 dead letters", command.once());
  }

  @Test
  void aFileThatIsPipedIntoATopicIsNotReadByAnotherHeader() {
    Command command = new Command(scene, "piped", 1);
    String header = "to_bank,to_account,from_bank,from_account,amount";
    String usual = "from_bank,from_account,to_bank,to_account,amount";
    command.send(usual, "a,x,b,y,1", header, "b,y,a,x,10", usual, "a,x,b,y,100");
    command.refused("--header '" + header);
    command.header = header;
    command.refused("--header '" + usual);
    command.header = usual;
    assertEquals("1 records saved, 0 repeated, 1 skipped, 0 dead letters", command.once());
    assertEquals(before.plus(3, 11_100), scene.books());
  }

  @Test
  void aHeaderInOnePartitionStopsTheOthersToo() {
    Command command = new Command(scene, "scattered", 2);
    command.send("to_bank,to_account,from_bank,from_account,amount");
    scene.send("scattered", 1, List.of(EURO));
    command.refused("--header");
    assertEquals(before, scene.books());
  }

  @Test
  void aFeedThatStartsInAnOutageWaits() {
    Command command = new Command(scene, "early", 1);
    command.send(EURO);
    scene.cluster.kill("a-1");
    try (Running running = new Running(command.feed())) {
      try {
        assertTrue(
            Tasks.await(Scene.PATIENCE, () -> running.end().isDone() || !command.notes.isEmpty()));
      } finally {
        scene.cluster.launch("a-1");
      }
      awaitRows(before.plus(1, 0));
    }
  }

  @Test
  void saslOverTlsServesRecordsAndLettersAndAWrongPasswordIsNamed() {
    new Command(scene, "absent", 0).refused("there is no topic absent");
    Command command = new Command(scene, "guarded", 1);
    command.send(EURO, "junk");
    command.client = scene.broker.secure("wrong");
    command.refused("Invalid username or password");
    command.client = scene.broker.secure(Broker.PASSWORD);
    command.once();
    assertEquals(before.plus(1, 100), scene.books());
    assertEquals(Set.of("guarded-0@1"), scene.deadLetters("guarded").keySet());
  }

  @Test
  void theLagRisesWhileTheBankIsDown() {
    Command command = new Command(scene, "watched", 1);
    command.send(EURO);
    try (Running running = new Running(command.feed());
        MetricsServer server =
            new MetricsServer(running.feed(), new InetSocketAddress("127.0.0.1", 0))) {
      awaitSample(server, "crosscut_consume_records_total{outcome=\"saved\"} 1.0");
      scene.cluster.pause("a-1");
      try {
        command.send(EURO, EURO);
        awaitSample(server, "crosscut_consume_lag{partition=\"0\"} 2.0");
      } finally {
        scene.cluster.resume("a-1");
      }
      awaitSample(server, "crosscut_consume_lag{partition=\"0\"} 0.0");
    }
    assertEquals(before.plus(3, 300), scene.books());
  }

  private static void awaitSample(MetricsServer server, String sample) {
    URI metrics = URI.create("http://127.0.0.1:" + server.port() + "/metrics");
    assertTrue(
        Tasks.await(
            Scene.PATIENCE,
            () -> {
              try (InputStream text =
                  metrics.toURL().openConnection(Proxy.NO_PROXY).getInputStream()) {
                return new String(text.readAllBytes(), UTF_8).contains(sample);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            }),
        sample);
  }
}
