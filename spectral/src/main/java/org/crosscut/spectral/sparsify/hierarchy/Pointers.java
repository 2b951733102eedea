package org.crosscut.spectral.sparsify.hierarchy;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Distinct;

/**
 * Finds the roots of trees in which vertices point to vertices on any rank. A rank follows pointers
 * as far as it can by itself, and ranks then double them, so a long chain takes few supersteps.
 */
final class Pointers {
  /** So few pointers are cheaper to send to every rank than to follow in several supersteps. */
  private static final int FEW = 1 << 17;

  private static final int GRAIN = 1 << 14;

  private final Team team;
  private final Partition partition;
  private final int first;

  /** By owned vertex: the global id of an ancestor, or the complement of the root's once known. */
  private final int[] pointer;

  Pointers(Team team, Partition partition) {
    this.team = team;
    this.partition = partition;
    this.first = partition.first(team.rank());
    this.pointer = new int[partition.count(team.rank())];
  }

  /**
   * The root of each member's tree. A member may point to itself, and two may point to each other,
   * of which the lower is the root; there is no longer cycle. Collective.
   *
   * @param members the global ids of this rank's vertices that take part, ascending
   * @param partners the member that each points to
   * @param allMembers their number on all ranks
   */
  int[] roots(int[] members, int[] partners, long allMembers) {
    boolean few = team.size() > 1 && allMembers <= FEW;
    return few ? rootsOfAll(members, partners) : follow(members, partners);
  }

  /** Every rank finds all roots by itself. */
  private int[] rootsOfAll(int[] members, int[] partners) {
    int[] pairs = new int[2 * members.length];
    Arrays.setAll(pairs, i -> i % 2 == 0 ? members[i / 2] : partners[i / 2]);
    int[] allPairs = Collectives.allGather(team, pairs);
    int[] all = new int[allPairs.length / 2];
    Arrays.setAll(all, i -> allPairs[2 * i]);
    Distinct distinct = Distinct.of(all, partition.total());
    int[] places = IntStream.range(0, all.length).toArray();
    int[] placeOfPartner =
        Arrays.stream(places).map(i -> distinct.numberOf(allPairs[2 * i + 1])).toArray();
    int[] root =
        new Pointers(Team.SOLO, Partition.even(all.length, 1)).follow(places, placeOfPartner);
    return Arrays.stream(members).map(member -> all[root[distinct.numberOf(member)]]).toArray();
  }

  /** The same as {@link #roots}, for any number of members. */
  int[] follow(int[] members, int[] partners) {
    point(members, partners);
    int[] beyond = lookUp(partners, ask(partners));
    Parallel.forRange(
        members.length,
        GRAIN,
        (from, to) -> {
          for (int i = from; i < to; i++) {
            boolean mutual = beyond[i] == members[i];
            pointer[members[i] - first] = mutual ? ~Math.min(members[i], partners[i]) : beyond[i];
          }
        });
    for (int[] pending = followHere(members); ; pending = followHere(pending)) {
      int[] ancestors = select(pending, 0);
      Questions questions = ask(ancestors);
      if (!questions.anywhere) {
        return select(members, -1);
      }
      point(pending, lookUp(ancestors, questions));
    }
  }

  private void point(int[] members, int[] ancestors) {
    Parallel.forRange(
        members.length,
        GRAIN,
        (from, to) -> {
          for (int i = from; i < to; i++) {
            pointer[members[i] - first] = ancestors[i];
          }
        });
  }

  /** The pointers of those that are here, with some bits flipped. */
  private int[] select(int[] ids, int flip) {
    int[] selected = new int[ids.length];
    Parallel.forRange(
        ids.length,
        GRAIN,
        (from, to) -> {
          for (int i = from; i < to; i++) {
            selected[i] = isHere(ids[i]) ? pointer[ids[i] - first] ^ flip : 0;
          }
        });
    return selected;
  }

  /** Shortens the paths within this rank, and returns the members whose paths leave it. */
  private int[] followHere(int[] members) {
    int[] pending = Indices.where(members.length, i -> shorten(members[i]) >= 0);
    Arrays.setAll(pending, i -> members[pending[i]]);
    return pending;
  }

  /** Returns where the path ends. Threads that race here all write that same end. */
  private int shorten(int member) {
    int end = member;
    while (isHere(end)) {
      end = pointer[end - first];
    }
    for (int at = member; at != end; ) {
      int next = pointer[at - first];
      pointer[at - first] = end;
      at = next;
    }
    return end;
  }

  /** The pointers of the vertices that this rank has asked about. */
  private int[] lookUp(int[] ids, Questions questions) {
    int[][] answers = new int[questions.byRank.length][];
    for (int rank = 0; rank < answers.length; rank++) {
      int[] asked = questions.byRank[rank];
      answers[rank] = select(Arrays.copyOf(asked, asked.length - 1), 0);
    }
    answers = Collectives.exchange(team, answers);
    int[] next = new int[answers.length];
    int[] found = select(ids, 0);
    for (int i : questions.elsewhere) {
      int rank = partition.owner(ids[i]);
      found[i] = answers[rank][next[rank]++];
    }
    return found;
  }

  private boolean isHere(int id) {
    return id >= first && id < first + pointer.length;
  }

  /**
   * What the other ranks ask of this one. A message ends with the number of its sender's questions
   * to all ranks, so that knowing when to stop takes no superstep of its own.
   *
   * @param elsewhere the places in this rank's list of the ids that it has asked others about
   */
  private record Questions(int[][] byRank, boolean anywhere, int[] elsewhere) {}

  private Questions ask(int[] ids) {
    int[] count = new int[partition.ranks()];
    int[] elsewhere = Indices.where(ids.length, i -> !isHere(ids[i]));
    for (int i : elsewhere) {
      count[partition.owner(ids[i])]++;
    }
    int[][] messages = new int[count.length][];
    for (int rank = 0; rank < count.length; rank++) {
      messages[rank] = new int[count[rank] + 1];
      messages[rank][count[rank]] = ids.length;
      count[rank] = 0;
    }
    for (int i : elsewhere) {
      int rank = partition.owner(ids[i]);
      messages[rank][count[rank]++] = ids[i];
    }
    int[][] arrived = Collectives.exchange(team, messages);
    return new Questions(
        arrived, Arrays.stream(arrived).anyMatch(m -> m[m.length - 1] > 0), elsewhere);
  }
}
