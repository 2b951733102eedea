package org.crosscut.hub.round;

import java.util.Arrays;
import org.crosscut.base.Indices;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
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
    int[] banks = tiling.banksOf(team.rank());
    int[] owned = new int[tiling.vertices().count(team.rank())];
    for (int i = 0, next = 0; i < banks.length; i++) {
      byte[] message = courier.receive(banks[i], GroupNumbers.SIZES_TOPIC);
      int[] sizes = GroupNumbers.decode(message, tiling.banks().count(banks[i]));
      int from = tiling.vertices().first(team.rank()) + next - tiling.banks().first(banks[i]);
      int length = Math.min(sizes.length - from, owned.length - next);
      System.arraycopy(sizes, from, owned, next, length);
      next += length;
    }
    return new GroupSizes(Math.toIntExact(Collectives.sum(team, Indices.sum(owned))), owned);
  }
}
