package org.crosscut.net.raft;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Whose reports a {@link Survey} must go by. The asker's disk and settings may both be out of date.
 * But each change is stored by a majority of the set before it, so whoever hears enough of an old
 * set hears of the next.
 *
 * @param current the set of the best log that could be elected
 * @param committed the latest that anyone knows to be committed
 * @param unheard those that do not count and have not answered, but may think that they count
 * @param givenUp whether a learner has the committed set from a log that was overruled since
 */
record Electorate(VoterSet current, VoterSet committed, List<String> unheard, boolean givenUp) {
  /** {@code known} is the latest set in anyone's settings, or under which anyone runs. */
  static Electorate of(VoterSet known, Map<String, Report> reports, Set<String> callers) {
    Map<String, History> logs = new TreeMap<>();
    reports.forEach((name, report) -> {
      if (!isOutnumbered(report, reports.values())) logs.put(name, report.history());
    });
    VoterSet committed = known;
    for (History log : logs.values()) committed = log.committedVoters(committed);
    VoterSet current = committed;
    Position best = Position.NONE;
    for (Map.Entry<String, History> log : logs.entrySet()) {
      VoterSet own = log.getValue().voters(committed);
      if (own.counted().contains(log.getKey()) && !best.reaches(log.getValue().last())) {
        best = log.getValue().last();
        current = own;
      }
    }
    // An only voter gives no vote. But whoever calls it may know that it is not the only one.
    List<String> unheard =
        (current.counted().size() == 1 ? callers.stream() : bystanders(current, committed))
            .filter(name ->
                reports.getOrDefault(name, Report.LOADING).standing() == Report.Standing.LOADING)
            .toList();
    return new Electorate(current, committed, unheard, isGivenUp(committed, reports));
  }

  private static boolean isGivenUp(VoterSet set, Map<String, Report> reports) {
    return set.learners().stream()
        .flatMap(name -> Stream.ofNullable(reports.get(name)))
        .filter(learner -> learner.history().votersNumber() >= set.number())
        .anyMatch(
            learner -> reports.values().stream().anyMatch(each -> each.wasOverruledSince(learner)));
  }

  /** All that are worth asking. */
  List<String> names() {
    return Stream.concat(current.counted().stream(), bystanders(current, committed)).toList();
  }

  /** Why that one has no place, if it has none. */
  Optional<String> exclusionOf(String name) {
    if (current.all().contains(name)) return Optional.empty();
    return Optional.of(
        current.removed().contains(name)
            ? name + " was removed from its site's voters"
            : "waiting for 'add-voter' to add it to " + String.join(", ", current.voters()));
  }

  /**
   * Whether one of these logs has the committed set. If none has, they have all gone back in time,
   * which counts only if no operator has accepted it.
   */
  boolean isLoggedIn(Collection<Report> reports) {
    return givenUp
        || reports.stream().anyMatch(each -> each.history().votersNumber() >= committed.number());
  }

  private static Stream<String> bystanders(VoterSet current, VoterSet committed) {
    return Stream.concat(
        current.learners().stream(),
        current.removed().stream().filter(name -> !committed.removed().contains(name)));
  }

  /** A disk of another lineage than most says nothing of this site's voters. */
  private static boolean isOutnumbered(Report disk, Collection<Report> all) {
    int balance = 0;
    for (Report other : all) {
      if (!other.last().equals(Position.NONE))
        balance += precedes(disk, other) || precedes(other, disk) ? 1 : -1;
    }
    return balance < 0;
  }

  private static boolean precedes(Report one, Report other) {
    Lineage lineage = other.lineage();
    return lineage == null || one.belongsTo(lineage);
  }
}
