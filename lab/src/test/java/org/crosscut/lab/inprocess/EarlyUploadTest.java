package org.crosscut.lab.inprocess;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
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
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Pages that leave before they are measured change no result. */
class EarlyUploadTest extends Rounds {
  private static final String LONG_UPLOAD = "crosscut.longUploadEdges";

  @AfterEach
  void restoreTheLimit() {
    System.clearProperty(LONG_UPLOAD);
  }

  /**
   * At the small epsilon, rounding equal amounts leaves so little room that the first sample fails.
   */
  @ParameterizedTest
  @CsvSource({"0.5, 3", "0.13, 4"})
  void theHubEndsWithTheSampleThatPassed(double epsilon, int messages) throws IOException {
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
  }

  private static byte[] merged(RoundSpec spec, List<Snapshot> snapshots, Switchboard links)
      throws IOException {
    var result = new InProcessRound(spec, snapshots, _ -> Progress.NONE).attempt(links, _ -> 2);
    ByteArrayOutputStream csv = new ByteArrayOutputStream();
    AuditGraph.writeCsv(Objects.requireNonNull(result.hub().auditGraph()), csv);
    return csv.toByteArray();
  }
}
