package org.crosscut.lab.faults;

import static org.crosscut.lab.faults.HonestRun.assertCaught;
import static org.crosscut.lab.faults.HonestRun.broken;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.lab.faults.check.Promise;
import org.crosscut.protocol.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.node.ObjectNode;

/** Proves that the fault test catches tampering with the files that a real cluster exported. */
@ExtendWith(HonestRun.Shared.class)
class PlantedExportsTest {
  private final HonestRun run;
  private final List<String> lastSparsifier;

  PlantedExportsTest(HonestRun run) throws IOException {
    this.run = run;
    lastSparsifier = Files.readAllLines(run.exported(run.last(), "sparsifier.csv"));
  }

  @Test
  void anHonestRunPassesAndSoDoesAnotherWholeSample() throws IOException {
    assertEquals(Map.of(), broken(run.history()));
    assertEquals(Map.of(), brokenWithSparsifier(run.otherAttempt()));
  }

  @Test
  void aBoundaryEdgeThatBothBanksSendIsCaughtHoweverLight() throws IOException {
    String[] edge =
        lastSparsifier.stream()
            .skip(1)
            .map(line -> line.split(",", -1))
            .filter(PlantedExportsTest::crossesBanks)
            .min(Comparator.comparingDouble(fields -> Double.parseDouble(fields[4])))
            .orElseThrow();
    List<String> lines = new ArrayList<>(lastSparsifier);
    lines.add(String.join(",", edge[2], edge[3], edge[0], edge[1], edge[4]));
    assertCaught(brokenWithSparsifier(lines), Promise.SPARSIFIER, "owners");
  }

  @Test
  void aMirrorThatAddsWeightToOneBoundaryEdgeIsCaught() throws IOException {
    List<String> lines = new ArrayList<>(lastSparsifier);
    int row =
        IntStream.range(1, lines.size())
            .filter(
                i -> lines.get(i).contains("tracer") && crossesBanks(lines.get(i).split(",", -1)))
            .findFirst()
            .orElseThrow();
    String[] edge = lines.get(row).split(",", -1);
    edge[4] = Double.toString(2 * Double.parseDouble(edge[4]));
    lines.set(row, String.join(",", edge));
    assertCaught(brokenWithSparsifier(lines), Promise.SPARSIFIER, "epsilon");
  }

  @Test
  void aSparsifierFromACutOneBatchAwayIsCaught() throws IOException {
    assertCaught(brokenWithSparsifier(run.oneBatchLater()), Promise.SPARSIFIER, "subgraph");
  }

  @Test
  void aSparsifierSplicedFromTwoAttemptsIsCaught() throws IOException {
    int seam = lastSparsifier.size() / 4;
    List<String> spliced =
        Stream.concat(lastSparsifier.stream().limit(seam), run.otherAttempt().stream().skip(seam))
            .toList();
    assertCaught(brokenWithSparsifier(spliced), Promise.SPARSIFIER, "epsilon");
  }

  @Test
  void aMeterThatMissesMoreThanTheRoomKeptIsCaught() throws IOException {
    ObjectNode manifest =
        (ObjectNode) Json.MAPPER.readTree(run.exported(run.last(), "clustering.json"));
    ObjectNode bytes = manifest.withObjectProperty("bytes");
    bytes.put("observed", bytes.path("total").asLong() + 50_000);
    assertCaught(
        brokenWith("clustering.json", List.of(manifest.toString())), Promise.TRAFFIC, "room kept");
  }

  @Test
  void aRingMemberThatTheHubDidNotCountIsCaught() throws IOException {
    List<String> members =
        new ArrayList<>(Files.readAllLines(run.exported(run.last(), "members.csv")));
    members.add("north,stranger,1");
    assertCaught(brokenWith("members.csv", members), Promise.ONE_SNAPSHOT, "the banks name");
  }

  private Map<Promise, List<String>> brokenWithSparsifier(List<String> lines) throws IOException {
    return brokenWith("sparsifier.csv", lines);
  }

  private Map<Promise, List<String>> brokenWith(String name, List<String> lines)
      throws IOException {
    Path file = run.exported(run.last(), name);
    byte[] original = Files.readAllBytes(file);
    Files.write(file, lines);
    try {
      return broken(run.history());
    } finally {
      Files.write(file, original);
    }
  }

  private static boolean crossesBanks(String[] edge) {
    return !edge[0].equals(edge[2]);
  }
}
