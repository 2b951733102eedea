package org.crosscut.lab.faults.check;

import java.util.ArrayList;
import java.util.Collection;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.crosscut.lab.faults.history.Call;
import org.crosscut.lab.faults.history.Fault;
import org.crosscut.lab.faults.history.History;
import org.crosscut.protocol.Manifest;
import org.crosscut.site.http.NodeStatus;

/**
 * Checks that no node is turned away for its release, and that no level gets ahead of a node, of a
 * hold or of another site. A status counts against another only if it was asked for after that
 * came.
 */
record ReleasesCheck(History history, Rounds rounds, Findings findings) {
  private record Seen(Call call, boolean ready, NodeStatus.Level level) {}

  void run() {
    Map<String, List<Seen>> bySite = new TreeMap<>();
    for (Call call : history.calls(Call.Kind.STATUS).toList()) {
      NodeStatus status = history.status(call).orElse(null);
      if (status == null || status.level() == null) continue;
      expect(
          status.troubles().stream().noneMatch(trouble -> trouble.kind().equals("version")),
          "releases do not work together: %s",
          status);
      bySite
          .computeIfAbsent(call.site(), _ -> new ArrayList<>())
          .add(new Seen(call, status.ready(), status.level()));
    }
    bySite.forEach((site, seen) -> {
      checkNobodyIsLeftBehind(seen);
      history.faults().stream()
          .filter(fault -> fault.kind() == Fault.Kind.HOLD && fault.site().equals(site))
          .forEach(hold -> checkHold(hold, seen));
    });
    checkRoundsFollow(bySite.values());
  }

  private void checkNobodyIsLeftBehind(List<Seen> site) {
    Seen highest = site.getFirst();
    for (Seen seen : site) {
      if (seen.call.sentMillis() > highest.call.answeredMillis()) {
        expect(
            seen.level.offered().newest() >= highest.level.site(),
            "the level rose before all nodes could take it: %s, and then %s",
            highest,
            seen);
      }
      if (seen.level.site() > highest.level.site()) highest = seen;
    }
  }

  private void checkHold(Fault hold, List<Seen> site) {
    IntSummaryStatistics levels =
        site.stream()
            .filter(seen -> seen.ready && seen.call.sentMillis() >= hold.beganMillis())
            .filter(seen -> seen.call.answeredMillis() < hold.undoneMillis())
            .mapToInt(seen -> seen.level.site())
            .summaryStatistics();
    if (levels.getCount() == 0) return;
    expect(levels.getMin() == levels.getMax(), "the level changed during %s", hold);
    for (Rounds.Round round : rounds.all()) {
      Manifest manifest = round.manifest();
      if (manifest != null && round.begunMillis() < hold.undoneMillis()) {
        expect(
            levelOf(manifest) <= levels.getMin(),
            "round %d was above the level of %s",
            round.id(),
            hold);
      }
    }
  }

  /** Or a cluster could keep this promise by never using a new level. */
  private void checkRoundsFollow(Collection<List<Seen>> sites) {
    if (sites.isEmpty() || rounds.manifests().isEmpty()) return;
    int lowest =
        sites.stream()
            .mapToInt(site -> site.stream().mapToInt(seen -> seen.level.site()).max().orElseThrow())
            .min()
            .orElseThrow();
    Manifest last = rounds.manifests().getLast();
    expect(
        levelOf(last) == lowest,
        "the last round was at level %d, and the lowest site at %d",
        levelOf(last),
        lowest);
  }

  private static int levelOf(Manifest manifest) {
    return Objects.requireNonNullElse(manifest.level(), 0);
  }

  private void expect(boolean holds, String format, Object... values) {
    findings.expect(Promise.NEIGHBOURING_RELEASES, holds, format, values);
  }
}
