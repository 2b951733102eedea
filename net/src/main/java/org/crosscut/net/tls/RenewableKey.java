package org.crosscut.net.tls;

import java.net.Socket;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import org.jspecify.annotations.Nullable;

/**
 * Presents a node's newest identity. An alias is an identity's number, so a handshake that a
 * renewal overtakes still gets a key and a certificate that belong together.
 */
final class RenewableKey extends X509ExtendedKeyManager {
  private final List<Identity> identities = new CopyOnWriteArrayList<>();

  RenewableKey(Identity first) {
    identities.add(first);
  }

  Identity current() {
    return identities.getLast();
  }

  void renew(Identity next) {
    identities.add(next);
  }

  @Override
  public X509Certificate[] getCertificateChain(String alias) {
    return new X509Certificate[] {identities.get(Integer.parseInt(alias)).certificate()};
  }

  @Override
  public PrivateKey getPrivateKey(String alias) {
    return identities.get(Integer.parseInt(alias)).key();
  }

  @Override
  public @Nullable String chooseClientAlias(String[] types, Principal[] issuers, Socket socket) {
    return alias(types);
  }

  @Override
  public @Nullable String chooseEngineClientAlias(
      String[] types, Principal[] issuers, SSLEngine engine) {
    return alias(types);
  }

  @Override
  public @Nullable String chooseServerAlias(String type, Principal[] issuers, Socket socket) {
    return alias(type);
  }

  @Override
  public @Nullable String chooseEngineServerAlias(
      String type, Principal[] issuers, SSLEngine engine) {
    return alias(type);
  }

  @Override
  public String[] getClientAliases(String type, Principal[] issuers) {
    return getServerAliases(type, issuers);
  }

  @Override
  public String[] getServerAliases(String type, Principal[] issuers) {
    String alias = alias(type);
    return alias == null ? new String[0] : new String[] {alias};
  }

  private @Nullable String alias(String... types) {
    int newest = identities.size() - 1;
    boolean fits = Arrays.asList(types).contains(identities.get(newest).key().getAlgorithm());
    return fits ? Integer.toString(newest) : null;
  }
}
