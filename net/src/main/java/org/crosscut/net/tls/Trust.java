package org.crosscut.net.tls;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.function.Consumer;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/**
 * The JDK's check of a certificate against some authorities.
 *
 * @param witness hears of each certificate that fails
 */
record Trust(X509TrustManager judge, Consumer<X509Certificate> witness)
    implements X509TrustManager {
  private interface Check {
    void run() throws CertificateException;
  }

  static Trust in(List<X509Certificate> anchors, Consumer<X509Certificate> witness)
      throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    for (int i = 0; i < anchors.size(); i++) store.setCertificateEntry("site" + i, anchors.get(i));
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(store);
    return new Trust((X509TrustManager) factory.getTrustManagers()[0], witness);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
    witnessed(chain[0], () -> judge.checkClientTrusted(chain, type));
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
    witnessed(chain[0], () -> judge.checkServerTrusted(chain, type));
  }

  /** None, or each handshake would carry every site's name. A node has only one certificate. */
  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return new X509Certificate[0];
  }

  private void witnessed(X509Certificate certificate, Check check) throws CertificateException {
    try {
      check.run();
    } catch (CertificateException e) {
      witness.accept(certificate);
      throw e;
    }
  }
}
