package org.crosscut.hub.round;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.crosscut.base.Method;
import org.crosscut.base.Refusal;
import org.crosscut.base.Weighting;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.outcome.ClusterTable;
import org.crosscut.protocol.wire.ClusterSums;
import org.crosscut.protocol.wire.Upload;
import org.crosscut.protocol.wire.UploadHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

class PromisesTest {
  private static final RoundSpec SPEC =
      new RoundSpec(1, 2, 0.5, 1, Method.MULTILEVEL, List.of("a"), false, Weighting.AMOUNT);

  @Test
  void uploadsPastTheBoundOrWithTooLargeAnErrorAreRefused() {
    checkUpload(upload(100_000, 0.5));
    assertRefused("above the bound", () -> checkUpload(upload(140_000, 0.1)));
    assertRefused("a measured an error of 0.510", () -> checkUpload(upload(10, 0.51)));
    assertRefused("measured an error of NaN", () -> checkUpload(upload(10, Double.NaN)));
  }

  @Test
  void cutsIslandsAndAccountsAreHeldAgainstTheSparsifier() {
    int[] accounts = {1, 1, 2};
    checkClusters(accounts, 0.7, 0);
    checkClusters(accounts, 1.9, 0);
    assertRefused("cut of cluster 0", () -> checkClusters(accounts, 0.66, 0));
    assertRefused("cut of cluster 0", () -> checkClusters(accounts, 2.01, 0));
    assertRefused("cut of cluster 0", () -> checkClusters(accounts, 0, 0));
    assertRefused("island 2", () -> checkClusters(accounts, 1, 1e-30));
    assertRefused("cluster 1 is empty", () -> checkClusters(new int[] {2, 0, 2}, 1, 0));
    assertRefused("5 accounts of 4", () -> checkClusters(new int[] {2, 1, 2}, 1, 0));
  }

  @Test
  void aCoarseCutWidensOnlyItsOwnClustersToleranceByItsRounding() {
    double[] cut = {1, 1};
    ClusterSums fine = ClusterSums.ofAll(new int[] {1, 1}, new double[2], cut);
    List<ClusterSums> sums =
        List.of(fine, ClusterSums.decode(fine.withCoarseCuts(new int[] {0}).encode(2), 2));
    Consumer<double[]> check =
        kept -> Promises.checkClusters(SPEC, 4, ClusterTable.of(2, sums), sums, kept);
    check.accept(new double[] {3.12, 2});
    check.accept(new double[] {0.97, 2});
    assertRefused("cut of cluster 0", () -> check.accept(new double[] {3.14, 2}));
    assertRefused("cut of cluster 0", () -> check.accept(new double[] {0.95, 2}));
    assertRefused("cut of cluster 1", () -> check.accept(new double[] {2, 3}));
  }

  private static Sealed upload(int bytes, double error) {
    List<UploadHeader.Peer> peers = List.of(new UploadHeader.Peer(1, 0, 0));
    UploadHeader header = new UploadHeader(4, peers, Map.of(UploadHeader.MEASURED, error));
    return Sealed.of(0, header, List.of(new byte[0]), List.of(new byte[bytes]));
  }

  private static void checkUpload(Sealed upload) {
    Promises.checkUploads(SPEC, List.of(Upload.open(upload.index(), 1, 0)), 4);
  }

  /** The sparsifier joins the two clusters by a weight of 1. */
  private static void checkClusters(int[] accounts, double cut, double islandCut) {
    double[] kept = {1, 1};
    ClusterSums sums =
        ClusterSums.ofAll(accounts, new double[] {0, 0, 1}, new double[] {cut, cut, islandCut});
    Promises.checkClusters(SPEC, 4, ClusterTable.of(3, List.of(sums)), List.of(sums), kept);
  }

  private static void assertRefused(String reason, Executable check) {
    String message = String.valueOf(assertThrows(Refusal.class, check).getMessage());
    assertTrue(message.contains(reason), message);
  }
}
