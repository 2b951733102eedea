package org.crosscut.site.node;

import org.crosscut.net.mesh.Headway;
import org.crosscut.site.engine.Condition;
import org.crosscut.site.team.Motion;

/**
 * Finds a seat's {@link Motion}. It knows only the good reasons not to move, so it needs no list of
 * the bad ones. Threads and calls are the whole node's, so a second rank there may cover for a
 * while.
 */
final class Pace {
  private final Routes routes;
  private final Liaison liaison;

  private long events;

  Pace(Routes routes, Liaison liaison) {
    this.routes = routes;
    this.liaison = liaison;
  }

  /** Since the last call. */
  Motion motion(Headway headway, Condition engine) {
    TeamCalls calls = liaison.calls();
    routes.relyOn(calls.leader());
    long before = events;
    events = headway.messages() + calls.answers() + routes.answers() + engine.exertions();
    if (routes.isBroken(calls.leader())) return Motion.CUT_OFF;
    if (events != before) return Motion.MOVING;
    boolean receiving = liaison.receiving();
    if (routes.calling() || liaison.sending() || (calls.waiting() && !receiving)) {
      return Motion.CALLING;
    }
    boolean waits = receiving || headway.awaited() != null;
    return waits && !engine.atWork() ? Motion.WAITING : Motion.STUCK;
  }
}
