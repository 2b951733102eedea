package org.crosscut.graph;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Packed;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;

/**
 * Sends each edge to the ranks that own its ends: once if they are the same rank.
 *
 * <pre>
 * Message = Batch*
 * Batch   = bytes:varint count:varint Edge{count}
 * Edge    = head:zigzag [fromGap:zigzag] weight:f32
 * </pre>
 *
 * <p>{@code head} is twice the span from {@code from} to {@code to}, and one more if {@code from}
 * differs from the batch's last; {@code fromGap} then says by how much. Lists mostly go row by row
 * and neighbours mostly have near ids, so an edge's ends mostly take two bytes.
 */
final class EdgeRouter {
  private static final int EDGES_A_SLICE = 1 << 18;

  /** Room for most batches, counting the edges that go to two ranks. */
  private static final int BYTES_AN_EDGE = 12;

  private EdgeRouter() {}

  static List<EdgeList> route(Team team, Partition partition, List<EdgeList> lists) {
    List<ByteReader> batches = new ArrayList<>();
    for (byte[] message : team.exchange(messages(partition, lists))) {
      for (ByteReader in = new ByteReader(message); in.remaining() > 0; ) {
        int length = in.readVarInt();
        in.skip(length);
        batches.add(new ByteReader(message, in.position() - length, in.position()));
      }
    }
    return Parallel.map(batches.size(), i -> read(batches.get(i)));
  }

  private static byte[][] messages(Partition partition, List<EdgeList> lists) {
    List<EdgeSlice> slices = EdgeSlice.cut(lists, EDGES_A_SLICE);
    List<byte[][]> batches = Parallel.map(slices.size(), i -> write(slices.get(i), partition));
    byte[][] messages = new byte[partition.ranks()][];
    Parallel.forEach(
        messages.length,
        rank ->
            messages[rank] =
                Packed.join(batches.stream().map(b -> b[rank]).toArray(byte[][]::new)));
    return messages;
  }

  /** One batch for each rank. */
  private static byte[][] write(EdgeSlice slice, Partition partition) {
    Batch[] batches = new Batch[partition.ranks()];
    Arrays.setAll(
        batches, _ -> new Batch(BYTES_AN_EDGE * (slice.to() - slice.from()) / batches.length));
    EdgeList edges = slice.edges();
    for (int i = slice.from(), a = 0; i < slice.to(); i++) {
      int u = edges.from()[i];
      int v = edges.to()[i];
      a = partition.owner(u, a);
      int b = partition.owner(v, a);
      batches[a].add(u, v, edges.weight()[i]);
      if (a != b) {
        batches[b].add(u, v, edges.weight()[i]);
      }
    }
    return Arrays.stream(batches).map(Batch::finish).toArray(byte[][]::new);
  }

  private static EdgeList read(ByteReader batch) {
    int count = batch.readVarInt();
    EdgeList edges = new EdgeList(count);
    for (int i = 0, from = 0; i < count; i++) {
      long head = batch.readSignedVarLong();
      from += (head & 1) == 0 ? 0 : (int) batch.readSignedVarLong();
      edges.add(from, from + (int) (head >> 1), batch.readFloat());
    }
    return edges;
  }

  private static final class Batch {
    private final ByteWriter edges;
    private int count;
    private int lastFrom;

    Batch(int aboutBytes) {
      edges = new ByteWriter(aboutBytes);
    }

    void add(int from, int to, float weight) {
      edges.writeSignedVarLong(2L * (to - from) + (from == lastFrom ? 0 : 1));
      if (from != lastFrom) {
        edges.writeSignedVarLong(from - lastFrom);
      }
      edges.writeFloat(weight);
      lastFrom = from;
      count++;
    }

    byte[] finish() {
      if (count == 0) {
        return new byte[0];
      }
      byte[] head = new ByteWriter().writeVarInt(count).toArray();
      byte[] length = new ByteWriter().writeVarInt(head.length + edges.size()).toArray();
      return Packed.join(length, head, edges.toArray());
    }
  }
}
