package org.crosscut.bsp;

import java.util.concurrent.atomic.LongAdder;

/**
 * A team on any {@link Wires}. It counts its {@link Effort}, and numbers its steps, so that ranks
 * whose programs have parted fail at once and never misread each other.
 *
 * <p>Exchange n is step 2n - 1, and what is sent singly after it belongs to step 2n.
 */
public final class SteppedTeam implements Team {
  private final Wires wires;
  private final Grid grid;
  private final LongAdder messages = new LongAdder();
  private final LongAdder sentBytes = new LongAdder();
  private final LongAdder waitedNanos = new LongAdder();
  private volatile int step;

  public SteppedTeam(Wires wires) {
    this.wires = wires;
    this.grid = new Grid(wires.rank(), wires.size());
  }

  @Override
  public long id() {
    return wires.id();
  }

  @Override
  public int rank() {
    return wires.rank();
  }

  @Override
  public int size() {
    return wires.size();
  }

  @Override
  public int hostOf(int part) {
    return wires.hostOf(part);
  }

  @Override
  public byte[][] exchange(byte[][] toEachRank) {
    return exchange(toEachRank, new long[0]);
  }

  @Override
  public byte[][] exchange(byte[][] toEachRank, long[] sums) {
    if (toEachRank.length != size()) {
      throw new IllegalArgumentException(toEachRank.length + " messages for " + size() + " ranks");
    }
    int before = step;
    step = before + 1;
    byte[][] received = grid.exchange(this, toEachRank, sums);
    step = before + 2;
    return received;
  }

  @Override
  public void send(int rank, byte[] message) {
    checkOther(rank);
    wires.send(rank, new Wires.Message(step, message));
    messages.increment();
    sentBytes.add(message.length);
  }

  @Override
  public byte[] receive(int rank) {
    checkOther(rank);
    long startNanos = System.nanoTime();
    Wires.Message message = wires.receive(rank);
    waitedNanos.add(System.nanoTime() - startNanos);
    if (message.step() != step) {
      throw new IllegalStateException(
          "rank %d is at step %d, but rank %d's next message is from step %d"
              .formatted(rank(), step, rank, message.step()));
    }
    return message.body();
  }

  /** All that has been spent so far. */
  public Effort effort() {
    return new Effort(step / 2, messages.sum(), sentBytes.sum(), waitedNanos.sum());
  }

  private void checkOther(int rank) {
    if (rank < 0 || rank >= size() || rank == rank()) {
      throw new IllegalArgumentException(
          "rank %d of %d has no other rank %d".formatted(rank(), size(), rank));
    }
  }
}
