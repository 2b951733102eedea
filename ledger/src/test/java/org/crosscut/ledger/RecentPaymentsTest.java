package org.crosscut.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.base.Unavailable;
import org.crosscut.base.codec.Envelope;
import org.crosscut.ledger.store.Scratch;
import org.crosscut.ledger.trace.Party;
import org.crosscut.ledger.trace.Payment;
import org.crosscut.ledger.trace.Statement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Payments are shown as "PAYER>PAYEE AMOUNT DAY TIME", with a bank for an id that is not kept. */
class RecentPaymentsTest extends OneBank {
  private static final long DAY_0 = 20_000L * Payment.DAY_SECONDS;

  RecentPaymentsTest(@TempDir Path folder) {
    super(folder);
  }

  private RecentPayments recent() {
    return bank.ledger.recent();
  }

  private List<String> out(String account) {
    return show(recent().statement(account, DAY_0).out());
  }

  private List<String> in(String account) {
    return show(recent().statement(account, DAY_0).in());
  }

  private static List<String> show(List<Payment> payments) {
    return payments.stream().map(RecentPaymentsTest::show).toList();
  }

  private static String show(Payment one) {
    return "%s>%s %s%s%s"
        .formatted(
            show(one.payer()),
            show(one.payee()),
            one.amount(),
            one.hasDay() ? " " + (one.day() - 20_000) : "",
            one.hasTime() ? " " + LocalTime.ofSecondOfDay(one.second()) : "");
  }

  private static String show(Party party) {
    return party.account().isEmpty() ? "#" + party.bank() : party.account();
  }

  private static int tag(String id) {
    return Books.payerTag(id.getBytes(StandardCharsets.UTF_8), 0, id.length());
  }

  @Test
  void timedRowsAreListedOneByOneAndOthersByTheirDay() throws IOException {
    bank.post(
        dated(
            "b,v,a,x,900.50,@0T09:30:00Z",
            "a,w,a,x,7,@0 11:15:01.25",
            "a,x,b,y,400,@0T12:00:00+02:00",
            "a,x,b,y,400,@0T10:00:00Z",
            "a,x,b,y,1,@0",
            "a,x,b,y,2,@0T00:00:00",
            "a,x,zz,k,30,@1T01:00",
            "zz,k,a,x,31,@1",
            "c,u,a,x,5,@-1",
            "a,x,a,x,9,@0T05:00",
            "a,x,c,old,6,"),
        OUTSIDERS);
    for (int pass = 0; pass < 3; pass++) {
      assertEquals(
          List.of("x>old 6", "x>y 3 0", "x>y 400 0 10:00", "x>y 400 0 10:00", "x>#-1 30 1 01:00"),
          out("x"));
      assertEquals(
          List.of("#2>x 5 -1", "#1>x 900.5 0 09:30", "w>x 7 0 11:15:01", "#-1>x 31 1"), in("x"));
      assertEquals(List.of("#1>x 900.5 0 09:30"), show(recent().mirrors(1, tag("v"), "x")));
      assertEquals(List.of("#2>x 5 -1"), show(recent().mirrors(2, tag("u"), "x")));
      assertEquals(List.of(), recent().mirrors(2, tag("v"), "x"));
      if (pass == 0) bank.restart();
      else bank.replay();
    }
    Statement x = recent().statement("x", 0);
    assertEquals(5, x.out().stream().map(Payment::key).distinct().count());
    assertEquals(recent().statement("w", 0).out().getFirst(), x.in().get(2));
    assertEquals(new Statement("y", List.of(), List.of(), true, true), recent().statement("y", 0));
  }

  @Test
  void reversalsComeOffTheirOwnPairAndKeepTheKey() {
    bank.post(dated("a,x,b,y,50,@0T08:00", "a,x,b,y,70,@0T09:00", "a,x,b,z,50,@0T10:00"));
    long key = recent().statement("x", 0).out().get(1).key();
    bank.post(dated("a,x,b,y,-50,@0T11:00", "a,x,b,y,-20,@1"));
    assertEquals(List.of("x>y 50 0 09:00", "x>z 50 0 10:00"), out("x"));
    assertEquals(key, recent().statement("x", 0).out().getFirst().key());
    bank.post(dated("a,x,b,z,-50,@0"));
    assertEquals(List.of("x>y 50 0 09:00"), out("x"));
  }

