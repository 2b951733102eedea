package org.crosscut.hub.round;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.crosscut.base.Aside;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Team;

/**
 * Each rank sends all others a known number of messages, at its own pace, and reads theirs as they
 * come. Unlike in a series of exchanges, none waits for the slowest before the end.
 */
final class Streams implements AutoCloseable {
  private final Team team;
  private final List<Aside<Boolean>> readers;

  /**
   * @param count from a rank, how many it sends
   * @param reader gets each rank's messages in order, on a thread for that rank
   */
  Streams(Team team, IntUnaryOperator count, Consumer<byte[]> reader) {
    this.team = team;
    this.readers =
        IntStream.range(0, team.size())
            .filter(rank -> rank != team.rank())
            .mapToObj(
                rank -> new Aside<>("stream", () -> read(rank, count.applyAsInt(rank), reader)))
            .toList();
  }

  private boolean read(int rank, int count, Consumer<byte[]> reader) {
    for (int i = 0; i < count; i++) reader.accept(team.receive(rank));
    return true;
  }

  /** Sends each other rank its next message. */
  void send(IntFunction<byte[]> forRank) {
    List<byte[]> messages =
        Parallel.map(team.size(), rank -> rank == team.rank() ? new byte[0] : forRank.apply(rank));
    for (int step = 1; step < team.size(); step++) {
      int rank = (team.rank() + step) % team.size();
      team.send(rank, messages.get(rank));
    }
  }

  /** Waits until all messages have been read. */
  void finish() {
    readers.forEach(Aside::await);
  }

  @Override
  public void close() {
    readers.forEach(Aside::stop);
  }
}
