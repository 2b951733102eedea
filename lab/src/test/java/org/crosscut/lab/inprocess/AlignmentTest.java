package org.crosscut.lab.inprocess;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.crosscut.bank.align.NameBins;
import org.crosscut.bank.round.Brief;
import org.crosscut.bank.round.Voters;
import org.crosscut.bank.round.names.Naming;
import org.crosscut.bank.round.names.Numbers;
import org.crosscut.bank.round.names.RowMap;
import org.crosscut.base.Hashing;
import org.crosscut.base.Method;
import org.crosscut.base.Progress;
import org.crosscut.base.Weighting;
import org.crosscut.base.codec.FormatException;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.ledger.Accounts;
import org.crosscut.ledger.LocalLedger;
import org.crosscut.ledger.Snapshot;
import org.crosscut.node.inprocess.LocalVoters;
import org.crosscut.node.inprocess.Switchboard;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class AlignmentTest {
  private static final List<String> BANKS = List.of("a", "b", "c");

  @TempDir Path folder;

  /**
   * Each bank has {@code accounts}, of which each peer pays about a third; beyond 9000, only one
   * peer of one bank. A share are known to their bank only through mirrors, a share of mirrors is
   * missing, and some are of no transfer.
   */
  private record World(int accounts, double receiveOnly, double missing, int extra) {
    boolean pays(int payer, int bank, int account) {
      return payer != bank
          && (account < 9000 || (payer == 2 && bank == 0))
          && Hashing.mix(payer, bank, account) % 3 == 0;
    }

    boolean isActive(int bank, int account) {
      return account == 0 || Hashing.unit(Hashing.mix(7, bank, account)) >= receiveOnly;
    }
  }

  private record End(int bank, String name) {}

  /** One bank's result, by name. */
  private record Named(List<String> own, List<List<String>> ghosts, List<List<String>> paidBy) {}

  @Test
  void everyStateOfTheMirrorsGivesTheSameExactResult() throws IOException {
    int round = 0;
    for (int accounts : new int[] {1, 40, 9000}) {
      for (double receiveOnly : new double[] {0, 0.1, 1}) {
        World whole = new World(accounts, receiveOnly, 0, 0);
        List<Named> expected = align(whole, ++round, new Switchboard());
        assertExact(whole, expected);
        for (double missing : new double[] {0, 0.01, 0.5, 1}) {
          World world = new World(accounts, receiveOnly, missing, missing < 0.5 ? 25 : 0);
          assertEquals(expected, align(world, round, new Switchboard()), world.toString());
        }
      }
    }
  }

  @Test
  void wholeMirrorsCostAFewSmallMessagesAndNoReply() throws IOException {
    Switchboard board = new Switchboard();
    align(new World(9000, 0.1, 0, 0), 1, board);
    assertEquals(Set.of("align/greeting", "align/offer", "align/request0"), topics(board));
    assertTrue(board.bytes() < 6 * 120, board.bytes() + " bytes");
  }

  @Test
  void bytesFollowTheDifferenceAndStayLowWithNoMirrors() throws IOException {
    Switchboard few = new Switchboard();
    align(new World(9000, 0, 0, 100), 1, few);
    assertTrue(few.bytes() < 6 * (700 + 100 * 20), few.bytes() + " bytes");

    Switchboard none = new Switchboard();
    align(new World(9000, 0, 1, 0), 1, none);
    assertTrue(none.bytes() < 6 * 3000 * 2, none.bytes() + " bytes");
    assertEquals(
        Set.of("align/greeting", "align/offer", "align/request0", "align/reply0", "align/request1"),
        topics(none));
  }

  @Test
  void aPayerIsToldNothingButSizesAboutAccountsThatItDoesNotPay() throws IOException {
    Switchboard board = new Switchboard();
    align(new World(9000, 0, 0, 500), 1, board);
    for (Switchboard.Message message : board.messages()) {
      if (message.topic().startsWith("align/request")) assertTrue(message.body().length < 20);
    }
  }

  @Test
  void eachListHasTheSlicesThatItNeeds() throws IOException {
    for (World world :
        List.of(
            new World(210_000, 1, 1, 0),
            new World(210_000, 0.1, 0.01, 25),
            new World(210_000, 0, 1, 0))) {
      Switchboard board = new Switchboard();
      assertExact(world, align(world, 1, board));
      assertEquals(
          List.of("0>2"),
          board.messages().stream()
              // A bundle of several requests is that long, and one alone is not.
              .filter(m -> m.topic().equals("align/request0/0") && m.body().length >= 20)
              .map(m -> m.from() + ">" + m.to())
              .toList());
      assertTrue(
          board.bytes() < 80_000 * (world.missing() < 1 ? 1 : 4),
          board.bytes() + " bytes for " + world);
    }
  }

  @Test
  void pseudonymsChangeWithTheRound() throws IOException {
    World world = new World(40, 0, 0, 0);
    assertNotEquals(
        align(world, 1, new Switchboard()).getFirst().own(),
        align(world, 2, new Switchboard()).getFirst().own());
  }

  @Test
  void anyMessageCutShortFailsTheAttempt() {
    for (String topic :
        List.of(
            "align/greeting",
            "align/offer",
            "align/request0/0",
            "align/reply0/0",
            "align/reply1/0")) {
      Switchboard board =
          new Switchboard(message ->
              message.topic().equals(topic)
                  ? new Switchboard.Message(
                      message.from(),
                      message.to(),
                      topic,
                      Arrays.copyOf(message.body(), message.body().length - 1))
                  : message);
      assertThrows(FormatException.class, () -> align(new World(40, 0.5, 1, 0), 1, board), topic);
    }
  }

  private static void assertExact(World world, List<Named> results) {
    for (int bank = 0; bank < BANKS.size(); bank++) {
      Set<String> vertices = new TreeSet<>(List.of("payer"));
      for (int payer = 0; payer < BANKS.size(); payer++) {
        List<String> paid = new ArrayList<>();
        for (int account = 0; account < world.accounts(); account++) {
          if (world.pays(payer, bank, account)) paid.add(name(account));
          if (world.isActive(bank, account)) vertices.add(name(account));
        }
        vertices.addAll(paid);
        List<String> listed = results.get(payer).ghosts().get(bank);
        assertEquals(listed, results.get(bank).paidBy().get(payer), "the two lists' order");
        assertEquals(paid.stream().sorted().toList(), listed.stream().sorted().toList());
      }
      assertArrayEquals(vertices.toArray(), results.get(bank).own().stream().sorted().toArray());
    }
  }

  private List<Named> align(World world, long round, Switchboard board) throws IOException {
    RoundSpec spec =
        new RoundSpec(round, 1, 0.5, 1, Method.MULTILEVEL, BANKS, false, Weighting.AMOUNT);
    Path root = Files.createTempDirectory(folder, "ledgers");
    Queue<RuntimeException> failures = new ConcurrentLinkedQueue<>();
    try {
      return LocalTeams.run(
          BANKS.size(),
          team -> {
            int bank = team.rank();
            try (LocalLedger ledger = new LocalLedger(root.resolve("b" + bank), BANKS, bank)) {
              List<End> ends = fill(ledger, world, bank);
              Snapshot snapshot = ledger.cut();
              long[] vouched = new long[1];
              Courier counting = counting(board.courier(bank), vouched);
              Brief brief = Brief.of(spec, snapshot, new byte[] {(byte) bank}, null, List.of());
              Voters voters = new LocalVoters(snapshot, null, Map.of());
              Numbers numbers = numbers(snapshot.accounts(), ends, bank);
              Named named;
              try (Naming naming = new Naming(spec, bank, brief, counting, voters, Progress.NONE)) {
                naming.hear(numbers);
                named = named(naming.map());
              }
              assertEquals(named.own().size(), vouched[0], "vertices vouched for");
              return named;
            } catch (RuntimeException e) {
              // As on real nodes, one bank's failure calls the attempt off for those that wait.
              failures.add(e);
              board.abort();
              throw failures.element();
            }
          });
    } finally {
      board.abort();
    }
  }

  /** Notes the most vertices that the bank ever vouches for. */
  private static Courier counting(Courier courier, long[] vouched) {
    return new Courier() {
      @Override
      public void send(int site, String topic, byte[] body) {
        courier.send(site, topic, body);
      }

      @Override
      public byte[] receive(int site, String topic) {
        return courier.receive(site, topic);
      }

      @Override
      public void vouch(long vertices) {
        vouched[0] = Math.max(vouched[0], vertices);
      }
    };
  }

  /** Adds the rows in an order that differs by world, and returns the ends of the owned ones. */
  private static List<End> fill(LocalLedger ledger, World world, int bank) {
    Random random = new Random(world.toString().hashCode() + bank);
    List<Integer> accounts = new ArrayList<>(IntStream.range(0, world.accounts()).boxed().toList());
    Collections.shuffle(accounts, random);
    List<End> ends = new ArrayList<>(List.of(new End(bank, "payer")));
    for (int other = 0; other < BANKS.size(); other++) {
      for (int account : accounts) {
        if (other == bank ? world.isActive(bank, account) : world.pays(bank, other, account)) {
          ledger.add(BANKS.get(bank), "payer", BANKS.get(other), name(account), "1");
          ends.add(new End(other, name(account)));
        }
        if (world.pays(other, bank, account) && random.nextDouble() >= world.missing()) {
          ledger.add(BANKS.get(other), "payer", BANKS.get(bank), name(account), "1");
        }
      }
      for (int extra = 0; other != bank && extra < world.extra(); extra++) {
        ledger.add(BANKS.get(other), "payer", BANKS.get(bank), "unpaid" + extra, "1");
      }
    }
    return ends;
  }

  /** The share has one piece, in the order of the rows' arrival, with a spare after each vertex. */
  private static Numbers numbers(Accounts accounts, List<End> ends, int bank) {
    int[] vertex = new int[accounts.size()];
    Arrays.fill(vertex, -1);
    int own = 2 * (int) ends.stream().filter(end -> end.bank() == bank).count();
    int[] next = {0, own};
    for (End end : ends) {
      int id = accounts.find(end.bank(), end.name().getBytes(UTF_8));
      vertex[id] = (next[end.bank() == bank ? 0 : 1] += 2) - 2;
    }
    // An account that only peers pay may have a vertex from an earlier day.
    for (int id = 0, spare = 1; id < vertex.length && spare < own; id += 2) {
      if (vertex[id] < 0) vertex[id] = (spare += 2) - 2;
    }
    long[] live = new long[Math.ceilDiv(next[1], Long.SIZE)];
    Arrays.fill(live, 0x5555555555555555L);
    return new Numbers(vertex, live, new int[] {0, own}, next[1]);
  }

  private static Named named(RowMap map) {
    try (NameBins bins = new NameBins(map.names(), map::seatOfId, 1, (_, _, _, _) -> 0)) {
      NameBins.Bin all = bins.read(0);
      String[] bySeat = new String[map.seats()];
      for (int i = 0; i < bySeat.length; i++)
        bySeat[all.tags()[i]] = new String(all.names().get(i), UTF_8);
      List<String> names = List.of(bySeat);
      return new Named(
          names.subList(0, map.rows()),
          byBank(peer -> names.subList(map.ghostStart(peer), map.ghostStart(peer + 1))),
          byBank(peer -> Arrays.stream(map.paid(peer)).mapToObj(names::get).toList()));
    }
  }

  private static List<List<String>> byBank(IntFunction<List<String>> list) {
    return IntStream.range(0, BANKS.size()).mapToObj(list).toList();
  }

  /** Of unequal lengths, some prefixes of others, and not all ASCII. */
  private static String name(int account) {
    return (account % 5 == 0 ? "kontö-" : "0") + account;
  }

  private static Set<String> topics(Switchboard board) {
    return new TreeSet<>(
        board.messages().stream()
            .map(message -> message.topic().replaceFirst("/\\d+$", ""))
            .toList());
  }
}
