package org.crosscut.net.socket;

import java.net.ProtocolException;
import java.security.cert.X509Certificate;
import org.crosscut.base.Release;
import org.jspecify.annotations.Nullable;

/** The other end of a connection runs another release, and so may speak another protocol. */
public final class OtherRelease extends ProtocolException {
  private static final long serialVersionUID = 1;

  private final @Nullable X509Certificate peer;

  /**
   * @param theirs the protocol that the other end named; early releases put no version after it
   */
  OtherRelease(@Nullable X509Certificate peer, String theirs) {
    super("runs %s, and this node runs %s".formatted(releaseOf(theirs), Release.VERSION));
    this.peer = peer;
  }

  /** Who it is. A listener always knows; an early release hangs up on a caller before it says. */
  public @Nullable X509Certificate peer() {
    return peer;
  }

  /** The protocol's name as this release offers it. */
  static String qualify(String protocol) {
    return protocol + " " + Release.VERSION;
  }

  private static String releaseOf(String protocol) {
    int space = protocol.indexOf(' ');
    if (space < 0) return "a release of Crosscut before 0.3.0";
    String version = protocol.substring(space + 1).replaceAll("[^\\w.+-]", "?");
    return (version.equals(Release.VERSION) ? "another build of Crosscut " : "Crosscut ") + version;
  }
}
