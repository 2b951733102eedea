package org.crosscut.net.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * A {@link Replica}'s share of its {@link Host}. Once it has ended, no callback arrives and every
 * open call has been answered, so no part of a replica needs to ask whether it still runs.
 */
final class Run {
  private final Host host;
  private final Stamp stamp;
  private final Predicate<String> shunned;
  private final Consumer<Throwable> onFailure;
  private final Set<Consumer<Message>> unanswered = new LinkedHashSet<>();
  private int jobs;
  private boolean ended;

  /** Work that has no result. */
  interface Task {
    void run() throws IOException;
  }

  Run(Host host, Stamp stamp, Predicate<String> shunned, Consumer<Throwable> onFailure) {
    this.host = host;
    this.stamp = stamp;
    this.shunned = shunned;
    this.onFailure = onFailure;
  }

  Stamp stamp() {
    return stamp;
  }

  long nanos() {
    return host.nanos();
  }

  /** Whether that moment has come. */
  boolean isPast(long nanos) {
    return host.nanos() - nanos >= 0;
  }

  long after(Duration wait) {
    return host.nanos() + wait.toNanos();
  }

  long afterBetween(Duration least, Duration most) {
    return host.nanos() + host.random().nextLong(least.toNanos(), most.toNanos());
  }

  UUID drawId() {
    return new UUID(host.random().nextLong(), host.random().nextLong());
  }

  /** Whether this voter has promised to have no dealings with that one: see {@link Bonds}. */
  boolean shuns(String voter) {
    return shunned.test(voter);
  }

  /** Says whether the call was made. */
  boolean call(String voter, Message call, Duration timeout, Consumer<Message> onReply) {
    if (shuns(voter)) return false;
    host.call(
        voter,
        new Message.Stamped(stamp, call),
        timeout,
        reply -> {
          if (!ended) onReply.accept(reply);
        });
    return true;
  }

  /** The way to answer a call in a later turn. */
  Consumer<Message> answerLater(Consumer<Message> reply) {
    unanswered.add(reply);
    return answer -> {
      if (unanswered.remove(reply)) reply.accept(answer);
    };
  }

  <T> void work(Host.Lane lane, Callable<T> work, Consumer<T> onDone) {
    host.work(
        lane,
        work,
        result -> {
          jobs--;
          if (!ended) onDone.accept(result);
        },
        cause -> {
          jobs--;
          fail(cause);
        });
    jobs++;
  }

  static Callable<Boolean> resultless(Task task) {
    return () -> {
      task.run();
      return true;
    };
  }

  void fail(Throwable cause) {
    if (!ended) onFailure.accept(cause);
  }

  void end() {
    ended = true;
    List.copyOf(unanswered).forEach(reply -> reply.accept(new Message.Failed("it is reloading")));
    unanswered.clear();
  }

  boolean hasEnded() {
    return ended;
  }

  /** Whether none of its work is still under way. */
  boolean isIdle() {
    return jobs == 0;
  }
}
