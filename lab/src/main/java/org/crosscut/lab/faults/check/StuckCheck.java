package org.crosscut.lab.faults.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import org.crosscut.lab.faults.history.Call;
import org.crosscut.lab.faults.history.Fault;
import org.crosscut.lab.faults.history.History;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.http.NodeStatus;

/**
 * Checks that rounds end, that ingest goes on wherever a site has a quorum, and that a status says
 * so where they cannot. As in {@link StaleCheck}, only calls sent after a deadline count against
 * it.
 */
record StuckCheck(History history, Rounds rounds, Findings findings) {
  /** For a bad leader to give way, and for a status to show a trouble. */
  private static final long NOTICE_MILLIS = 10_000;

  /** A round has hung if it outlasts both of these with no fault beginning or ending. */
  private static final long HANG_MILLIS = 60_000;

  private static final int HANG_TIMES_USUAL = 10;

  /** With no new stage for this long, and for half as many usual rounds, some status must fail. */
  private static final long STALL_MILLIS = 45_000;

  void run() {
    for (Rounds.Round round : rounds.all()) {
      long slowMillis = HANG_TIMES_USUAL * usualMillis(round);
      checkEnds(round, Math.max(HANG_MILLIS, slowMillis));
      checkMoves(round, Math.max(STALL_MILLIS, slowMillis / 2));
    }
    history.calls(Call.Kind.RECALL_ROUND).filter(Call::succeeded).forEach(this::checkEndsOnce);
    if (history.faults().isEmpty()) {
      return;
    }
    rounds.all().stream().filter(Rounds.Round::refused).forEach(this::checkCause);
    history.plan().banks().forEach(this::checkIngest);
    for (Fault fault : history.faults()) {
      history
          .calls(Call.Kind.STATUS)
          .filter(call ->
              call.sentMillis() >= fault.beganMillis() + NOTICE_MILLIS
                  && call.answeredMillis() < fault.undoneMillis())
          .forEach(
              call -> history.status(call).ifPresent(status -> checkStatus(fault, call, status)));
    }
  }

  /** The other rounds' lower median, so that neither a hang nor a cold start raises the limit. */
  private long usualMillis(Rounds.Round judged) {
    double[] seconds =
        rounds.manifests().stream()
            .filter(each -> each.id() != judged.id())
            .mapToDouble(each -> each.seconds().total())
            .sorted()
            .toArray();
    return seconds.length == 0 ? 0 : (long) (1000 * seconds[(seconds.length - 1) / 2]);
  }

  private void checkEnds(Rounds.Round round, long limitMillis) {
    Optional<Call> overdue =
        round.sightings().stream()
            .filter(Rounds.Sighting::running)
            .map(Rounds.Sighting::call)
            .filter(poll ->
                poll.sentMillis() - Math.max(round.begunMillis(), lastChange(poll.sentMillis()))
                    > limitMillis)
            .findFirst();
    findings.expect(
        Promise.NEVER_STUCK,
        overdue.isEmpty() && !round.last().running(),
        "round %d hung: it never ended, or ran for %d s with no new fault: %s",
        round.id(),
        limitMillis / 1000,
        overdue.orElse(round.last().call()));
  }

  private void checkMoves(Rounds.Round round, long limitMillis) {
    long runningMillis =
        round.sightings().stream()
            .filter(Rounds.Sighting::running)
            .mapToLong(poll -> poll.call().sentMillis())
            .max()
            .orElse(0);
    List<Call> calls =
        history
            .calls(Call.Kind.STATUS)
            .filter(call ->
                call.sentMillis() >= round.begunMillis() && call.answeredMillis() <= runningMillis)
            .toList();
    Map<String, String> stages = new HashMap<>();
    long sinceMillis = round.begunMillis();
    for (Call call : calls) {
      Optional<String> stage =
          history
              .status(call)
              .filter(status -> status.healthy() && status.down().isEmpty())
              .map(NodeStatus::stage);
      if (stage.isEmpty() || !stage.get().equals(stages.getOrDefault(call.node(), stage.get()))) {
        sinceMillis = call.answeredMillis();
      }
      stage.ifPresent(name -> stages.put(call.node(), name));
      if (call.sentMillis() - Math.max(sinceMillis, lastChange(call.sentMillis())) > limitMillis) {
        findings.expect(
            Promise.NEVER_STUCK,
            false,
            "nothing moved in round %d for %d s while every status passed: %s",
            round.id(),
            limitMillis / 1000,
            stages);
        return;
      }
    }
  }

