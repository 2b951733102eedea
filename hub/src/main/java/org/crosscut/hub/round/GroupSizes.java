package org.crosscut.hub.round;

import java.util.Arrays;
import java.util.List;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Tables;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.wire.GroupNumbers;

/**
 * How many accounts the uploaded vertices stand for.
 *
 * @param owned by owned vertex
 */
@SuppressWarnings("ArrayRecordComponent")
record GroupSizes(int total, int[] owned) {
  /** Of a round without groups. */
  static GroupSizes ones(Team team, Tiling tiling) {
    int[] ones = new int[tiling.vertices().count(team.rank())];
    Arrays.fill(ones, 1);
    return new GroupSizes(tiling.banks().total(), ones);
  }

  /** Collective. */
  static GroupSizes receive(Team team, Tiling tiling, Courier courier) {
    List<Tiling.Strip> strips = tiling.strips(team.rank());
    List<byte[]> pages =
        courier.receiveAll(
            strips.stream().map(strip -> strip.said(GroupNumbers.SIZES_TOPIC)).toList());
    int[] owned =
        Tables.join(
            Parallel.map(
                strips.size(),
                i ->
                    strips
                        .get(i)
                        .of(GroupNumbers.decode(pages.get(i), tiling.pageRows(strips.get(i))))));
    return new GroupSizes(Math.toIntExact(Collectives.sum(team, Indices.sum(owned))), owned);
  }
}
