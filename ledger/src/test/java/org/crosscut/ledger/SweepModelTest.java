package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.crosscut.base.Weighting;
import org.crosscut.graph.EdgeList;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Nights with a window, in which accounts come and go and a bank leaves, against a list of rows.
 * Sweeps come between a batch's numbering and its entry, and while cuts are held. A second voter is
 * killed at random, replays the log from an older checkpoint, and must answer alike.
 */
class SweepModelTest {
  private static final String HEADER = Replica.HEADER.strip() + ",booking_date,transaction_id\n";
  private static final Pattern ID = Pattern.compile("[abc]-\\d+-account-id");
  private static final long DAY = Window.DAY_MILLIS;
  private static final int NIGHTS = 60;
  private static final int NEW_A_DAY = 10;

  private record Row(int id, String from, String to, int amount, int day, int loggedOn) {
    String csv() {
      return "%s,%s,%s,%s,%d,%s,T%d\n"
          .formatted(from.charAt(0), from, to.charAt(0), to, amount, DayCount.text(day), id);
    }

    boolean isOwned() {
      return from.startsWith("a");
    }

    Stream<String> ids() {
      return isOwned() ? Stream.of(from, to) : Stream.of(to);
    }
  }

  @TempDir Path folder;
  private final Random random = new Random(0);
  private final Map<Integer, Row> standing = new TreeMap<>();
  private final List<Row> sent = new ArrayList<>();
  private final List<Consumer<Ledger>> sinceCheckpoint = new ArrayList<>();
  private long nowMillis = 20_000 * DAY + DAY / 2;
  private long position;
  private boolean hasLeft;
  private int overtaken;
  private @Nullable Path checkpoint;
  private Ledger leader;
  private Ledger follower;

  @BeforeEach
  void open() {
    leader = voter("leader", 1024);
    follower = voter("follower", 8);
  }

  @AfterEach
  void close() {
    leader.close();
    follower.close();
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {1, 2, 3, 4, 3101})
  void idsLeaveWithTheirLastTransferAndNoOtherDoes(int seed) throws IOException {
    random.setSeed(seed);
    int window = 2 * ((seed - 1) % 4) + 1;
    int keptDays = Math.max(window, 3) + 2;
    int mostNumbers = 0;
    for (int night = 1; night <= NIGHTS; night++) {
      if (night == NIGHTS / 2) {
        hasLeft = true;
        log(this::seat);
      }
      for (int batch = 0; batch < 3; batch++) send();
      if (random.nextBoolean()) leader.sweepEntry().ifPresent(this::log);
      nowMillis += DAY / 4;
      mostNumbers = Math.max(mostNumbers, round(night, window));
      nowMillis += 3 * DAY / 4;
    }
    while (leader.sweepEntry().isEmpty()) LockSupport.parkNanos(100_000);
    log(leader.sweepEntry().orElseThrow());
    Set<String> mayStay = ids(row -> Math.max(row.loggedOn, row.day) + keptDays >= today());
    for (String voter : List.of("leader", "follower")) {
      Set<String> onDisk = idsOnDisk(voter.equals("leader") ? leader : follower, voter);
      assertEquals(leader.accounts(), onDisk.size());
      onDisk.removeAll(mayStay);
      assertEquals(Set.of(), onDisk);
    }
    assertTrue(mostNumbers < 3 * NEW_A_DAY * (keptDays + 6), mostNumbers + " numbers");
    assertTrue(overtaken > 5, "too tame");
  }

  /** Returns how long the round's arrays would be. */
  private int round(long round, int window) throws IOException {
    long at = ++position;
    Stamp stamp = leader.stamp();
    Clocks clocks = leader.clocks(nowMillis);
    log(voter -> voter.cut(round, at, stamp, window, clocks));
    Map<String, Float> edges = edges(today() - window);
    Map<Integer, String> names = names(leader.snapshot(round));
    assertTrue(names.values().containsAll(ids(row -> row.day >= today() - window)));
    send();
    log(Entry.encode(leader.stamp(), List.of(new Entry.Sweep(new BitSet()).encode())));
    send();
    for (Ledger voter : List.of(leader, follower)) {
      Map<String, Float> found = new TreeMap<>();
      Snapshot cut = voter.snapshot(round);
      for (int shard = 0; shard < Snapshot.SHARDS; shard++) {
        EdgeList pairs = Shards.decode(cut.shard(shard), Weighting.AMOUNT);
        for (int i = 0; i < pairs.size(); i++) {
          int payee = pairs.to()[i];
          if (hasLeft && cut.accounts().bank(payee) == 2) continue;
          String pair = names.get(pairs.from()[i]) + names.get(payee);
          assertEquals(null, found.put(pair, pairs.weight()[i]));
        }
      }
      assertEquals(edges, found);
      assertEquals(names, names(cut));
    }
    log(voter -> {
      voter.published(round);
      voter.release(round);
    });
    return names.keySet().stream().reduce(-1, Math::max) + 1;
  }

