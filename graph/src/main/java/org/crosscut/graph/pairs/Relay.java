package org.crosscut.graph.pairs;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.crosscut.base.Aborted;
import org.crosscut.base.Aside;
import org.crosscut.base.Thrown;
import org.crosscut.bsp.Team;
import org.jspecify.annotations.Nullable;

/**
 * Carries what one pass makes of each tile to the other ranks, and puts theirs in, while the pass
 * goes on. One thread sends and one receives, so those that compute never wait for a connection.
 *
 * <pre>
 * Message = (tile:i32 {@link Shared Part}{arrays} length:i32 result:byte{length})+
 * </pre>
 */
final class Relay implements AutoCloseable {
  /** Smaller results wait for others, since each message costs several calls between processes. */
  private static final int MESSAGE_BYTES = 1 << 18;

  private final Tiles tiles;
  private final Team team;
  private final Shared[] written;
  private final byte[][] results;
  private final BlockingQueue<Integer> done = new LinkedBlockingQueue<>();
  private final List<Aside<Boolean>> threads = new ArrayList<>();
  private volatile @Nullable RuntimeException failure;

  /** {@code mine} are this rank's tiles, which leave in that order whichever is done first. */
  Relay(Tiles tiles, int[] mine, Shared[] written) {
    this.tiles = tiles;
    this.team = tiles.team();
    this.written = written;
    this.results = new byte[tiles.count()][];
    if (team.size() == 1) return;
    start("relay in", this::receive);
    start("relay out", () -> send(mine));
  }

  private void start(String name, Runnable work) {
    threads.add(
        new Aside<>(
            name,
            () -> {
              try {
                work.run();
                return true;
              } catch (RuntimeException e) {
                failure = e;
                throw e;
              }
            }));
  }

  /** Any thread may call it. It ends the pass if the team has failed. */
  void done(int tile, byte[] result) {
    Thrown.rethrow(failure);
    results[tile] = result;
    done.add(tile);
  }

  /** Waits for the other ranks' tiles, and returns all results. */
  List<byte[]> finish() {
    threads.reversed().forEach(Aside::await);
    return List.of(results);
  }

  private void send(int[] mine) {
    BitSet isDone = new BitSet();
    ByteBuffer[] open = new ByteBuffer[team.size()];
    Arrays.setAll(open, _ -> buffer(new byte[0]));
    for (int tile : mine) {
      while (!isDone.get(tile)) isDone.set(nextDone());
      for (int rank = 0; rank < open.length; rank++) {
        if (rank == team.rank()) continue;
        open[rank] = write(tile, rank, open[rank]);
        if (tile != mine[mine.length - 1] && open[rank].position() < MESSAGE_BYTES) continue;
        team.send(rank, Arrays.copyOf(open[rank].array(), open[rank].position()));
        open[rank].clear();
      }
    }
  }

  private int nextDone() {
    try {
      return done.take();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Aborted("the pass has ended", e);
    }
  }

  /** Returns the buffer, or a larger one. */
  private ByteBuffer write(int tile, int rank, ByteBuffer open) {
    int bytes = open.position() + 2 * Integer.BYTES + results[tile].length;
    for (Shared some : written) bytes += some.bytes(tiles, tile);
    ByteBuffer out =
        bytes <= open.capacity()
            ? open
            : buffer(Arrays.copyOf(open.array(), bytes + bytes / 2)).position(open.position());
    out.putInt(tile);
    for (Shared some : written) some.write(tiles, tile, rank, out);
    return out.putInt(results[tile].length).put(results[tile]);
  }

  /** The rank with most tiles to come is the next, which keeps pace with all of them. */
  private void receive() {
    int[] left = new int[team.size()];
    for (int tile = 0; tile < tiles.count(); tile++) left[tiles.rankOf(tile)]++;
    left[team.rank()] = 0;
    while (true) {
      int rank = 0;
      for (int other = 1; other < left.length; other++)
        rank = left[other] > left[rank] ? other : rank;
      if (left[rank] == 0) return;
      for (ByteBuffer in = buffer(team.receive(rank)); in.hasRemaining(); left[rank]--) read(in);
    }
  }

  private void read(ByteBuffer in) {
    int tile = in.getInt();
    for (Shared some : written) some.read(tiles, tile, in);
    results[tile] = new byte[in.getInt()];
    in.get(results[tile]);
  }

  private static ByteBuffer buffer(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** No thread uses the team afterwards. */
  @Override
  public void close() {
    threads.forEach(Aside::stop);
  }
}
