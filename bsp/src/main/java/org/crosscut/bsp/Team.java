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

  /**
   * One superstep: gives each rank, this one included, its message, and returns what each sent
   * here. Arrays may be shared rather than copied, so neither side may change them afterwards.
   *
   * @throws Aborted if a rank has failed or the computation was called off
   */
  byte[][] exchange(byte[][] toEachRank);

  /**
   * Gives one other rank a message, without waiting for it to be read. All that one rank sends to
   * another, here or in an exchange, arrives in order. Several threads may send at once, each to a
   * different rank.
   *
   * @throws Aborted as {@link #exchange} does
   */
  void send(int rank, byte[] message);

  /**
   * Waits for one other rank's next message.
   *
   * @throws Aborted as {@link #exchange} does
   */
  byte[] receive(int rank);
}
