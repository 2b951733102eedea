package org.crosscut.net.gateway;

import java.util.LongSummaryStatistics;
import java.util.Optional;

/**
 * Finds by trial how many {@link ExtraLane}s a backlog needs. Loss limits each connection and not
 * the link, so on a lossy link the rate grows with their number, and on a full one it does not
 * (journal/lossy-links.md). Not thread-safe.
 */
final class Widening {
  /** A link that carries this much is left alone: three fifths of the 200 Mbit/s asked of it. */
  private static final long ENOUGH_BYTES_A_SECOND = 15_000_000;

  /** One that has gained by more lanes is taken nearer to them. */
  private static final long FULL_BYTES_A_SECOND = 21_000_000;

  /** Lanes are counted for a little more than those 200, since new ones begin too fast. */
  private static final long AIM_BYTES_A_SECOND = 32_000_000;

  /**
   * Four packets in 250 ms. Lanes that get less flood the link, so a trial leaves each this much
   * even if it gains nothing.
   */
  private static final long LEAST_BYTES_A_LANE_SECOND = 24_000;

  /** A lane's handshake then costs a hundredth of what it will carry. */
  private static final int BACKLOG_BYTES_A_LANE = 256 << 10;

  static final int TRIAL_LANES = 32;

  /** Under CUBIC at 1% loss and 250 ms, each carries 0.6 Mbit/s. */
  static final int MOST_LANES = 320;

  /**
   * Below this, a lane on trial may back off for most of a minute, so the backlog must last one.
   */
  private static final long THIN_BYTES_A_SECOND = 500_000;

  private static final int THIN_BACKLOG_SECONDS = 60;
  private static final int THIN_TRIAL_LANES = 3;

  private static final int LEAST_LANES = 2;
  private static final double LEAST_GAIN = 1.25;

  /** Until new lanes have filled their buffers, more is written than arrives. */
  private static final int SETTLE_TICKS = 1_000 / Peer.TICK_MILLIS;

  private static final int MOST_DIAL_TICKS = 4_000 / Peer.TICK_MILLIS;
  private static final int MEASURE_TICKS = 2_000 / Peer.TICK_MILLIS;

  /** The first lanes' large buffers empty in bursts, and a busy receiver may pause. */
  private static final int FIRST_MEASURE_TICKS = 3_000 / Peer.TICK_MILLIS;

  private static final int FIRST_REST_TICKS = 15_000 / Peer.TICK_MILLIS;
  private static final int MOST_DOUBLINGS = 5;

  private int lanes;
  private int lanesBefore;
  private long rateBefore;
  private int dialTicks;
  private int restTicks;
  private long restingRate;
  private int failures;
  private int ticks;
  private long sentBefore;
  private boolean inRound;

  /** Since the last trial that gained. */
  private LongSummaryStatistics rates = new LongSummaryStatistics();

  private int usefulLanes;

  /** Empty unless the newest round has had a backlog for some seconds, and during a trial. */
  Optional<Pace> pace() {
    return rates.getCount() == 0 || lanes > lanesBefore
        ? Optional.empty()
        : Optional.of(new Pace(Byte.SIZE * (long) rates.getAverage(), usefulLanes));
  }

  /** Begins with no lanes, as a new session does. */
  void narrow() {
    lanes = 0;
    lanesBefore = 0;
    ticks = 0;
  }

  /** How many lanes there should be. */
  int lanes() {
    return lanes;
  }

  /**
   * Counts a tick of the clock.
   *
   * @param backlogBytes what could leave now, or -1 between rounds
   * @param sentBytes all that has ever been written for the site
   * @param openLanes how many extra lanes are up
   * @param mostLanes how many the session can have
   */
  void tick(long backlogBytes, long sentBytes, int openLanes, int mostLanes) {
    if (backlogBytes < 0) {
      narrow();
      inRound = false;
      return;
    }
    if (!inRound) {
      inRound = true;
      restTicks = 0;
      failures = 0;
      usefulLanes = 0;
      rates = new LongSummaryStatistics();
    }
    restTicks = Math.max(0, restTicks - 1);
    boolean dialling = 8 * openLanes < 7 * lanes && dialTicks++ < MOST_DIAL_TICKS;
    ticks = backlogBytes == 0 || dialling ? 0 : ticks + 1;
    if (ticks == SETTLE_TICKS) sentBefore = sentBytes;
    int measured = lanes == 0 ? FIRST_MEASURE_TICKS : MEASURE_TICKS;
    if (ticks < SETTLE_TICKS + measured) return;
    ticks = 0;
    long rate = (sentBytes - sentBefore) * 1000 / ((long) measured * Peer.TICK_MILLIS);
    judge(rate);
    rates.accept(rate);
    // New lanes take some seconds to slow down to what loss allows them.
    if (lanes > 0 && LEAST_GAIN * rate < restingRate) restTicks = 0;
    int more = (int) Math.min(mostLanes, toTry(rate, backlogBytes));
    if (restTicks > 0 || more < Math.max(LEAST_LANES, 3 * lanes / 2)) return;
    lanes = more;
    rateBefore = rate;
    dialTicks = 0;
  }

  /** Keeps the lanes that are on trial, or drops them and rests. */
  private void judge(long rate) {
    if (lanes == lanesBefore) return;
    if (rate >= Math.min(LEAST_GAIN * rateBefore, FULL_BYTES_A_SECOND)) {
      lanesBefore = lanes;
      usefulLanes = lanes;
      rates = new LongSummaryStatistics();
    } else {
      lanes = lanesBefore;
      restTicks = FIRST_REST_TICKS << Math.min(failures++, MOST_DOUBLINGS);
      restingRate = Math.min(rate, rateBefore);
    }
  }

  private long toTry(long rate, long backlogBytes) {
    long most = Math.min(backlogBytes / BACKLOG_BYTES_A_LANE, rate / LEAST_BYTES_A_LANE_SECOND);
    if (lanes == 0) {
      if (rate >= ENOUGH_BYTES_A_SECOND) return 0;
      if (rate >= THIN_BYTES_A_SECOND) return Math.min(most, TRIAL_LANES);
      return backlogBytes < THIN_BACKLOG_SECONDS * rate ? 0 : Math.min(most, THIN_TRIAL_LANES);
    }
    if (rate >= FULL_BYTES_A_SECOND) return 0;
    long needed = lanes * AIM_BYTES_A_SECOND / Math.max(1, rate);
    // Beyond the first trial, they must also make up for the first lanes and the porters.
    return Math.min(most, lanes <= TRIAL_LANES ? Math.max(needed, 3L * lanes) : needed);
  }
}
