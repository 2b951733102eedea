package org.crosscut.hub.round;

import java.util.Arrays;
import java.util.List;
import org.crosscut.base.Indices;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Relay;
import org.crosscut.bsp.Team;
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

  /** Collective. {@code messages} are rank 0's, by bank. */
  static GroupSizes read(Team team, Tiling tiling, List<byte[]> messages) {
    List<byte[]> own = Relay.multicast(team, messages, tiling::owners);
    int[] banks = tiling.banksOf(team.rank());
    int[] owned = new int[tiling.vertices().count(team.rank())];
    for (int i = 0, next = 0; i < banks.length; i++) {
      int[] sizes = GroupNumbers.decode(own.get(i), tiling.banks().count(banks[i]));
      int from = tiling.vertices().first(team.rank()) + next - tiling.banks().first(banks[i]);
      int length = Math.min(sizes.length - from, owned.length - next);
      System.arraycopy(sizes, from, owned, next, length);
      next += length;
    }
    return new GroupSizes(Math.toIntExact(Collectives.sum(team, Indices.sum(owned))), owned);
  }
}
