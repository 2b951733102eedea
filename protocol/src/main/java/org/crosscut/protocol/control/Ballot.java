package org.crosscut.protocol.control;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.crosscut.protocol.members.Membership;
import org.crosscut.protocol.members.Motion;

/**
 * What some banks' words add up to.
 *
 * @param words by bank, of those that count: an absent bank's may have been withdrawn
 */
record Ballot(Membership members, SortedMap<Integer, List<Motion>> words) {
  /** Motions that take effect together, and the banks on whose word they do. */
  record Change(List<Motion> motions, List<Integer> movers, Membership next) {
    boolean admits() {
      return motions.getFirst().admits();
    }

    List<Integer> leavers() {
      return admits() ? List.of() : motions.stream().map(Motion::number).toList();
    }

    /** The leavers that have not asked for it. */
    List<Integer> expelled() {
      return leavers().stream().filter(bank -> !movers.contains(bank)).toList();
    }
  }

  /** A bank that has {@code left}, though these members lack that, has no say about others. */
  static Ballot among(
      List<Integer> banks, Membership members, Stances stances, Predicate<String> left) {
    SortedMap<Integer, List<Motion>> words = new TreeMap<>();
    for (int bank : banks) {
      boolean gone = left.test(members.nameOf(bank));
      words.put(
          bank, stances.motionsOf(bank).stream().filter(m -> !gone || m.number() == bank).toList());
    }
    return new Ballot(members, words);
  }

  /** Each could be the next change. */
  List<Change> carried() {
    return Stream.concat(
            motions().stream().filter(members::allows).flatMap(motion -> carried(motion).stream()),
            ofAllAbsent().stream())
        .toList();
  }

  private Optional<Change> carried(Motion motion) {
    List<Integer> movers =
        moves(motion.number(), motion) ? List.of(motion.number()) : allBut(motion.number());
    return movers.stream().allMatch(bank -> moves(bank, motion))
        ? Optional.of(new Change(List.of(motion), movers, members.after(motion)))
        : Optional.empty();
  }

  /** Banks that are lost together cannot give their word on each other. */
  private Optional<Change> ofAllAbsent() {
    List<Motion> all =
        members.numbers().stream()
            .filter(bank -> !words.containsKey(bank))
            .map(bank -> new Motion(bank, members.nameOf(bank), null))
            .toList();
    if (all.size() < 2
        || words.isEmpty()
        || !words.values().stream().allMatch(own -> own.containsAll(all))) {
      return Optional.empty();
    }
    Membership next = members;
    for (Motion motion : all) next = next.after(motion);
    return Optional.of(new Change(all, List.copyOf(words.keySet()), next));
  }

  /** By the bank that some motion is about, the members whose word it lacks, if any. */
  Map<String, List<String>> awaited() {
    Map<String, List<String>> awaited = new TreeMap<>();
    for (Motion motion : motions()) {
      List<String> lacking = lacking(motion).stream().map(members::nameOf).toList();
      if (!lacking.isEmpty()) awaited.putIfAbsent(motion.name(), lacking);
    }
    return awaited;
  }

  /** Why an admission cannot happen, however many more consent to it. */
  Optional<String> impasse() {
    List<Motion> admissions = motions().stream().filter(Motion::admits).toList();
    return Stream.concat(
            admissions.stream()
                .flatMap(one -> admissions.stream().flatMap(other -> clash(one, other).stream())),
            admissions.stream()
                .filter(motion -> lacking(motion).isEmpty() && !members.allows(motion))
                .flatMap(motion -> gapBefore(motion, admissions).stream()))
        .findFirst();
  }

  private Optional<String> clash(Motion one, Motion other) {
    boolean sameName = one.name().equals(other.name());
    boolean sameNumber = one.number() == other.number();
    if (one.equals(other) || !(sameName || sameNumber)) return Optional.empty();
    return Optional.of(
        sameName && sameNumber
            ? "%s and %s have admitted %s with different certificates or gateways. The one that is wrong must admit it again"
                .formatted(moverOf(one), moverOf(other), one.name())
            : "%s has admitted %s as bank number %d, and %s has admitted %s as number %d. The one that differs from the newcomers' own list must admit them again, with their numbers and in their order"
                .formatted(
                    moverOf(one),
                    one.name(),
                    one.number(),
                    moverOf(other),
                    other.name(),
                    other.number()));
  }

  private Optional<String> gapBefore(Motion motion, List<Motion> admissions) {
    Optional<Motion> first = admissions.stream().filter(members::allows).findFirst();
    if (first.flatMap(this::carried).isPresent()) return Optional.empty();
    return Optional.of(
        "all have admitted %s, but it waits for %s, which is before it in its list. Admit that bank, or withdraw the consent and list %1$s first"
            .formatted(
                motion.name(),
                first.map(Motion::name).orElse("bank number " + members.banks().size())));
  }

  private String moverOf(Motion motion) {
    return members.nameOf(
        words.keySet().stream().filter(bank -> moves(bank, motion)).findFirst().orElseThrow());
  }

  private List<Integer> lacking(Motion motion) {
    return allBut(motion.number()).stream().filter(bank -> !moves(bank, motion)).toList();
  }

  private List<Integer> allBut(int subject) {
    return members.numbers().stream().filter(bank -> bank != subject).toList();
  }

  private boolean moves(int bank, Motion motion) {
    return words.getOrDefault(bank, List.of()).contains(motion);
  }

  private List<Motion> motions() {
    return words.values().stream()
        .flatMap(List::stream)
        .distinct()
        .filter(members::isOpen)
        .toList();
  }
}
