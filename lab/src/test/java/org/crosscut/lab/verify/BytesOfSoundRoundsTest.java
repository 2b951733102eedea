package org.crosscut.lab.verify;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.crosscut.base.Method;
import org.crosscut.base.Progress;
import org.crosscut.base.Weighting;
import org.crosscut.base.codec.Sha256;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.lab.generate.Towns;
import org.crosscut.ledger.LocalLedger;
import org.crosscut.ledger.Snapshot;
import org.crosscut.node.inprocess.InProcessRound;
import org.crosscut.node.inprocess.Switchboard;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.testing.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A round without faults must fit its bound, with room for what the hub keeps back. */
class BytesOfSoundRoundsTest {
  private static final long KEPT_BACK_A_BANK = 48 << 10;

  @TempDir Path folder;

  @Test
  void aLooseEpsilonFits() {
    assertTownsFit(new Towns(20, 3000, 12, 0.1, 1.5), 5);
  }

  @Test
  void soItDoesOnADenseGraphWithNoHomeBanks() {
    assertTownsFit(new Towns(20, 3000, 30, 0.1, 1.5), 9);
  }

  @Test
  @KnownBug("nearly all light payments between small communities are kept, and pass the bound")
  void soDoSmallCommunitiesWithManyLightPaymentsBetweenThem() {
    Dataset data =
        new SharedAccounts(SharedAccounts.Kind.WEAKLY_ATTACHED, 12_000, 2, 12, 12, 100, 60, 0.1, 0)
            .build(1);
    try (Rounds rounds = new Rounds(data, folder)) {
      assertFits(data.bankNames(), rounds.load(true), 0.5);
    }
  }

  private void assertTownsFit(Towns shape, int banks) {
    Dataset towns = shape.build(1);
    byte[] bank = new byte[towns.accounts()];
    IntStream.range(0, bank.length).forEach(account -> bank[account] = (byte) (account % banks));
    Dataset spread = new Dataset(banks, bank, towns.clusterOf(), towns.rings(), towns.flows(), 1);
    try (Rounds rounds = new Rounds(spread, folder)) {
      assertFits(spread.bankNames(), rounds.load(true), 0.99);
    }
  }

  @Test
  void longIdsOfAccountsThatOnlyReceiveFitWithoutMirrors() {
    assertPayeesFit(BytesOfSoundRoundsTest::id, 0.5);
  }

  /** Banks must learn ids to label them. On a larger graph these alone would pass the bound. */
  @Test
  @KnownBug(
      "without mirrors, random ids that are longer than the bound allows cannot reach their banks")
  void soDoTheLongestIdsWithALooseEpsilon() {
    assertPayeesFit(account -> id(account) + id(~account), 0.99);
  }

  private void assertPayeesFit(IntFunction<String> id, double epsilon) {
    List<String> banks = IntStream.range(0, 9).mapToObj(bank -> "bank" + bank).toList();
    List<LocalLedger> ledgers = new ArrayList<>();
    try {
      banks.forEach(
          bank -> ledgers.add(new LocalLedger(folder.resolve(bank), banks, ledgers.size())));
      SplittableRandom random = new SplittableRandom(1);
      for (int payer = 0; payer < 30_000; payer += 4) {
        for (int payment = 0; payment < 18; payment++) {
          int town = random.nextDouble() < 0.1 ? random.nextInt(20) : payer / 1500;
          int payee = 1500 * town + 4 * random.nextInt(375) + random.nextInt(1, 4);
          ledgers
              .get(payer % 9)
              .add(
                  banks.get(payer % 9),
                  id.apply(payer),
                  banks.get(payee % 9),
                  id.apply(payee),
                  "50");
        }
      }
      assertFits(banks, ledgers.stream().map(LocalLedger::cut).toList(), epsilon);
    } finally {
      ledgers.forEach(LocalLedger::close);
    }
  }

  private static String id(int account) {
    return new Sha256().add("account " + account).hex();
  }

  private static void assertFits(List<String> banks, List<Snapshot> cuts, double epsilon) {
    RoundSpec spec =
        new RoundSpec(1, 20, epsilon, 1, Method.MULTILEVEL, banks, false, Weighting.AMOUNT);
    Switchboard links = new Switchboard();
    InProcessRound round = new InProcessRound(spec, cuts, _ -> Progress.NONE);
    long vertices =
        assertDoesNotThrow(() -> round.attempt(links, _ -> 1)).hub().figures().vertices();
    long sent = links.messages().stream().mapToLong(message -> message.body().length).sum();
    long room = spec.boundBytes(vertices) - KEPT_BACK_A_BANK * banks.size();
    assertTrue(sent <= room, sent + " bytes, where there is room for " + room);
  }
}
