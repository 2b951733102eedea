package org.crosscut.hub.round;

import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.wire.Assignment;
import org.crosscut.protocol.wire.GroupNumbers;
import org.crosscut.protocol.wire.Topics;
import org.crosscut.protocol.wire.TurnReport;
import org.crosscut.protocol.wire.Upload;
import org.crosscut.spectral.multilevel.ShareVotes;
import org.crosscut.spectral.refine.ClusterTotals;

/**
 * Paces the banks' refinement in a round with groups. The hub has seen no single account's edges
 * then, so the banks mend what the groups have mixed: in turns, until the accounts have settled.
 */
final class Turns {
  private static final int MOST_TURNS = 12;

  /** Sound groups lose no more than this share when each bank refines alone, and need no turns. */
  private static final double SOUND_SHARE = 0.03;

  /** The accounts have settled once a turn moves no more than this share of them. */
  private static final double SETTLED_SHARE = 0.005;

  /** Of what the bound on traffic leaves, which faults and waiting need too. */
  private static final double SHARE_OF_SPARE_BYTES = 1.0 / 3;

  /** About what the rest of the round takes between banks. */
  private static final int BYTES_A_GHOST = 3;

  /** What the hub and one bank say in a turn, both ways, beside the totals. */
  private static final int HUB_BYTES_A_BANK = 512;

  private static final int TOTALS_BYTES_A_CLUSTER = 12;

  /** Beside its turns, a trial takes as much of that as so many of them. */
  private static final int TOTALS_A_TRIAL = 3;

  private final RoundSpec spec;
  private final int accounts;

  /** What the bound on traffic leaves after the uploads. */
  private final long spare;

  private long ghosts;
  private long aligned;
  private long spent;

  /** What the first turn of the last trial took, or would have. */
  private long firstTurnBytes;

  Turns(RoundSpec spec, List<Upload> uploads, int accounts) {
    this.spec = spec;
    this.accounts = accounts;
    this.spare = spec.boundBytes(accounts) - uploads.stream().mapToLong(Upload::bytes).sum();
  }

  /** Books the labels and sums of another trial, if those and one turn fit. */
  boolean affordTrial() {
    long bytes = BYTES_A_GHOST * ghosts + accounts + TOTALS_A_TRIAL * hubBytes();
    boolean fits = fits(bytes + firstTurnBytes);
    spent += fits ? bytes : 0;
    return fits;
  }

  private boolean fits(long bytes) {
    long left = spare - BYTES_A_GHOST * ghosts;
    // Mirrors decide what the ids take, so those count only where the round would not fit.
    long last = left - aligned - RoundSpec.KEPT_BYTES_A_BANK * spec.hub();
    return spent + bytes <= Math.min(SHARE_OF_SPARE_BYTES * left, last);
  }

  private long hubBytes() {
    return spec.hub() * (HUB_BYTES_A_BANK + (long) TOTALS_BYTES_A_CLUSTER * spec.k());
  }

  /**
   * Runs one trial's turns at rank 0, until the banks have been told to stop.
   *
   * @return false if the bound on traffic stopped them early
   */
  boolean pace(Courier courier) {
    boolean goOn = true;
    boolean fits = true;
    for (int turn = 0; goOn; turn++) {
      String topic = Topics.piece(TurnReport.TOPIC, turn);
      List<TurnReport> reports =
          IntStream.range(0, spec.hub())
              .mapToObj(bank -> TurnReport.decode(courier.receive(bank, topic)))
              .toList();
      long moved = reports.stream().mapToLong(TurnReport::moved).sum();
      ghosts = reports.stream().mapToLong(TurnReport::ghosts).sum();
      aligned = reports.stream().mapToLong(TurnReport::alignmentBytes).sum();
      long bytes = hubBytes() + reports.stream().mapToLong(TurnReport::nextBytes).sum();
      firstTurnBytes = turn == 0 ? bytes : firstTurnBytes;
      double calm = turn == 0 ? SOUND_SHARE : SETTLED_SHARE;
      boolean isNeeded = turn < MOST_TURNS && moved > calm * accounts;
      fits = !isNeeded || fits(bytes);
      goOn = isNeeded && fits;
      for (int bank = 0; bank < spec.hub(); bank++) {
        courier.send(bank, topic, TurnReport.encodeAnswer(goOn));
      }
      if (goOn) {
        spent += bytes;
        addTotals(courier, Topics.piece(TurnReport.TOTALS_TOPIC, turn));
      }
    }
    return fits;
  }

  /** The votes on raw edges under the refined labels. */
  ShareVotes receiveVotes(Courier courier) {
    return new ShareVotes(
        sumOfTotals(courier, GroupNumbers.VOTES_TOPIC),
        sumOfTotals(courier, GroupNumbers.SQUARES_TOPIC),
        sumOfTotals(courier, GroupNumbers.WEIGHTS_TOPIC));
  }

  private ClusterTotals sumOfTotals(Courier courier, String topic) {
    return IntStream.range(0, spec.hub())
        .mapToObj(bank -> Assignment.decodeTotals(courier.receive(bank, topic)))
        .map(ClusterTotals::decode)
        .reduce(ClusterTotals::plus)
        .orElseThrow();
  }

  /** On stale totals, the banks together would drain one half of a community into the other. */
  private void addTotals(Courier courier, String topic) {
    byte[] body = Assignment.encodeTotals(sumOfTotals(courier, topic).encode());
    IntStream.range(0, spec.hub()).forEach(bank -> courier.send(bank, topic, body));
  }
}
