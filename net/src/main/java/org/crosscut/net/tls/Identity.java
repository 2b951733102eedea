package org.crosscut.net.tls;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.Key;
import java.security.KeyException;
import java.security.KeyFactory;
import java.security.NoSuchAlgorithmException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;

/** A certificate and the private key that belongs to it. */
record Identity(X509Certificate certificate, PrivateKey key) {
  /** Refuses a key that is not the certificate's, with which every handshake would fail. */
  static Identity read(Path certificateFile, Path keyFile)
      throws IOException, GeneralSecurityException {
    X509Certificate certificate = Pem.readCertificates(certificateFile).getFirst();
    Signature signature = Signature.getInstance(signatureAlgorithm(certificate.getPublicKey()));
    KeyException mismatch = new KeyException(keyFile + " is not the key of " + certificateFile);
    for (PKCS8EncodedKeySpec encoded : Pem.readKeys(keyFile)) {
      try {
        PrivateKey key =
            KeyFactory.getInstance(certificate.getPublicKey().getAlgorithm())
                .generatePrivate(encoded);
        signature.initSign(key);
        byte[] proof = signature.sign();
        signature.initVerify(certificate.getPublicKey());
        if (signature.verify(proof)) return new Identity(certificate, key);
      } catch (GeneralSecurityException ofAnotherKind) {
        mismatch.addSuppressed(ofAnotherKind);
      }
    }
    throw mismatch;
  }

  /** How the holder of such a key signs. */
  static String signatureAlgorithm(Key key) throws NoSuchAlgorithmException {
    String kind = key.getAlgorithm();
    return switch (kind) {
      case "EC" -> "SHA256withECDSA";
      case "RSA" -> "SHA256withRSA";
      default -> throw new NoSuchAlgorithmException("a key must be EC or RSA, got " + kind);
    };
  }
}
