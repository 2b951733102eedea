package org.crosscut.protocol.control;

import java.util.Set;

/** The faults and orders that only a cluster with two hubs meets, beside the usual ones. */
final class HubFaults {
  private final Simulation world;
  private final Scheduler time;
  private long struckRound;

  HubFaults(Simulation world) {
    this.world = world;
    this.time = world.time;
  }

  void start() {
    time.every(time.between(2000, 15_000), () -> world.whileStormy(this::strike));
    time.every(20, () -> world.whileStormy(this::strikeACommit));
  }

  private void strike() {
    SimulatedHub hub = world.hubs.get(time.between(0, 1));
    switch (time.between(0, 5)) {
      case 0, 1, 2 -> hub.promote();
      case 3 -> world.hubs.forEach(this::partFromSomeBanks);
      case 4 -> world.cut(hub.site, time.between(5000, 30_000));
      default -> {
        // A hub that loses its disks also loses what it had yet to tell the banks of its epoch.
        world.cut(hub.site, time.between(0, 10_000));
        hub.wipe();
      }
    }
  }

  /**
   * The hub has just committed, and some banks or none will hear of it before the other takes over.
   */
  private void strikeACommit() {
    for (SimulatedHub hub : world.hubs) {
      long round = hub.state.attempt().round();
      if (hub.state.offered().isPresent() && round > struckRound) {
        struckRound = round;
        if (time.chance(0.5)) world.hubs.get(hub.identity.other().ordinal()).promote();
      } else if (hub.state.open().isPresent() && isAboutToCommit() && time.chance(0.05)) {
        time.after(time.between(0, 150), () -> partFromSomeBanks(hub));
      }
    }
  }

  private boolean isAboutToCommit() {
    return world.banks.stream().allMatch(bank -> bank.state.prepared() != null);
  }

  private void partFromSomeBanks(SimulatedHub hub) {
    for (SimulatedBank bank : world.banks) {
      Set<Integer> link = Set.of(bank.site, hub.site);
      if (time.chance(0.6) && world.broken.add(link)) {
        time.after(time.between(1000, 25_000), () -> world.broken.remove(link));
      }
    }
  }
}
