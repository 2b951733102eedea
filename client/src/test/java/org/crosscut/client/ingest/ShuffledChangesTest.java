package org.crosscut.client.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosscut.client.input.PlainLines;
import org.crosscut.ledger.Load;
import org.crosscut.ledger.PeerTotals;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * One table's history is shuffled, repeated and split over files, batches and a topic. Loads are
 * killed, and a bank goes back to a backup. The ledgers always end as the table did. {@code
 * -Dseeds=N} tries more.
 */
class ShuffledChangesTest extends Loading {
  private static final String COLUMNS = WITH_IDS + ",status,row,__lsn,op,crosscut_tombstone";
  private static final List<String> BANKS = List.of("a", "a", "b", "b", "ZZ");

  private record Row(
      String from, int payer, String to, int payee, int amount, int day, int id, String status) {
    String cells() {
      return "%s,p%d,%s,q%d,%d,%s,T%d,%s"
          .formatted(from, payer, to, payee, amount, day == 0 ? "" : "2027-03-0" + day, id, status);
    }

    boolean isAt(String bank) {
      return from.equals(bank) || to.equals(bank);
    }
  }

  private record Event(int key, int sequence, String op, Row row, boolean hasOnlyItsKey) {
    /** A bank that is at neither end hears that the row is not its own. */
    String line(Predicate<Row> isSeen) {
      if (hasOnlyItsKey || !isSeen.test(row))
        return ",,,,,,%s,,r%d,%d,d,".formatted("T" + row.id, key, sequence);
      return "%s,r%d,%d,%s,".formatted(row.cells(), key, sequence, op);
    }
  }

  private final Map<Integer, Row> table = new HashMap<>();
  private final List<Event> history = new ArrayList<>();
  private final Random random = new Random();
  private boolean keyIsId;
  private int keys;

  static IntStream seeds() {
    return IntStream.range(0, 12 * Integer.getInteger("seeds", 1));
  }

  /** Under a key of their own, rows share ids, as twins, refunds and overwrites do. */
  private Row draw(int key) {
    String from = BANKS.get(random.nextInt(5));
    return new Row(
        from,
        random.nextInt(3),
        BANKS.get(random.nextInt(from.equals("ZZ") ? 4 : 5)),
        random.nextInt(3),
        random.nextInt(-2, 9),
        random.nextInt(4),
        keyIsId ? key : random.nextInt(12),
        List.of("booked", "booked", "booked", "pending", "failed").get(random.nextInt(5)));
  }

