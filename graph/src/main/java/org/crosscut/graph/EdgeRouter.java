package org.crosscut.graph;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;

/** Sends each edge to the ranks that own its ends: once if they are the same rank. */
final class EdgeRouter {
  private static final int EDGE_BYTES = 12;

  private EdgeRouter() {}

  static List<EdgeList> route(Team team, Partition partition, List<EdgeList> lists) {
    List<int[]> offsets = Parallel.map(lists.size(), i -> count(lists.get(i), partition));
    byte[][] messages = new byte[team.size()][];
    for (int rank = 0; rank < team.size(); rank++) {
      int bytes = 0;
      for (int[] offset : offsets) {
        int edges = offset[rank];
        offset[rank] = bytes;
        bytes = Math.addExact(bytes, Math.multiplyExact(edges, EDGE_BYTES));
      }
      messages[rank] = new byte[bytes];
    }
    Parallel.forEach(lists.size(), i -> write(lists.get(i), partition, offsets.get(i), messages));
    byte[][] received = team.exchange(messages);
    return Parallel.map(received.length, rank -> read(received[rank]));
  }

  private static int[] count(EdgeList edges, Partition partition) {
    int[] counts = new int[partition.ranks()];
    for (int i = 0; i < edges.size(); i++) {
      int a = partition.owner(edges.from()[i]);
      int b = partition.owner(edges.to()[i]);
      counts[a]++;
      counts[b] += a == b ? 0 : 1;
    }
    return counts;
  }

  private static void write(EdgeList edges, Partition partition, int[] offsets, byte[][] messages) {
    ByteBuffer[] out = new ByteBuffer[messages.length];
    for (int rank = 0; rank < out.length; rank++) {
      out[rank] = buffer(messages[rank]).position(offsets[rank]);
    }
    for (int i = 0; i < edges.size(); i++) {
      int u = edges.from()[i];
      int v = edges.to()[i];
      int a = partition.owner(u);
      int b = partition.owner(v);
      out[a].putInt(u).putInt(v).putFloat(edges.weight()[i]);
      if (a != b) {
        out[b].putInt(u).putInt(v).putFloat(edges.weight()[i]);
      }
    }
  }

  private static EdgeList read(byte[] message) {
    EdgeList edges = new EdgeList(message.length / EDGE_BYTES);
    for (ByteBuffer in = buffer(message); in.hasRemaining(); ) {
      edges.add(in.getInt(), in.getInt(), in.getFloat());
    }
    return edges;
  }

  private static ByteBuffer buffer(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }
}
