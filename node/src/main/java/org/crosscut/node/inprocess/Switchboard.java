package org.crosscut.node.inprocess;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.crosscut.base.Aborted;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.wire.GhostClasses;

/**
 * The couriers of one attempt, in memory. Any of a site's ranks may send, and any may receive a
 * message, however often. Every message is kept, for counting and inspection too.
 */
public final class Switchboard {
  /** One message between two sites. */
  public record Message(int from, int to, String topic, byte[] body) {
    /** The topic without the numbers of its part or piece. */
    public String kind() {
      return topic.split("[/+]", 2)[0];
    }
  }

  private record Address(int from, int to, String topic) {}

  /** Several of a bank's ranges send these, so that the peers wait only for the fastest. */
  private static final Set<String> OF_EACH_RANGE =
      Set.of("align", GhostClasses.SUPPORT_TOPIC, GhostClasses.TOPIC);

  private final UnaryOperator<Message> link;
  private final List<Message> sent = new ArrayList<>();
  private final Map<Address, byte[]> bodies = new HashMap<>();
  private boolean aborted;

  public Switchboard() {
    this(UnaryOperator.identity());
  }

  /** Every message passes through {@code link}, which may change it or throw at its sender. */
  public Switchboard(UnaryOperator<Message> link) {
    this.link = link;
  }

  public Courier courier(int self) {
    return new Courier() {
      @Override
      public void send(int site, String topic, byte[] body) {
        if (site == HOME) shelve(new Address(HOME, self, topic), body);
        else deliver(link.apply(new Message(self, site, topic, body)));
      }

      @Override
      public byte[] receive(int site, String topic) {
        return take(new Address(site, self, topic));
      }
    };
  }

  /** Makes every site's present and future waits throw {@link Aborted}. */
  public synchronized void abort() {
    aborted = true;
    notifyAll();
  }

  public synchronized List<Message> messages() {
    return List.copyOf(sent);
  }

  /** The bytes of all bodies, by {@link Message#kind}. */
  public SortedMap<String, Long> bytesByKind() {
    SortedMap<String, Long> bytes = new TreeMap<>();
    messages()
        .forEach(message -> bytes.merge(message.kind(), (long) message.body.length, Long::sum));
    return bytes;
  }

  public long bytes() {
    return messages().stream().mapToLong(message -> message.body.length).sum();
  }

  /** A new switchboard on which all that was sent to this site waits for it again. */
  Switchboard copyOfMessagesTo(int site) {
    Switchboard copy = new Switchboard();
    messages().stream().filter(message -> message.to == site).forEach(copy::deliver);
    return copy;
  }

  private synchronized void deliver(Message message) {
    byte[] earlier = bodies.put(new Address(message.from, message.to, message.topic), message.body);
    if (OF_EACH_RANGE.contains(message.kind()) && Arrays.equals(earlier, message.body)) return;
    if (earlier != null) {
      throw new IllegalStateException("topic " + message.topic + " was used twice");
    }
    sent.add(message);
    notifyAll();
  }

  /** What a site's ranks tell each other crosses no link. */
  private synchronized void shelve(Address address, byte[] body) {
    if (!Arrays.equals(bodies.computeIfAbsent(address, _ -> body), body)) {
      throw new IllegalStateException("topic " + address.topic + " has two values");
    }
    notifyAll();
  }

  private synchronized byte[] take(Address address) {
    try {
      while (!aborted) {
        byte[] body = bodies.get(address);
        if (body != null) {
          return body;
        }
        wait();
      }
      throw new Aborted("the attempt was called off");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Aborted("interrupted", e);
    }
  }
}
