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
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.crosscut.bank.align.Aligner;
import org.crosscut.bank.align.Greeting;
import org.crosscut.bank.round.build.Places;
import org.crosscut.bank.round.names.Alignment;
import org.crosscut.bank.round.names.HashedPages;
import org.crosscut.bank.round.names.SlicedAccounts;
import org.crosscut.base.Hashing;
import org.crosscut.base.Method;
import org.crosscut.base.Weighting;
import org.crosscut.base.codec.FormatException;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.bsp.Team;
import org.crosscut.ledger.Accounts;
import org.crosscut.ledger.LocalLedger;
import org.crosscut.ledger.Names;
import org.crosscut.ledger.Snapshot;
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
   * Each bank has {@code accounts}, of which each peer pays about a third. A share are known to
   * their bank only through mirrors, a share of mirrors is missing, and some are of no transfer.
   */
  private record World(int accounts, double receiveOnly, double missing, int extra) {
    boolean pays(int payer, int bank, int account) {
      return payer != bank && Hashing.mix(payer, bank, account) % 3 == 0;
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
          if (accounts > 1 && receiveOnly > 0) {
            assertEquals(expected, align(world, round, new Switchboard(), 3), "sliced " + world);
          }
        }
      }
    }
  }

  @Test
  void wholeMirrorsCostAFewSmallMessagesAndNoReply() throws IOException {
    Switchboard board = new Switchboard();
    align(new World(9000, 0.1, 0, 0), 1, board);
    assertEquals(Set.of("align/greeting", "align/offer", "align/request0"), topics(board));
    assertTrue(board.bytes() < 6 * 300, board.bytes() + " bytes");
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
  void aBankThatKnowsNoneOfItsAccountsGetsTheSlicesThatItsPayersNeed() throws IOException {
    Switchboard board = new Switchboard();
    World world = new World(9000, 1, 1, 0);
    assertExact(world, align(world, 1, board, 3));
    List<Integer> lists =
        board.messages().stream()
            .filter(m -> m.from() == 2 && m.to() == 0 && m.topic().startsWith("align/reply0"))
            .map(m -> m.body().length)
            .toList();
    assertEquals(11, lists.size(), "as many as bank 2 asked for, and not bank 0's three");
    assertTrue(Collections.min(lists) > 500, "each has its part of 3000 names: " + lists);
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
            "align/offer/0",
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
    return align(world, round, board, 1);
  }

  /** With several, banks ask for unequal numbers of slices, and have teams of unequal sizes. */
  private List<Named> align(World world, long round, Switchboard board, int slices)
      throws IOException {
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
              List<Greeting> sent =
                  Greeting.toEachBank(
                      spec, 1, 1 + (slices - 1) * (1 + 2 * bank), new byte[] {(byte) bank});
              Courier courier = board.courier(bank);
              IntStream.range(0, BANKS.size())
                  .filter(peer -> peer != bank)
                  .forEach(peer -> sent.get(peer).send(courier, peer));
              List<Greeting> heard = Greeting.receiveAll(courier, bank, sent);
              BitSet live = live(snapshot.accounts(), ends);
              int ranks = slices == 1 ? 1 : new int[] {7, 1, 2}[bank];
              long[] vouched = new long[ranks];
              List<Alignment> aligned =
                  LocalTeams.run(
                      ranks,
                      rank -> {
                        Courier counting = counting(courier, vouched, rank.rank());
                        return align(
                            rank, new Aligner(counting, bank, sent, heard), snapshot, live);
                      });
              Named named = named(aligned, snapshot.accounts());
              assertEquals(
                  named.own().size(), Arrays.stream(vouched).sum(), "vertices vouched for");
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

  /** Notes the most vertices that the rank ever vouches for. */
  private static Courier counting(Courier courier, long[] vouched, int rank) {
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
        vouched[rank] = Math.max(vouched[rank], vertices);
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

  private static BitSet live(Accounts accounts, List<End> ends) {
    BitSet live = new BitSet();
    ends.forEach(end -> live.set(accounts.find(end.bank(), end.name().getBytes(UTF_8))));
    return live;
  }

  /** A live account's vertex is its id. */
  private static Alignment align(Team team, Aligner aligner, Snapshot snapshot, BitSet live) {
    Places places = new Places(team, snapshot.accounts().size());
    int first = places.readers().first(team.rank());
    int[] vertex =
        IntStream.range(0, places.readers().count(team.rank()) * places.perShard())
            .map(p -> p % places.perShard() * Snapshot.SHARDS + first + p / places.perShard())
            .map(id -> live.get(id) ? id : -1)
            .toArray();
    HashedPages pages =
        HashedPages.read(places, aligner.bank(), aligner.heard(), snapshot::namePage);
    SlicedAccounts accounts =
        new SlicedAccounts(team, aligner.bank(), places, aligner.heard(), pages);
    return Alignment.of(aligner, accounts.toSlices(vertex, snapshot::mirrors).get());
  }

  private static Named named(List<Alignment> ranks, Accounts accounts) {
    Named all = new Named(new ArrayList<>(), byBank(), byBank());
    for (Alignment rank : ranks) {
      int first = all.own().size();
      for (Names slice : rank.names()) {
        IntStream.range(0, slice.size())
            .forEach(i -> all.own().add(new String(slice.get(i), UTF_8)));
      }
      for (int peer = 0; peer < BANKS.size(); peer++) {
        for (int id : rank.ghosts()[peer]) {
          all.ghosts().get(peer).add(new String(accounts.name(id), UTF_8));
        }
        for (int place : rank.paidBy()[peer]) {
          all.paidBy().get(peer).add(all.own().get(first + place));
        }
      }
    }
    return all;
  }

  private static List<List<String>> byBank() {
    return BANKS.stream().<List<String>>map(_ -> new ArrayList<>()).toList();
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
