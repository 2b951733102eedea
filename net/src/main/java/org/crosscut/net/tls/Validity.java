package org.crosscut.net.tls;

import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Optional;

/** Puts a certificate's dates into words. */
public final class Validity {
  private Validity() {}

  /** What to say after "the certificate of X" if, by this machine's clock, it is not valid. */
  public static Optional<String> lapse(X509Certificate certificate) {
    Instant begin = certificate.getNotBefore().toInstant();
    return Instant.now().isBefore(begin)
        ? Optional.of("is not valid until " + begin)
        : lapse(end(certificate));
  }

  /** The same, of a certificate that ends then. */
  public static Optional<String> lapse(Instant end) {
    return Instant.now().isAfter(end) ? Optional.of("expired at " + end) : Optional.empty();
  }

  public static Instant end(X509Certificate certificate) {
    return certificate.getNotAfter().toInstant();
  }
}
