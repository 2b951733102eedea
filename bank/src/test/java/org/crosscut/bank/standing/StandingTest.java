package org.crosscut.bank.standing;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.bank.round.build.Layout;
import org.crosscut.bank.round.build.LedgerSource;
import org.crosscut.base.Weighting;
import org.crosscut.base.files.Disk;
import org.crosscut.ledger.Pin;
import org.crosscut.ledger.Snapshot;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A fold gives the bits that reading the ledger on the same layout gives, and both give the graph
 * and the residue of a round that has no layout.
 */
class StandingTest {
  private static final String DIVIDED = "crosscut.dividedPairs";

  private final Random random = new Random(0);
  private final Voter voter;
  private final Payers payers;
  private long round;

  StandingTest(@TempDir Path folder) {
    this.voter = new Voter(folder);
    this.payers = new Payers(random, voter);
    System.setProperty(DIVIDED, "1");
  }

  @AfterEach
  void close() {
    System.clearProperty(DIVIDED);
    voter.close();
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {1, 2, 3})
  void everyNightsFoldEqualsAFreshRead(int seed) throws IOException {
    random.setSeed(seed);
    if (seed == 3) System.clearProperty(DIVIDED);
    voter.windowDays = seed == 2 ? 0 : 6;
    for (int day = 0; day < 7; day++) {
      payers.pay(5000);
      voter.now = voter.now.plus(Duration.ofDays(1));
    }
    Layout layout = voter.makeLayout();
    int folds = 0;
    boolean hasFoldedStrangers = false;
    for (int night = 0; night < 24; night++) {
      payers.first += 8;
      payers.pay(4000);
      if (night == 9) voter.admitTheLast();
      if (night == 15) voter.loseTheFirst();
      if (night % 5 == 4 && (seed != 2 || night == 19)) voter.sweep();
      // Every other night the oldest day leaves between the preparation and the cut.
      voter.now =
          voter.now.truncatedTo(ChronoUnit.DAYS).plus(Duration.ofHours(night % 2 * 11 + 12));
      layout = prepared(layout, random.nextInt(3) == 0);
      voter.now = voter.now.plus(Duration.ofMinutes(90));
      payers.pay(random.nextInt(1, 1000));
      payers.correct(random.nextInt(20));
      boolean isWhole = random.nextInt(4) > 0;
      if (!isWhole) suffer();
      Built built = night(layout, Weighting.values()[random.nextInt(3)], 1 + random.nextInt(2));
      folds += built.hasFolded(0) ? 1 : 0;
      hasFoldedStrangers |= built.hasFolded(0) && built.paysStrangers();
      assertTrue(built.hasFolded(0) || built.hasOwnLayout() || !isWhole, "night " + night);
      if (night % 2 == 0) voter.now = voter.now.plus(Duration.ofHours(11));
    }
    assertTrue(folds >= 12 && hasFoldedStrangers, "too tame");
  }

  /** Each half has a pin of its own. A worn layout may have to go on. */
  private Layout prepared(Layout layout, boolean mayRenew) throws IOException {
    for (int half = 0; half < Math.min(Standing.HALVES, layout.districts()); half++) {
      Optional<Standing.Prepared> made = voter.prepare(layout, half);
      if (made.isEmpty() || (mayRenew && made.get().isWorn())) {
        return prepared(voter.makeLayout(), false);
      }
      payers.pay(50);
    }
    return layout;
  }

  private void suffer() throws IOException {
    List<Path> files = files();
    Path file = files.get(random.nextInt(files.size()));
    switch (random.nextInt(4)) {
      case 0 -> voter.restore();
      case 1 -> Files.delete(file);
      case 2 -> Files.write(file, new byte[random.nextInt(100)]);
      default -> {
        // A preparation was killed just before its end.
        Path district = Head.folderOf(voter.standing, 0);
        Files.move(district, Disk.draftOf(district));
      }
    }
  }

  private List<Path> files() throws IOException {
    try (Stream<Path> all = Files.walk(voter.standing)) {
      return all.filter(Files::isRegularFile).sorted().toList();
    }
  }

  private Built night(Layout layout, Weighting weights, int ranges) {
    Snapshot cut = voter.cut(++round);
    payers.pay(20);
    LedgerSource source = voter.source(cut, weights);
    Standing standing = Standing.atVoter(voter.standing, cut::tailSince);
    boolean lacks = random.nextInt(4) == 0;
    Built folded = new Built(ranges, source, layout, rank -> rank > 0 && lacks ? null : standing);
    folded.assertSameBits(new Built(3 - ranges, source, layout, _ -> null));
    folded.assertSameGraph(new Built(1, source, null, _ -> null));
    voter.publish(round);
    return folded;
  }

