package org.crosscut.graph;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntBinaryOperator;
import java.util.function.IntFunction;
import org.crosscut.base.Counts;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.Narrow;
import org.crosscut.base.codec.Packed;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;

/**
 * The neighbours that other ranks own, with the plan for reading their values. Making it and each
 * use of it are collective, and cost one superstep.
 */
public final class Halo {
  private static final int GRAIN = 1 << 14;
  private static final byte[] NOTHING = new byte[0];

  private final Team team;
  private final int owned;
  private final int[] ids;
  private final int[] runStart;

  /** For each rank, the vertices owned here that are in its halo, in its order. */
  private final int[][] served;

  /** Writes the rows of {@code vertices[from..to)} to the same places of a message. */
  public interface Pack {
    void rows(int[] vertices, int from, int to, byte[] message);
  }

  /** Reads so many of a message's rows, from its {@code row}-th on, into consecutive slots. */
  public interface Unpack {
    void rows(byte[] message, int row, int slot, int count);
  }

  /** One run of slots, which begins at this place among those that its owner serves. */
  private interface Run {
    void slots(int place, int slot, int count);
  }

  Halo(Team team, Partition partition, HaloLayout layout) {
    this.team = team;
    this.owned = partition.count(team.rank());
    this.ids = layout.ids();
    this.runStart = layout.runStart();
    int[][] wanted = byOwner(ids, -owned);
    for (int rank = 0; rank < wanted.length; rank++) {
      for (int i = 0; i < wanted[rank].length; i++) {
        wanted[rank][i] -= partition.first(rank);
      }
    }
    this.served = Collectives.exchange(team, wanted);
  }

  private Halo(Halo whole, int[] ids, int[] runStart, int[][] served) {
    this.team = whole.team;
    this.owned = whole.owned;
    this.ids = ids;
    this.runStart = runStart;
    this.served = served;
  }

  /**
   * The part of this halo that the first {@code entries} targets name, in the same order. They
   * become its slots. The owners are told by one bit a vertex.
   */
  Halo narrowInPlace(int[] target, int entries) {
    // All owned slots share place zero, which spares a branch.
    int[] named = new int[1 + ids.length + 1];
    for (int e = 0; e < entries; e++) {
      named[Math.max(0, target[e] + 1 - owned)] = 1;
    }
    named[0] = 0;
    int[][] wanted = Collectives.exchange(team, byOwner(named, 1 - owned));
    int[][] fewer = new int[wanted.length][];
    Arrays.setAll(fewer, rank -> flagged(served[rank], wanted[rank], 0));
    int[] fewerIds = flagged(ids, named, 1);
    Counts.toStartsInPlace(named);
    for (int e = 0; e < entries; e++) {
      target[e] = Math.min(target[e], owned) + named[Math.max(0, target[e] + 1 - owned)];
    }
    return new Halo(
        this, fewerIds, Arrays.stream(runStart).map(at -> named[at + 1]).toArray(), fewer);
  }

  /** The values whose flag, at their place plus the shift, is one and not zero. */
  private static int[] flagged(int[] values, int[] flags, int shift) {
    int[] kept = new int[values.length];
    int count = 0;
    for (int i = 0; i < values.length; i++) {
      kept[count] = values[i];
      count += flags[i + shift];
    }
    return Arrays.copyOf(kept, count);
  }

  /** The owned vertices that are in another rank's halo, ascending. Not collective. */
  public int[] seenByOthers() {
    boolean[] isSeen = new boolean[owned];
    for (int[] vertices : served) {
      for (int v : vertices) {
        isSeen[v] = true;
      }
    }
    return Indices.where(owned, v -> isSeen[v]);
  }

  /** The global id of each halo slot. */
  int[] ids() {
    return ids;
  }

  /** Fills the halo from rows of so many bytes. Several threads pack and unpack. */
  public void refresh(int rowBytes, Pack pack, Unpack unpack) {
    byte[][] arrived =
        exchange(rank -> {
          byte[] message = new byte[Math.multiplyExact(served[rank].length, rowBytes)];
          Parallel.forRange(
              served[rank].length, GRAIN, (from, to) -> pack.rows(served[rank], from, to, message));
          return message;
        });
    Parallel.forEach(
        arrived.length,
        rank -> runs(rank, (place, slot, count) -> unpack.rows(arrived[rank], place, slot, count)));
  }

