package org.crosscut.lab.generate;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class GeneratorTest {
  @TempDir Path folder;

  @Test
  void aBankWrittenAloneMatchesItsFileAmongAll() throws IOException {
    DatasetFiles.write(new Payments(4000, 120_000, 20, 5).build(), folder.resolve("all"), true);
    Dataset again = new Payments(4000, 120_000, 20, 5).build();
    DatasetFiles.writeBanks(again, new int[] {3}, folder.resolve("one"), true, AccountIds.NUMBERS);
    assertEquals(
        -1, Files.mismatch(folder.resolve("all/bank3.csv"), folder.resolve("one/bank3.csv")));
    assertEquals(4001, Files.readAllLines(folder.resolve("all.truth.csv")).size());
  }

  @Test
  void anotherNightKeepsAccountsAndClustersButNotTransfers() {
    Dataset first = new Payments(5000, 75_000, 20, 2).build();
    Dataset later = new Payments(5000, 60_000, 20, 2).night(1).build();
    assertArrayEquals(first.bankOf(), later.bankOf());
    assertArrayEquals(clusters(first), clusters(later));
    assertEquals(20, Arrays.stream(clusters(first)).distinct().count());
    assertFalse(
        Arrays.equals(
            DatasetFiles.batch(first, 0, 0, true), DatasetFiles.batch(later, 0, 0, true)));
  }

  @Test
  void theHardGraphsHaveWhatTheyAreNamedFor() {
    Dataset hashed = HardGraph.HASHED_BANKS.build(20_000, 1);
    assertEquals(8 / 9.0, share(hashed, (u, v) -> hashed.bankOf()[u] != hashed.bankOf()[v]), 0.02);
    Dataset lopsided = HardGraph.LOPSIDED.build(50_000, 1);
    assertEquals(0.5, share(lopsided, (u, _) -> lopsided.bankOf()[u] == 0), 0.08);
    Dataset idle = HardGraph.IDLE_BANK.build(20_000, 1);
    assertEquals(0, share(idle, (u, v) -> idle.bankOf()[u] == 8 || idle.bankOf()[v] == 8));
    Dataset receiving = HardGraph.RECEIVE_ONLY.build(20_000, 1);
    byte[] bank = receiving.bankOf();
    assertEquals(0, share(receiving, (u, v) -> u >= 20_000 || (v >= 20_000 && bank[u] == bank[v])));
    assertTrue(share(receiving, (_, v) -> v >= 20_000) > 0.05);
  }

  @ParameterizedTest
  @EnumSource(HardGraph.class)
  void everyHardGraphPaysPositiveAmountsBetweenItsAccounts(HardGraph graph) {
    Dataset dataset = graph.build(2000, 1);
    for (int chunk = 0; chunk < dataset.chunks(); chunk++) {
      dataset.transfers(
          chunk,
          (payer, payee, amount) ->
              assertTrue(Math.max(payer, payee) < dataset.accounts() && amount > 0));
    }
  }

  @Test
  void freeChoiceAmongZipfBanksMakesNearlyAllPairsCross() {
    Dataset data =
        new Payments(50_000, 100_000, 50, 1).banks(256).market(new Market(1, 1, 0, 0, 0)).build();
    assertEquals(0.163, share(data, (u, _) -> data.bank(u) == 0), 0.02);
    assertEquals(0.113, share(data, (u, _) -> data.bank(u) >= 128), 0.02);
    assertEquals(0.956, share(data, (u, v) -> data.bank(u) != data.bank(v)), 0.02);
  }

  @Test
  void aMerchantAndAPairAreFarBusierThanTheRest() {
    Dataset data = new Payments(20_000, 100_000, 20, 1).market(new Market(0, 0, 1, 1, 0)).build();
    assertEquals(0.02, share(data, (_, v) -> v == 20_000), 0.002);
    Map<List<Integer>, Integer> counts = new HashMap<>();
    assertEquals(
        0.017, share(data, (u, v) -> counts.merge(List.of(u, v), 1, Integer::sum) > 100), 0.002);
  }

  @ParameterizedTest
  @EnumSource(AccountIds.class)
  void churnGivesAShareOfTheAccountsNewIdsEachNight(AccountIds ids) throws IOException {
    Dataset data =
        new Payments(5000, 1000, 5, 1).market(new Market(0, 0, 0, 0, 0.1)).night(3).build();
    DatasetFiles.write(data, folder.resolve("night"), true, ids);
    List<Long> serials =
        Files.readAllLines(folder.resolve("night.truth.csv")).stream()
            .skip(1)
            .map(line -> ids.account(line.split(",", -1)[1]))
            .toList();
    assertEquals(6500, serials.stream().distinct().count(), 100);
    assertEquals(5000, serials.stream().filter(serial -> serial < 5000).count());
  }

  @Test
  void refusesMoreRingsThanThereAreQuietAccounts() {
    assertThrows(IllegalArgumentException.class, new Payments(100, 10, 5, 1).rings(50)::build);
  }

  private static int[] clusters(Dataset dataset) {
    return IntStream.range(0, dataset.accounts()).map(dataset.clusterOf()).toArray();
  }

  private static double share(Dataset dataset, BiPredicate<Integer, Integer> condition) {
    double[] metAndAll = new double[2];
    for (int chunk = 0; chunk < dataset.chunks(); chunk++) {
      dataset.transfers(
          chunk,
          (payer, payee, _) -> {
            metAndAll[0] += condition.test(payer, payee) ? 1 : 0;
            metAndAll[1]++;
          });
    }
    return metAndAll[0] / metAndAll[1];
  }
}
