package org.crosscut.protocol.control;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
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
  private record Word(int bank, Motion motion) {}

  private final Simulation world;
  private final Set<Word> given = new HashSet<>();
  private final Map<Integer, Long> admittedMillis = new HashMap<>();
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
    int one = members.get(time.between(0, members.size() - 1));
    // A hub on empty disks must find some member among the banks that it lists.
    switch (time.between(0, one == world.founders - 1 ? 2 : 5)) {
      case 0, 1, 2 -> {
        if (next < world.names.size()) members.forEach(bank -> soon(bank, admit(next)));
      }
      case 3 -> soon(one, remove(one));
      case 4 -> {
        members.stream().filter(bank -> bank != one).forEach(bank -> soon(bank, remove(one)));
        if (time.chance(0.5)) world.cut(one, time.between(5000, 30_000));
      }
      default ->
          world.banks.get(one).commit(new BankEvent.Withdrawn("bank" + time.between(0, next)));
    }
  }

  private void soon(int bank, Motion motion) {
    if (world.time.chance(0.1)) return;
    world.time.after(world.time.between(0, 4000), () -> move(bank, motion));
  }

  void move(int bank, Motion motion) {
    given.add(new Word(bank, motion));
    world.banks.get(bank).commit(new BankEvent.Moved(motion));
  }

  /** Each change that any log is the first to have must have had its words. */
  void logged(int bank, BankState state) {
    if (world.founders < world.names.size() && !hasLeft(bank))
      assertNull(state.loss(), "ANewcomerHasLostNothing");
    Membership before = all();
    Membership own = state.register().members();
    if (own == null || hasLeft(bank)) return;
    assertTrue(before.agreesWith(own), "ANumberMeansOneBank");
    for (int number = 0; number < own.banks().size(); number++) {
      if (number >= before.banks().size()) {
        assertTrue(allOthersMoved(own, admit(number)), "AllAdmitANewcomer");
        admittedMillis.put(number, world.time.now());
      } else if (before.has(number) && !own.has(number)) {
        assertTrue(
            given.contains(new Word(number, remove(number))) || allOthersMoved(own, remove(number)),
            "AnOutageIsNoDeparture");
      }
    }
    all = before.merged(own);
  }

  /** A change may have been on its way while a newcomer was admitted. */
  private boolean allOthersMoved(Membership members, Motion motion) {
    return members.numbers().stream()
        .filter(bank ->
            motion.admits() || world.time.now() - admittedMillis.getOrDefault(bank, -5000L) >= 5000)
        .allMatch(bank -> bank == motion.number() || given.contains(new Word(bank, motion)));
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
