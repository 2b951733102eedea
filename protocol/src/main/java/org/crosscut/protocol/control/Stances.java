package org.crosscut.protocol.control;

import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.crosscut.protocol.members.Motion;
import org.crosscut.protocol.members.Pledge;
import org.crosscut.protocol.members.Stance;

/** What a hub's leader last heard from each member, in whichever office. */
final class Stances {
  /**
   * @param latest the round of the newest clustering in the bank's log
   * @param twoHubs whether it may know of a second hub
   */
  record Heard(Stance stance, Fence fence, long latest, boolean twoHubs, long atMillis) {}

  private final Circle circle;
  private final SortedMap<Integer, Heard> byBank = new TreeMap<>();

  Stances(Circle circle) {
    this.circle = circle;
  }

  void hear(int bank, Heard heard) {
    byBank.put(bank, heard);
  }

  Optional<Heard> of(int bank) {
    return Optional.ofNullable(byBank.get(bank));
  }

  /** The members that have been heard, however long ago, and of which that holds. */
  List<Integer> where(Predicate<Heard> fact) {
    return circle.where(bank -> of(bank).filter(fact).isPresent());
  }

  /** The same, of those that are in reach. */
  List<Integer> inReach(long nowMillis, Predicate<Heard> fact) {
    return where(fact.and(heard -> nowMillis - heard.atMillis <= Timing.UNREACHABLE_MILLIS));
  }

  List<Motion> motionsOf(int bank) {
    return of(bank).map(heard -> heard.stance.motions()).orElse(List.of());
  }

  /** Those of any member, about changes that the hub has not logged. */
  Stream<Pledge> pledges() {
    return circle.banks().stream()
        .flatMap(bank -> pledgesOf(bank).stream().flatMap(List::stream))
        .filter(pledge -> pledge.isOpen(circle.members()));
  }

  /** Present if the bank names a poll, unless its level has no pledges. */
  Optional<List<Pledge>> pledgesOf(int bank) {
    return of(bank).map(heard -> heard.stance.pledges());
  }

  /** Whether the bank went by the hub's members. */
  boolean agrees(Heard heard) {
    return heard.stance.edition().equals(circle.edition());
  }

  /** Whether it knew of a change that the hub does not. */
  boolean knowsMore(Heard heard) {
    int changes = heard.stance.edition().changes();
    return !agrees(heard) && changes > 0 && changes >= circle.edition().changes();
  }
}
