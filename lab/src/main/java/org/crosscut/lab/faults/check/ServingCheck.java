package org.crosscut.lab.faults.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.crosscut.lab.faults.history.Call;
import org.crosscut.lab.faults.history.Fault;
import org.crosscut.lab.faults.history.History;

/**
 * Checks that reads are answered, and from the right clustering. Without this, a cluster could keep
 * every other promise about reads by refusing them, or by marking all of them stale.
 */
record ServingCheck(History history, Rounds rounds, Findings findings) {
  /** A client gives up on one read much sooner, which a busy machine can cause. */
  private static final long SILENCE_MILLIS = 10_000;

  void run() {
    List<Rounds.Round> published = rounds.all().stream().filter(Rounds.Round::published).toList();
    if (published.isEmpty()) {
      return;
    }
    List<Call> reads =
        history.calls().stream()
            .filter(call -> call.reads() && call.sentMillis() > published.getFirst().endedMillis())
            .toList();
    checkNumbered(reads);
    Map<String, Set<String>> nodesBySite =
        reads.stream()
            .collect(
                Collectors.groupingBy(
                    Call::site, Collectors.mapping(Call::node, Collectors.toSet())));
    reads.stream()
        .filter(Call::readsLatest)
        .collect(Collectors.groupingBy(Call::node, TreeMap::new, Collectors.toList()))
        .forEach((node, own) -> {
          checkCurrentAtEnd(node, own, published.getLast().id());
          // A history from real hosts may not yet say what was struck.
          if (!history.faults().isEmpty()) {
            checkServed(own, nodesBySite.getOrDefault(own.getFirst().site(), Set.of()));
            checkAnswered(own);
            checkNeverGoesBack(own);
          }
        });
  }

  /** While any voter of a site was left alone, the others serve or pass the read on to it. */
  private void checkServed(List<Call> reads, Set<String> voters) {
    for (Call read : reads) {
      if (read.status() != Call.NO_REPLY
          && !cannotAudit(read)
          && !hubHasNone(read)
          && !isShuttingDown(read)
          && !voters.stream()
              .allMatch(voter -> isStruck(voter, read.sentMillis(), read.answeredMillis()))) {
        findings.expect(
            Promise.STALE_NEVER_PARTIAL,
            read.clustering() > 0 && !read.undecided(),
            "no clustering was served: %s",
            read);
      }
    }
  }

  /** A node that was told to stop may turn a last read away, as it may leave it unanswered. */
  private boolean isShuttingDown(Call read) {
    return read.status() == 503
        && history.faults().stream()
            .filter(fault -> fault.kind() == Fault.Kind.RESTART && fault.hinders(read.node()))
            .anyMatch(fault ->
                fault.beganMillis() <= read.answeredMillis()
                    && read.sentMillis() <= fault.undoneMillis());
  }

  private void checkAnswered(List<Call> reads) {
    long silentSinceMillis = Long.MAX_VALUE;
    for (Call read : reads) {
      if (read.status() != Call.NO_REPLY
          || read.stalled()
          || isStruck(read.node(), read.sentMillis(), read.answeredMillis())) {
        silentSinceMillis = Long.MAX_VALUE;
        continue;
      }
      silentSinceMillis = Math.min(silentSinceMillis, read.sentMillis());
      findings.expect(
          Promise.STALE_NEVER_PARTIAL,
          read.answeredMillis() - silentSinceMillis < SILENCE_MILLIS,
          "a node that was left alone has answered no read for %d ms: %s",
          read.answeredMillis() - silentSinceMillis,
          read);
    }
  }

  /** A node that was struck may relay, and two peers need not be equally far. */
  private void checkNeverGoesBack(List<Call> reads) {
    List<Call> served = reads.stream().filter(read -> read.clustering() > 0).toList();
    for (int i = 1; i < served.size(); i++) {
      Call before = served.get(i - 1);
      Call read = served.get(i);
      if (!isStruck(read.node(), before.sentMillis(), read.answeredMillis())) {
        findings.expect(
            Promise.STALE_NEVER_PARTIAL,
            read.clustering() >= before.clustering(),
            "went back from clustering %d: %s",
            before.clustering(),
            read);
      }
    }
  }

  private void checkCurrentAtEnd(String node, List<Call> reads, long last) {
    if (history.faults().stream()
        .anyMatch(fault -> fault.kind() == Fault.Kind.REMOVE_VOTER && fault.hinders(node))) {
      return;
    }
    findings.expect(
        Promise.RECOVERY,
        reads.stream().anyMatch(read -> read.clustering() == last && !read.stale()),
        "%s never served the last clustering, %d, without the stale mark",
        node,
        last);
  }

  /** A client asks no other node after a 404, so none may deny what its site has served. */
  private void checkNumbered(List<Call> reads) {
    Map<String, Long> firstServedMillis = new HashMap<>();
    for (Call read : reads) {
      firstServedMillis.putIfAbsent(read.site() + "/" + read.clustering(), read.answeredMillis());
      if (read.readsLatest() || read.undecided()) {
        continue;
      }
      long servedMillis =
          firstServedMillis.getOrDefault(read.site() + "/" + read.subject(), Long.MAX_VALUE);
      findings.expect(
          Promise.STALE_NEVER_PARTIAL,
          read.succeeded()
              ? read.clustering() == read.subject()
              : read.sentMillis() <= servedMillis || lostAtHub(read, servedMillis),
          "a published clustering was denied, or another was served in its place: %s",
          read);
    }
  }

  /** A voter that cannot write its audit log gives out no account data. */
  private boolean cannotAudit(Call read) {
    return Set.of(Call.Kind.READ_LABELS, Call.Kind.READ_MEMBERS, Call.Kind.READ_ACCOUNT)
            .contains(read.kind())
        && history.faults().stream()
            .filter(fault -> fault.kind().hitsRunningDisk() && fault.hinders(read.node()))
            .anyMatch(fault -> fault.overlaps(read.sentMillis(), read.answeredMillis()));
  }

  /** A new hub has no clustering until it has published one. */
  private boolean hubHasNone(Call read) {
    return read.status() == 404
        && (isBeingRebuilt(read)
            || lostAtHub(
                read,
                rounds.all().stream()
                    .filter(round -> round.published() && round.endedMillis() < read.sentMillis())
                    .mapToLong(Rounds.Round::askedMillis)
                    .max()
                    .orElse(0)));
  }

  /** The other hub may have published since it was lost. */
  private boolean isBeingRebuilt(Call read) {
    return history.had(Fault.Kind.LOST_HUB, read.site(), read.sentMillis(), read.answeredMillis());
  }

  private boolean lostAtHub(Call read, long sinceMillis) {
    return history.faults().stream()
        .filter(fault -> fault.kind() == Fault.Kind.LOST_HUB && fault.site().equals(read.site()))
        .anyMatch(fault ->
            sinceMillis <= fault.beganMillis() && fault.beganMillis() <= read.answeredMillis());
  }

  private boolean isStruck(String node, long fromMillis, long untilMillis) {
    return history.faults().stream()
        .anyMatch(fault -> fault.hinders(node) && fault.overlaps(fromMillis, untilMillis));
  }
}
