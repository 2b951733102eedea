package org.crosscut.net.tls;

import java.security.cert.X509Certificate;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntConsumer;

/** The banks that have left. Their certificates open nothing, but one that calls is recognised. */
public final class FormerMembers {
  private final Set<String> listed;
  private volatile Map<Integer, X509Certificate> authorities = Map.of();
  private volatile IntConsumer listener = _ -> {};

  FormerMembers(Set<String> listed) {
    this.listed = listed;
  }

  /** Whether the key folder named the bank as one when this node started, whatever its log says. */
  public boolean isListed(String bank) {
    return listed.contains(bank);
  }

  /** Sets who hears the number of one whose certificate is refused. Anybody can show that. */
  public void onCall(IntConsumer heard) {
    listener = heard;
  }

  void follow(Map<Integer, X509Certificate> byNumber) {
    authorities = byNumber;
  }

  Optional<X509Certificate> authorityOf(int bank) {
    return Optional.ofNullable(authorities.get(bank));
  }

  void noteRefused(X509Certificate peer) {
    authorities.forEach((bank, authority) -> {
      if (Credentials.signed(authority, peer)) listener.accept(bank);
    });
  }
}
