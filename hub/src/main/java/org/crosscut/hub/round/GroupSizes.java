package org.crosscut.hub.round;

import java.util.Arrays;
import java.util.List;
import org.crosscut.graph.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Team;
import org.crosscut.protocol.stage.Tables;
import org.crosscut.protocol.wire.GroupNumbers;

/**
 * How many accounts the uploaded vertices stand for.
 *
 * @param total 0 in a round without groups
 * @param byVertex at rank 0 of a round with groups; otherwise empty
 */
@SuppressWarnings("ArrayRecordComponent")
record GroupSizes(int total, int[] byVertex) {
  /** Collective. {@code messages} are rank 0's, by bank, and there are none without groups. */
  static GroupSizes read(Team team, List<byte[]> messages) {
    int[] sizes = Tables.join(messages.stream().map(GroupNumbers::decode).toList());
    long total = Collectives.max(team, Arrays.stream(sizes).asLongStream().sum());
    return new GroupSizes(Math.toIntExact(total), sizes);
  }

  int accounts(Tiling tiling) {
    return total > 0 ? total : tiling.banks().total();
  }

  /** At rank 0, the accounts of the vertex with this global id. */
  int of(int vertex) {
    return total > 0 ? byVertex[vertex] : 1;
  }

  /** By owned vertex. Collective. */
  int[] owned(Graph graph) {
    if (total > 0) {
      return Collectives.scatter(graph.team(), graph.partition(), byVertex);
    }
    int[] ones = new int[graph.owned()];
    Arrays.fill(ones, 1);
    return ones;
  }
}
