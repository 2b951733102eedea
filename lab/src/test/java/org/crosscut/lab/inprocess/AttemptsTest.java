package org.crosscut.lab.inprocess;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.crosscut.base.Aborted;
import org.crosscut.base.Progress;
import org.crosscut.base.codec.FormatException;
import org.crosscut.ledger.LocalLedger;
import org.crosscut.ledger.Snapshot;
import org.crosscut.node.inprocess.InProcessRound;
import org.crosscut.node.inprocess.Switchboard;
import org.crosscut.node.inprocess.Switchboard.Message;
import org.crosscut.protocol.RoundSpec;
import org.junit.jupiter.api.Test;

/** Attempts that break, or meet the messages of another. */
class AttemptsTest extends Rounds {
  @Test
  void aMessageFromAnotherCutOrSampleFailsTheAttempt() {
    List<Snapshot> snapshots = snapshots(PAYMENTS, true);
    Switchboard otherSample = new Switchboard();
    new InProcessRound(spec(PAYMENTS, 1, 2), snapshots, _ -> Progress.NONE)
        .attempt(otherSample, _ -> 1);
    Switchboard otherCut = new Switchboard();
    List<Snapshot> later = ledgers.stream().map(LocalLedger::cut).toList();
    new InProcessRound(spec(PAYMENTS, 1, 1), later, _ -> Progress.NONE).attempt(otherCut, _ -> 1);

    InProcessRound round = new InProcessRound(spec(PAYMENTS, 1, 1), snapshots, _ -> Progress.NONE);
    assertSpliceFails(round, otherSample, message -> message.topic().equals("upload/1"));
    assertSpliceFails(round, otherCut, message -> message.topic().equals("upload/1"));
    assertSpliceFails(round, otherCut, Rounds::isUpload);
    assertSpliceFails(round, otherCut, message -> message.topic().equals("ghost-classes/0"));
  }

  @Test
  void aReplacedWorkerChangesNoUploadAndTheHubDoesNotSolveAgain() {
    List<String> hubStages = new CopyOnWriteArrayList<>();
    InProcessRound round =
        new InProcessRound(
            spec(PAYMENTS, 1, 1),
            snapshots(PAYMENTS, true),
            site -> site == HUB ? hubStages::add : Progress.NONE);
    Switchboard first = failingAt("cluster-sums");
    assertThrows(Aborted.class, () -> round.attempt(first, _ -> 3));
    assertTrue(hubStages.contains("components"));

    hubStages.clear();
    Switchboard second = new Switchboard();
    IntStream.range(0, HUB).forEach(bank -> round.restart(bank, bank));
    assertTableIsTrue(PAYMENTS, round.attempt(second, _ -> 3));
    assertEquals(bodies(first, Rounds::isUpload), bodies(second, Rounds::isUpload));
    assertFalse(hubStages.contains("components"), hubStages.toString());

    // A smaller team draws another sample, of which the hub must take nothing for the old one.
    Switchboard third = new Switchboard();
    assertTableIsTrue(PAYMENTS, round.attempt(third, site -> site == 0 ? 2 : 3));
    assertEquals(
        !bodies(first, Rounds::isUpload).equals(bodies(third, Rounds::isUpload)),
        hubStages.contains("components"));
  }

  @Test
  void anAttemptBrokenAtAnyMessageWithAnyNodeLostEndsInTheSameLabels() {
    List<Snapshot> snapshots = snapshots(PAYMENTS, true);
    Switchboard links = new Switchboard();
    RoundSpec spec = spec(PAYMENTS, 1, 1);
    int[] expected =
        labels(
            PAYMENTS,
            new InProcessRound(spec, snapshots, _ -> Progress.NONE).attempt(links, _ -> 2));
    int node = 0;
    for (String kind : links.bytesByKind().keySet()) {
      InProcessRound round = new InProcessRound(spec, snapshots, _ -> Progress.NONE);
      assertThrows(Aborted.class, () -> round.attempt(failingAt(kind), _ -> 2));
      round.restart(node / 2 % (HUB + 1), node++ % 2);
      assertArrayEquals(expected, labels(PAYMENTS, round.attempt(new Switchboard(), _ -> 2)), kind);
    }
  }

  /** Bank 0's chosen messages are swapped for those of another run. */
  private static void assertSpliceFails(
      InProcessRound round, Switchboard other, Predicate<Message> chosen) {
    Switchboard spliced =
        new Switchboard(message ->
            message.from() != 0 || !chosen.test(message)
                ? message
                : other.messages().stream()
                    .filter(found -> address(found).equals(address(message)))
                    .findFirst()
                    .orElseThrow());
    assertThrows(FormatException.class, () -> round.attempt(spliced, _ -> 2));
  }

  private static Switchboard failingAt(String kind) {
    return new Switchboard(message -> {
      if (message.kind().equals(kind)) {
        throw new Aborted("the link broke");
      }
      return message;
    });
  }
}
