package org.crosscut.net.mesh;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.crosscut.base.Aborted;
import org.crosscut.bsp.Wires;
import org.jspecify.annotations.Nullable;

/**
 * What the other ranks have sent to one seat. Each message is kept once, from whichever of its
 * rank's seats it comes first.
 *
 * <p>Past a budget, a sender's connection is not read while a message of its is waiting. A seat
 * that starts late is thus not flooded with a whole round's messages, and never lacks the one it
 * wants.
 */
final class Mailbox {
  /** Charged for each message, so that empty ones are bounded too. */
  private static final int OVERHEAD_BYTES = 128;

  private record Letter(Label label, byte[] body) {}

  private static final class Sender {
    final Queue<Letter> waiting = new ArrayDeque<>();
    Label arrived = Label.START;
    Label taken = Label.START;
    boolean awaited;
  }

  private final List<Sender> bySender;
  private final long budgetBytes;
  private final AtomicLong waitingBytes = new AtomicLong();
  private final AtomicLong taken = new AtomicLong();
  private final AtomicReference<@Nullable String> ending = new AtomicReference<>();

  Mailbox(int ranks, long budgetBytes) {
    this.bySender = Stream.generate(Sender::new).limit(ranks).toList();
    this.budgetBytes = budgetBytes;
  }

  /** The number of the first message from that rank that has yet to arrive. */
  int lacks(int sender) {
    Sender from = bySender.get(sender);
    synchronized (from) {
      return from.arrived.number() + 1;
    }
  }

  /** Returns once there is room for the sender's next message. */
  void deliver(Label label, byte[] body) throws InterruptedException {
    Sender from = bySender.get(label.sender());
    boolean follows;
    synchronized (from) {
      if (label.number() <= from.arrived.number() || ending.get() != null) return;
      follows = label.before() == from.arrived.after();
      if (follows) {
        from.arrived = label;
        from.waiting.add(new Letter(label, body));
        waitingBytes.addAndGet(weight(body));
        from.notifyAll();
        while (!from.waiting.isEmpty() && waitingBytes.get() > budgetBytes) from.wait();
      }
    }
    if (!follows) end("rank " + label.sender() + " sent other messages when it was run again");
  }

  Wires.Message take(int sender) throws InterruptedException {
    Sender from = bySender.get(sender);
    synchronized (from) {
      try {
        from.awaited = true;
        while (ending.get() == null && from.waiting.isEmpty()) from.wait();
      } finally {
        from.awaited = false;
      }
      checkRunning();
      Letter letter = from.waiting.remove();
      from.taken = letter.label;
      taken.incrementAndGet();
      waitingBytes.addAndGet(-weight(letter.body));
      from.notifyAll();
      return new Wires.Message(letter.label.step(), letter.body);
    }
  }

  private static long weight(byte[] body) {
    return (long) body.length + OVERHEAD_BYTES;
  }

  void checkRunning() {
    String reason = ending.get();
    if (reason != null) throw new Aborted(reason);
  }

  /** The first reason counts. */
  void end(String reason) {
    ending.compareAndSet(null, reason);
    for (Sender from : bySender) {
      synchronized (from) {
        from.waiting.clear();
        from.notifyAll();
      }
    }
  }

  long taken() {
    return taken.get();
  }

  Headway.@Nullable Wait awaited(IntToLongFunction heardBytes) {
    for (int sender = 0; sender < bySender.size(); sender++) {
      Sender from = bySender.get(sender);
      int number;
      synchronized (from) {
        if (!from.awaited || !from.waiting.isEmpty()) continue;
        number = from.taken.number() + 1;
      }
      return new Headway.Wait(sender, number, heardBytes.applyAsLong(sender));
    }
    return null;
  }

  /** The sum of the streams' hashes, as far as they were taken. */
  long hash() {
    long sum = 0;
    for (Sender from : bySender) {
      synchronized (from) {
        sum += from.taken.after();
      }
    }
    return sum;
  }
}