  @Test
  void workersFoldCopiesThatAreCurrentOldOrMissing(@TempDir Path disks) throws IOException {
    voter.workers = 5;
    payers.pay(20_000);
    Layout layout = prepared(voter.makeLayout(), false);
    assertEquals(5, layout.districts());
    AtomicReference<UnaryOperator<byte[]>> tail = new AtomicReference<>();
    AtomicLong copiedBytes = new AtomicLong();
    Copy copy =
        new Copy((turn, request) -> {
          Path asked = turn == 1 ? voter.standing : disks.resolve("another voter");
          byte[] answer = Offers.answer(asked, request, tail.get());
          if (request[1] == Offers.PIECE) copiedBytes.addAndGet(answer.length);
          return answer;
        });
    assertTrue(copy.keepUp(disks.resolve("1"), 1));
    assertEquals(layout, prepared(layout, false));
    assertTrue(copy.keepUp(disks.resolve("0"), 0));
    assertFalse(copy.keepUp(disks.resolve("5"), 5));
    payers.first += 8;
    payers.pay(500);
    Snapshot cut = voter.cut(1);
    tail.set(cut::tailSince);
    LedgerSource source = voter.source(cut, Weighting.AMOUNT);
    Built read = new Built(1, source, layout, _ -> null);
    // The second time nothing is lacking. Then two ranges have left.
    int[] teams = {5, 5, 3};
    for (int turn = 0; turn < teams.length; turn++) {
      copiedBytes.set(0);
      Built folded =
          new Built(
              teams[turn], source, layout, rank -> new Standing(disks.resolve("" + rank), copy));
      assertTrue(IntStream.range(0, teams[turn]).allMatch(folded::hasFolded));
      assertEquals(turn == 1, copiedBytes.get() == 0);
      read.assertSameBits(folded);
    }
    // Another voter's is preferred once this one's is over an hour older.
    Files.setLastModifiedTime(voter.standing.resolve("half-0/head"), FileTime.fromMillis(0));
    try (Pin pin = voter.ledger.pin(0)) {
      var _ =
          Standing.prepare(
              disks.resolve("another voter"),
              layout,
              0,
              pin.mark(),
              voter.source(pin.settled(), Weighting.AMOUNT));
    }
    copiedBytes.set(0);
    assertTrue(copy.keepUp(disks.resolve("0"), 0) && copiedBytes.get() > 0);
    tail.set(_ -> new byte[0]);
    Built untailed = new Built(1, source, layout, _ -> new Standing(disks.resolve("0"), copy));
    assertFalse(untailed.hasFolded(0));
    read.assertSameBits(untailed);
  }

  @Test
  void noDamagedMissingOrOlderFileChangesAShare() throws IOException {
    System.clearProperty(DIVIDED);
    payers.accounts = 600;
    payers.pay(4000);
    Layout layout = voter.makeLayout();
    assertTrue(voter.prepare(layout, 0).isPresent());
    Map<Path, byte[]> older = contents();
    payers.pay(100);
    assertTrue(voter.prepare(layout, 0).isPresent());
    payers.pay(100);
    Snapshot cut = voter.cut(1);
    LedgerSource source = voter.source(cut, Weighting.AMOUNT);
    Standing standing = Standing.atVoter(voter.standing, cut::tailSince);
    Built fresh = new Built(1, source, layout, _ -> null);
    Map<Path, byte[]> whole = contents();
    for (Path file : whole.keySet()) {
      byte[] good = whole.get(file);
      byte[] flipped = good.clone();
      flipped[random.nextInt(good.length)] ^= 4;
      byte[] cutShort = Arrays.copyOf(good, random.nextInt(good.length));
      for (byte[] bad : Arrays.asList(flipped, cutShort, older.get(file), null)) {
        for (Map.Entry<Path, byte[]> each : whole.entrySet()) {
          Files.createDirectories(each.getKey().getParent());
          Files.write(each.getKey(), each.getValue());
        }
        if (bad == null) Files.delete(file);
        else Files.write(file, bad);
        Built built = new Built(1, source, layout, _ -> standing);
        boolean isUnused = file.toString().matches(".*residue-(count|log)");
        assertEquals(isUnused, built.hasFolded(0), file.toString());
        // One that failed must not pass for ready, unless only its mark shows that it is old.
        if (!file.endsWith("head")) {
          assertEquals(isUnused, Standing.describe(voter.standing, 0).isPresent(), file.toString());
        }
        fresh.assertSameBits(built);
      }
    }
  }

