package org.crosscut.graph;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.Packed;
import org.crosscut.bsp.Owners;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;

/**
 * Sends each edge to the ranks that own its ends: once if they are the same rank, and otherwise to
 * each, turned so that it comes from there. A message is some {@link EdgeBatch}es.
 */
final class EdgeRouter {
  private static final int EDGES_A_TASK = 1 << 18;

  /** Room for most of a rank's batches of either kind, for each edge that is dealt. */
  private static final int BYTES_AN_EDGE = 6;

  private final Owners owners;

  // By rank.
  private final EdgeBatch.Writer[] inner;
  private final EdgeBatch.Writer[] crossing;

  private EdgeRouter(Partition partition, Owners owners, List<EdgeSlice> slices) {
    int room = BYTES_AN_EDGE * slices.stream().mapToInt(EdgeSlice::size).sum() / partition.ranks();
    this.owners = owners;
    this.inner = new EdgeBatch.Writer[partition.ranks()];
    this.crossing = new EdgeBatch.Writer[partition.ranks()];
    Arrays.setAll(inner, r -> new EdgeBatch.Writer(EdgeBatch.Shape.of(partition, r, true), room));
    Arrays.setAll(
        crossing, r -> new EdgeBatch.Writer(EdgeBatch.Shape.of(partition, r, false), room));
  }

  static List<EdgeBatch> route(Team team, Partition partition, List<EdgeSlice> slices) {
    List<EdgeBatch> batches = new ArrayList<>();
    for (byte[] message : team.exchange(messages(partition, slices))) {
      for (ByteReader in = new ByteReader(message); in.remaining() > 0; ) {
        batches.add(EdgeBatch.next(in, message, partition, team.rank()));
      }
    }
    return batches;
  }

  private static byte[][] messages(Partition partition, List<EdgeSlice> slices) {
    Owners owners = new Owners(partition);
    List<List<EdgeSlice>> tasks = EdgeSource.tasks(slices, EDGES_A_TASK);
    List<List<byte[]>> batches =
        Parallel.map(tasks.size(), i -> write(partition, owners, tasks.get(i)));
    byte[][] messages = new byte[partition.ranks()][];
    Parallel.forEach(
        messages.length,
        rank ->
            messages[rank] =
                Packed.join(
                    batches.stream()
                        .flatMap(
                            task -> Stream.of(task.get(rank), task.get(messages.length + rank)))
                        .toArray(byte[][]::new)));
    return messages;
  }

  /** Each rank's batch of inner edges, and then each one's of those that cross. */
  private static List<byte[]> write(Partition partition, Owners owners, List<EdgeSlice> slices) {
    EdgeRouter router = new EdgeRouter(partition, owners, slices);
    slices.forEach(router::deal);
    return Stream.of(router.inner, router.crossing)
        .flatMap(Stream::of)
        .map(EdgeBatch.Writer::finish)
        .toList();
  }

  private void deal(EdgeSlice slice) {
    int[] from = slice.edges().from();
    int[] to = slice.edges().to();
    float[] weight = slice.edges().weight();
    Hoist.arrays(from, to, weight, inner, crossing);
    for (int i = slice.from(), end = slice.to(); i < end; i++) {
      int a = owners.of(from[i]);
      int b = owners.of(to[i]);
      int code = EdgeBatch.code(weight[i]);
      if (a == b) {
        inner[a].add(from[i], to[i], code);
      } else {
        crossing[a].add(from[i], to[i], code);
        crossing[b].add(to[i], from[i], code);
      }
    }
  }
}
