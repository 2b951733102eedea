package org.crosscut.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.crosscut.client.Reporter;
import org.crosscut.client.http.Request;
import org.crosscut.client.ingest.Doubts;
import org.crosscut.client.ingest.Ingest;
import org.crosscut.client.input.InputOptions;
import org.crosscut.client.input.TransferInput;
import org.crosscut.ledger.rows.Profile;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Topics of a table's changes. */
class ChangeTopicsTest extends OnABroker {
  /** The tests share a bank. */
  private static final String APART =
      "'disjoint_from':['debezium','upserts','undeclared','oracle','serials','restarted']";

  private static Command keyed(String topic, int partitions, String key) {
    Command command = new Command(scene, topic, partitions);
    command.source = topic;
    scene.declare(topic, "{'row_key':'" + key + "'," + APART + "}");
    return command;
  }

  private static void send(Command to, int partition, String key, @Nullable String value) {
    scene.send(
        to.topic,
        partition,
        key.replace('\'', '"'),
        value == null ? null : value.replace('\'', '"'));
  }

  /** As Debezium's connector for PostgreSQL writes it, by default with a schema. */
  private static String event(String op, int lsn, String before, String after) {
    return ("{'schema':{'type':'struct','fields':[{'type':'struct','optional':true,'field':'before'}],"
            + "'name':'core.public.payments.Envelope'},'payload':{'before':%s,'after':%s,"
            + "'source':{'version':'3.0.8.Final','connector':'postgresql','name':'core',"
            + "'ts_ms':1803895200000,'snapshot':'false','db':'core','sequence':'[null]',"
            + "'schema':'public','table':'payments','txId':771,'lsn':%d,'xmin':null},"
            + "'transaction':null,'op':'%s','ts_ms':1803895200123}}")
        .formatted(before, after, lsn, op);
  }

  private static String row(int id, int amount) {
    return json("'id':%d,'amount':'%d.00'".formatted(id, amount));
  }

  private static String keyOf(int id) {
    return "{'schema':{'type':'struct','name':'core.public.payments.Key'},'payload':{'id':%d}}"
        .formatted(id);
  }

  private static String onlyKey(int id) {
    return "{'id':%d,'from_bank':'','from_account':'','to_bank':null,'to_account':null,'amount':'0'}"
        .formatted(id);
  }

  private record Change(int id, int lsn, String op, int amount) {
    String line() {
      return (amount == 0 ? ",,,," : "a,x,a,y," + amount) + ",%d,%d,%s\n".formatted(id, lsn, op);
    }
  }

  @Test
  void oneHistoryEndsAlikeThroughDebeziumsTopicFilesAndBatchesThoughTheBankIsKilled(
      @TempDir Path folder) throws IOException {
    Command command = keyed("debezium", 3, "id");
    Random random = new Random(56);
    Map<Integer, Integer> table = new HashMap<>();
    List<Change> others = new ArrayList<>();
    for (int lsn = 1; lsn <= 300; lsn++) {
      int id = random.nextInt(40);
      String op = !table.containsKey(id) ? "c" : random.nextInt(3) == 0 ? "d" : "u";
      Change change = new Change(id, lsn, op, op.equals("d") ? 0 : random.nextInt(1, 1000));
      table.compute(id, (_, _) -> change.amount == 0 ? null : change.amount);
      int way = random.nextInt(3);
      if (way > 0) others.add(change);
      if (way == 2) continue;
      if (change.amount == 0) {
        send(command, id % 3, keyOf(id), event(op, lsn, onlyKey(id), "null"));
        send(command, id % 3, keyOf(id), null);
      } else {
        send(command, id % 3, keyOf(id), event(op, lsn, "null", row(id, change.amount)));
      }
    }
    Collections.shuffle(others, random);
    int quarter = Math.ceilDiv(others.size(), 4);
    List<String> texts = new ArrayList<>();
    for (int from = 0; from < others.size(); from += quarter) {
      texts.add(
          others.subList(from, Math.min(others.size(), from + quarter)).stream()
              .map(Change::line)
              .collect(
                  Collectors.joining(
                      "", "from_bank,from_account,to_bank,to_account,amount,id,__lsn,op\n", "")));
    }
    load(Files.writeString(folder.resolve("first.csv"), texts.get(0)));
    post("first", texts.get(1));
    try (Running _ = new Running(command.feed())) {
      scene.cluster.kill("a-1");
      scene.cluster.launch("a-1");
      post("second", texts.get(2));
    }
    command.once();
    load(Files.writeString(folder.resolve("second.csv"), texts.get(3)));
    post("again", texts.get(0));
    assertEquals(Map.of(), scene.deadLetters(command.topic));
    long cents = 100L * table.values().stream().mapToInt(Integer::intValue).sum();
    assertEquals(before.plus(table.size(), cents), scene.books());
  }