  /** A voter that lags may still call the round running, but none may know another end. */
  private void checkEndsOnce(Call recall) {
    Rounds.Round round = rounds.find(recall.subject()).orElseThrow();
    findings.expect(
        Promise.NEVER_STUCK,
        List.of("running", round.last().state())
                .contains(history.json(recall).path("state").asString())
            || history.had(
                Fault.Kind.LOST_HUB, NodeConfig.HUB, round.askedMillis(), recall.answeredMillis()),
        "round %d had been %s: %s",
        round.id(),
        round.last().state(),
        recall);
  }

  private long lastChange(long beforeMillis) {
    return history.faults().stream()
        .flatMapToLong(fault -> LongStream.of(fault.beganMillis(), fault.undoneMillis()))
        .filter(millis -> millis <= beforeMillis)
        .max()
        .orElse(0);
  }

  /** A refusal that blames banks must name one that was out, unless the hub was. */
  private void checkCause(Rounds.Round round) {
    String reason = round.last().reason();
    Set<String> named = Set.copyOf(List.of(reason.split("[ ,;:]+")));
    if (history.plan().banks().stream().anyMatch(named::contains)) {
      findings.expect(
          Promise.NEVER_STUCK,
          history.faultsNear(round.askedMillis(), round.endedMillis()).stream()
              .filter(fault -> fault.kind().stopsRounds())
              .anyMatch(fault -> named.contains(fault.site()) || history.isHub(fault.site())),
          "round %d was refused for a false cause: %s",
          round.id(),
          reason);
    }
  }

  /** From a batch that fails, a bank has 10 s until it saves any, unless it has no quorum. */
  private void checkIngest(String bank) {
    List<Fault> faults =
        history.faults().stream().filter(fault -> fault.site().equals(bank)).toList();
    long failingSinceMillis = Long.MAX_VALUE;
    long savedMillis = 0;
    boolean reported = false;
    for (Call call : history.calls(Call.Kind.TRANSFERS).toList()) {
      if (!call.site().equals(bank) || call.stalled()) {
        continue;
      }
      if (call.succeeded()) {
        if (failingSinceMillis != Long.MAX_VALUE && !reported) {
          findings.expect(Promise.NEVER_STUCK, true, "ingest went on");
        }
        failingSinceMillis = Long.MAX_VALUE;
        savedMillis = call.answeredMillis();
        reported = false;
        continue;
      }
      List<Fault> now =
          faults.stream()
              .filter(fault -> fault.overlaps(call.sentMillis(), call.answeredMillis()))
              .toList();
      if (now.stream().anyMatch(fault -> fault.kind().takesQuorum())) {
        failingSinceMillis = Long.MAX_VALUE;
      } else if (now.stream().noneMatch(fault -> fault.hinders(call.node()))) {
        failingSinceMillis = Math.min(failingSinceMillis, Math.max(savedMillis, call.sentMillis()));
        if (!reported && call.sentMillis() - failingSinceMillis > NOTICE_MILLIS) {
          reported = true;
          findings.expect(
              Promise.NEVER_STUCK,
              false,
              "a quorum saved nothing for 10 s, with %s: %s",
              now,
              call);
        }
      }
    }
  }

  private void checkStatus(Fault fault, Call call, NodeStatus status) {
    boolean badDisk = fault.kind().hitsRunningDisk();
    if (badDisk && fault.nodes().contains(call.node())) {
      findings.expect(
          Promise.NEVER_STUCK,
          !status.troubles().isEmpty(),
          "no trouble is shown 10 s into %s: %s",
          fault,
          status);
    } else if (badDisk && call.site().equals(fault.site())) {
      findings.expect(
          Promise.NEVER_STUCK,
          status.leader() == null || !fault.nodes().contains(status.leader()),
          "a leader has not given way 10 s into %s: %s",
          fault,
          status);
    } else if (fault.kind().silencesSite()
        && (call.site().equals(fault.site())
            || (history.isHub(call.site()) && history.isOutage(fault)))) {
      findings.expect(
          Promise.NEVER_STUCK, !status.healthy(), "called healthy 10 s into %s: %s", fault, status);
    }
  }
}
