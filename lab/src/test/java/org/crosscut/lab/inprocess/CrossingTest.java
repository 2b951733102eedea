package org.crosscut.lab.inprocess;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.function.Predicate;
import org.crosscut.base.Method;
import org.crosscut.base.Progress;
import org.crosscut.base.Weighting;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.lab.generate.Market;
import org.crosscut.lab.generate.Payments;
import org.crosscut.node.inprocess.InProcessRound;
import org.crosscut.node.inprocess.InProcessRound.Result;
import org.crosscut.node.inprocess.Switchboard;
import org.crosscut.node.inprocess.Switchboard.Message;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.wire.GhostLabels;
import org.crosscut.protocol.wire.UploadHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rounds in which customers have chosen their banks freely, so that most pairs cross. */
class CrossingTest extends Rounds {
  private static final int CLUSTERS = 150;

  /** With twenty banks the labels come from the hub. */
  @ParameterizedTest
  @ValueSource(ints = {6, 20})
  void payersGuessTheirGhostsClustersWhateverTheTeamsAndMirrors(int banks) {
    Dataset data =
        new Payments(20_000, 300_000, CLUSTERS, 1)
            .banks(banks)
            .mixing(0.1)
            .market(new Market(0, 1, 0, 0, 0))
            .build();
    Switchboard links = new Switchboard();
    Result result = withManyClusters(data, true).attempt(links, site -> site == banks ? 3 : 1);
    assertTableIsTrue(data, result);
    long ghosts =
        links.messages().stream()
            .filter(message -> message.topic().equals(UploadHeader.TOPIC))
            .flatMap(message -> UploadHeader.decode(message.body()).peers().stream())
            .mapToLong(UploadHeader.Peer::ghosts)
            .sum();
    double bits = 8.0 * links.bytesByKind().getOrDefault(GhostLabels.TOPIC, 0L) / ghosts;
    assertTrue(bits < 4, bits + " bits a ghost, where a label has 7");

    Switchboard others = new Switchboard();
    withManyClusters(data, false).attempt(others, site -> site == banks ? 3 : 1 + site % 3);
    // Only alignment and the tests of the mirrors' own sums may depend on mirrors.
    Predicate<Message> afterAlignment = message -> !message.kind().matches("align|equal-.*");
    assertTrue(bodies(links, afterAlignment).equals(bodies(others, afterAlignment)));
  }

  @Test
  void banksBeyondASignedByteTakePart() {
    Dataset data =
        new Payments(3000, 30_000, K, 1).banks(131).market(new Market(1, 1, 0, 0, 0)).build();
    Switchboard links = new Switchboard();
    assertTableIsTrue(data, round(data, true, 1).attempt(links, _ -> 1));
    List<Message> ofLast =
        links.messages().stream().filter(m -> m.from() == 130 && m.to() < 130).toList();
    assertTrue(ofLast.size() < 130 * 3, ofLast.size() + " messages");
    assertTrue(ofLast.stream().mapToInt(message -> message.body().length).sum() < 130 * 100);
    assertFalse(links.messages().stream().anyMatch(m -> m.topic().startsWith("align/reply")));
  }

  private InProcessRound withManyClusters(Dataset data, boolean mirrors) {
    RoundSpec spec =
        new RoundSpec(
            1, CLUSTERS, 0.5, 1, Method.MULTILEVEL, data.bankNames(), false, Weighting.AMOUNT);
    return new InProcessRound(spec, snapshots(data, mirrors), _ -> Progress.NONE);
  }
}
