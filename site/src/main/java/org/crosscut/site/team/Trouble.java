package org.crosscut.site.team;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What is wrong with a seat that is not yet lost.
 *
 * @param millis for how long
 * @param lasting whether it is worth ending the team for
 * @param parted whether it hinders another seat, while this one may run on
 */
record Trouble(String reason, long millis, boolean lasting, boolean parted) {
  static final Trouble NONE = new Trouble("", 0, false, false);

  static @Nullable Trouble of(
      Host host,
      Partings.@Nullable Blame blame,
      Predicate<Host> worthLeaving,
      boolean isEarly,
      long nowMillis) {
    String node = host.node();
    if (blame != null) {
      boolean lasting = blame.millis() >= Partings.PARTED_MILLIS + Pulse.LOST_MILLIS;
      String reason = node + " and " + blame.other() + " cannot reach each other";
      return new Trouble(reason, blame.millis(), lasting, true);
    }
    long stillMillis = host.stillMillis(nowMillis);
    if (stillMillis >= Stillness.SUSPECT_MILLIS && host.motion() != Motion.CALLING) {
      boolean lasting = stillMillis >= Stillness.STALLED_MILLIS && worthLeaving.test(host);
      return new Trouble(host.complaint(nowMillis), stillMillis, lasting, false);
    }
    long absentMillis = host.absentMillis();
    if (absentMillis >= Absence.SUSPECT_MILLIS) {
      boolean lasting = absentMillis >= Pulse.LOST_MILLIS && worthLeaving.test(host);
      return new Trouble(node + " is stopped for most of the time", absentMillis, lasting, false);
    }
    if (!host.done() && host.crawl.millis() >= Crawl.LASTING_MILLIS) {
      String reason = node + " is far slower than the others";
      // Later, even a crawl ends sooner than a new attempt would.
      return new Trouble(reason, host.crawl.millis(), isEarly && worthLeaving.test(host), false);
    }
    long silentMillis = host.pulse.silentMillis(nowMillis);
    return silentMillis >= Pulse.SUSPECT_MILLIS
        ? new Trouble(node + " is slow to answer", silentMillis, false, false)
        : null;
  }

  static Trouble of(Ending loss) {
    return new Trouble(loss.reason(), Pulse.LOST_MILLIS, true, false);
  }
}
