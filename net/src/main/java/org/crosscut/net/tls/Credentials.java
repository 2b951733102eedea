package org.crosscut.net.tls;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509TrustManager;
import org.crosscut.base.codec.Sha256;
import org.crosscut.net.socket.Connection;
import org.crosscut.net.socket.Greeting;
import org.crosscut.net.socket.OtherRelease;
import org.crosscut.net.socket.RawSocket;
import org.crosscut.net.tls.Handshakes.Cause;
import org.crosscut.protocol.control.HubSite;
import org.crosscut.protocol.members.Contact;
import org.crosscut.protocol.members.Membership;

/**
 * One node's identity, and the two circles that it trusts.
 *
 * <p>The <em>site</em> circle is its own authority alone, and guards Raft, calls between nodes and
 * HTTPS. The <em>consortium</em> circle is every site's authority, and guards only the gateway,
 * where {@link #siteOf} says which site is speaking.
 */
public final class Credentials {
  private static final List<String> RENEWED =
      List.of(KeyFolders.AUTHORITY_CERTIFICATE, KeyFolders.NODE_CERTIFICATE, KeyFolders.NODE_KEY);

  /** The sites that are trusted now. A new context resumes no session of an earlier one. */
  private record Consortium(Map<Integer, X509Certificate> authorities, SSLContext context) {}

  private final Path keys;
  private final List<String> banks;
  private final String node;
  private final int site;

  /** By site, as the key folder lists them. */
  private final Map<Integer, X509Certificate> configured = new TreeMap<>();

  /** By name, the key folder's certificates of banks that joined later. */
  private final Map<String, X509Certificate> replaced;

  private final FormerMembers formerMembers;
  private final Handshakes handshakes = new Handshakes();
  private final RenewableKey keyManager;
  private final Trust siteTrust;
  private final SSLContext siteContext;
  private final Map<Integer, String> authorityIds = new ConcurrentHashMap<>();
  private final Set<Revoked> revoked = ConcurrentHashMap.newKeySet();
  private volatile X509Certificate authority;
  private volatile Consortium consortium;

  /** The bytes of {@link #RENEWED} as last found fit. To prove a key again takes a signature. */
  private volatile List<ByteBuffer> provenFiles = List.of();

  private Credentials(Path keys, List<String> banks) throws IOException, GeneralSecurityException {
    this.keys = keys;
    this.banks = List.copyOf(banks);
    authority = readCertificate(KeyFolders.AUTHORITY_CERTIFICATE);
    if (!Files.exists(keys.resolve(KeyFolders.CONSORTIUM))) {
      throw new CertificateException(
          "%s is missing. 'crosscut trust' makes it from the other sites' certificates"
              .formatted(KeyFolders.CONSORTIUM));
    }
    List<X509Certificate> authorities = Pem.readCertificates(keys.resolve(KeyFolders.CONSORTIUM));
    List<PublicKey> signers = authorities.stream().map(X509Certificate::getPublicKey).toList();
    site = siteAt(signers.indexOf(authority.getPublicKey()));
    if (site < 0) throw new CertificateException("the consortium does not list this site");
    if (Set.copyOf(signers).size() < signers.size()) {
      throw new CertificateException("two sites of the consortium have the same authority");
    }
    for (int place = 0; place < authorities.size(); place++) {
      configured.put(siteAt(place), authorities.get(place));
    }
    formerMembers = new FormerMembers(KeyFolders.departed(keys));
    replaced = KeyFolders.admitted(keys);
    siteTrust = Trust.in(List.of(authority), peer -> noteRefused(peer, site, authority));
    Identity own = readIdentity();
    node = nodeOf(own.certificate());
    keyManager = new RenewableKey(own);
    siteContext = context(keyManager, siteTrust);
    consortium = consortiumOf(configured);
    KeyFolders.retired(keys).forEach(name -> revoke(site, name));
  }

  /** The number of the site at this place in {@code consortium.pem}. */
  private int siteAt(int place) {
    return place < banks.size() ? place : HubSite.HUB.site() + place - banks.size();
  }

  private Consortium consortiumOf(Map<Integer, X509Certificate> authorities)
      throws IOException, GeneralSecurityException {
    authorities.forEach((number, each) -> authorityIds.put(number, idOf(each)));
    Trust trust = Trust.in(List.copyOf(authorities.values()), this::noteRefused);
    return new Consortium(authorities, context(keyManager, trust));
  }

  private static String idOf(X509Certificate authority) {
    return Sha256.hexOf(authority.getPublicKey().getEncoded());
  }

  /**
   * Trusts the hubs and these members from now on, and no bank that has left. A certificate in the
   * key folder comes before the one with which a bank was admitted, so that it can be replaced.
   */
  public void trust(Membership members) throws IOException {
    Map<Integer, X509Certificate> former = KeyWork.in(keys, () -> authoritiesOf(members));
    Map<Integer, X509Certificate> trusted = new TreeMap<>(former);
    trusted
        .keySet()
        .removeIf(other -> other != site && !HubSite.isHub(other) && !members.has(other));
    consortium = KeyWork.in(keys, () -> consortiumOf(trusted));
    former.keySet().removeIf(other -> other == site || !members.hasLeft(other));
    formerMembers.follow(former);
  }

