package org.crosscut.net.socket;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.ProtocolException;
import java.security.cert.X509Certificate;
import java.util.List;
import org.crosscut.base.Release;
import org.crosscut.base.codec.Sha256;
import org.jspecify.annotations.Nullable;

/**
 * The other end of a connection runs another release, and so may speak another protocol; or it runs
 * this one on other terms, and so would mean other banks by the same numbers.
 */
public final class OtherRelease extends ProtocolException {
  private static final long serialVersionUID = 1;

  private static final String TERMS = "#";
  private static final int TERMS_DIGITS = 12;

  private final @Nullable X509Certificate peer;
  private final boolean onlyTerms;

  /**
   * @param theirs the protocol that the other end named; early releases put no version after it
   */
  OtherRelease(@Nullable X509Certificate peer, String ours, String theirs) {
    this(peer, withoutTerms(ours).equals(withoutTerms(theirs)), theirs);
  }

  private OtherRelease(@Nullable X509Certificate peer, boolean onlyTerms, String theirs) {
    super(
        onlyTerms
            ? "lists other banks than this node, or in another order, or with other certificates"
            : "runs %s, and this node runs %s".formatted(releaseOf(theirs), Release.VERSION));
    this.peer = peer;
    this.onlyTerms = onlyTerms;
  }

  /** The name of a protocol that only ends with the same terms may speak with each other. */
  public static String onTerms(String protocol, List<String> terms) {
    return protocol
        + TERMS
        + Sha256.hexOf(String.join("\n", terms).getBytes(UTF_8)).substring(0, TERMS_DIGITS);
  }

  /** Whether the release is the same, and only the terms differ. */
  public boolean onlyTerms() {
    return onlyTerms;
  }

  /** Who it is. A listener always knows; an early release hangs up on a caller before it says. */
  public @Nullable X509Certificate peer() {
    return peer;
  }

  /** The protocol's name as this release offers it. */
  static String qualify(String protocol) {
    return protocol + " " + Release.VERSION;
  }

  private static String withoutTerms(String protocol) {
    return protocol.replaceFirst(TERMS + "\\w*", "");
  }

  private static String releaseOf(String protocol) {
    String version = protocol.substring(protocol.indexOf(' ') + 1).replaceAll("[^\\w.+-]", "?");
    return (version.equals(Release.VERSION) ? "another build of Crosscut " : "Crosscut ") + version;
  }
}