  private static void load(Path file) {
    var options =
        new InputOptions(
            Profile.parse(("{'row_key':'id'," + APART + "}").replace('\'', '"')),
            "a",
            Map.of(),
            false);
    try (Ingest ingest =
        Ingest.check(TransferInput.open(file, options, List.of("a", "b")), "", Reporter.SILENT)) {
      ingest.send(scene.cluster.client(), Doubts.REFUSE, "debezium");
    }
  }

  private static void post(String key, String csv) {
    scene
        .bank()
        .send(
            Request.transfers(key, csv.getBytes(UTF_8)).withHeader("Source", "debezium"),
            Scene.PATIENCE)
        .orFail();
  }

  @Test
  void offsetsOrderATopicThatIsKeyedByRowAndItsTombstonesDelete() {
    Command command = keyed("upserts", 2, "transaction_id");
    send(command, 0, "u1", json("'tx_id':'u1','amount':1"));
    send(command, 0, "u1", json("'tx_id':'u1','amount':2"));
    send(command, 1, "{'tx_id':'u2'}", json("'tx_id':'u2','amount':40"));
    send(command, 1, "Struct{tx_id=u3}", json("'tx_id':'u3','amount':100"));
    command.once();
    send(command, 1, "{'tx_id':'u2'}", null);
    send(command, 1, "Struct{tx_id=u3}", null);
    send(command, 1, "u3", json("'tx_id':'u3','amount':300"));
    send(command, 1, "u1", json("'tx_id':'u1','amount':9"));
    send(command, 1, "{'account':'x'}", null);
    command.once();
    assertEquals(Set.of("upserts-1@5", "upserts-1@6"), scene.deadLetters("upserts").keySet());
    assertEquals(before.plus(2, 30_200), scene.books());
  }

  @Test
  void offsetsOrderOraclesChangesSinceSeveralMayShareAChangeNumber() {
    Command command = keyed("oracle", 1, "id");
    String event = "{'op':'%s','source':{'scn':'77'},'after':%s}";
    send(command, 0, "1", event.formatted("c", json("'id':1,'amount':1,'status':'booked'")));
    send(command, 0, "1", event.formatted("u", json("'id':1,'amount':1,'status':'failed'")));
    send(command, 0, "2", event.formatted("c", json("'id':2,'amount':2,'status':'booked'")));
    send(command, 0, "2", event.formatted("u", json("'id':2,'amount':4,'status':'booked'")));
    command.once();
    assertEquals(Map.of(), scene.deadLetters("oracle"));
    assertEquals(before.plus(1, 400), scene.books());
  }

  @Test
  void aTombstoneWithAnotherColumnsValueDeletesNoRowThatHasItAsItsKey() {
    Command command = keyed("serials", 1, "transaction_id");
    send(command, 0, "1", json("'id':1,'tx_id':2,'amount':1,'op':'c','lsn':1"));
    send(command, 0, "2", json("'id':2,'tx_id':3,'amount':4,'op':'c','lsn':2"));
    send(command, 0, "2", json("'id':2,'tx_id':3,'amount':4,'op':'d','lsn':3"));
    send(command, 0, "2", null);
    command.once();
    assertEquals(before.plus(1, 100), scene.books());
    assertEquals(Set.of("serials-0@3"), scene.deadLetters("serials").keySet());

    send(command, 0, "2", null);
    command.once();
    assertEquals(before.plus(1, 100), scene.books());
    assertEquals(Set.of("serials-0@3", "serials-0@4"), scene.deadLetters("serials").keySet());
  }

  @Test
  void aTombstoneThatIsTheFirstRecordAfterAStartDeletesItsRow() {
    Command command = keyed("restarted", 1, "transaction_id");
    send(command, 0, "71", json("'tx_id':71,'amount':1,'op':'c'"));
    send(command, 0, "72", json("'tx_id':72,'amount':4,'op':'c'"));
    command.once();
    send(command, 0, "71", null);
    command.once();
    assertEquals(before.plus(1, 400), scene.books());
  }

  @Test
  void aTopicWithNoKeyOrNoOrderStopsUntilTheyAreDeclared() {
    Command command = new Command(scene, "undeclared", 2);
    command.source = "undeclared";
    scene.declare("undeclared", "{" + APART + "}");
    send(command, 1, "key", json("'tx_id':'n','amount':2,'op':'u','seq':2"));
    send(command, 0, "key", json("'tx_id':'n','amount':1,'op':'c','seq':1"));
    command.refused("row_key");
    command.profile = "{\"row_key\": \"tx_id\"}";
    command.refused("--columns version=NAME");
    command.profile = "{\"row_key\": \"tx_id\", \"columns\": {\"version\": \"seq\"}}";

    command.once();
    assertEquals(Map.of(), scene.deadLetters("undeclared"));
    assertEquals(before.plus(1, 200), scene.books());
  }
}
