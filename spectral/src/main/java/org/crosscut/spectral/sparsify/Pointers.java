package org.crosscut.spectral.sparsify;

import java.util.Arrays;
import org.crosscut.graph.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Partition;

/**
 * Finds the roots of trees in which vertices point to vertices on any rank. A rank follows pointers
 * as far as it can by itself, and ranks then double them, so a long chain takes few supersteps.
 */
final class Pointers {
  private final Graph graph;

  /** By owned vertex: the global id of an ancestor, or the complement of the root's once known. */
  private final int[] pointer;

  Pointers(Graph graph) {
    this.graph = graph;
    this.pointer = new int[graph.owned()];
  }

  /**
   * The root of each member's tree. A member may point to itself, and two may point to each other,
   * of which the lower is the root; there is no longer cycle. Collective.
   *
   * @param members the global ids of this rank's vertices that take part
   * @param partners the member that each points to
   */
  int[] roots(int[] members, int[] partners) {
    int first = graph.first();
    for (int i = 0; i < members.length; i++) {
      pointer[members[i] - first] = partners[i];
    }
    int[] beyond = lookUp(partners, Questions.ask(graph, partners));
    for (int i = 0; i < members.length; i++) {
      boolean mutual = beyond[i] == members[i];
      pointer[members[i] - first] = mutual ? ~Math.min(members[i], partners[i]) : beyond[i];
    }
    for (int[] pending = followHere(members); ; pending = followHere(pending)) {
      int[] ancestors = select(pending, 0);
      Questions questions = Questions.ask(graph, ancestors);
      if (!questions.anywhere) {
        return select(members, -1);
      }
      beyond = lookUp(ancestors, questions);
      for (int i = 0; i < pending.length; i++) {
        pointer[pending[i] - first] = beyond[i];
      }
    }
  }

  private int[] select(int[] members, int flip) {
    int[] selected = new int[members.length];
    for (int i = 0; i < members.length; i++) {
      selected[i] = pointer[members[i] - graph.first()] ^ flip;
    }
    return selected;
  }

  /** Shortens the paths within this rank, and returns the members whose paths leave it. */
  private int[] followHere(int[] members) {
    int first = graph.first();
    int[] pending = new int[members.length];
    int count = 0;
    for (int member : members) {
      int end = member;
      while (isHere(graph, end)) {
        end = pointer[end - first];
      }
      for (int at = member; at != end; ) {
        int next = pointer[at - first];
        pointer[at - first] = end;
        at = next;
      }
      pending[count] = member;
      count += ~end >>> 31;
    }
    return Arrays.copyOf(pending, count);
  }

  /** The pointers of the vertices that this rank has asked about. */
  private int[] lookUp(int[] ids, Questions questions) {
    int[][] answers = new int[questions.byRank.length][];
    for (int rank = 0; rank < answers.length; rank++) {
      int[] asked = questions.byRank[rank];
      answers[rank] = select(Arrays.copyOf(asked, asked.length - 1), 0);
    }
    answers = Collectives.exchange(graph.team(), answers);
    int[] next = new int[answers.length];
    int[] found = new int[ids.length];
    for (int i = 0; i < ids.length; i++) {
      if (isHere(graph, ids[i])) {
        found[i] = pointer[ids[i] - graph.first()];
      } else {
        int rank = graph.partition().owner(ids[i]);
        found[i] = answers[rank][next[rank]++];
      }
    }
    return found;
  }

  private static boolean isHere(Graph graph, int id) {
    return id >= graph.first() && id < graph.first() + graph.owned();
  }

  /**
   * What the other ranks ask of this one. A message ends with the number of its sender's questions
   * to all ranks, so that knowing when to stop takes no superstep of its own.
   */
  private record Questions(int[][] byRank, boolean anywhere) {
    static Questions ask(Graph graph, int[] ids) {
      Partition partition = graph.partition();
      int[] count = new int[partition.ranks()];
      for (int id : ids) {
        if (!isHere(graph, id)) {
          count[partition.owner(id)]++;
        }
      }
      int[][] messages = new int[count.length][];
      for (int rank = 0; rank < count.length; rank++) {
        messages[rank] = new int[count[rank] + 1];
        messages[rank][count[rank]] = ids.length;
        count[rank] = 0;
      }
      for (int id : ids) {
        if (!isHere(graph, id)) {
          int rank = partition.owner(id);
          messages[rank][count[rank]++] = id;
        }
      }
      int[][] arrived = Collectives.exchange(graph.team(), messages);
      return new Questions(arrived, Arrays.stream(arrived).anyMatch(m -> m[m.length - 1] > 0));
    }
  }
}
