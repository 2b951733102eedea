package org.crosscut.net.socket;

import java.net.ProtocolException;
import java.security.cert.X509Certificate;
import org.jspecify.annotations.Nullable;

/**
 * The other end of a connection runs a release that is too far from this one; or it is on other
 * terms, and so would mean other banks by the same numbers.
 */
public final class OtherRelease extends ProtocolException {
  private static final long serialVersionUID = 1;

  private final @Nullable X509Certificate peer;
  private final boolean onlyTerms;

  /**
   * @param theirs the protocol that the other end named, which need not be a {@link Greeting}
   */
  OtherRelease(@Nullable X509Certificate peer, Greeting ours, String theirs) {
    this(peer, Greeting.parse(theirs).filter(ours::understands).isPresent(), ours, theirs);
  }

  private OtherRelease(
      @Nullable X509Certificate peer, boolean onlyTerms, Greeting ours, String theirs) {
    super(
        onlyTerms
            ? "lists other banks than this node, or in another order, or with other certificates"
            : "runs %s, and this node runs %s".formatted(describe(theirs), ours.describe()));
    this.peer = peer;
    this.onlyTerms = onlyTerms;
  }

  /** Whether the releases go together, and only the terms differ. */
  public boolean onlyTerms() {
    return onlyTerms;
  }

  /** Who it is. A listener always knows; an early release hangs up on a caller before it says. */
  public @Nullable X509Certificate peer() {
    return peer;
  }

  private static String describe(String protocol) {
    String version = protocol.substring(protocol.indexOf(' ') + 1).replaceAll("[^\\w.+-]", "?");
    return Greeting.parse(protocol)
        .map(Greeting::describe)
        .orElse("Crosscut " + version + " (no levels)");
  }
}