  public FormerMembers formerMembers() {
    return formerMembers;
  }

  /** Presents this node's certificate and trusts only that site, even if it has left. */
  public SSLContext contextFor(int other) throws IOException {
    X509Certificate signer =
        formerMembers
            .authorityOf(other)
            .or(() -> Optional.ofNullable(consortium.authorities.get(other)))
            .orElseThrow(() -> new SSLPeerUnverifiedException("site " + other + " is unknown"));
    return KeyWork.in(keys, () -> context(keyManager, Trust.in(List.of(signer), _ -> {})));
  }

  private Map<Integer, X509Certificate> authoritiesOf(Membership members)
      throws CertificateException {
    Map<Integer, X509Certificate> all = new TreeMap<>(configured);
    for (int bank = 0; bank < members.banks().size(); bank++) {
      Contact contact = members.banks().get(bank).contact();
      if (contact != null && !all.containsKey(bank)) {
        all.put(
            bank, replaced.getOrDefault(members.nameOf(bank), Pem.parse(contact.certificate())));
      }
    }
    return all;
  }

  /**
   * A newcomer's certificate as it is to be logged, alike at all sites however it was spelled.
   *
   * @throws CertificateException unless it is an authority's, and no site has ever had its key
   */
  public String vetNewcomer(String pem) throws IOException, CertificateException {
    X509Certificate certificate = Pem.parse(pem);
    if (certificate.getBasicConstraints() < 0) {
      throw new CertificateException("it is not the certificate of an authority");
    }
    if (authorityIds.containsValue(idOf(certificate))) {
      throw new CertificateException("another site has, or had, the same authority");
    }
    return Pem.text(certificate);
  }

  /**
   * Reads a node's key folder, as {@link KeyFolders} lays it out.
   *
   * @param banks their names, in the configured order
   */
  public static Credentials load(Path keys, List<String> banks) throws IOException {
    return KeyWork.in(keys, () -> new Credentials(keys, banks));
  }

  /** The protocol as a site's nodes speak it: only with those that number the banks alike. */
  public Greeting inSite(String protocol) {
    return Greeting.inSite(protocol, banks, handshakes.level());
  }

  /** The protocol as sites speak it with each other. */
  public Greeting onLink(String protocol) {
    return Greeting.onLink(protocol, handshakes.level());
  }

  /**
   * Takes up newly retired nodes and a renewed certificate from the key folder. Renewal does not
   * touch open connections.
   *
   * @return whether there was a certificate
   * @throws IOException if the new files are unfit; the old certificate then stays in use
   */
  public boolean refresh() throws IOException {
    return KeyWork.in(
        keys,
        () -> {
          KeyFolders.retired(keys).forEach(name -> revoke(site, name));
          List<ByteBuffer> found = new ArrayList<>();
          for (String name : RENEWED) {
            found.add(ByteBuffer.wrap(Files.readAllBytes(keys.resolve(name))));
          }
          if (found.equals(provenFiles)) return false;
          boolean renewed = renew();
          provenFiles = found;
          return renewed;
        });
  }

  private boolean renew() throws IOException, GeneralSecurityException {
    X509Certificate extended = readCertificate(KeyFolders.AUTHORITY_CERTIFICATE);
    if (extended.getPublicKey().equals(authority.getPublicKey())) authority = extended;
    // A key that has changed alone would stop the next start.
    Identity found =
        Identity.read(keys.resolve(KeyFolders.NODE_CERTIFICATE), keys.resolve(KeyFolders.NODE_KEY));
    if (found.certificate().equals(certificate())) return false;
    Identity next = readIdentity();
    String named = nodeOf(next.certificate());
    if (!named.equals(node)) throw new CertificateException("they are those of " + named);
    keyManager.renew(next);
    return true;
  }

  /** Turns away a site's node from now on. */
  public void revoke(int ofSite, String name) {
    revoked.add(new Revoked(Objects.requireNonNull(authorityIds.get(ofSite)), name));
  }

  public void revoke(Collection<Revoked> nodes) {
    revoked.addAll(nodes);
  }

  /** At all sites. The set only grows. */
  public Set<Revoked> revoked() {
    return Set.copyOf(revoked);
  }

  /** The names of this site's revoked nodes. */
  public List<String> retired() {
    return revoked.stream().map(Revoked::node).filter(this::isRetired).distinct().sorted().toList();
  }

  /**
   * Whether this site's node is revoked. A handshake cannot settle that, since connections last and
   * sessions are resumed, so it is asked for each call.
   */
  public boolean isRetired(String name) {
    return isRevoked(site, name);
  }

  public boolean isRevoked(int ofSite, String name) {
    return !revoked.isEmpty()
        && revoked.contains(new Revoked(authorityIds.getOrDefault(ofSite, ""), name));
  }

  /** The certificate that this node presents. */
  public X509Certificate certificate() {
    return keyManager.current().certificate();
  }

