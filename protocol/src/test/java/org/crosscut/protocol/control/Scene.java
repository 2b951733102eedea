package org.crosscut.protocol.control;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;

/**
 * A calm consortium that has published round 1, with two applicants, for faults that are staged.
 */
final class Scene {
  final Simulation world;
  final Admins admins;
  final SimulatedHub hub;

  /** The same as the hub, if there is only one. */
  final SimulatedHub standby;

  Scene(int founders, int hubs) {
    world =
        LongStream.iterate(0, seed -> seed + 1)
            .mapToObj(seed -> new Simulation(seed, hubs > 1, Long.MAX_VALUE, 0, 2))
            .filter(each -> each.founders == founders)
            .findFirst()
            .orElseThrow();
    admins = world.admins;
    hub = world.hub;
    standby = world.hubs.getLast();
    world.banks.forEach(bank -> bank.history = List.of("saved"));
    world.runCalmly();
    publish(1);
  }

  SimulatedBank bank(int number) {
    return world.banks.get(number);
  }

  void pass(int seconds) {
    world.time.runFor(1000L * seconds);
  }

  void until(BooleanSupplier condition) {
    for (int millis = 0; !condition.getAsBoolean(); millis++) {
      assertTrue(millis < 60_000, "it never came about");
      world.time.runFor(1);
    }
  }

  void cut(int... sites) {
    for (int site : sites) world.cutSince[site] = world.time.now();
  }

  void heal(int... sites) {
    for (int site : sites) world.cutSince[site] = -1;
  }

  void part(int site, int... others) {
    for (int other : others) world.broken.add(Set.of(site, other));
  }

  /** These banks ask that the first should leave. */
  void expel(int leaver, int... movers) {
    for (int bank : movers) admins.move(bank, Admins.remove(leaver));
  }

  /** Runs the next round until bank 0 serves it, and bank 1 has heard of no commit. */
  void commitToTheFirstBankOnly() {
    long round = hub.state.nextRound();
    hub.request();
    until(() -> bank(0).state.prepared() != null && bank(1).state.prepared() != null);
    world.deafToTheHub.add(1);
    until(() -> bank(0).state.latestAttempt().round() == round);
  }

  void publish(long round) {
    world.publisher().request();
    pass(10);
    world.invariants.afterCalm(round);
  }

  void assertMembers(Integer... numbers) {
    assertEquals(List.of(numbers), world.members().numbers());
  }

  void assertImpasse(int site, String part) {
    String impasse = String.valueOf(world.site(site).health().agenda().impasse());
    assertTrue(impasse.contains(part), impasse);
  }
}
