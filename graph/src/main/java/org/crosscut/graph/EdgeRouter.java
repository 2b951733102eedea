package org.crosscut.graph;

import java.util.ArrayList;
import java.util.List;
import org.crosscut.base.Counts;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Packed;
import org.crosscut.bsp.Owners;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;

/**
 * Sends each edge to the ranks that own its ends: once if they are the same rank, and otherwise to
 * each, turned so that it leaves from there. A message is some {@link EdgeBatch}es.
 */
final class EdgeRouter {
  /** Enough for long batches in a large team. */
  private static final int EDGES_A_TASK = 1 << 19;

  private final Owners owners;

  /** Where the next edge goes. Each rank has a bin for its inner edges, and one for the rest. */
  private final int[] next;

  private EdgeRouter(Owners owners, int ranks) {
    this.owners = owners;
    this.next = new int[2 * ranks];
  }

  static List<EdgeBatch> route(Team team, Partition partition, List<EdgeSlice> slices) {
    byte[][] arrived = team.exchange(messages(partition, slices));
    List<EdgeBatch> batches = new ArrayList<>();
    for (byte[] message : arrived) {
      for (ByteReader in = new ByteReader(message); in.remaining() > 0; ) {
        batches.add(EdgeBatch.decode(in));
      }
    }
    return batches;
  }

  private static byte[][] messages(Partition partition, List<EdgeSlice> slices) {
    Owners owners = new Owners(partition);
    List<List<EdgeSlice>> tasks = EdgeSource.tasks(slices, EDGES_A_TASK);
    List<byte[][]> parts =
        Parallel.map(
            tasks.size(), i -> new EdgeRouter(owners, partition.ranks()).write(tasks.get(i)));
    byte[][] messages = new byte[partition.ranks()][];
    Parallel.forEach(
        messages.length,
        rank ->
            messages[rank] = Packed.join(parts.stream().map(b -> b[rank]).toArray(byte[][]::new)));
    return messages;
  }

  /** For each rank, its batches of these edges. */
  private byte[][] write(List<EdgeSlice> slices) {
    slices.forEach(this::count);
    int size = Counts.toStartsInPlace(next);
    EdgeBatch.Columns columns = new EdgeBatch.Columns(new int[size], new int[size], new int[size]);
    slices.forEach(slice -> deal(slice, columns.from(), columns.to(), columns.weight()));
    byte[][] batches = new byte[next.length / 2][];
    for (int rank = 0, first = 0; rank < batches.length; rank++) {
      ByteWriter out = new ByteWriter(Long.BYTES * (next[2 * rank + 1] - first));
      for (int bin = 2 * rank; bin < 2 * rank + 2; first = next[bin++]) {
        if (first < next[bin]) {
          columns.write(first, next[bin], bin == 2 * rank, out);
        }
      }
      batches[rank] = out.toArray();
    }
    return batches;
  }

  private void count(EdgeSlice slice) {
    int[] from = slice.edges().from();
    int[] to = slice.edges().to();
    for (int i = slice.from(); i < slice.to(); i++) {
      int a = owners.of(from[i]);
      int b = owners.of(to[i]);
      int crosses = -(a ^ b) >>> 31;
      next[2 * a + crosses]++;
      next[2 * b + 1] += crosses;
    }
  }

  private void deal(EdgeSlice slice, int[] rows, int[] targets, int[] codes) {
    int[] from = slice.edges().from();
    int[] to = slice.edges().to();
    float[] weight = slice.edges().weight();
    for (int i = slice.from(); i < slice.to(); i++) {
      int u = from[i];
      int v = to[i];
      int code = EdgeBatch.code(weight[i]);
      int a = owners.of(u);
      int b = owners.of(v);
      int crosses = -(a ^ b) >>> 31;
      int forth = next[2 * a + crosses]++;
      // An inner edge's turned copy is written where the edge then overwrites it, with no branch.
      int back = forth + (next[2 * b + 1] - forth) * crosses;
      next[2 * b + 1] += crosses;
      rows[back] = v;
      targets[back] = u;
      codes[back] = code;
      rows[forth] = u;
      targets[forth] = v;
      codes[forth] = code;
    }
  }
}
