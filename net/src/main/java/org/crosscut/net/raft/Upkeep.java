package org.crosscut.net.raft;

import java.io.IOException;
import java.util.Map;
import java.util.Optional;

/**
 * The chores of a {@link Replica} that runs: it heeds an operator's order, copies a checkpoint that
 * it needs, and compacts its log.
 *
 * @param reload ends the replica, and has the disk read again
 * @param askAgain does the same, and has the voter admitted anew
 */
record Upkeep(
    Replica replica,
    Storage storage,
    Chores chores,
    Surveyor surveyor,
    Runnable reload,
    Runnable askAgain) {
  void begin() {
    chores.run(this::checkAndLook, this::serve);
  }

  private Storage.Look checkAndLook() throws IOException {
    storage.check();
    return storage.look();
  }

  private void serve(Storage.Look look) {
    if (hasEnded()) return;
    Optional<String> source = replica.takeCheckpointSource();
    if (look.overruled() && (replica.leader().isEmpty() || replica.isAlone())) {
      askAgain.run();
    } else if (look.overruled()) {
      // An order is void at a voter that has a leader, unless it is its site's only one.
      chores.run(storage::clearOverrule, () -> {});
    } else if (source.isPresent()) {
      long appliedIndex = replica.appliedIndex();
      chores.run(
          () -> storage.copyCheckpoint(source.get(), appliedIndex),
          copied -> {
            if (copied) reload.run();
            else compact();
          });
    } else if (replica.leader().isEmpty()
        && !storage.hung()
        && replica.floor().reaches(replica.entries().last())) {
      // Until it has an entry past its floor, what it was admitted on may turn out to be gone.
      surveyor.survey(
          replica.report(), replica.committedVoters(), false, chores.await(this::onSurveyed));
    } else {
      compact();
    }
  }

  private void onSurveyed(Survey survey) {
    if (!hasEnded() && replica.leader().isEmpty() && survey.showsADeadEnd()) askAgain.run();
    else compact();
  }

  private void compact() {
    if (!hasEnded()) chores.run(storage::checkpointIfDue, this::tidy);
  }

  private void tidy() {
    if (hasEnded()) return;
    long neededIndex = replica.leadership().map(Leadership::neededIndex).orElse(Long.MAX_VALUE);
    Map<String, Long> matches = replica.leadership().map(Leadership::matchIndexes).orElse(Map.of());
    chores.run(
        () -> storage.tidy(neededIndex, matches),
        index -> {
          if (!hasEnded()) replica.entries().purge(Math.min(index, replica.appliedIndex()));
        });
  }

  private boolean hasEnded() {
    return replica.run().hasEnded();
  }
}