  /** New rows, or else recent ones again, or corrections of them. */
  private void send() throws IOException {
    int kind = random.nextInt(5);
    List<Row> rows =
        kind > 1
            ? Stream.iterate(sent.size(), id -> id + 1).limit(25).map(this::draw).toList()
            : standing.values().stream()
                .filter(row -> row.day >= today() - 1 && row.day <= today() && row.isOwned())
                .filter(_ -> random.nextInt(4) == 0)
                .map(row ->
                    kind == 0
                        ? row
                        : new Row(row.id, account("a"), account("b"), 1, row.day, today()))
                .toList();
    byte[] csv = (HEADER + rows.stream().map(Row::csv).collect(joining())).getBytes(UTF_8);
    Receipt receipt =
        new Intake(leader, this::overtake)
            .submit("key " + position, csv, Replica.terms("Correct", "" + (kind == 1)));
    if (kind == 0) {
      assertEquals(rows.size(), receipt.repeated());
    } else {
      sent.addAll(rows);
      rows.forEach(row -> standing.put(row.id, row));
    }
    if (random.nextInt(12) == 0) {
      checkpoint = Files.createTempDirectory(folder, "checkpoint");
      follower.checkpoint(checkpoint);
      sinceCheckpoint.clear();
    }
    if (random.nextInt(15) == 0) {
      follower.close();
      follower = voter("follower", 8);
      follower.restore(checkpoint);
      sinceCheckpoint.forEach(step -> step.accept(follower));
    }
  }

  /** One row is booked for the next century, and must keep only its own accounts. */
  private Row draw(int id) {
    String other = Replica.BANKS.get(random.nextInt(3));
    boolean pays = random.nextInt(4) > 0 || id == 7;
    int day = id == 7 ? today() + 30_000 : today() - random.nextInt(2);
    String from = account(pays ? "a" : other);
    return new Row(
        id, from, account(pays && id != 7 ? other : "a"), random.nextInt(6), day, today());
  }

  /** Mostly of the last few days, and sometimes one that left long ago. */
  private String account(String bank) {
    int back = random.nextInt(random.nextInt(40) == 0 ? 300 : 2 * NEW_A_DAY);
    return bank + "-" + (today() * NEW_A_DAY - back) + "-account-id";
  }

  private CompletableFuture<byte[]> overtake(byte[] entry) {
    if (random.nextBoolean()) {
      leader
          .sweepEntry()
          .ifPresent(sweep -> {
            overtaken++;
            log(sweep);
          });
    }
    return CompletableFuture.completedFuture(log(entry));
  }

  private byte[] log(byte[] entry) {
    long at = ++position;
    byte[] reply = leader.apply(at, entry);
    follow(voter ->
        assertEquals(
            HexFormat.of().formatHex(reply), HexFormat.of().formatHex(voter.apply(at, entry))));
    return reply;
  }

  private void log(Consumer<Ledger> step) {
    step.accept(leader);
    follow(step);
  }

  private void follow(Consumer<Ledger> step) {
    sinceCheckpoint.add(step);
    step.accept(follower);
  }

  private void seat(Ledger voter) {
    voter.seat(Replica.BANKS, Set.of(2));
  }

  private Map<String, Float> edges(int firstDay) {
    Map<String, Float> edges = new TreeMap<>();
    for (Row row : standing.values()) {
      if (row.isOwned()
          && row.day >= firstDay
          && row.amount > 0
          && !row.from.equals(row.to)
          && isMember(row.to)) {
        edges.merge(row.from + row.to, (float) row.amount, Float::sum);
      }
    }
    return edges;
  }

  private Set<String> ids(Predicate<Row> rows) {
    return sent.stream().filter(rows).flatMap(Row::ids).filter(this::isMember).collect(toSet());
  }

  private boolean isMember(String account) {
    return !hasLeft || !account.startsWith("c");
  }

  private static Map<Integer, String> names(Snapshot cut) {
    Map<Integer, String> names = new TreeMap<>();
    if (cut.accounts().size() == 0) return names;
    new NamePage(cut.namePage(0))
        .forEach((place, _, name, from, to) ->
            names.put(place, new String(name, from, to - from, ISO_8859_1)));
    return names;
  }

  private Set<String> idsOnDisk(Ledger voter, String name) throws IOException {
    voter.checkpoint(Files.createDirectory(folder.resolve(name).resolve("checkpoint")));
    while (!voter.compact()) LockSupport.parkNanos(100_000);
    Set<String> ids = new HashSet<>();
    try (Stream<Path> files = Files.walk(folder.resolve(name).resolve("ledger-scratch"))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        ID.matcher(Files.readString(file, ISO_8859_1))
            .results()
            .map(MatchResult::group)
            .forEach(ids::add);
      }
    }
    return ids;
  }

  private Ledger voter(String name, int memtableRows) {
    Stamper stamper = new Stamper(() -> Instant.ofEpochMilli(nowMillis), () -> nowMillis);
    return new Ledger(folder.resolve(name), Replica.BANKS, 0, memtableRows, stamper);
  }

  private int today() {
    return (int) (nowMillis / DAY);
  }
}
