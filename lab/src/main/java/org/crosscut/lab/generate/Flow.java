package org.crosscut.lab.generate;

import java.util.SplittableRandom;

/** A number of draws, each of which makes some transfers: usually one. */
public record Flow(long draws, Rule rule) {
  /** Takes transfers between accounts, by their numbers in the {@link Dataset}. */
  @FunctionalInterface
  public interface Sink {
    void transfer(int payer, int payee, double amount);

    /** A rule may {@link #pass} a transfer that has no end at a bank that is needed. */
    default boolean needs(int bank) {
      return true;
    }

    default void pass() {}
  }

  /** Makes one draw's transfers from its index and the random numbers alone. */
  @FunctionalInterface
  public interface Rule {
    void draw(long index, SplittableRandom random, Sink sink);
  }
}
