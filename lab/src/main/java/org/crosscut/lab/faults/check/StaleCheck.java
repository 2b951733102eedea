package org.crosscut.lab.faults.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.crosscut.lab.faults.history.Call;
import org.crosscut.lab.faults.history.Fault;
import org.crosscut.lab.faults.history.History;

/**
 * Checks the stale mark and the refusal of rounds. A call counts against a deadline only if it was
 * sent after it, so a slow client can hide a breach but never make one up.
 */
record StaleCheck(History history, Rounds rounds, Findings findings) {
  private static final long MARK_MILLIS = 10_000;
  private static final long REFUSAL_MILLIS = 15_000;

  void run() {
    List<Call> reads = history.calls().stream().filter(Call::reads).toList();
    checkOvertaken(reads.stream().filter(read -> read.clustering() > 0).toList());
    for (Fault fault : history.faults()) {
      if (history.isOutage(fault)) {
        checkMarks(fault, reads);
        checkAsks(fault);
        rounds.all().forEach(round -> checkRefusal(fault, round));
      }
    }
  }

  /** A clustering is stale as soon as a later round is published, and soon after one is refused. */
  private void checkOvertaken(List<Call> reads) {
    Map<String, Long> markedMillis = new HashMap<>();
    for (Call read : reads) {
      if (read.stale()) {
        if (read.readsLatest()) {
          markedMillis.put(read.node(), read.sentMillis());
        }
        continue;
      }
      long marked = markedMillis.getOrDefault(read.node(), 0L);
      Optional<Rounds.Round> known =
          rounds.after(read.clustering()).stream()
              .filter(later ->
                  later.endedMillis() < read.sentMillis() - (later.published() ? 0 : MARK_MILLIS)
                      || (later.refused() && later.endedMillis() < marked))
              .findFirst();
      findings.expect(
          Promise.STALE_NEVER_PARTIAL,
          known.isEmpty(),
          "not marked stale %d ms after round %s ended: %s",
          known.map(round -> read.sentMillis() - round.endedMillis()).orElse(0L),
          known.map(Rounds.Round::id).orElse(0),
          read);
    }
  }

  private void checkMarks(Fault outage, List<Call> reads) {
    long from = outage.beganMillis() + MARK_MILLIS;
    for (Call read : reads) {
      if (read.sentMillis() < from || read.answeredMillis() >= outage.undoneMillis()) {
        continue;
      }
      if (read.clustering() > 0) {
        findings.expect(
            Promise.STALE_NEVER_PARTIAL,
            read.stale(),
            "not marked stale %d ms into %s: %s",
            read.sentMillis() - outage.beganMillis(),
            outage,
            read);
      }
    }
  }

  /** A request for a round must get its answer too, from a hub that was left alone. */
  private void checkAsks(Fault outage) {
    long silentSinceMillis = Long.MAX_VALUE;
    for (Call ask : history.calls(Call.Kind.ASK_ROUND).toList()) {
      if (ask.sentMillis() < outage.beganMillis() || ask.sentMillis() >= outage.undoneMillis()) {
        continue;
      }
      boolean excused =
          history.faultsNear(ask.sentMillis(), ask.answeredMillis()).stream()
              .anyMatch(fault -> fault.site().equals(ask.site()) && fault.kind().hindersVoters());
      silentSinceMillis =
          excused || ask.status() != Call.NO_REPLY
              ? Long.MAX_VALUE
              : Math.min(silentSinceMillis, ask.sentMillis());
      findings.expect(
          Promise.STALE_NEVER_PARTIAL,
          ask.sentMillis() - silentSinceMillis <= REFUSAL_MILLIS,
          "no request for a round was answered for 15 s of %s: %s",
          outage,
          ask);
    }
  }

  private void checkRefusal(Fault outage, Rounds.Round round) {
    long deadline = Math.max(outage.beganMillis(), round.begunMillis()) + REFUSAL_MILLIS;
    if (deadline >= outage.undoneMillis() || round.endedMillis() < outage.beganMillis()) {
      return;
    }
    Optional<Rounds.Sighting> overdue =
        round.sightings().stream()
            .filter(seen ->
                seen.running()
                    && seen.call().sentMillis() > deadline
                    && seen.call().answeredMillis() < outage.undoneMillis())
            .findFirst();
    findings.expect(
        Promise.STALE_NEVER_PARTIAL,
        overdue.isEmpty(),
        "round %d was not refused within 15 s of %s: %s",
        round.id(),
        outage,
        overdue.map(Rounds.Sighting::call).orElse(null));
    findings.expect(
        Promise.STALE_NEVER_PARTIAL,
        !(round.published()
            && round.askedMillis() > outage.beganMillis()
            && round.endedMillis() < outage.undoneMillis()),
        "round %d was published during %s",
        round.id(),
        outage);
  }
}
