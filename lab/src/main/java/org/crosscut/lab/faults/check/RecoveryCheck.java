package org.crosscut.lab.faults.check;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.crosscut.lab.faults.history.Call;
import org.crosscut.lab.faults.history.Fault;
import org.crosscut.lab.faults.history.History;
import org.crosscut.site.NodeConfig;

/** Checks that faults cost only time: sites come back, and rounds go on. */
record RecoveryCheck(History history, Receipts receipts, Rounds rounds, Findings findings) {
  private static final long EXPORT_MILLIS = 60_000;

  /** What the hub says until all banks have logged a change of the members. */
  private static final String UNSETTLED = "the hub has yet to catch up with the banks";

  void run() {
    for (Fault fault : history.faults()) {
      findings.expect(
          Promise.RECOVERY, fault.problem() == null, "after %s, %s", fault, fault.problem());
    }
    Optional<Call> crash =
        history.calls().stream()
            .filter(call -> call.status() >= 500 && !call.undecided())
            .findFirst();
    findings.expect(Promise.RECOVERY, crash.isEmpty(), "a node failed: %s", crash.orElse(null));
    List<Integer> unknown = receipts.unknown();
    findings.expect(
        Promise.RECOVERY,
        unknown.isEmpty(),
        "no snapshot is certain, as these batches were never acknowledged: %s",
        unknown);
    long lastAcknowledged =
        receipts.all().stream()
            .mapToLong(receipt -> receipt.acknowledgment().answeredMillis())
            .max()
            .orElse(0);
    findings.expect(
        Promise.RECOVERY,
        rounds.all().stream()
            .anyMatch(round -> round.manifest() != null && round.askedMillis() >= lastAcknowledged),
        "no round was published after the last batch");
    for (Rounds.Round round : rounds.all()) {
      if (round.published()) {
        findings.expect(
            Promise.RECOVERY,
            round.manifest() != null || lostWithHub(round),
            "clustering %d could not be exported",
            round.id());
      }
      if (!history.faults().isEmpty()) {
        findings.expect(
            Promise.ROUNDS_SURVIVE,
            !round.refused() || mayRefuse(round),
            "round %d was refused (%s), with only %s",
            round.id(),
            round.last().reason(),
            during(round));
      }
    }
    if (!history.faults().isEmpty()) {
      history
          .calls(Call.Kind.ASK_ROUND)
          .filter(ask -> ask.status() == 503)
          .forEach(this::checkTurnedAway);
    }
  }

  /** A false alarm about one site must not hide behind a fault at another. */
  private void checkTurnedAway(Call ask) {
    String detail = history.json(ask).path("detail").asString("");
    Set<String> blamed = new HashSet<>(List.of(detail.split(",? ")));
    blamed.addAll(List.of(NodeConfig.HUB, NodeConfig.STANDBY));
    findings.expect(
        Promise.ROUNDS_SURVIVE,
        history.faultsNear(ask.sentMillis(), ask.answeredMillis()).stream()
            .anyMatch(fault ->
                switch (fault.kind()) {
                  case ADMISSION ->
                      detail.startsWith(UNSETTLED) || detail.equals("cannot reach " + fault.site());
                  case DEPARTURE -> detail.startsWith(UNSETTLED);
                  case Fault.Kind kind ->
                      blamed.contains(fault.site())
                          && (kind.hindersVoters()
                              || kind.hitsLink()
                              || kind == Fault.Kind.PROMOTION);
                }),
        "a round was turned away with no fault at the hub or a site that it names: %s",
        ask);
  }

  /** Only an outage or a cancel may cost a round. */
  private boolean mayRefuse(Rounds.Round round) {
    List<Fault> faults = during(round);
    if (round.forgotten()) {
      return faults.stream().anyMatch(fault -> fault.kind() == Fault.Kind.LOST_HUB);
    }
    if (round.last().reason().startsWith("the hub was replaced")) {
      return faults.stream().anyMatch(fault -> fault.kind() == Fault.Kind.PROMOTION);
    }
    if (round.last().reason().startsWith("cancelled")) {
      return faults.stream().anyMatch(fault -> fault.kind() == Fault.Kind.CANCEL);
    }
    return faults.stream().anyMatch(fault -> fault.kind().stopsRounds());
  }

  private List<Fault> during(Rounds.Round round) {
    return history.faultsNear(round.askedMillis(), round.endedMillis());
  }

  /** An export may wait behind others, or for a site that is down. */
  private boolean lostWithHub(Rounds.Round round) {
    long endedMillis = round.endedMillis();
    return history.hadAtHub(Fault.Kind.LOST_HUB, endedMillis, endedMillis + EXPORT_MILLIS);
  }
}
