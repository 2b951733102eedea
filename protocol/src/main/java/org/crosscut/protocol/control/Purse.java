package org.crosscut.protocol.control;

import org.crosscut.protocol.RoundSpec;

/**
 * Lets a leader's messages leave only as far as the hub allows, and as its own site's log has
 * {@link Reserved} for them. Its successors take all of that for sent, so a count survives any
 * crash. It reserves little beyond what is queued, since what a crash leaves unused is lost.
 */
final class Purse<E> {
  /** Half of this is kept from messages, for the signals that pass while the log is written. */
  private static final long SLACK_BYTES_A_PEER = 1 << 10;

  /** Half a step must hold a gateway's chunk, also with one bank. */
  private static final long STEP_BYTES_A_SITE = 64 << 10;

  /** So a bank's upload of any size takes a few steps, each about 2% of the round's bytes. */
  private static final long STEPS_A_BOUND = 256;

  /** TLS and frames add less than one part in this many to bulk. */
  private static final long FRAMING = 128;

  /** Makes a site's event. */
  interface Entry<E> {
    E of(long round, long process, long bytes, long vertices);
  }

  private final int site;
  private final Circle circle;
  private final Effects<E, ?> effects;
  private final Entry<E> entry;
  private final Spell unlogged = new Spell();
  private long round;
  private long taken;
  private long used;
  private long proposed;
  private long proposedMillis;
  private boolean stuck;

  Purse(int site, Circle circle, Effects<E, ?> effects, Entry<E> entry) {
    this.site = site;
    this.circle = circle;
    this.effects = effects;
    this.entry = entry;
  }

  /** Puts into the tally what the log says of the newest round: its bytes and its vertices. */
  void count(SiteState state) {
    if (state.attempt().round() != round) {
      round = state.attempt().round();
      taken = effects.takenBytes();
      used = 0;
      proposed = 0;
    }
    Tally tally = effects.tally();
    long own = tally.sentHere(round, site);
    // A chunk that has been taken may not have reached the meter.
    long nowTaken = effects.takenBytes();
    used = Math.max(used + nowTaken - taken, own);
    taken = nowTaken;
    tally.sentAtLeast(round, site, byOthers(state) + own);
    tally.vouch(round, state.reserved().verticesOf(round));
  }

  /**
   * Call it after {@link #count}.
   *
   * @param allowance how many bytes the site may have sent in the round before its data must wait
   */
  void spend(SiteState state, long allowance, long nowMillis) {
    Tally tally = effects.tally();
    Tally.Count count = tally.count(nowMillis);
    if (count == null || count.round() != round) {
      effects.allow(taken);
      return;
    }
    long room = allowance - Math.max(count.traffic().sentBy(site), byOthers(state) + used);
    long due = Math.clamp(room, 0, effects.unsentBytes());
    long kept = SLACK_BYTES_A_PEER * circle.size() / 2;
    long logged = state.reserved().by(round, tally.process());
    long left = logged - kept - used;
    effects.allow(taken + Math.max(0, Math.min(room, left)));
    long step = stepBytes(count);
    boolean low = left < Math.min(due, step / 2);
    stuck = unlogged.lasted(low && due > 0 && proposed > logged, Timing.STORING_MILLIS, nowMillis);
    if (low && (proposed <= logged || nowMillis - proposedMillis >= Timing.PROPOSE_AGAIN_MILLIS)) {
      long ahead = Math.min(due, step);
      proposed = used + ahead + ahead / FRAMING + 2 * kept;
      proposedMillis = nowMillis;
      effects.propose(entry.of(round, tally.process(), proposed, count.leastVertices()));
    }
  }

  /** Whether messages have waited for the log for longer than a round does. */
  boolean isStuck() {
    return stuck;
  }

  private long byOthers(SiteState state) {
    return state.reserved().byAll(round) - state.reserved().by(round, effects.tally().process());
  }

  /** The bound is that for the default epsilon, which a site need not know to be the round's. */
  private long stepBytes(Tally.Count count) {
    long vertices = count.mostVertices() == null ? 0 : count.mostVertices();
    return STEP_BYTES_A_SITE * (circle.size() + 1)
        + RoundSpec.growingBytes(vertices, RoundSpec.DEFAULT_EPSILON) / STEPS_A_BOUND;
  }
}