  @Test
  void anIdFindsItsOwnPaymentAmongEqualOnes() {
    bank.post(
        ids(
            "a,x,b,y,50,@0T08:00,T1",
            "a,x,b,y,50,@0T09:00,T2",
            "a,x,b,y,50,@0,T3",
            "b,v,a,x,9,@0T07:00,M",
            "c,u,a,x,8,@0T07:30,M",
            "a,x,c,q,4,,U"));
    assertEquals(List.of("x>y 50 0 09:00"), show(recent().withId("T2", null)));
    assertEquals(List.of("x>y 50 0"), show(recent().withId("T3", null)));
    assertEquals(List.of("#1>x 9 0 07:00", "#2>x 8 0 07:30"), show(recent().withId("M", null)));
    assertEquals(List.of("x>q 4"), show(recent().withId("U", null)));
    assertEquals(List.of(), recent().withId("T4", null));
    bank.post(ids("a,x,b,z,60,@0T09:05,T2", "a,x,b,y,-50,@0T08:30,T1"), CORRECT);
    assertEquals(List.of("x>z 60 0 09:05"), show(recent().withId("T2", null)));
    assertEquals(List.of(), recent().withId("T1", null));
    assertEquals(List.of("x>q 4", "x>y 50 0", "x>z 60 0 09:05"), out("x"));
  }

  @Test
  void anIdByAccountIsFoundWithItsPayer() {
    bank.intake.declare("statements", BY_ACCOUNT);
    bank.post(ids("a,x,b,y,1,@0T08:00,7", "a,z,b,y,2,@0T08:00,7"), "Source", "statements");
    assertEquals(List.of("z>y 2 0 08:00"), show(recent().withId("7", "z")));
    assertEquals(List.of(), recent().withId("7", null));
  }

