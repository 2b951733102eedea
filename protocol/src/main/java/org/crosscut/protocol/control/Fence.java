package org.crosscut.protocol.control;

/**
 * What a bank logs so that two hubs never publish, nor give two rounds the same number.
 *
 * <p>It joins and serves nothing at the word of an earlier epoch. And a hub opens a round only once
 * every bank has logged the number before it as taken. So a hub that has fenced all banks knows
 * that its forerunner has used at most one number beyond theirs, whichever of them have left.
 *
 * @param taken the highest number that no new round may have
 */
public record Fence(long epoch, long taken) {
  static final Fence NONE = new Fence(0, 0);

  Fence taking(long round) {
    return new Fence(epoch, Math.max(taken, round));
  }
}
