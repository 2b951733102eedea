package org.crosscut.protocol.control;

import java.util.Set;

/** The faults and orders that replace a hub, beside the usual ones. */
final class HubFaults {
  private final Simulation world;
  private final Scheduler time;
  private long struckRound;

  HubFaults(Simulation world) {
    this.world = world;
    this.time = world.time;
  }

  void start() {
    if (world.hubs.size() == 1) {
      time.every(time.between(9000, 25_000), () -> world.whileStormy(this::loseTheOnlyHub));
      time.every(
          20,
          () -> {
            if (isAboutToCommit() && time.chance(0.05)) world.whileStormy(this::loseTheOnlyHub);
          });
      return;
    }
    time.every(time.between(2000, 15_000), () -> world.whileStormy(this::strike));
    time.every(20, () -> world.whileStormy(this::strikeACommit));
  }

  /** It goes on for a while, unheard, and comes back on empty disks or as it was before that. */
  private void loseTheOnlyHub() {
    if (world.cutSince[world.hub.site] >= 0) return;
    HubState backup = world.hub.state;
    int millis = time.between(3000, 25_000);
    world.cut(world.hub.site, millis + 3000);
    time.after(
        millis,
        millis < Timing.OUTAGE_MILLIS || time.chance(0.3)
            ? world.hub::wipe
            : () -> world.hub.restoreLate(backup));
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
