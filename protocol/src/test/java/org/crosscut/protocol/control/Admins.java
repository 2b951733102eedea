package org.crosscut.protocol.control;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.crosscut.protocol.members.Contact;
import org.crosscut.protocol.members.Membership;
import org.crosscut.protocol.members.Motion;
import org.jspecify.annotations.Nullable;

/**
 * The banks' admins, who ask for changes of the members at random and sometimes think again. It
 * also holds every log to the promise "Members".
 */
final class Admins {

  private final Simulation world;
  private final Words words = new Words();
  private final Set<Membership> seen = new HashSet<>();
  private @Nullable Membership all;

  Admins(Simulation world) {
    this.world = world;
  }

  static Motion admit(int bank) {
    return new Motion(bank, "bank" + bank, new Contact("certificate of " + bank, List.of()));
  }

  static Motion remove(int bank) {
    return new Motion(bank, "bank" + bank, null);
  }

  void start() {
    world.time.every(world.time.between(3000, 12_000), () -> world.whileStormy(this::meet));
  }

  private void meet() {
    Scheduler time = world.time;
    List<Integer> members = all().numbers();
    int next = all().banks().size();
    int one = anyOf(members);
    List<Integer> others = members.stream().filter(bank -> bank != one).toList();
    switch (time.between(0, 8)) {
      case 0, 1, 2 -> {
        int applicants = Math.min(time.between(1, 2), world.names.size() - next);
        for (int newcomer = next; newcomer < next + applicants; newcomer++) {
          for (int bank : members) soon(bank, admit(newcomer));
        }
      }
      case 3 -> soon(one, remove(one));
      case 4 -> {
        others.forEach(bank -> soon(bank, remove(one)));
        if (time.chance(0.5)) world.cut(one, time.between(5000, 30_000));
      }
      case 5 -> part(members);
      case 6 -> withdraw(one, "bank" + time.between(0, next));
      default ->
          thinkAgain(
              one,
              next < world.names.size() && time.chance(0.5) ? admit(next) : remove(anyOf(members)),
              others);
    }
  }

  private int anyOf(List<Integer> banks) {
    return banks.get(world.time.between(0, banks.size() - 1));
  }

  /** The others speak once one has withdrawn its word: unheard, or after its last backup. */
  private void thinkAgain(int one, Motion motion, List<Integer> others) {
    SimulatedBank bank = world.banks.get(one);
    move(one, motion);
    world.time.after(
        world.time.between(0, 3000),
        () -> {
          BankState backup = bank.state;
          if (world.time.chance(0.5)) world.cut(one, world.time.between(1000, 20_000));
          withdraw(one, motion.name());
          if (world.time.chance(0.5)) bank.restoreAndAccept(backup);
          others.stream().filter(b -> b != motion.number()).forEach(b -> soon(b, motion));
        });
  }

  /** Each side has a hub, if there are two, and takes the other side for lost. */
  private void part(List<Integer> members) {
    Scheduler time = world.time;
    Set<Integer> far = new HashSet<>(Set.of(world.hub.site + 1));
    world.banks.stream().filter(_ -> time.chance(0.5)).forEach(bank -> far.add(bank.site));
    int millis = time.between(10_000, 28_000);
    for (int near = 0; near < world.sites(); near++) {
      if (far.contains(near)) continue;
      for (int other : far) {
        Set<Integer> link = Set.of(near, other);
        if (world.broken.add(link)) time.after(millis, () -> world.broken.remove(link));
        if (members.containsAll(link)) {
          soon(near, remove(other));
          soon(other, remove(near));
        }
      }
    }
    time.after(time.between(0, 9000), () -> world.hubs.forEach(SimulatedHub::promote));
  }

  private void soon(int bank, Motion motion) {
    if (world.time.chance(0.1)) return;
    world.time.after(world.time.between(0, 4000), () -> move(bank, motion));
  }

