package org.crosscut.bank.node;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.crosscut.base.Aborted;
import org.crosscut.base.Refusal;
import org.crosscut.ledger.ShardCopy;
import org.crosscut.ledger.Snapshot;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The shards that a worker read in its last round, which it keeps up with the ledger until the
 * next. A cut then needs only its newest segments from the voters, however much the day has
 * brought.
 *
 * <p>It is only a cache. The voters say which segments make a cut, so no result depends on what is
 * held, and a spare that holds nothing replays a rank as before. Safe for any thread.
 */
final class LedgerCopy {
  private static final Logger LOG = LoggerFactory.getLogger(LedgerCopy.class);

  /** A turn catches up so small a part, so that a large merge reaches the workers gently. */
  private static final int TURNS_FOR_ALL = 8;

  /**
   * @param followed the turn in which it was last caught up
   */
  private record Held(ShardCopy copy, long round, long followed) {}

  private final long mostBytes;

  // Guarded by this, which is never held during a call.
  private final Map<Integer, Held> held = new HashMap<>();
  private long round = -1;
  private long limitBytes;
  private long heldBytes;
  private long fetchedBytes;
  private long turn;

  LedgerCopy(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  /**
   * A partition at a round's cut, as {@link ShardCopy#encode} gives it.
   *
   * @param news asks a voter, for that cut
   */
  byte[] read(long ofRound, int partition, Function<ShardCopy, byte[]> news) {
    ShardCopy before = begin(ofRound, partition);
    byte[] reply = news.apply(before);
    ShardCopy copy = before.after(reply);
    synchronized (this) {
      fetchedBytes += reply.length;
      put(new Held(copy, ofRound, turn));
    }
    return copy.encode();
  }

  /**
   * Once a rank has read its shards, lets all others go, and those too if they exceed the bytes.
   */
  synchronized void limit(long bytes) {
    limitBytes = Math.min(limitBytes, bytes);
    for (int partition : List.copyOf(held.keySet())) {
      Held pairs = held.get(partition % Snapshot.SHARDS);
      if (pairs == null || pairs.round != round) {
        remove(partition);
      }
    }
    if (heldBytes > limitBytes) {
      List.copyOf(held.keySet()).forEach(this::remove);
      limitBytes = 0;
    }
    LOG.info("fetched {} KiB of shards, and holds {} KiB", fetchedBytes >> 10, heldBytes >> 10);
  }

  /** Catches up the copies that have waited longest. {@code news} asks a voter for its newest. */
  void follow(Function<ShardCopy, byte[]> news) {
    for (Held before : nextTurn()) {
      try {
        replace(before, before.copy.after(news.apply(before.copy)));
      } catch (Aborted | Refusal e) {
        LOG.debug("a copy stays behind until its next turn: {}", e.getMessage());
      }
    }
  }

  private synchronized ShardCopy begin(long ofRound, int partition) {
    if (ofRound != round) {
      round = ofRound;
      limitBytes = mostBytes;
      fetchedBytes = 0;
    }
    Held found = held.get(partition);
    return found == null ? new ShardCopy(partition) : found.copy;
  }

  /** They go to the back of the queue, whether or not their voters answer. */
  private synchronized List<Held> nextTurn() {
    turn++;
    List<Held> due =
        held.values().stream()
            .sorted(Comparator.comparingLong(Held::followed))
            .limit(Math.ceilDiv(held.size(), TURNS_FOR_ALL))
            .map(one -> new Held(one.copy, one.round, turn))
            .toList();
    due.forEach(one -> held.put(one.copy.partition(), one));
    return due;
  }

  /** Unless a round has read it, or let it go, meanwhile. */
  private synchronized void replace(Held before, ShardCopy copy) {
    if (before.equals(held.get(copy.partition()))) {
      put(new Held(copy, before.round, before.followed));
    }
  }

  private synchronized void put(Held one) {
    remove(one.copy.partition());
    if (heldBytes + one.copy.bytes() <= limitBytes) {
      held.put(one.copy.partition(), one);
      heldBytes += one.copy.bytes();
    }
  }

  private synchronized void remove(int partition) {
    Held old = held.remove(partition);
    heldBytes -= old == null ? 0 : old.copy.bytes();
  }
}
