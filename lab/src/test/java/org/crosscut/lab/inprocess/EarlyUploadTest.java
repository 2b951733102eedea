package org.crosscut.lab.inprocess;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.crosscut.base.Levels;
import org.crosscut.base.Method;
import org.crosscut.base.Progress;
import org.crosscut.base.Weighting;
import org.crosscut.hub.round.AuditGraph;
import org.crosscut.lab.generate.Amounts;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.lab.generate.Payments;
import org.crosscut.ledger.Snapshot;
import org.crosscut.node.inprocess.InProcessRound;
import org.crosscut.node.inprocess.Switchboard;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.wire.Announcement;
import org.crosscut.protocol.wire.Upload;
import org.crosscut.protocol.wire.UploadHeader;
import org.crosscut.protocol.wire.UploadTerms;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Pages that leave before they are measured change no result. */
class EarlyUploadTest extends Rounds {
  private static final String LONG_UPLOAD = "crosscut.longUploadEdges";
  private static final String FIRST_LIMIT = "crosscut.firstErrorLimit";

  private static final String DIVIDED = "crosscut.dividedPairs";

  @AfterEach
  void restoreTheLimits() {
    System.clearProperty(FIRST_LIMIT);
    System.clearProperty(LONG_UPLOAD);
    System.clearProperty(DIVIDED);
  }

  /** The last first sample has a limit that no mend can meet, and so is drawn again. */
  @ParameterizedTest
  @CsvSource({"0.5, 1, 3", "0.2, 1, 5", "0.13, 0.09, 6"})
  void theHubEndsWithTheSampleThatPassed(double epsilon, String firstLimit, int messages)
      throws IOException {
    System.setProperty(FIRST_LIMIT, firstLimit);
    Dataset data =
        new Payments(20_000, 900_000, K, 1).banks(1).amounts(_ -> Amounts.MEDIAN).build();
    List<Snapshot> snapshots = snapshots(data, true);
    RoundSpec spec =
        new RoundSpec(
            1, K, epsilon, 1, Method.MULTILEVEL, data.bankNames(), true, Weighting.AMOUNT);
    byte[] measuredFirst = merged(spec, snapshots, new Switchboard());
    System.setProperty(LONG_UPLOAD, "1");
    Switchboard links = new Switchboard();
    assertArrayEquals(measuredFirst, merged(spec, snapshots, links));
    assertEquals(messages, links.messages().stream().filter(Rounds::isUpload).count());
    assertEquals(
        !firstLimit.equals("1"),
        indexes(links).getLast().terms().pages() == UploadTerms.Pages.RESENT_AFTER_EARLY);
  }

  /** The limit is set just under a sample's error. In so small a share not every fault is local. */
  @Test
  void aPatchedSampleIsNotSentAgain() throws IOException {
    Dataset data = new Payments(100_000, 850_000, K, 1).banks(1).build();
    List<Snapshot> snapshots = snapshots(data, true);
    for (int seed = 1; seed <= 8; seed++) {
      restoreTheLimits();
      RoundSpec spec =
          new RoundSpec(
              1, K, 0.5, seed, Method.MULTILEVEL, data.bankNames(), true, Weighting.AMOUNT);
      Switchboard first = new Switchboard();
      byte[] unmended = merged(spec, snapshots, first);
      double error =
          indexes(first).getFirst().header().errors().getOrDefault(UploadHeader.MEASURED, 0.0);
      System.setProperty(FIRST_LIMIT, Double.toString(error - 0.01));
      byte[] measuredFirst = merged(spec, snapshots, new Switchboard());
      System.setProperty(LONG_UPLOAD, "1");
      Switchboard links = new Switchboard();
      assertArrayEquals(measuredFirst, merged(spec, snapshots, links));
      assertFalse(Arrays.equals(unmended, measuredFirst));
      Upload passed = indexes(links).getLast();
      if (passed.terms().patches() > 0) {
        assertEquals(UploadTerms.Pages.SPLIT_EARLY, passed.terms().pages());
        assertEquals(
            passed.parts() + 1, links.messages().stream().filter(Rounds::isUpload).count());
        Switchboard older = new Switchboard();
        assertArrayEquals(measuredFirst, merged(atLevel(Levels.GUARDS, spec), snapshots, older));
        assertEquals(UploadTerms.Pages.RESENT, indexes(older).getLast().terms().pages());
        return;
      }
    }
    fail("no sample was patched");
  }

  /** The hub's ranks share blocks, and each bank's pages come in two streams. */
  @Test
  void earlyPairsOfDividedBanksChangeNoOutcome() {
    System.setProperty(DIVIDED, "1");
    Dataset data = new Payments(170_000, 2_000_000, K, 1).banks(2).build();
    List<Snapshot> snapshots = snapshots(data, true);
    RoundSpec spec =
        new RoundSpec(1, K, 0.35, 1, Method.MULTILEVEL, data.bankNames(), false, Weighting.AMOUNT);
    Function<Switchboard, byte[]> outcome =
        links ->
            new InProcessRound(spec, snapshots, _ -> Progress.NONE)
                .attempt(links, _ -> 3)
                .hub()
                .outcome();
    byte[] measuredFirst = outcome.apply(new Switchboard());
    System.setProperty(LONG_UPLOAD, "1");
    Switchboard links = new Switchboard();
    assertArrayEquals(measuredFirst, outcome.apply(links));
    for (var message : links.messages()) {
      if (message.topic().equals(Announcement.TOPIC)) {
        assertTrue(Announcement.decode(message.body()).secondStream() > 0);
      }
    }
    // A bank with many remote accounts waits for its measurement.
    assertTrue(
        indexes(links).stream()
            .anyMatch(index -> index.terms().pages() == UploadTerms.Pages.SPLIT_EARLY));
  }

  private static RoundSpec atLevel(int level, RoundSpec spec) {
    return new RoundSpec(
        spec.round(),
        spec.k(),
        spec.epsilon(),
        spec.seed(),
        spec.method(),
        1,
        spec.banks(),
        spec.numbers(),
        spec.audit(),
        spec.weights(),
        level);
  }

  private static List<Upload> indexes(Switchboard links) {
    return links.messages().stream()
        .filter(message -> message.topic().equals(Upload.TOPIC))
        .map(message -> Upload.open(message.body(), 1, message.from()))
        .toList();
  }

  private static byte[] merged(RoundSpec spec, List<Snapshot> snapshots, Switchboard links)
      throws IOException {
    var result = new InProcessRound(spec, snapshots, _ -> Progress.NONE).attempt(links, _ -> 2);
    ByteArrayOutputStream csv = new ByteArrayOutputStream();
    AuditGraph.writeCsv(Objects.requireNonNull(result.hub().auditGraph()), csv);
    return csv.toByteArray();
  }
}