  void move(int bank, Motion motion) {
    words.give(bank, motion);
    world.banks.get(bank).commit(new BankEvent.Moved(motion));
  }

  void withdraw(int bank, String name) {
    words.withdraw(bank, name);
    world.banks.get(bank).commit(new BankEvent.Withdrawn(name));
  }

  /** Each change that any log is the first to have must have had its words. */
  void logged(Membership told) {
    Membership before = all();
    assertTrue(before.agreesWith(told), "ANumberMeansOneBank");
    for (int number = 0; number < told.banks().size(); number++) {
      int subject = number;
      List<Integer> others = told.numbers().stream().filter(bank -> bank != subject).toList();
      if (number >= before.banks().size()) {
        assertTrue(words.stoodTogether(others, admit(number)), "AllAdmitANewcomer");
      } else if (before.has(number) && !told.has(number)) {
        assertTrue(
            words.stoodTogether(List.of(number), remove(number))
                || words.stoodTogether(others, remove(number)),
            "AnOutageIsNoDeparture");
      }
    }
    all = before.merged(told);
    if (!all.equals(told.merged(before))) {
      // A departure that some hub never heard of goes with its clerk, if the rest remove that.
      assertTrue(
          world.hubs.stream()
              .anyMatch(hub -> hub.everLogged.merged(told).equals(told.merged(hub.everLogged))),
          "OneConsortium");
      if (seen.add(told)) all = told;
    }
    seen.add(told);
  }

  /** As the runbook says, a hub that a removed bank has misled for good is made again. */
  boolean remakeStrandedHubs() {
    boolean remade = false;
    List<SimulatedHub> able =
        world.hubs.stream().filter(hub -> hub.health().nextRound() > 0).toList();
    assertTrue(able.size() < 2, "OnePublisher");
    // What only a removed clerk has logged never came about.
    able.forEach(hub -> all = hub.members());
    for (SimulatedHub hub : world.hubs) {
      if (isStranded(hub.members())) {
        hub.listed = all().banks().size();
        world.banks.stream()
            .filter(bank -> hasLeft(bank.site))
            .forEach(bank -> bank.leaders.clear());
        world.time.after(1000, hub::wipe);
        remade = true;
      }
    }
    return remade;
  }

  private boolean isStranded(Membership listed) {
    return !all().hasDeparturesOf(listed)
        && listed.numbers().stream().anyMatch(this::hasLeft)
        && listed.numbers().stream()
            .allMatch(bank ->
                hasLeft(bank)
                    || listed.merged(world.banks.get(bank).state.membersOr(listed)).equals(listed));
  }

  /** By any bank's log. */
  boolean hasLeft(int bank) {
    return bank < all().banks().size() && !all().has(bank);
  }

  /** Whether the bank is in the clustering, and has not left since. */
  boolean stays(SimulatedBank bank, Clustering clustering) {
    return clustering.manifest().cuts().containsKey(world.names.get(bank.site))
        && !hasLeft(bank.site);
  }

  void afterCalm() {
    Membership members = world.members();
    for (int site : world.present().toArray()) {
      Membership own = world.site(site).state.membersOr(world.charter(site, 1).configured());
      assertEquals(members, own, "AllAgreeOnTheMembers");
    }
    world.banks.forEach(bank -> assertTrue(!hasLeft(bank.site) || bank.stale(), "ALeaverIsStale"));
    for (int bank : members.numbers()) {
      for (Motion motion : motionsAt(bank)) {
        boolean carried =
            bank == motion.number()
                || members.numbers().stream()
                    .allMatch(b -> b == motion.number() || motionsAt(b).contains(motion));
        assertFalse(carried && members.allows(motion), "WhatAllAskForHappens");
      }
    }
  }

  private List<Motion> motionsAt(int bank) {
    return world.banks.get(bank).state.register().motions();
  }

  private Membership all() {
    if (all == null) all = Membership.configured(world.names.subList(0, world.founders));
    return all;
  }
}
