package org.crosscut.graph.pairs;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Team;

/**
 * Carries what one pass makes of each tile to the other ranks, while the pass goes on. Tiles leave
 * in the order in which they were begun, so no message depends on the threads.
 *
 * <pre>
 * Message = tile:u32 Part{arrays} result
 * Part    = length:u32 byte{length}
 * </pre>
 */
final class Relay {
  private final Tiles tiles;
  private final Team team;
  private final int[] mine;
  private final Shared[] written;
  private final byte[][] results;
  private final Map<Integer, byte[]> waiting = new HashMap<>();
  private int sent;

  Relay(Tiles tiles, int[] mine, Shared[] written) {
    this.tiles = tiles;
    this.team = tiles.team();
    this.mine = mine;
    this.written = written;
    this.results = new byte[tiles.count()][];
  }

  /** Any thread may call it. */
  void done(int tile, byte[] result) {
    results[tile] = result;
    if (team.size() == 1) return;
    List<MemorySegment> parts =
        Arrays.stream(written)
            .map(some -> some.isWritten().test(tile) ? some.part(tiles, tile) : MemorySegment.NULL)
            .toList();
    long bytes = parts.stream().mapToLong(part -> Integer.BYTES + part.byteSize()).sum();
    ByteBuffer out = ByteBuffer.allocate(Math.toIntExact(Integer.BYTES + bytes + result.length));
    out.putInt(tile);
    for (MemorySegment part : parts) {
      take(out.putInt((int) part.byteSize()), part.byteSize()).copyFrom(part);
    }
    sendInTurn(tile, out.put(result).array());
  }

  private static MemorySegment take(ByteBuffer buffer, long bytes) {
    MemorySegment next = MemorySegment.ofBuffer(buffer).asSlice(0, bytes);
    buffer.position(buffer.position() + (int) bytes);
    return next;
  }

  private synchronized void sendInTurn(int tile, byte[] message) {
    waiting.put(tile, message);
    for (byte[] next; sent < mine.length && (next = waiting.remove(mine[sent])) != null; sent++) {
      for (int rank = 0; rank < team.size(); rank++) {
        if (rank != team.rank()) team.send(rank, next);
      }
    }
  }

  /** Waits for the other ranks' tiles, and returns all results. */
  List<byte[]> finish() {
    List<byte[]> messages =
        IntStream.range(0, tiles.count())
            .filter(tile -> !tiles.isMine(tile))
            .mapToObj(tile -> team.receive(tiles.rankOf(tile)))
            .toList();
    Parallel.forEach(messages.size(), i -> read(ByteBuffer.wrap(messages.get(i))));
    return List.of(results);
  }

  private void read(ByteBuffer in) {
    int tile = in.getInt();
    for (Shared some : written) {
      some.part(tiles, tile).copyFrom(take(in, in.getInt()));
    }
    results[tile] = Arrays.copyOfRange(in.array(), in.position(), in.limit());
  }
}
