package org.crosscut.lab.verify;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.client.input.InputOptions;
import org.crosscut.client.input.TransferInput;
import org.crosscut.lab.central.Central;
import org.crosscut.lab.central.WholeGraph;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A right export passes, and each planted fault fails the check that is meant for it. */
class VerifierTest {
  /** A ring of four cliques of ten, 10 to 49, and one pair that is an island for k = 2. */
  private static final int IN_CLIQUES = 40;

  private static final String MANIFEST =
      """
      {"id": 1, "k": 2, "epsilon": 0.5, "seed": 1, "method": "textbook", "vertices": 42,
       "cuts": {"a": {"position": 1, "transfers": 185, "amount": 185}}, "group_size": 1,
       "bytes": {"total": 5000, "observed": 5001}, "seconds": {"total": 1}}
      """;

  @TempDir Path folder;

  @BeforeEach
  void writeARightExport() throws IOException {
    StringBuilder rows = new StringBuilder("a,x,a,y,1\n");
    StringBuilder truth = new StringBuilder("bank,account,cluster,ring\na,x,-1,0\n");
    for (int account = 10; account < 10 + IN_CLIQUES; account++) {
      for (int other = account - account % 10; other < account; other++) {
        rows.append("a,%s,a,%s,1\n".formatted(account, other));
      }
      if (account % 10 == 9) {
        rows.append("a,%s,a,%s,1\n".formatted(account, account == 49 ? 10 : account + 1));
      }
      truth.append("a,%s,%s,1\n".formatted(account, account / 40));
    }
    String header = "from_bank,from_account,to_bank,to_account,";
    Files.writeString(folder.resolve("input.csv"), header + "amount\n" + rows);
    Files.writeString(folder.resolve("sparsifier.csv"), header + "weight\n" + rows);
    Files.writeString(folder.resolve("truth.csv"), truth);
    Files.writeString(folder.resolve("clustering.json"), MANIFEST);
    Central.write(
        whole(), IntStream.range(0, IN_CLIQUES + 2).map(vertex -> vertex / 20).toArray(), folder);
  }

  @Test
  void aRightExportPasses() {
    Report report = verify();
    assertEquals(List.of(), report.failures());
    assertEquals(0, report.figures().getOrDefault("epsilon", 1.0), 1e-9);
    // The truth has 30 and 10 accounts: no cluster of 20 overlaps either by four fifths.
    assertEquals(0, report.figures().get("rings_found"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "clustering.json | 'transfers\": 185' | 'transfers\": 184' | cuts",
        "clustering.json | 'amount\": 185' | 'amount\": 185.01' | cuts",
        "clustering.json | 5000 | 900000 | meter,bytes",
        "labels.csv | a,11,0 | a,12,0 | labels",
        "labels.csv | a,11,0 | a,11,2 | islands",
        "labels.csv | a,x,2 | a,x,2000000000 | labels",
        "clustering.json | 'k\": 2' | 'k\": 4' | k",
        "labels.csv | a,11,0 | a,11,1 | cluster table,quality against central,quality against textbook",
        "sparsifier.csv | a,x,a,y | a,x,a,10 | subgraph",
        "sparsifier.csv | a,19,a,20,1 | a,19,a,20,2.2 | epsilon",
      })
  void aPlantedFaultIsCaught(String file, String right, String wrong, String checks)
      throws IOException {
    replace(file, right, wrong);
    assertEquals(
        checks, String.join(",", verify().failures().stream().map(Report.Check::name).toList()));
  }

  @Test
  void measuresAnErrorThatNoDegreeOrClusterShows() throws IOException {
    // Scaling one edge by 1 + t changes some vector's energy by t times its resistance. Around the
    // ring each bridge has 1 and each clique 2/10, so this one has 1 in parallel with 3.8.
    replace("sparsifier.csv", "a,19,a,20,1", "a,19,a,20,1.5");
    assertEquals(0.5 * 3.8 / 4.8, verify().figures().getOrDefault("epsilon", 0.0), 1e-3);
  }

  @Test
  void candidatesAreCheckedAndTheirRecallIsGivenByShape() throws IOException {
    StringBuilder members = new StringBuilder("bank,account,candidate\n");
    StringBuilder truth = new StringBuilder("bank,account,cluster,ring,shape\n");
    for (int account = 10; account < 20; account++) {
      members.append("a,%s,1\n".formatted(account));
      truth.append("a,%s,0,1,fan-in\na,%s,1,1,cycle\n".formatted(account, account + 10));
    }
    Files.writeString(folder.resolve("members.csv"), members);
    Files.writeString(folder.resolve("truth.csv"), truth);
    Files.writeString(folder.resolve("candidates.csv"), "rank,accounts,volume,cut\n1,10,92,2\n");
    Report report = verify();
    assertEquals(List.of(), report.failures());
    assertEquals(0.5, report.figures().get("candidate_recall"));
    assertEquals(1, report.figures().get("candidate_recall_fan_in"));
    assertEquals(0, report.figures().get("candidate_recall_cycle"));

    replace("candidates.csv", "92,2", "92,3");
    assertEquals("candidates", verify().failures().getFirst().name());
  }

  @Test
  void theRandIndexMatchesAWorkedExample() {
    // Labels 0 0 1 2 against 0 0 1 1 agree on one pair, where chance would give a third of one.
    assertEquals(
        4 / 7.0,
        Agreement.adjustedRandIndex(new int[] {2, 1, 1}, new int[] {2, 1, 1}, new int[] {2, 2}),
        1e-12);
  }

  @Test
  void qualityIsReadOneRankFurtherOn() {
    double[] theirs = {0.01, 0.1, 0.2};
    assertEquals(2, Quality.worstRatio(new double[] {0.21, 0.3, 0.3}, theirs), 1e-12);
  }

  private void replace(String file, String right, String wrong) throws IOException {
    String text = Files.readString(folder.resolve(file));
    assertTrue(text.contains(right), right);
    Files.writeString(folder.resolve(file), text.replace(right, wrong));
  }

  private WholeGraph whole() {
    return WholeGraph.read(TransferInput.open(folder.resolve("input.csv"), InputOptions.DEFAULT));
  }

  private Report verify() {
    Verifier.References references = new Verifier.References(null, folder.resolve("truth.csv"));
    return Verifier.verify(whole(), folder, references, _ -> {});
  }
}
