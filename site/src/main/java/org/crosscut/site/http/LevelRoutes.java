package org.crosscut.site.http;

import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.crosscut.base.Levels;
import org.crosscut.base.Unavailable;
import org.crosscut.site.audit.AuditEntry.Action;
import org.crosscut.site.metrics.Metrics;
import org.crosscut.site.node.Voter;

/** Shows the site's level, and takes an operator's word to hold it or let it rise. */
final class LevelRoutes {
  private LevelRoutes() {}

  static void add(Api api, Voter<?, ?, ?> voter) {
    api.post("/v1/level/hold", Api.ADMIN, Action.HOLD_LEVEL, r -> Api.json(r, hold(voter, true)));
    api.post(
        "/v1/level/release", Api.ADMIN, Action.RELEASE_LEVEL, r -> Api.json(r, hold(voter, false)));
    Metrics metrics = api.metrics();
    metrics.gauge("level", "The site's level.", () -> Optional.of(voter.level().current()));
    metrics.gauge(
        "level_offered",
        "The newest level that this voter's release takes.",
        () -> Optional.of(Levels.OFFERED.newest()));
    metrics.flag("level_held", "1 while an operator holds the level.", voter.level()::isHeld);
  }

  static NodeStatus.Level of(Voter<?, ?, ?> voter) {
    Stream<String> sites =
        voter.tenure().stream()
            .flatMap(tenure -> tenure.commonLevel().lower().stream())
            .map(voter.node().consortium()::nameOf);
    return new NodeStatus.Level(
        voter.level().current(),
        voter.level().isHeld(),
        Levels.OFFERED,
        voter.state().latest().map(latest -> latest.manifest().level()).orElse(null),
        Stream.concat(voter.raiser().awaited().stream(), sites).toList());
  }

  /** It logs first: a release that is two levels on is current only once a hold has ended. */
  private static NodeStatus.Level hold(Voter<?, ?, ?> voter, boolean held) {
    try {
      voter.log().appendControl(voter.level().holding(held)).join();
    } catch (CompletionException e) {
      throw new Unavailable("the site could not log that; it may yet take effect");
    }
    voter.log().awaitCurrent();
    return of(voter);
  }
}
