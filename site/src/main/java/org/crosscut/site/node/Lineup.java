package org.crosscut.site.node;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.crosscut.site.NodeConfig.Member;

/**
 * Which of a site's nodes compute, as {@code self} arranges it when it leads.
 *
 * <p>Of the voters on one machine only one does. With all the cores it is faster than they would be
 * together, and the others need neither its heap nor its compiled code. It is a follower if there
 * is one, so that a round's pauses hold up no client of the leader. A node that does not vote is
 * there to compute, and always may.
 */
record Lineup(List<Member> members, Member self) {
  /** Beside this many workers the other voters would add little, and need their memory for data. */
  private static final int WORKERS_TO_SPARE_VOTERS = 16;

  /** The most nodes that can share a round. */
  int mostRanks() {
    return votersMachines() + (int) members.stream().filter(member -> !member.voter()).count();
  }

  int votersMachines() {
    return (int) members.stream().filter(Member::voter).map(Member::place).distinct().count();
  }

  /** Whether no other voter could compute in this node's place. */
  boolean indispensable() {
    return !self.voter()
        || members.stream().filter(node -> node.voter() && self.sharesWith(node)).count() == 1;
  }

  /**
   * One follower for each machine that has any.
   *
   * @param prepared those that have been chosen before, and so come first
   */
  List<Member> choose(Collection<Member> available, Collection<Member> prepared) {
    Map<String, Member> chosen = new HashMap<>();
    Stream.concat(available.stream().filter(prepared::contains), available.stream())
        .filter(Member::voter)
        .forEach(voter -> chosen.putIfAbsent(voter.place(), voter));
    return available.stream().filter(chosen::containsValue).toList();
  }

  /**
   * Up to {@code size} nodes by rank. Rank 0 is the voter that computes on the leader's machine.
   */
  List<String> team(Collection<Member> available, Collection<Member> prepared, int size) {
    List<Member> chosen = choose(available, prepared);
    Member first = chosen.stream().filter(self::sharesWith).findAny().orElse(self);
    boolean spared =
        available.stream().filter(node -> !node.voter()).count() >= WORKERS_TO_SPARE_VOTERS;
    Stream<Member> others =
        available.stream().filter(node -> !node.voter() || (!spared && chosen.contains(node)));
    return Stream.concat(Stream.of(first), others)
        .map(Member::name)
        .distinct()
        .limit(size)
        .toList();
  }
}