  private Map<Path, byte[]> contents() throws IOException {
    Map<Path, byte[]> contents = new TreeMap<>();
    for (Path file : files()) contents.put(file, Files.readAllBytes(file));
    return contents;
  }

  @Test
  void whenCommunitiesChangeMuchTheRoundIsAFreshClusters() throws IOException {
    payers.pay(30_000);
    Layout layout = prepared(voter.makeLayout(), false);
    assertFalse(Standing.describe(voter.standing, 0).orElseThrow().isWorn());
    payers.communities = 13;
    payers.pay(15_000);
    assertTrue(voter.prepare(layout, 0).orElseThrow().isWorn());
    assertTrue(voter.prepare(layout, 1).orElseThrow().isWorn());
    Snapshot cut = voter.cut(1);
    LedgerSource source = voter.source(cut, Weighting.AMOUNT);
    Built built =
        new Built(2, source, layout, _ -> Standing.atVoter(voter.standing, cut::tailSince));
    assertTrue(built.hasOwnLayout());
    assertTrue(Standing.describe(voter.standing, 0).isEmpty(), "it must not pass for ready");
    built.assertSameBits(new Built(2, source, null, _ -> null));
  }

  @Test
  void tilesMayNotGrowWithoutLimitAmongTheSameAccounts() throws IOException {
    payers.isLocal = true;
    payers.pay(12_000);
    Layout layout = voter.makeLayout();
    payers.pay(12_000);
    assertTrue(voter.prepare(layout, 0).orElseThrow().isWorn());
    assertFalse(night(layout, Weighting.AMOUNT, 1).hasOwnLayout());
    payers.pay(25_000);
    assertTrue(night(layout, Weighting.AMOUNT, 1).hasOwnLayout());
  }

  @Test
  void aSweepOrANewMemberAfterThePinMakesTheRoundReadOnTheSameLayout() throws IOException {
    payers.pay(30_000);
    Layout layout = prepared(voter.makeLayout(), false);
    for (Runnable change :
        List.<Runnable>of(voter::admitTheLast, voter::loseTheFirst, voter::sweep)) {
      change.run();
      payers.pay(100);
      Built built = night(layout, Weighting.AMOUNT, 2);
      assertFalse(built.hasFolded(0) || built.hasOwnLayout());
      assertTrue(voter.prepare(layout, 0).orElseThrow().isWorn());
      assertTrue(night(prepared(layout, false), Weighting.AMOUNT, 1).hasFolded(0));
    }
  }

  @Test
  void anEmptyBankStandsUntilItHasAPair() throws IOException {
    Layout layout = voter.makeLayout();
    assertTrue(voter.prepare(layout, 0).isPresent());
    assertTrue(night(layout, Weighting.AMOUNT, 1).hasFolded(0));
    assertTrue(night(layout, Weighting.AMOUNT, 2).hasOwnLayout());
    assertTrue(voter.prepare(layout, 0).isEmpty());
  }

  @Test
  void aPairMayHaveMorePaymentsThanAWordCounts() throws IOException {
    payers.pay(5000);
    repeat("c,x1,c,x2,1", 3000);
    repeat("c,x1,b,new,-1", 3000);
    Layout layout = prepared(voter.makeLayout(), false);
    repeat("c,x1,c,x2,-1", 7);
    assertTrue(night(layout, Weighting.COUNT, 1).hasFolded(0));
  }

  @Test
  void aBankWhoseSumsFitNoWordReadsItsLedgerAndAsksForNoNewLayout() throws IOException {
    payers.pay(5000);
    for (int i = 0; i < 300; i++) repeat("c,x1,c,x%d,1.000000000000000001".formatted(i), 1);
    Layout layout = voter.makeLayout();
    assertFalse(voter.prepare(layout, 0).orElseThrow().isWorn());
    Built built = night(layout, Weighting.AMOUNT, 2);
    assertFalse(built.hasFolded(0) || built.hasOwnLayout());
  }

  private void repeat(String row, int times) {
    voter.post(
        IntStream.range(0, times)
            .mapToObj(i -> row + ",2024-10-04,R" + row.hashCode() + "-" + i)
            .toList());
  }
}
