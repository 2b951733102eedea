package org.crosscut.net.raft;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An operator who adds and removes voters in a {@link Simulation}, one after another, as the
 * commands do. Removed voters are left running, and machines often keep their old settings.
 */
final class Reseating {
  private static final int MOST_VOTERS = 5;
  private static final int MOST_MACHINES = 10;

  private final Simulation world;
  private @Nullable VoterChange wanted;
  private boolean eager;

  Reseating(Simulation world) {
    this.world = world;
    step();
  }

  /** Says whether further changes are begun. */
  void setEager(boolean on) {
    eager = on;
  }

  boolean isIdle() {
    return wanted == null;
  }

  private void step() {
    if (wanted == null && eager && world.random.nextInt(8) == 0) wanted = draw();
    for (SimulatedVoter voter : world.voters) {
      if (wanted == null || voter.replica().flatMap(Replica::leadership).isEmpty()) continue;
      voter
          .process()
          .orElseThrow()
          .after(Duration.ZERO, () -> voter.replica().ifPresent(this::pursueAt));
    }
    world.after(world.upTo(Duration.ofMillis(400)), this::step);
  }

  private @Nullable VoterChange draw() {
    List<String> voters = world.settings.voters();
    boolean mayAdd = voters.size() < MOST_VOTERS && world.voters.size() < MOST_MACHINES;
    if (mayAdd && world.random.nextInt(1, MOST_VOTERS) >= voters.size()) {
      return new VoterChange(VoterChange.Kind.ENROL, world.addMachine().name());
    }
    if (voters.size() == 1 || (!mayAdd && voters.size() <= 3)) return null;
    return new VoterChange(
        VoterChange.Kind.REMOVE, voters.get(world.random.nextInt(voters.size())));
  }

  private void pursueAt(Replica replica) {
    VoterChange change = wanted;
    Leadership leader = replica.leadership().orElse(null);
    if (change == null || leader == null) return;
    boolean counted = replica.voters().counted().contains(change.name());
    if (leader.pursue(change).isEmpty()) {
      finish(change, replica.voters());
    } else if (!counted && replica.voters().counted().contains(change.name())) {
      world.promises.onPromoted(
          world.voter(change.name()), replica.entries().history().seatings().getFirst().index());
    }
  }

  private void finish(VoterChange change, VoterSet set) {
    world.note("%s %s is done: %s".formatted(change.kind(), change.name(), set.voters()));
    world.count("changes: " + change.kind());
    world.settings = set;
    for (SimulatedVoter voter : world.voters) {
      if (world.random.nextInt(3) == 0) voter.config = world.configOf(voter.name());
    }
    VoterChange.Kind next =
        world.random.nextInt(8) == 0 ? VoterChange.Kind.REMOVE : VoterChange.Kind.PROMOTE;
    wanted = change.kind() == VoterChange.Kind.ENROL ? new VoterChange(next, change.name()) : null;
  }
}
