package org.crosscut.net.tls;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.PrivateKey;
import java.security.Provider;
import java.security.Security;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.crosscut.net.TestNetwork;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyFoldersTest {
  @TempDir Path folder;

  @Test
  void aRenewalThatBreaksOffLeavesKeysThatWorkAndAKeyAloneIsNoticed() throws Exception {
    TestNetwork network = new TestNetwork(folder, 2);
    Path keys = network.keyFolder(0, 0);
    Credentials running = network.credentials(0, 0);
    List<PrivateKey> both = new ArrayList<>();
    for (Path node : List.of(keys, network.keyFolder(0, 1))) {
      both.add(Identity.read(node.resolve("node.pem"), node.resolve("node.key")).key());
    }
    for (List<PrivateKey> order : List.of(both, both.reversed())) {
      Pem.writeKeys(keys.resolve("node.key"), order);
      assertEquals(running.certificate(), network.credentials(0, 0).certificate());
    }

    Pem.writeKeys(keys.resolve("node.key"), List.of(both.getLast()));
    assertThrows(IOException.class, running::refresh);

    KeyFolders.issue(network.authorityFolder(0), new KeyFolders.Node("0-0", List.of(), keys));
    assertTrue(running.refresh());
    assertEquals(1, Pem.readKeys(keys.resolve("node.key")).size());
  }

  @Test
  void aKeyIsProvenAgainOnlyWhenItsFilesChange() throws Exception {
    TestNetwork network = new TestNetwork(folder, 2);
    Credentials running = network.credentials(0, 0);
    Path key = network.keyFolder(0, 0).resolve("node.key");
    byte[] own = Files.readAllBytes(key);
    assertFalse(running.refresh());

    SignatureCount signatures = new SignatureCount();
    Security.insertProviderAt(signatures, 1);
    try {
      assertFalse(running.refresh());
      assertEquals(0, signatures.count);

      Files.write(key, Files.readAllBytes(network.keyFolder(0, 1).resolve("node.key")));
      assertThrows(IOException.class, running::refresh);
      assertThrows(IOException.class, running::refresh);
      assertTrue(signatures.count > 0);

      Files.write(key, own);
      assertFalse(running.refresh());
    } finally {
      Security.removeProvider(signatures.getName());
    }
  }

  /** Offers nothing, and counts how often the thread that made it asks for a signature. */
  private static final class SignatureCount extends Provider {
    private static final long serialVersionUID = 1;

    private final long thread = Thread.currentThread().threadId();
    private int count;

    SignatureCount() {
      super("signature-count", "1", "");
    }

    @Override
    public @Nullable Service getService(String type, String algorithm) {
      if (type.equals("Signature") && Thread.currentThread().threadId() == thread) count++;
      return null;
    }
  }

  @Test
  void aCertificateProvesItsSiteAndOpensNoOther() throws Exception {
    TestNetwork network = new TestNetwork(folder, 1, 1, 1);
    for (int judge = 0; judge < 3; judge++) {
      Credentials credentials = network.credentials(judge, 0);
      assertEquals(network.number(judge), credentials.site());
      for (int site = 0; site < 3; site++) {
        X509Certificate[] chain = {certificate(network.keyFolder(site, 0))};
        assertEquals(network.number(site), credentials.siteOf(chain[0]));
        if (site == judge) {
          credentials.siteTrust().checkClientTrusted(chain, "EC");
        } else {
          assertThrows(
              CertificateException.class,
              () -> credentials.siteTrust().checkClientTrusted(chain, "EC"));
        }
      }
    }
  }

  @Test
  void theSameNamesUnderAnotherAuthorityProveNothing() throws Exception {
    Credentials credentials = new TestNetwork(folder.resolve("a"), 1, 1).credentials(0, 0);
    X509Certificate twin = certificate(new TestNetwork(folder.resolve("b"), 1, 1).keyFolder(1, 0));
    assertThrows(SSLPeerUnverifiedException.class, () -> credentials.siteOf(twin));
  }

  @Test
  void anAddedNodeBelongsToItsSiteAtItsOwnHosts() throws Exception {
    TestNetwork network = new TestNetwork(folder, 1, 1);
    Path keys = folder.resolve("new");
    List<String> hosts = List.of("voter4.bank.example", "192.0.2.7");
    KeyFolders.issue(network.authorityFolder(1), new KeyFolders.Node("a, b+c", hosts, keys));

    assertEquals("a, b+c", Credentials.load(keys, List.of()).node());
    assertEquals(network.number(1), network.credentials(0, 0).siteOf(certificate(keys)));
    List<Object> named =
        certificate(keys).getSubjectAlternativeNames().stream().<Object>map(List::getLast).toList();
    assertTrue(named.containsAll(hosts) && named.contains("127.0.0.1"), named.toString());
  }

  @Test
  void onlyTheOwnerCanReadAnyFile() throws IOException {
    new TestNetwork(folder, 2, 1);
    try (Stream<Path> paths = Files.walk(folder)) {
      List<Path> files = paths.filter(Files::isRegularFile).toList();
      assertEquals(2 * 3 + 3 * 4, files.size());
      for (Path file : files) {
        assertEquals(
            "rw-------", PosixFilePermissions.toString(Files.getPosixFilePermissions(file)));
      }
    }
  }

  @Test
  void existingKeysAreNeverOverwritten() throws IOException {
    Path key = new TestNetwork(folder, 1, 1).authorityFolder(0).resolve(KeyFolders.AUTHORITY_KEY);
    byte[] before = Files.readAllBytes(key);
    assertThrows(FileAlreadyExistsException.class, () -> new TestNetwork(folder, 1, 1));
    assertArrayEquals(before, Files.readAllBytes(key));
  }

  @Test
  void aMissingOrEmptyFileIsNamed() throws IOException {
    TestNetwork network = new TestNetwork(folder, 1, 1);
    Path key = network.keyFolder(0, 0).resolve(KeyFolders.NODE_KEY);
    Files.writeString(key, "");
    assertNames(key, assertThrows(IOException.class, () -> network.credentials(0, 0)));
    Files.delete(key);
    assertNames(key, assertThrows(IOException.class, () -> network.credentials(0, 0)));
  }

  private static void assertNames(Path file, IOException failure) {
    assertTrue(failure.toString().contains(file.toString()), failure.toString());
  }

  private static X509Certificate certificate(Path keys) throws IOException, CertificateException {
    return Pem.readCertificates(keys.resolve(KeyFolders.NODE_CERTIFICATE)).getFirst();
  }
}
