package org.crosscut.net.tls;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Writes the folders that hold a cluster's keys. Every file is PEM, with mode 0600.
 *
 * <pre>
 * a site's authority folder   ca.key  ca.pem  consortium.pem
 * a node's key folder         node.key  node.pem  ca.pem  consortium.pem
 * </pre>
 *
 * <p>{@code consortium.pem} lists every site's {@code ca.pem} in site order, the hub last. No
 * running node needs {@code ca.key}; it only signs new nodes.
 */
public final class KeyFolders {
  /** The certificate that verifies a site's nodes, and so its {@code https} addresses. */
  public static final String AUTHORITY_CERTIFICATE = "ca.pem";

  static final String AUTHORITY_KEY = "ca.key";
  static final String CONSORTIUM = "consortium.pem";
  static final String NODE_CERTIFICATE = "node.pem";
  static final String NODE_KEY = "node.key";

  private static final List<String> LOOPBACK = List.of("localhost", "127.0.0.1", "::1");

  /** A node, and the host names or IP addresses at which it is reached besides loopback. */
  public record Node(String name, List<String> hosts, Path keyFolder) {}

  /** A site, and where its authority's key is kept. */
  public record Site(String name, Path authorityFolder, List<Node> nodes) {}

  private KeyFolders() {}

  /**
   * Makes an authority for each site and a key for each node.
   *
   * @param sites the banks in configured order, then the hub
   * @throws FileAlreadyExistsException if a site already has an authority; nothing is written
   */
  public static void create(List<Site> sites) throws IOException {
    try {
      List<Authority> authorities = new ArrayList<>();
      for (Site site : sites) {
        Path key = site.authorityFolder().resolve(AUTHORITY_KEY);
        if (Files.exists(key)) {
          throw new FileAlreadyExistsException(key.toString(), null, "the site already has keys");
        }
        authorities.add(Authority.create(site.name()));
      }
      List<X509Certificate> consortium = authorities.stream().map(Authority::certificate).toList();
      for (int site = 0; site < sites.size(); site++) {
        writeSite(sites.get(site), authorities.get(site), consortium);
      }
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot make keys: " + e.getMessage(), e);
    }
  }

  /** Makes a key for one more node of an existing site, such as a dead machine's replacement. */
  public static void addNode(Path authorityFolder, Node node) throws IOException {
    try {
      Authority authority =
          new Authority(
              Pem.readCertificates(authorityFolder.resolve(AUTHORITY_CERTIFICATE)).getFirst(),
              Pem.readKey(authorityFolder.resolve(AUTHORITY_KEY)));
      writeNode(node, authority, Pem.readCertificates(authorityFolder.resolve(CONSORTIUM)));
    } catch (GeneralSecurityException e) {
      throw new IOException("bad authority in " + authorityFolder + ": " + e.getMessage(), e);
    }
  }

  private static void writeSite(Site site, Authority authority, List<X509Certificate> consortium)
      throws IOException, GeneralSecurityException {
    Pem.writeKey(site.authorityFolder().resolve(AUTHORITY_KEY), authority.key());
    writeTrust(site.authorityFolder(), authority, consortium);
    try {
      site.nodes().parallelStream().forEach(node -> writeUnchecked(node, authority, consortium));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private static void writeUnchecked(
      Node node, Authority authority, List<X509Certificate> consortium) {
    try {
      writeNode(node, authority, consortium);
    } catch (IOException | GeneralSecurityException e) {
      throw new UncheckedIOException(
          new IOException("cannot write the keys of " + node.name() + ": " + e, e));
    }
  }

  private static void writeNode(Node node, Authority authority, List<X509Certificate> consortium)
      throws IOException, GeneralSecurityException {
    Set<String> hosts = new LinkedHashSet<>(node.hosts());
    hosts.addAll(LOOPBACK);
    KeyPair keys = Authority.newKeyPair();
    X509Certificate certificate = authority.issue(node.name(), hosts, keys.getPublic());
    Pem.writeKey(node.keyFolder().resolve(NODE_KEY), keys.getPrivate());
    Pem.writeCertificates(node.keyFolder().resolve(NODE_CERTIFICATE), List.of(certificate));
    writeTrust(node.keyFolder(), authority, consortium);
  }

  private static void writeTrust(Path folder, Authority authority, List<X509Certificate> consortium)
      throws IOException, GeneralSecurityException {
    Pem.writeCertificates(folder.resolve(AUTHORITY_CERTIFICATE), List.of(authority.certificate()));
    Pem.writeCertificates(folder.resolve(CONSORTIUM), consortium);
  }
}
