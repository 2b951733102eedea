package org.crosscut.net.tls;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509TrustManager;

/**
 * One node's identity, and the two circles that it trusts.
 *
 * <p>The <em>site</em> circle is its own authority alone, and guards Raft, calls between nodes and
 * HTTPS. The <em>consortium</em> circle is every site's authority, and guards only the gateway,
 * where {@link #siteOf} says which site is speaking.
 */
public final class Credentials {
  /** The key store exists only in memory, so its password protects nothing. */
  private static final char[] NO_PASSWORD = {};

  private final String node;
  private final int site;
  private final List<X509Certificate> authorities;
  private final X509ExtendedKeyManager keyManager;
  private final X509TrustManager siteTrust;
  private final SSLContext siteContext;
  private final SSLContext consortiumContext;

  private Credentials(Path keys) throws IOException, GeneralSecurityException {
    X509Certificate own =
        Pem.readCertificates(keys.resolve(KeyFolders.NODE_CERTIFICATE)).getFirst();
    X509Certificate authority =
        Pem.readCertificates(keys.resolve(KeyFolders.AUTHORITY_CERTIFICATE)).getFirst();
    own.checkValidity();
    own.verify(authority.getPublicKey());
    authorities = Pem.readCertificates(keys.resolve(KeyFolders.CONSORTIUM));
    site = authorities.indexOf(authority);
    if (site < 0) throw new CertificateException("the consortium does not list this site");
    node = nodeOf(own);
    keyManager = keyManager(Pem.readKey(keys.resolve(KeyFolders.NODE_KEY)), own);
    siteTrust = trustManager(List.of(authority));
    siteContext = context(keyManager, siteTrust);
    consortiumContext = context(keyManager, trustManager(authorities));
  }

  /** Reads a node's key folder, as {@link KeyFolders} lays it out. */
  public static Credentials load(Path keys) throws IOException {
    try {
      return new Credentials(keys);
    } catch (NoSuchFileException e) {
      throw new IOException("the key file " + e.getFile() + " is missing", e);
    } catch (GeneralSecurityException e) {
      throw new IOException("bad keys in " + keys + ": " + e.getMessage(), e);
    }
  }

  /** The name in this node's certificate. */
  public String node() {
    return node;
  }

  /** This node's site: a bank's place in the configured order, or the last for the hub. */
  public int site() {
    return site;
  }

  /** The number of banks, plus one for the hub. */
  public int siteCount() {
    return authorities.size();
  }

  /** Presents this node's certificate. */
  public X509ExtendedKeyManager keyManager() {
    return keyManager;
  }

  /** Trusts the nodes of this site and no others. */
  public X509TrustManager siteTrust() {
    return siteTrust;
  }

  /** Presents this node's certificate and trusts the nodes of this site. */
  public SSLContext siteContext() {
    return siteContext;
  }

  /** Presents this node's certificate and trusts the nodes of every site. */
  public SSLContext consortiumContext() {
    return consortiumContext;
  }

  /**
   * The site whose authority signed a certificate. Names decide nothing here, since any site can
   * put any name in a certificate.
   */
  public int siteOf(X509Certificate peer) throws SSLPeerUnverifiedException {
    for (int candidate = 0; candidate < authorities.size(); candidate++) {
      if (signed(authorities.get(candidate), peer)) return candidate;
    }
    throw new SSLPeerUnverifiedException("no site of the consortium signed the certificate");
  }

  /** The node that a certificate names. It means something only within the signing site. */
  public static String nodeOf(X509Certificate certificate) throws SSLPeerUnverifiedException {
    String subject = certificate.getSubjectX500Principal().getName();
    try {
      return new LdapName(subject)
          .getRdns().stream()
              .filter(part -> part.getType().equals("CN"))
              .findFirst()
              .orElseThrow(InvalidNameException::new)
              .getValue()
              .toString();
    } catch (InvalidNameException e) {
      throw new SSLPeerUnverifiedException("the certificate names no node: " + subject);
    }
  }

  private static boolean signed(X509Certificate authority, X509Certificate peer) {
    if (!authority.getSubjectX500Principal().equals(peer.getIssuerX500Principal())) return false;
    try {
      peer.verify(authority.getPublicKey());
      return true;
    } catch (GeneralSecurityException e) {
      return false;
    }
  }

  private static X509ExtendedKeyManager keyManager(PrivateKey key, X509Certificate certificate)
      throws IOException, GeneralSecurityException {
    KeyStore store = emptyStore();
    store.setKeyEntry("node", key, NO_PASSWORD, new X509Certificate[] {certificate});
    KeyManagerFactory factory = KeyManagerFactory.getInstance("SunX509");
    factory.init(store, NO_PASSWORD);
    return (X509ExtendedKeyManager) factory.getKeyManagers()[0];
  }

  private static X509TrustManager trustManager(List<X509Certificate> anchors)
      throws IOException, GeneralSecurityException {
    KeyStore store = emptyStore();
    for (int i = 0; i < anchors.size(); i++) store.setCertificateEntry("site" + i, anchors.get(i));
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(store);
    return (X509TrustManager) factory.getTrustManagers()[0];
  }

  /** JKS rather than PKCS #12, which spends start-up time on stretching the password. */
  private static KeyStore emptyStore() throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    return store;
  }

  private static SSLContext context(KeyManager identity, TrustManager trust)
      throws GeneralSecurityException {
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(new KeyManager[] {identity}, new TrustManager[] {trust}, null);
    return context;
  }
}