  /** The certificate of this site's authority. */
  public X509Certificate authority() {
    return authority;
  }

  public Handshakes handshakes() {
    return handshakes;
  }

  /** As {@link Connection#server}, and notes a caller that runs another release. */
  public Connection answer(RawSocket socket, SSLContext context, Greeting protocol)
      throws IOException {
    try {
      return Connection.server(socket, context, protocol);
    } catch (OtherRelease other) {
      X509Certificate caller = other.peer();
      if (caller != null) noteRelease(siteOf(caller), other);
      throw other;
    }
  }

  /** Notes that a node of that site runs another release. */
  public void noteRelease(int otherSite, OtherRelease other) {
    X509Certificate peer = other.peer();
    handshakes.refuse(
        other.onlyTerms() ? Cause.BANKS : Cause.RELEASE,
        otherSite,
        peer == null ? "" : nameOf(peer),
        String.valueOf(other.getMessage()));
  }

  /** Notes that a call to that site failed over a certificate, unless the reason is known. */
  public void noteDistrust(int otherSite) {
    boolean known =
        Validity.lapse(certificate()).isPresent()
            || handshakes.refusals(Cause.CERTIFICATE).stream()
                .anyMatch(refusal -> refusal.site() == otherSite);
    if (!known) {
      handshakes.refuse(
          Cause.BANKS,
          otherSite,
          "",
          "and this site do not accept each other's certificates: compare the fingerprints that 'trust' prints, and the clocks, and see that both are members");
    }
  }

  /** The name in this node's certificate. */
  public String node() {
    return node;
  }

  /** This node's site, by its number on the links. */
  public int site() {
    return site;
  }

  /** The numbers of the sites that it trusts, its own included. */
  public Set<Integer> sites() {
    return Collections.unmodifiableSet(consortium.authorities.keySet());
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
    return consortium.context;
  }

  /**
   * The site whose authority signed a certificate, unless it has retired that node. Names do not
   * tell the site, since any can put any name in a certificate.
   */
  public int siteOf(X509Certificate peer) throws SSLPeerUnverifiedException {
    for (Map.Entry<Integer, X509Certificate> candidate : consortium.authorities.entrySet()) {
      if (signed(candidate.getValue(), peer)) {
        if (!isRevoked(candidate.getKey(), nameOf(peer))) return candidate.getKey();
        throw new RetiredPeer(nameOf(peer));
      }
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

  /** Whether the signing site has said that this node may be one of its voters. */
  public static boolean namesAVoter(X509Certificate certificate) {
    return List.of(certificate.getSubjectX500Principal().getName().split("(?<!\\\\),", -1))
        .contains("OU=" + Authority.VOTERS);
  }

  private X509Certificate readCertificate(String name) throws IOException, CertificateException {
    return Pem.readCertificates(keys.resolve(name)).getFirst();
  }

  /** Refuses now whatever another node would refuse in a handshake. */
  private Identity readIdentity() throws IOException, GeneralSecurityException {
    Path file = keys.resolve(KeyFolders.NODE_CERTIFICATE);
    Identity own = Identity.read(file, keys.resolve(KeyFolders.NODE_KEY));
    Optional<String> lapse = Validity.lapse(own.certificate());
    if (lapse.isPresent()) throw new CertificateException(file + " " + lapse.get());
    if (!signed(Objects.requireNonNull(configured.get(site)), own.certificate())) {
      throw new CertificateException(file + " is not signed by this site's authority");
    }
    X509Certificate[] chain = {own.certificate()};
    // "UNKNOWN" is the key exchange that the JDK names for TLS 1.3.
    siteTrust.judge().checkServerTrusted(chain, "UNKNOWN");
    siteTrust.judge().checkClientTrusted(chain, own.key().getAlgorithm());
    return own;
  }

  private void noteRefused(X509Certificate peer) {
    formerMembers.noteRefused(peer);
    consortium.authorities.forEach((other, signer) -> noteRefused(peer, other, signer));
  }

  /** A certificate that the site did not sign is a stranger's, and no trouble of the site's. */
  private void noteRefused(X509Certificate peer, int ofSite, X509Certificate signer) {
    if (signed(signer, peer)) {
      String why = Validity.lapse(peer).orElse("is not fit for both ends of a connection");
      handshakes.refuse(Cause.CERTIFICATE, ofSite, nameOf(peer), why);
    }
  }

  private static String nameOf(X509Certificate peer) {
    try {
      return nodeOf(peer);
    } catch (SSLPeerUnverifiedException nameless) {
      return peer.getSubjectX500Principal().getName();
    }
  }

  static boolean signed(X509Certificate authority, X509Certificate peer) {
    if (!authority.getSubjectX500Principal().equals(peer.getIssuerX500Principal())) return false;
    try {
      peer.verify(authority.getPublicKey());
      return true;
    } catch (GeneralSecurityException e) {
      return false;
    }
  }

  private static SSLContext context(KeyManager identity, TrustManager trust)
      throws GeneralSecurityException {
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(new KeyManager[] {identity}, new TrustManager[] {trust}, null);
    return context;
  }
}
