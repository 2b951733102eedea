package org.crosscut.net.tls;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.attribute.PosixFilePermissions.asFileAttribute;
import static java.nio.file.attribute.PosixFilePermissions.fromString;

import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.List;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;
import org.bouncycastle.util.io.pem.PemWriter;
import org.crosscut.base.files.Disk;

/** PEM files (RFC 7468) of X.509 certificates and PKCS #8 keys, readable by their owner alone. */
final class Pem {
  private static final String PRIVATE_KEY = "PRIVATE KEY";

  private Pem() {}

  static void writeKey(Path file, PrivateKey key) throws IOException {
    write(file, List.of(new PemObject(PRIVATE_KEY, key.getEncoded())));
  }

  static void writeCertificates(Path file, List<X509Certificate> certificates)
      throws IOException, CertificateException {
    List<PemObject> blocks = new ArrayList<>();
    for (X509Certificate certificate : certificates) {
      blocks.add(new PemObject("CERTIFICATE", certificate.getEncoded()));
    }
    write(file, blocks);
  }

  static PrivateKey readKey(Path file) throws IOException, GeneralSecurityException {
    try (PemReader reader = new PemReader(Files.newBufferedReader(file, US_ASCII))) {
      PemObject block = reader.readPemObject();
      if (block == null || !block.getType().equals(PRIVATE_KEY)) {
        throw new InvalidKeySpecException(file + " holds no PKCS #8 private key");
      }
      return KeyFactory.getInstance("EC")
          .generatePrivate(new PKCS8EncodedKeySpec(block.getContent()));
    }
  }

  /** Returns at least one certificate. */
  static List<X509Certificate> readCertificates(Path file)
      throws IOException, CertificateException {
    try (InputStream in = Files.newInputStream(file)) {
      List<X509Certificate> certificates =
          CertificateFactory.getInstance("X.509").generateCertificates(in).stream()
              .map(X509Certificate.class::cast)
              .toList();
      if (certificates.isEmpty()) throw new CertificateException(file + " holds no certificate");
      return certificates;
    }
  }

  private static void write(Path file, List<PemObject> blocks) throws IOException {
    StringWriter text = new StringWriter();
    try (PemWriter writer = new PemWriter(text)) {
      for (PemObject block : blocks) writer.writeObject(block);
    }
    Path folder = Disk.parent(file);
    Files.createDirectories(folder, asFileAttribute(fromString("rwx------")));
    Path draft = Files.createTempFile(folder, "pem", "", asFileAttribute(fromString("rw-------")));
    Files.writeString(draft, text.toString(), US_ASCII);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
