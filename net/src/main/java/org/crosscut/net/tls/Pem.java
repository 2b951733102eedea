package org.crosscut.net.tls;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.attribute.PosixFilePermissions.asFileAttribute;
import static java.nio.file.attribute.PosixFilePermissions.fromString;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;
import org.crosscut.base.files.Disk;

/** PEM files (RFC 7468) of X.509 certificates and PKCS #8 keys, readable by their owner alone. */
final class Pem {
  private static final String PRIVATE_KEY = "PRIVATE KEY";

  private Pem() {}

  static void writeKeys(Path file, List<PrivateKey> keys) throws IOException {
    write(file, keys.stream().map(key -> new PemObject(PRIVATE_KEY, key.getEncoded())).toList());
  }

  static void writeCertificates(Path file, List<X509Certificate> certificates) throws IOException {
    List<PemObject> blocks = new ArrayList<>();
    for (X509Certificate certificate : certificates) {
      blocks.add(new PemObject("CERTIFICATE", KeyWork.in(file, certificate::getEncoded)));
    }
    write(file, blocks);
  }

  /** Returns at least one. They may also be in OpenSSL's older forms for EC and RSA. */
  static List<PKCS8EncodedKeySpec> readKeys(Path file)
      throws IOException, GeneralSecurityException {
    List<PKCS8EncodedKeySpec> keys = new ArrayList<>();
    try (PEMParser parser = new PEMParser(Files.newBufferedReader(file, ISO_8859_1))) {
      for (Object block; (block = parser.readObject()) != null; ) {
        Object key = block instanceof PEMKeyPair pair ? pair.getPrivateKeyInfo() : block;
        if (key instanceof PrivateKeyInfo info)
          keys.add(new PKCS8EncodedKeySpec(info.getEncoded()));
      }
    }
    if (keys.isEmpty()) {
      throw new InvalidKeySpecException(file + " holds no private key, or only an encrypted one");
    }
    return keys;
  }

  /** Returns at least one certificate. */
  static List<X509Certificate> readCertificates(Path file)
      throws IOException, CertificateException {
    List<X509Certificate> certificates;
    try (InputStream in = Files.newInputStream(file)) {
      certificates =
          CertificateFactory.getInstance("X.509").generateCertificates(in).stream()
              .map(X509Certificate.class::cast)
              .toList();
    } catch (CertificateException e) {
      throw new CertificateException(file + " holds no certificate: " + e.getMessage(), e);
    }
    if (certificates.isEmpty()) throw new CertificateException(file + " holds no certificate");
    return certificates;
  }

  /** The first certificate in the text. */
  static X509Certificate parse(String text) throws CertificateException {
    InputStream in = new ByteArrayInputStream(text.getBytes(US_ASCII));
    return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in);
  }

  static String text(X509Certificate certificate) throws IOException, CertificateException {
    return text(List.of(new PemObject("CERTIFICATE", certificate.getEncoded())));
  }

  private static String text(List<PemObject> blocks) throws IOException {
    StringWriter text = new StringWriter();
    try (PemWriter writer = new PemWriter(text)) {
      for (PemObject block : blocks) writer.writeObject(block);
    }
    return text.toString();
  }

  private static void write(Path file, List<PemObject> blocks) throws IOException {
    Path folder = Disk.parent(file);
    Files.createDirectories(folder, asFileAttribute(fromString("rwx------")));
    Path draft = Files.createTempFile(folder, "pem", "", asFileAttribute(fromString("rw-------")));
    Disk.publish(Files.writeString(draft, text(blocks), US_ASCII), file);
  }
}