  /** A message has the {@link Narrow} values. */
  void refresh(int[] bySlot) {
    byte[][] arrived = exchange(rank -> Narrow.of(Tables.select(bySlot, served[rank])));
    Parallel.forEach(
        arrived.length,
        rank -> {
          if (arrived[rank].length > 0) {
            int[] values = Narrow.ints(arrived[rank]);
            runs(rank, (place, slot, n) -> System.arraycopy(values, place, bySlot, slot, n));
          }
        });
  }

  /** A message has the changed vertices' {@link Narrow} values, and then their places likewise. */
  void refreshChanged(int[] bySlot, BitSet changed) {
    long[] marks = Arrays.copyOf(changed.toLongArray(), Math.ceilDiv(owned, Long.SIZE));
    byte[][] arrived =
        exchange(rank -> changed.isEmpty() ? NOTHING : packChanged(served[rank], bySlot, marks));
    Parallel.forEach(arrived.length, rank -> unpackChanged(rank, arrived[rank], bySlot));
  }

  private static byte[] packChanged(int[] vertices, int[] bySlot, long[] marks) {
    int[] places = new int[vertices.length];
    int count = 0;
    for (int i = 0; i < vertices.length; i++) {
      places[count] = i;
      count += (int) (marks[vertices[i] >>> 6] >>> vertices[i]) & 1;
    }
    int[] values = new int[count];
    for (int i = 0; i < count; i++) {
      values[i] = bySlot[vertices[places[i]]];
    }
    return count == 0 ? NOTHING : Packed.join(Narrow.of(values), Narrow.of(places, 0, count));
  }

  private void unpackChanged(int rank, byte[] message, int[] bySlot) {
    if (message.length == 0) {
      return;
    }
    int[] values = Narrow.ints(message);
    int[] places = Narrow.ints(Arrays.copyOfRange(message, Narrow.length(message), message.length));
    for (int run = rank, place = 0, i = 0; i < places.length; run += team.size()) {
      int shift = owned + runStart[run] - place;
      place += runStart[run + 1] - runStart[run];
      for (; i < places.length && places[i] < place; i++) {
        bySlot[shift + places[i]] = values[i];
      }
    }
  }

  /** Folds the halo slots' values into their owners' entries, in a fixed order. */
  void combineIntoOwners(int[] bySlot, IntBinaryOperator combine) {
    int[][] arrived = Collectives.exchange(team, byOwner(bySlot, 0));
    for (int rank = 0; rank < arrived.length; rank++) {
      int[] vertices = served[rank];
      for (int i = 0; i < vertices.length; i++) {
        bySlot[vertices[i]] = combine.applyAsInt(bySlot[vertices[i]], arrived[rank][i]);
      }
    }
  }

  /** Each owner's part of the halo's values. A slot's stands at its number plus the shift. */
  private int[][] byOwner(int[] values, int shift) {
    int[][] parts = new int[team.size()][];
    Parallel.forEach(
        parts.length,
        rank -> {
          int[] part = new int[runs(rank, (_, _, _) -> {})];
          runs(rank, (place, slot, n) -> System.arraycopy(values, slot + shift, part, place, n));
          parts[rank] = part;
        });
    return parts;
  }

  /** Visits the runs that a rank owns, and returns the number of their slots. */
  private int runs(int rank, Run action) {
    int place = 0;
    for (int run = rank; run + 1 < runStart.length; run += team.size()) {
      int count = runStart[run + 1] - runStart[run];
      if (count > 0) {
        action.slots(place, owned + runStart[run], count);
        place += count;
      }
    }
    return place;
  }

  /** A rank that is served nothing gets an empty message. */
  private byte[][] exchange(IntFunction<byte[]> message) {
    byte[][] messages = new byte[team.size()][];
    Parallel.forEach(
        messages.length,
        rank -> messages[rank] = served[rank].length == 0 ? NOTHING : message.apply(rank));
    return team.exchange(messages);
  }
}
