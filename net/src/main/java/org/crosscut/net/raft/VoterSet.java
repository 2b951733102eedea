package org.crosscut.net.raft;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Who keeps a site's log. A change of the voters takes two entries, as in Raft's joint consensus:
 * under the first a quorum is a majority of the old voters and one of the new.
 *
 * <pre>
 * VoterSet = number:varlong Names{4}          in the order of the components
 * Names    = count:varint string{count}
 * </pre>
 *
 * @param number 0 for the set that a site was made with, which no entry holds; then one more for
 *     each
 * @param before the old voters while the set is joint, and else none
 * @param learners those that copy the log, and do not count yet
 * @param removed all that have left, oldest first. No name is used again.
 */
public record VoterSet(
    long number,
    List<String> voters,
    List<String> before,
    List<String> learners,
    List<String> removed) {
  public static final int MOST_VOTERS = 7;

  public VoterSet {
    voters = List.copyOf(voters);
    before = List.copyOf(before);
    learners = List.copyOf(learners);
    removed = List.copyOf(removed);
    if (number < 0 || voters.isEmpty() || Set.copyOf(voters).size() != voters.size()) {
      throw new IllegalArgumentException(
          "the voters must be distinct, and their set's number at least 0, got %s and %d"
              .formatted(voters, number));
    }
  }

  /** The set that a site is made with. */
  public static VoterSet first(List<String> voters) {
    return new VoterSet(0, voters, List.of(), List.of(), List.of());
  }

  /** All whose word counts toward a quorum. */
  public List<String> counted() {
    return before.size() > voters.size() ? before : voters;
  }

  /** The same, and the learners. */
  public List<String> all() {
    return learners.isEmpty() ? counted() : plus(counted(), learners);
  }

  public List<String> allBut(String name) {
    return minus(all(), List.of(name));
  }

  public boolean isQuorum(Collection<String> names) {
    return isMajority(names, voters) && (!joint() || isMajority(names, before));
  }

  public boolean joint() {
    return !before.isEmpty();
  }

  /** Whether these could have been a quorum, under this set or the one before or after it. */
  boolean hasAMajorityIn(Collection<String> names) {
    return isMajority(names, voters) || isMajority(names, before);
  }

  /** Whether no such quorum can do without one of these. */
  boolean needsOneOf(Collection<String> names) {
    return !hasAMajorityIn(minus(counted(), names));
  }

  boolean isOnly(String name) {
    return counted().size() == 1 && voters.contains(name);
  }

  /** Whether just three voters count. */
  boolean isTrio() {
    return voters.size() == 3 && !joint();
  }

  /** Those that counted before any change that is under way. */
  List<String> established() {
    return joint() ? before : voters;
  }

  /** The highest figure that a quorum has reached. */
  long reachedByQuorum(ToLongFunction<String> figure) {
    long reached = reachedByMajority(voters, figure);
    return joint() ? Math.min(reached, reachedByMajority(before, figure)) : reached;
  }

  static long reachedByMajority(List<String> names, ToLongFunction<String> figure) {
    long[] all = new long[names.size()];
    Arrays.setAll(all, place -> figure.applyAsLong(names.get(place)));
    Arrays.sort(all);
    return all[(all.length - 1) / 2];
  }

  /** This one, unless the other is later. */
  VoterSet orLater(@Nullable VoterSet other) {
    return other != null && other.number > number ? other : this;
  }

  VoterSet enrolling(String name) {
    return new VoterSet(number + 1, voters, List.of(), plus(learners, List.of(name)), removed);
  }

  VoterSet promoting(String name) {
    List<String> one = List.of(name);
    return new VoterSet(number + 1, plus(voters, one), voters, minus(learners, one), removed);
  }

  VoterSet removing(String name) {
    List<String> one = List.of(name);
    return voters.contains(name)
        ? new VoterSet(number + 1, minus(voters, one), voters, learners, removed)
        : new VoterSet(number + 1, voters, List.of(), minus(learners, one), plus(removed, one));
  }

  /** What follows a joint set. */
  VoterSet concluded() {
    return new VoterSet(
        number + 1, voters, List.of(), learners, plus(removed, minus(before, voters)));
  }

  ByteWriter write(ByteWriter out) {
    out.writeVarLong(number);
    for (List<String> names : List.of(voters, before, learners, removed)) {
      out.writeVarInt(names.size());
      names.forEach(out::writeString);
    }
    return out;
  }

  static VoterSet read(ByteReader in) {
    return new VoterSet(
        in.readVarLong(), readNames(in), readNames(in), readNames(in), readNames(in));
  }

  private static List<String> readNames(ByteReader in) {
    List<String> names = new ArrayList<>();
    for (int left = in.readVarInt(); left > 0; left--) names.add(in.readString());
    return names;
  }

  private static boolean isMajority(Collection<String> names, List<String> of) {
    int count = 0;
    for (String name : of) if (names.contains(name)) count++;
    return 2 * count > of.size();
  }

  private static List<String> plus(List<String> names, List<String> more) {
    return Stream.concat(names.stream(), more.stream()).toList();
  }

  private static List<String> minus(List<String> names, Collection<String> gone) {
    return names.stream().filter(name -> !gone.contains(name)).toList();
  }
}
