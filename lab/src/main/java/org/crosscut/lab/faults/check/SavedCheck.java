package org.crosscut.lab.faults.check;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.crosscut.lab.faults.history.Call;
import org.crosscut.lab.faults.history.History;
import org.crosscut.lab.faults.history.Workload;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Holds acknowledgments against each other, and against the cuts. */
record SavedCheck(
    History history, Workload workload, Receipts receipts, Rounds rounds, Findings findings) {
  void run() {
    receipts.all().forEach(this::checkCounts);
    history.calls(Call.Kind.TRANSFERS).filter(call -> !call.undecided()).forEach(this::checkReply);
    history
        .calls(Call.Kind.KEY_REUSED)
        .filter(call -> !call.undecided())
        .forEach(call ->
            findings.expect(
                Promise.SAME_KEY_SAME_REPLY,
                call.status() == 409,
                "another body was not refused: %s",
                call));
    history.calls(Call.Kind.BAD_BATCH).filter(call -> !call.undecided()).forEach(this::checkBad);
    for (String bank : history.plan().banks()) {
      checkOrder(bank);
      for (Rounds.Round round : rounds.all()) {
        if (round.manifest() != null) {
          checkCut(round, bank, round.manifest().cutOf(bank).position());
          checkWindow(round, bank, round.manifest().cutOf(bank).windowStart());
        }
      }
    }
  }

  private void checkCounts(Receipts.Receipt receipt) {
    int[] mirrors = {0};
    workload.mirrored(receipt.batch(), (_, _, _) -> mirrors[0]++);
    JsonNode reply = history.json(receipt.acknowledgment());
    findings.expect(
        Promise.SAVED,
        reply.path("owned").asInt() == history.plan().batchRows()
            && reply.path("mirrored").asInt() == mirrors[0],
        "a batch with %d mirrors was miscounted: %s",
        mirrors[0],
        receipt.acknowledgment());
  }

  private void checkReply(Call call) {
    if (findings.expect(
        Promise.SAME_KEY_SAME_REPLY, call.succeeded(), "a good batch was refused: %s", call)) {
      Call first = receipts.of(call.subject()).acknowledgment();
      findings.expect(
          Promise.SAME_KEY_SAME_REPLY,
          call.reply().equals(first.reply()),
          "%s, but earlier %s",
          call,
          first);
      if (call.replayed() != null && !call.equals(first)) {
        findings.expect(
            Promise.SAME_KEY_SAME_REPLY, call.replayed(), "not marked as being a repeat: %s", call);
      }
    }
  }

  /** That none of its good rows was saved shows in the cuts. */
  private void checkBad(Call call) {
    findings.expect(
        Promise.SAVED,
        call.status() == 400
            && history.text(call).contains("line %d:".formatted(history.plan().batchRows() + 2)),
        "a bad row was not refused with its line: %s",
        call);
  }

  /** A log that lost its tail gives out positions that it has given before. */
  private void checkOrder(String bank) {
    long latestSent = 0;
    List<Receipts.Receipt> log = receipts.at(bank);
    int passed = 0;
    for (Receipts.Receipt receipt : log) {
      while (passed < log.size() && log.get(passed).position() <= receipt.position()) {
        latestSent = Math.max(latestSent, log.get(passed++).firstSentMillis());
      }
      findings.expect(
          Promise.SAVED,
          latestSent <= receipt.acknowledgment().answeredMillis(),
          "a batch sent later got no later position than %s",
          receipt.acknowledgment());
    }
  }

  /**
   * No run lasts as long as a window, so no round may leave anything out, whatever the clocks say.
   */
  private void checkWindow(Rounds.Round round, String bank, @Nullable Long start) {
    findings.expect(
        Promise.SAVED,
        start == null
            || receipts.at(bank).stream().noneMatch(receipt -> receipt.position() < start),
        "round %d left out all that %s saved before %d",
        round.id(),
        bank,
        start);
  }

  private void checkCut(Rounds.Round round, String bank, long cut) {
    // The hub computes nothing before every bank has logged its cut, and no retry may move one.
    long fixedMillis =
        round.sightings().stream()
            .filter(seen ->
                !Set.of("", "cutting", "starting again").contains(seen.stage()) || !seen.running())
            .mapToLong(seen -> seen.call().answeredMillis())
            .min()
            .orElseThrow();
    List<Receipts.Receipt> log = receipts.at(bank);
    Optional<Receipts.Receipt> missed =
        log.stream()
            .filter(r ->
                r.position() > cut && r.acknowledgment().answeredMillis() < round.askedMillis())
            .findFirst();
    Optional<Receipts.Receipt> late =
        log.stream()
            .filter(r -> r.position() <= cut && r.firstSentMillis() > fixedMillis)
            .findFirst();
    findings.expect(
        Promise.SAVED,
        missed.isEmpty(),
        "round %d cut %s at %d, before %s",
        round.id(),
        bank,
        cut,
        missed);
    findings.expect(
        Promise.ROUNDS_SURVIVE,
        late.isEmpty(),
        "round %d moved the cut of %s to %d, past %s",
        round.id(),
        bank,
        cut,
        late);
  }
}