  @Test
  void idsByDayAndBySourceAreFound() {
    bank.intake.declare("cards", "{\"id_scope\": [\"day\", \"source\"]}");
    bank.post(ids("a,x,b,y,1,@-1T08:00,7", "a,x,b,y,2,@0T08:00,7"), "Source", "cards");
    assertEquals(List.of("x>y 1 -1 08:00", "x>y 2 0 08:00"), show(recent().withId("7", null)));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aChangeStreamLeavesExactlyTheRowsThatStand(long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    Map<String, String> standing = new TreeMap<>();
    for (int version = 1; version < 1500; ) {
      List<String> rows = new ArrayList<>();
      for (int left = random.nextInt(1, 60); left > 0; left--, version++) {
        String id = "T" + random.nextInt(300);
        String payer = "p" + random.nextInt(3);
        String payee = "q" + random.nextInt(3);
        int day = -random.nextInt(3);
        LocalTime time = LocalTime.ofSecondOfDay(random.nextInt(1, 86_400));
        if (random.nextInt(4) == 0) {
          rows.add(",,,,,,%s,%d,d".formatted(id, version));
          standing.remove(id);
        } else {
          rows.add(
              "a,%s,a,%s,%d,@%dT%s,%s,%d,u"
                  .formatted(payer, payee, version, day, time, id, version));
          standing.put(id, "%s>%s %d %d %s".formatted(payer, payee, version, day, time));
        }
      }
      bank.post(keyed(rows.toArray(String[]::new)), BY_ID);
      if (random.nextInt(10) == 0) bank.restart();
      List<String> expected = standing.values().stream().sorted().toList();
      assertEquals(
          expected, Stream.of("p0", "p1", "p2").flatMap(p -> out(p).stream()).sorted().toList());
      assertEquals(
          expected, Stream.of("q0", "q1", "q2").flatMap(q -> in(q).stream()).sorted().toList());
    }
    for (int id = 0; id < 300; id++) {
      assertEquals(
          Stream.ofNullable(standing.get("T" + id)).toList(),
          show(recent().withId("T" + id, null)));
    }
  }

  @Test
  void aMerchantsStatementIsCutAroundTheMomentAndItsPairsAreStillFound(@TempDir Path folder)
      throws IOException {
    try (Replica large = new Replica(folder, 4096)) {
      for (int batch = 0; batch < 10; batch++) {
        int first = batch;
        large.post(
            dated(
                IntStream.iterate(first, row -> row < 60_000, row -> row + 10)
                    .mapToObj(row ->
                        "b,c%d,a,shop,%d,@0T%s\nb,c%1$d,a,shop,1,@-1"
                            .formatted(row, row + 1, LocalTime.ofSecondOfDay(row + 1)))
                    .toArray(String[]::new)));
      }
      large.compactedBytes();
      large.restart();
      Statement shop = large.ledger.recent().statement("shop", DAY_0 + 30_000);
      assertFalse(shop.allIn());
      assertTrue(shop.in().size() <= 3 * AccountReading.MOST_LINES);
      assertTrue(show(shop.in()).contains("#1>shop 30000 0 08:20"));
      assertTrue(shop.in().stream().allMatch(one -> one.hasTime() == (one.day() == 20_000)));
      for (int row = 0; row < 60_000; row += 1999) {
        assertEquals(
            List.of(
                "#1>shop 1 -1",
                "#1>shop %d 0 %s".formatted(row + 1, LocalTime.ofSecondOfDay(row + 1))),
            show(large.ledger.recent().mirrors(1, tag("c" + row), "shop")));
        int tag = tag("c" + row);
        assertEquals(
            large.ledger.recent().mirrors(1, tag, "shop"),
            large.ledger.recent().mirrors(1, each -> each == tag, "shop"));
      }
    }
  }

  private long timedFiles() throws IOException {
    bank.compactedBytes();
    try (Stream<Path> files = Files.walk(bank.folder)) {
      return files.filter(file -> file.toString().endsWith(".records")).count();
    }
  }

  @Test
  void timesGoAfterFourteenDaysAndThePaymentStaysByItsDay() throws IOException {
    bank.post(dated("a,x,b,y,1,@-15T08:00", "a,x,b,y,2,@-14T08:00", "a,x,b,y,9,@900T08:00"));
    assertEquals(List.of("x>y 1 -15 08:00", "x>y 2 -14 08:00", "x>y 9 900 08:00"), out("x"));
    bank.post(dated("a,x,b,y,3,@0T08:00"));
    assertEquals(List.of("x>y 1 -15", "x>y 2 -14 08:00", "x>y 3 0 08:00"), out("x").subList(0, 3));
    bank.intake.keepTimes(2);
    bank.restart();
    assertEquals(2, recent().days());
    assertEquals(List.of("x>y 1 -15", "x>y 2 -14", "x>y 3 0 08:00"), out("x").subList(0, 3));
    bank.passDays(4, 0);
    assertEquals(List.of("x>y 1 -15", "x>y 2 -14", "x>y 3 0", "x>y 9 900"), out("x"));
    assertEquals(0, timedFiles());
    assertThrows(BadBatch.class, () -> bank.intake.keepTimes(46));
  }

  @Test
  void theWindowErasesThemWithTheirRows() throws IOException {
    bank.post(ids("a,x,b,y,1,@0T08:00,T"));
    assertNotEquals(0, timedFiles());
    bank.passDays(5, 2);
    assertEquals(List.of(), out("x"));
    assertEquals(List.of(), recent().withId("T", null));
    assertEquals(0, timedFiles());
  }

  @Test
  void belowLevelFourNoTimeIsLogged() {
    bank.intake.takeChangesOnce(() -> false);
    bank.post(dated("a,x,b,y,1,@0T08:00"));
    assertThrows(Unavailable.class, () -> bank.intake.keepTimes(3));
    assertEquals(6, Envelope.version(bank.entries.getLast()));
    assertEquals(List.of("x>y 1 0"), out("x"));
  }

  @Test
  void aDamagedFileIsReportedAndNeverMisread() throws IOException {
    bank.post(dated("a,x,b,y,1,@0T08:00"));
    Path checkpoint = bank.checkpoint();
    Path file;
    try (Stream<Path> files = Files.list(checkpoint)) {
      file = files.filter(each -> each.toString().endsWith(".records")).findFirst().orElseThrow();
    }
    Scratch.verify(file);
    byte[] bytes = Files.readAllBytes(file);
    bytes[2]++;
    Files.write(file, bytes, StandardOpenOption.WRITE);
    List<Throwable> reported = new ArrayList<>();
    bank.ledger.onDamage(reported::add);
    assertThrows(Unavailable.class, () -> out("x"));
    assertEquals(1, reported.size());
  }

  @Test
  void armedAccountsTellOfTheirOwnNewsOnly() throws IOException {
    bank.add("a,x,b,y,1", "a,w,b,y,1");
    ArmedAccounts armed = recent().armed();
    Arrays.asList("x", "new").forEach(armed::add);
    assertEquals(Set.of("x", "new"), armed.takeNews());
    bank.add("a,w,b,x,1");
    assertEquals(Set.of(), armed.takeNews());
    bank.add("b,v,a,new,1");
    assertEquals(Set.of("new"), armed.takeNews());
    bank.post(ids("a,x,a,new,1,@0,T"), "Unchecked", "add");
    assertEquals(Set.of("x", "new"), armed.takeNews());
    armed.remove("new");
    bank.post(ids("a,w,a,new,1,@0,T"), CORRECT);
    assertEquals(Set.of("x"), armed.takeNews());
    bank.ledger.restore(bank.checkpoint());
    assertEquals(Set.of("x"), armed.takeNews());
    assertEquals(Set.of(), armed.takeNews());
    bank.add("c,u,a,x,1");
    assertEquals(Set.of("x"), armed.takeNews());
  }
}
