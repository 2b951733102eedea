package org.crosscut.net.tls;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntSupplier;

/** Whom this node has just turned away, and why. They would otherwise seem merely silent. */
public final class Handshakes {
  /** A node that is turned away calls again within 2 s, so an older refusal has been mended. */
  private static final Duration MEMORY = Duration.ofSeconds(8);

  /** Why a node was turned away. */
  public enum Cause {
    CERTIFICATE,
    RELEASE,
    BANKS
  }

  /**
   * @param node its name; empty if it did not give one
   * @param detail what follows the name of the node, or of its certificate, in a sentence
   */
  public record Refusal(Cause cause, int site, String node, String detail) {}

  private final Map<Refusal, Long> refusedAtNanos = new ConcurrentHashMap<>();

  private volatile IntSupplier level = () -> 0;

  /** Has each later handshake name the site's level, or 0 while that is not known. */
  public void greetAt(IntSupplier logged) {
    level = logged;
  }

  int level() {
    return level.getAsInt();
  }

  void refuse(Cause cause, int site, String node, String detail) {
    forgetOld();
    refusedAtNanos.put(new Refusal(cause, site, node, detail), System.nanoTime());
  }

  /** The site has answered, so the two have come to accept each other. */
  public void accepted(int site) {
    refusedAtNanos
        .keySet()
        .removeIf(old -> old.site == site && old.cause == Cause.BANKS && old.node.isEmpty());
  }

  /** The refusals of the last few seconds. */
  public List<Refusal> refusals(Cause cause) {
    forgetOld();
    return refusedAtNanos.keySet().stream()
        .filter(refusal -> refusal.cause == cause)
        .sorted(Comparator.comparingInt(Refusal::site).thenComparing(Refusal::node))
        .toList();
  }

  private void forgetOld() {
    long now = System.nanoTime();
    refusedAtNanos.values().removeIf(at -> now - at > MEMORY.toNanos());
  }
}