  private void write() {
    for (int commit = 1; commit <= 150; commit++) {
      int key = random.nextInt(30);
      Row old = table.remove(key);
      int kind = old == null ? 0 : random.nextInt(1, 6);
      if (old != null && kind <= 2)
        history.add(new Event(key, commit, "d", old, random.nextBoolean()));
      if (old != null && kind == 3)
        history.add(new Event(key, commit, "update_preimage", old, false));
      if (kind == 1) continue;
      table.put(key, draw(key));
      history.add(new Event(key, commit, kind <= 2 ? "c" : "u", table.get(key), false));
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theLedgersEndAsTheTableDid(int seed) throws IOException {
    random.setSeed(seed / 4);
    keyIsId = seed % 2 == 0;
    write();
    random.setSeed(seed);
    List<Event> inTopic = new ArrayList<>();
    List<Event> others = new ArrayList<>();
    for (Event event : history) {
      int way = random.nextInt(4);
      if (way <= 1) inTopic.add(event);
      for (int copies = way; copies > 0; copies--) others.add(event);
    }
    Collections.shuffle(others, random);
    List<Runnable> sendings = new ArrayList<>();
    for (int from = 0, to; from < others.size(); from = to) {
      to = Math.min(others.size(), from + random.nextInt(1, 25));
      List<Event> some = others.subList(from, to);
      sendings.add(random.nextBoolean() ? () -> asFile(some) : () -> asBatches(some));
      sendings.add(() -> consume(inTopic, random.nextInt(10)));
    }

    int backedUp = random.nextInt(sendings.size());
    sendings.subList(0, backedUp).forEach(Runnable::run);
    Path backup = Files.createDirectory(folder.resolve("backup"));
    banks.ledger(0).checkpoint(backup);
    List<Runnable> rest = new ArrayList<>(sendings.subList(backedUp, sendings.size()));
    rest.subList(0, rest.size() / 2).forEach(Runnable::run);
    banks.ledger(0).restore(backup);
    Collections.shuffle(rest, random);
    rest.forEach(Runnable::run);
    consume(inTopic, Integer.MAX_VALUE);
    check();
    asFile(history);
    check();
  }

  private String key() {
    return keyIsId ? "transaction_id" : "row";
  }

  private void asFile(List<Event> events) {
    Path file =
        file(COLUMNS, events.stream().map(each -> each.line(_ -> true)).toArray(String[]::new));
    String options = "--outsiders --minus reversal --row-key " + key();
    if (random.nextBoolean()) {
      banks.killLoads(random.nextLong() | 1);
      load(file, options);
      banks.killLoads(0);
    }
    load(file, options);
  }

  private void asBatches(List<Event> events) {
    for (int bank = 0; bank < 2; bank++) {
      String name = LocalBanks.NAMES.get(bank);
      post(bank, events.stream().map(each -> each.line(row -> row.isAt(name))).toList(), Map.of());
    }
  }

  /** A delete that is no overwrite's is followed by a tombstone. Each goes on where its bank is. */
  private void consume(List<Event> events, int most) {
    for (int bank = 0; bank < 2; bank++) {
      String name = LocalBanks.NAMES.get(bank);
      List<String> records = new ArrayList<>();
      for (Event event : events) {
        records.add(event.line(row -> row.isAt(name)));
        if (event.op.equals("d")
            && history.stream().filter(each -> each.sequence == event.sequence).count() == 1) {
          records.add(",,,,,,T%d,,r%d,,,true".formatted(event.row.id, event.key));
        }
      }
      String stream = Load.OF_TOPIC + "t:0";
      int from =
          banks.ledger(bank).holdings().loads().stream()
              .filter(load -> load.id().equals(stream))
              .mapToInt(load -> (int) load.next())
              .sum();
      int to = from + Math.min(most, records.size() - from);
      if (to > from)
        post(bank, records.subList(from, to), Map.of("Load", stream + " " + from + " " + (to - 1)));
    }
  }

  private void post(int bank, List<String> lines, Map<String, String> more) {
    Map<String, String> headers = new HashMap<>(more);
    headers.put("Profile", "{\"outsiders\": true, \"row_key\": \"" + key() + "\"}");
    banks.post(
        bank,
        "k" + keys++,
        PlainLines.HEADER + COLUMNS + "\n" + String.join("\n", lines) + "\n",
        headers);
  }

  private void check() {
    for (int bank = 0; bank < 2; bank++) {
      String name = LocalBanks.NAMES.get(bank);
      String other = LocalBanks.NAMES.get(1 - bank);
      List<Row> owned = paid(row -> row.from.equals(name) && !row.to.equals("ZZ"));
      Map<String, BigDecimal> pairs =
          owned.stream()
              .collect(
                  Collectors.toMap(
                      row -> "p%d,%s,q%d".formatted(row.payer, row.to, row.payee),
                      row -> BigDecimal.valueOf(row.amount),
                      BigDecimal::add,
                      TreeMap::new));
      pairs.values().removeIf(sum -> sum.signum() <= 0);
      pairs.replaceAll((_, sum) -> sum.stripTrailingZeros());
      assertEquals(pairs, new TreeMap<>(banks.pairs(bank)), "the pairs of " + name);
      List<Row> mirrors = paid(row -> row.from.equals(other) && row.to.equals(name));
      PeerTotals own = banks.totals(bank).get(bank);
      PeerTotals peer = banks.totals(bank).get(1 - bank);
      assertEquals(
          List.of(owned.size(), sum(owned), mirrors.size(), sum(mirrors)),
          List.of(
              (int) (own.ownedRows() + peer.ownedRows()),
              own.ownedAmount().add(peer.ownedAmount()).intValueExact(),
              (int) peer.mirroredRows(),
              peer.mirroredAmount().intValueExact()),
          "what " + name + " owns and mirrors");
      assertEquals(
          List.of(
              sum(paid(row -> row.from.equals(name) && row.to.equals("ZZ"))),
              sum(paid(row -> row.from.equals("ZZ") && row.to.equals(name)))),
          List.of(
              banks.outside(bank, false).intValueExact(),
              banks.outside(bank, true).intValueExact()),
          "the totals of " + name + " with non-members");
    }
  }

  private List<Row> paid(Predicate<Row> wanted) {
    return table.values().stream()
        .filter(row -> row.status.equals("booked"))
        .filter(wanted)
        .toList();
  }

  private static int sum(List<Row> rows) {
    return rows.stream().mapToInt(Row::amount).sum();
  }
}
