package org.crosscut.net.tls;

import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.SubjectKeyIdentifier;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/**
 * One site's certificate authority. One that is made here uses ECDSA on P-256, and signs nodes and
 * no further authorities.
 */
record Authority(X509Certificate certificate, PrivateKey key) {
  /** The unit in the subject of a node that may join the voters. */
  static final String VOTERS = "voters";

  private static final Duration LIFETIME = Duration.ofDays(3650);

  /** Apple's systems refuse a server's certificate that spans more than 825 days. */
  private static final Duration NODE_LIFETIME = Duration.ofDays(820);

  private static final String NAME_PREFIX = "Crosscut site ";
  private static final String NUMBER_PREFIX = "urn:crosscut:bank:";

  /** A machine whose clock is behind must still accept a certificate made a moment ago. */
  private static final Duration CLOCK_SKEW = Duration.ofDays(1);

  private static final SecureRandom RANDOM = new SecureRandom();

  /** {@code number} is that of a bank which is to be admitted, by its own list. */
  static Authority create(String site, OptionalInt number)
      throws IOException, GeneralSecurityException {
    KeyPair keys = newKeyPair();
    return selfSigned(commonName(NAME_PREFIX + site), keys.getPublic(), keys.getPrivate(), number);
  }

  /**
   * This authority, with new dates if it was made here and nears its end. Its name and key stay, so
   * the certificate that other sites hold still verifies its nodes.
   */
  Authority extended() throws IOException, GeneralSecurityException {
    boolean madeHere =
        certificate.getSubjectX500Principal().getName().startsWith("CN=" + NAME_PREFIX);
    boolean due = Validity.end(certificate).isBefore(Instant.now().plus(NODE_LIFETIME));
    return madeHere && due
        ? selfSigned(name(), certificate.getPublicKey(), key, numberIn(certificate))
        : this;
  }

  private static Authority selfSigned(
      X500Name name, PublicKey publicKey, PrivateKey key, OptionalInt number)
      throws IOException, GeneralSecurityException {
    X509v3CertificateBuilder draft =
        draft(name, name, publicKey, LIFETIME)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    if (number.isPresent()) {
      GeneralName uri =
          new GeneralName(GeneralName.uniformResourceIdentifier, NUMBER_PREFIX + number.getAsInt());
      draft.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(uri));
    }
    return new Authority(sign(draft, key), key);
  }

  /** The bank's number for which an authority was made, if it names one. */
  static OptionalInt numberIn(X509Certificate authority) throws CertificateParsingException {
    return Stream.ofNullable(authority.getSubjectAlternativeNames())
        .flatMap(Collection::stream)
        .map(name -> String.valueOf(name.get(1)))
        .filter(name -> name.matches(NUMBER_PREFIX + "[0-9]{1,3}"))
        .mapToInt(name -> Integer.parseInt(name.substring(NUMBER_PREFIX.length())))
        .findFirst();
  }

  private X500Name name() {
    return X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded());
  }

  static KeyPair newKeyPair() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
    return generator.generateKeyPair();
  }

  /** Certifies a node, as client and server, at the given host names and IP addresses. */
  X509Certificate issue(String node, boolean voter, Collection<String> hosts, PublicKey nodeKey)
      throws IOException, GeneralSecurityException {
    GeneralName[] names = hosts.stream().map(Authority::hostName).toArray(GeneralName[]::new);
    X500NameBuilder subject = new X500NameBuilder();
    if (voter) subject.addRDN(BCStyle.OU, VOTERS);
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    X509v3CertificateBuilder draft =
        draft(name(), subject.addRDN(BCStyle.CN, node).build(), nodeKey, NODE_LIFETIME)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
            .addExtension(Extension.authorityKeyIdentifier, false, keyIdentifier());
    return sign(draft, key);
  }

  /** Other tools derive an authority's identifier in other ways, and a node must repeat theirs. */
  private AuthorityKeyIdentifier keyIdentifier() throws IOException, GeneralSecurityException {
    byte[] own = certificate.getExtensionValue(Extension.subjectKeyIdentifier.getId());
    return own == null
        ? new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(certificate.getPublicKey())
        : new AuthorityKeyIdentifier(
            SubjectKeyIdentifier.getInstance(JcaX509ExtensionUtils.parseExtensionValue(own))
                .getKeyIdentifier());
  }

  private static GeneralName hostName(String host) {
    return new GeneralName(
        IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static X500Name commonName(String name) {
    return new X500NameBuilder().addRDN(BCStyle.CN, name).build();
  }

  private static X509v3CertificateBuilder draft(
      X500Name issuer, X500Name subject, PublicKey key, Duration lifetime)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(126, RANDOM).add(BigInteger.ONE),
            Date.from(now.minus(CLOCK_SKEW)),
            Date.from(now.plus(lifetime)),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  private static X509Certificate sign(X509v3CertificateBuilder draft, PrivateKey key)
      throws GeneralSecurityException {
    try {
      return new JcaX509CertificateConverter()
          .getCertificate(
              draft.build(
                  new JcaContentSignerBuilder(Identity.signatureAlgorithm(key)).build(key)));
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException("cannot sign with the authority's key", e);
    }
  }
}
