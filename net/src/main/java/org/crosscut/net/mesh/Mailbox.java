package org.crosscut.net.mesh;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.crosscut.base.Aborted;

/** What the other ranks have sent to this node for one team, possibly before it joined. */
final class Mailbox {
  /** The most that a rank sends without waiting: the hub's pages for 2.1 billion accounts. */
  private static final int MAX_WAITING_PER_SENDER = 1 << 17;

  private final Map<String, Queue<byte[]>> waiting = new HashMap<>();
  private final Set<String> departed = new HashSet<>();
  private final CompletableFuture<String> ended = new CompletableFuture<>();
  private String awaited = "";
  private boolean joined;

  /** Completes, with the reason, when the team is over for this node. */
  CompletableFuture<String> ended() {
    return ended;
  }

  /** Returns false if this node has joined the team before. */
  synchronized boolean claim() {
    boolean first = !joined;
    joined = true;
    return first;
  }

  synchronized boolean inUse() {
    return joined && !ended.isDone();
  }

  void deliver(String from, byte[] body) {
    if (enqueue(from, body) > MAX_WAITING_PER_SENDER) end(from + " is out of step with its team");
  }

  synchronized void depart(String from) {
    departed.add(from);
    notifyAll();
  }

  void end(String reason) {
    ended.complete(reason);
    synchronized (this) {
      waiting.clear();
      notifyAll();
    }
  }

  void checkRunning() {
    if (ended.isDone()) throw new Aborted(ended.join());
  }

  synchronized byte[] take(String from) throws InterruptedException {
    awaited = from;
    while (true) {
      checkRunning();
      byte[] body = queue(from).poll();
      if (body != null) return body;
      if (departed.contains(from)) throw new Aborted(from + " left the team early");
      wait();
    }
  }

  private synchronized int enqueue(String from, byte[] body) {
    if (ended.isDone()) return 0;
    queue(from).add(body);
    if (from.equals(awaited)) notifyAll();
    return queue(from).size();
  }

  private Queue<byte[]> queue(String from) {
    return waiting.computeIfAbsent(from, _ -> new ArrayDeque<>());
  }
}
