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
 * together, and the others need neither its heap nor its compiled code. A node that does not vote
 * is there to compute, and always may.
 *
 * <p>A round's pauses hold up every client of the node that runs it. So the leader leaves its place
 * to a follower on its machine. If it has clients, it also leaves it empty while followers compute
 * on a majority of the voters' machines, which a site must be able to do with anyway; but not for a
 * graph that needs the memory of every machine.
 *
 * @param hasClients whether the leader answers calls that should not wait, as a bank's does
 */
record Lineup(List<Member> members, Member self, boolean hasClients) {
  /** Beside this many workers the other voters would add little, and need their memory for data. */
  private static final int WORKERS_TO_SPARE_VOTERS = 16;

  /** A node that has the work of more useful workers than this may have no memory for more. */
  private static final int MOST_SHARES_TO_SPARE_LEADER = 3;

  /** The size of a team when all nodes are up: what is useful, but no fewer than its voters. */
  int ranks(int useful) {
    List<Member> others = members.stream().filter(node -> !node.equals(self)).toList();
    List<Member> all = candidates(others, List.of(), useful);
    return Math.clamp(useful, (int) all.stream().filter(Member::voter).count(), all.size());
  }

  /** Whether no other voter could compute in this node's place. */
  boolean indispensable() {
    return !self.voter()
        || members.stream().filter(node -> node.voter() && self.sharesWith(node)).count() == 1;
  }

  /**
   * One follower for each machine that has any, unless a leader without clients is prepared there.
   *
   * @param prepared those that have been chosen before, and so come first
   */
  List<Member> choose(Collection<Member> available, Collection<Member> prepared) {
    Map<String, Member> chosen = new HashMap<>();
    if (!hasClients && prepared.contains(self)) {
      chosen.put(self.place(), self);
    }
    Stream.concat(available.stream().filter(prepared::contains), available.stream())
        .filter(Member::voter)
        .forEach(voter -> chosen.putIfAbsent(voter.place(), voter));
    return available.stream().filter(chosen::containsValue).toList();
  }

  /** Up to {@link #ranks} nodes by rank. The first is a voter. */
  List<String> team(Collection<Member> available, Collection<Member> prepared, int useful) {
    return candidates(available, prepared, useful).stream()
        .map(Member::name)
        .limit(ranks(useful))
        .toList();
  }

  private List<Member> candidates(
      Collection<Member> available, Collection<Member> prepared, int useful) {
    List<Member> chosen = choose(available, prepared);
    boolean spared =
        available.stream().filter(node -> !node.voter()).count() >= WORKERS_TO_SPARE_VOTERS;
    Stream<Member> others =
        available.stream().filter(node -> !node.voter() || (!spared && chosen.contains(node)));
    return Stream.concat(Stream.of(rankZero(chosen, useful)), others).distinct().toList();
  }

  private Member rankZero(List<Member> followers, int useful) {
    long machines = members.stream().filter(Member::voter).map(Member::place).distinct().count();
    boolean spared =
        hasClients
            && followers.size() > machines / 2
            && useful <= MOST_SHARES_TO_SPARE_LEADER * members.size();
    return followers.stream()
        .filter(self::sharesWith)
        .findAny()
        .orElse(spared ? followers.getFirst() : self);
  }
}
