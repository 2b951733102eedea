package org.crosscut.hub.round;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.crosscut.base.Method;
import org.crosscut.base.Weighting;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.wire.Assignment;
import org.crosscut.protocol.wire.TurnReport;
import org.crosscut.spectral.refine.ClusterTotals;
import org.junit.jupiter.api.Test;

/** Two banks whose accounts never settle. */
class TurnsTest {
  private static final RoundSpec SPEC =
      new RoundSpec(1, 2, 0.5, 1, Method.MULTILEVEL, 8, List.of("a", "b"), false, Weighting.AMOUNT);
  private static final int ACCOUNTS = 100_000;
  private static final long BOUND = SPEC.boundBytes(ACCOUNTS);
  private static final long BYTES_A_TURN = BOUND / 20;

  @Test
  void turnsLeaveRoomForTheIdsThatWereSent() {
    long ids = BOUND * 8 / 10;
    int turns = turnsAfter(ids);
    assertTrue(turns > 0 && ids + turns * BYTES_A_TURN < BOUND, turns + " turns");
  }

  @Test
  void idsThatLeaveRoomChangeNoTurn() {
    assertEquals(turnsAfter(0), turnsAfter(BOUND / 2));
  }

  private static int turnsAfter(long alignmentBytes) {
    Banks banks = new Banks(new TurnReport(ACCOUNTS / 4, 0, BYTES_A_TURN / 2, alignmentBytes / 2));
    new Turns(SPEC, List.of(), ACCOUNTS).pace(banks);
    return banks.turns;
  }

  private static final class Banks implements Courier {
    private final TurnReport report;
    private int turns;

    Banks(TurnReport report) {
      this.report = report;
    }

    @Override
    public void send(int site, String topic, byte[] body) {
      if (site == 0 && topic.startsWith(TurnReport.TOTALS_TOPIC)) turns++;
    }

    @Override
    public byte[] receive(int site, String topic) {
      if (topic.startsWith(TurnReport.TOPIC)) return report.encode();
      EdgeList edges = new EdgeList();
      edges.add(0, 1, 1);
      Graph graph = Graph.build(Team.SOLO, Partition.even(2, 1), List.of(edges));
      return Assignment.encodeTotals(
          ClusterTotals.measure(graph, new int[] {1, 1}, new int[] {0, 1}, 2).encode());
    }
  }
}
