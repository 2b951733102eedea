package org.crosscut.bsp;

import org.crosscut.base.Aborted;

/**
 * The workers of one computation, as one of them sees it. All ranks must make the same sequence of
 * exchanges, each from one thread at a time. {@link Collectives} builds the rest on this.
 */
public interface Team {
  /** A team of one. */
  Team SOLO =
      new Team() {
        @Override
        public int rank() {
          return 0;
        }

        @Override
        public int size() {
          return 1;
        }

        @Override
        public byte[][] exchange(byte[][] toEachRank) {
          return toEachRank;
        }

        @Override
        public void send(int rank, byte[] message) {
          throw new IllegalArgumentException("a team of one has no other rank, got " + rank);
        }

        @Override
        public byte[] receive(int rank) {
          throw new IllegalArgumentException("a team of one has no other rank, got " + rank);
        }
      };

  int rank();

  int size();

  /** The rank that has one of some numbered parts of the work. All ranks give the same answer. */
  default int hostOf(int part) {
    return part % size();
  }

  /** The same at every rank, also one that is run again, and unlike an earlier team's. */
  default long id() {
    return 0;
  }

  /**
   * One superstep: gives each rank, this one included, its message, and returns what each sent
   * here. Empty and short messages cost little. Arrays may be shared rather than copied, so neither
   * side may change them afterwards.
   *
   * @throws Aborted if a rank has failed or the computation was called off
   */
  byte[][] exchange(byte[][] toEachRank);

  /**
   * An exchange that also replaces each of a few numbers by its sum over all ranks, which saves a
   * loop the reduction that tells it when to stop.
   */
  default byte[][] exchange(byte[][] toEachRank, long[] sums) {
    byte[][] received = exchange(toEachRank);
    System.arraycopy(Collectives.sum(this, sums), 0, sums, 0, sums.length);
    return received;
  }

  /**
   * Gives one other rank a message, without waiting for it to be read. Messages arrive in order,
   * and each must be received before the next exchange. Several threads may send at once, each to a
   * different rank.
   *
   * @throws Aborted as {@link #exchange} does
   */
  void send(int rank, byte[] message);

  /**
   * Waits for one other rank's next message. Other threads may send meanwhile.
   *
   * @throws Aborted as {@link #exchange} does
   */
  byte[] receive(int rank);
}
