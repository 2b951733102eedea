package org.crosscut.net.tls;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toCollection;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.MessageDigest;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.crosscut.base.codec.Sha256;
import org.crosscut.base.files.Disk;

/**
 * Writes the folders that hold a cluster's keys. Keys and certificates are PEM, with mode 0600.
 *
 * <pre>
 * a site's authority folder   ca.key  ca.pem  consortium.pem  retired
 * a node's key folder         node.key  node.pem  ca.pem  consortium.pem  retired
 * </pre>
 *
 * <p>{@code consortium.pem} lists every site's {@code ca.pem} in site order: the banks, the hub,
 * and any standby. No running node needs {@code ca.key}; it only signs new and renewed nodes.
 * {@code retired}, if it is there, has the name of one of the site's retired nodes on each line. At
 * a hub, {@code left} likewise names banks that have left. {@code admitted/BANK.pem} replaces the
 * certificate with which a bank joined after this site.
 */
public final class KeyFolders {
  /** The certificate that verifies a site's nodes, and so its {@code https} addresses. */
  public static final String AUTHORITY_CERTIFICATE = "ca.pem";

  public static final String RETIRED = "retired";

  static final String AUTHORITY_KEY = "ca.key";
  static final String CONSORTIUM = "consortium.pem";
  static final String NODE_CERTIFICATE = "node.pem";
  static final String NODE_KEY = "node.key";

  private static final String LEFT = "left";
  private static final String ADMITTED = "admitted";
  private static final String PEM = ".pem";
  private static final List<String> LOOPBACK = List.of("localhost", "127.0.0.1", "::1");

  /**
   * A node, and the host names or IP addresses at which it is reached besides loopback.
   *
   * @param voter whether its certificate is to say so, for nodes whose settings do not
   */
  public record Node(String name, List<String> hosts, Path keyFolder, boolean voter) {
    public Node(String name, List<String> hosts, Path keyFolder) {
      this(name, hosts, keyFolder, false);
    }
  }

  /** A site, and where its authority's key is kept. */
  public record Site(String name, Path authorityFolder, List<Node> nodes) {}

  private KeyFolders() {}

  /**
   * Makes the keys of all sites, which then trust each other.
   *
   * @param sites the banks in configured order, then the hub and any standby
   * @throws FileAlreadyExistsException if a site already has an authority; nothing is written
   */
  public static void create(List<Site> sites) throws IOException {
    for (Site site : sites) requireNoAuthority(site);
    for (Site site : sites) createAlone(site, OptionalInt.empty());
    List<Path> consortium =
        sites.stream().map(site -> site.authorityFolder().resolve(AUTHORITY_CERTIFICATE)).toList();
    for (int own = 0; own < sites.size(); own++) trust(sites.get(own), own, consortium);
  }

  /**
   * Makes one site's authority and a key for each node. They need {@link #trust} to start.
   *
   * @param number that under which a newcomer must be admitted
   */
  public static void createAlone(Site site, OptionalInt number) throws IOException {
    requireNoAuthority(site);
    Path folder = site.authorityFolder();
    Authority authority = KeyWork.in(folder, () -> Authority.create(site.name(), number));
    Pem.writeKeys(folder.resolve(AUTHORITY_KEY), List.of(authority.key()));
    writeAuthority(folder, authority.certificate());
    try {
      site.nodes().parallelStream().forEach(node -> writeUnchecked(node, authority));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /**
   * Gives a site's nodes the authorities of the consortium. Nothing is written unless all are fit.
   *
   * @param own the site's place among them
   * @param certificates a file for each site, in site order
   */
  public static void trust(Site site, int own, List<Path> certificates) throws IOException {
    List<X509Certificate> consortium = new ArrayList<>();
    Map<PublicKey, Path> seen = new HashMap<>();
    for (Path file : certificates) {
      consortium.add(readAuthority(file));
      Path twin = seen.put(consortium.getLast().getPublicKey(), file);
      if (twin != null) throw new IOException(twin + " and " + file + " are the same authority");
    }
    for (Node node : site.nodes()) {
      Path file = node.keyFolder().resolve(NODE_CERTIFICATE);
      if (!Credentials.signed(consortium.get(own), read(file))) {
        throw new IOException(file + " is not signed by " + certificates.get(own));
      }
    }
    for (Path folder : foldersOf(site)) {
      writeAuthority(folder, consortium.get(own));
      Pem.writeCertificates(folder.resolve(CONSORTIUM), consortium);
    }
  }

  /**
   * Makes a key and a certificate for a node, new or old, and extends its authority if that is due.
   *
   * @return when the certificate expires
   */
  public static Instant issue(Path authorityFolder, Node node) throws IOException {
    return KeyWork.in(
        authorityFolder,
        () -> {
          Identity signer =
              Identity.read(
                  authorityFolder.resolve(AUTHORITY_CERTIFICATE),
                  authorityFolder.resolve(AUTHORITY_KEY));
          Authority authority = new Authority(signer.certificate(), signer.key()).extended();
          writeAuthority(authorityFolder, authority.certificate());
          Path consortium = authorityFolder.resolve(CONSORTIUM);
          if (Files.exists(consortium)) {
            Pem.writeCertificates(
                node.keyFolder().resolve(CONSORTIUM), Pem.readCertificates(consortium));
          }
          for (String list : List.of(RETIRED, LEFT)) {
            writeNames(node.keyFolder(), list, names(authorityFolder, list));
          }
          for (Map.Entry<String, X509Certificate> bank : admitted(authorityFolder).entrySet()) {
            writeAdmitted(node.keyFolder(), bank.getKey(), bank.getValue());
          }
          return writeNode(node, authority);
        });
  }

  /** Gives a site's nodes another certificate for a bank that joined after the site did. */
  public static void trustAdmitted(Site site, String bank, Path certificate) throws IOException {
    X509Certificate authority = readAuthority(certificate);
    writeAdmitted(site.authorityFolder(), bank, authority);
    for (Node node : site.nodes()) writeAdmitted(node.keyFolder(), bank, authority);
  }

  private static void writeAdmitted(Path folder, String bank, X509Certificate authority)
      throws IOException {
    Pem.writeCertificates(folder.resolve(ADMITTED).resolve(bank + PEM), List.of(authority));
  }

  /** Those certificates, by bank. */
  static Map<String, X509Certificate> admitted(Path folder) throws IOException {
    Map<String, X509Certificate> byBank = new HashMap<>();
    for (Path file : Disk.list(folder.resolve(ADMITTED))) {
      String name = String.valueOf(file.getFileName());
      if (name.endsWith(PEM))
        byBank.put(name.substring(0, name.length() - PEM.length()), readAuthority(file));
    }
    return byBank;
  }

  /** An authority's certificate as PEM, and nothing else that its file may hold. */
  public static String textOfAuthority(Path file) throws IOException {
    X509Certificate authority = readAuthority(file);
    return KeyWork.in(file, () -> Pem.text(authority));
  }

  /** The number that a newcomer's own list gives it, if its authority's certificate tells. */
  public static OptionalInt numberIn(String pem) throws CertificateException {
    return Authority.numberIn(Pem.parse(pem));
  }

  /** Adds a name to the authority's list of retired nodes, and gives the site's nodes that list. */
  public static void retire(Site site, String name) throws IOException {
    edit(site, RETIRED, names -> names.add(name));
  }

  /** The same for its list of banks that have left. */
  public static void noteDeparture(Site site, String bank) throws IOException {
    edit(site, LEFT, names -> names.add(bank));
  }

  /** Takes a bank off that list. */
  public static void forgetDeparture(Site site, String bank) throws IOException {
    if (departed(site.authorityFolder()).contains(bank))
      edit(site, LEFT, names -> names.remove(bank));
  }

  private static void edit(Site site, String list, Consumer<SortedSet<String>> change)
      throws IOException {
    SortedSet<String> names = names(site.authorityFolder(), list);
    change.accept(names);
    for (Path folder : foldersOf(site)) {
      if (names.isEmpty()) Files.deleteIfExists(folder.resolve(list));
      writeNames(folder, list, names);
    }
  }

  private static List<Path> foldersOf(Site site) {
    List<Path> all = new ArrayList<>(List.of(site.authorityFolder()));
    site.nodes().forEach(node -> all.add(node.keyFolder()));
    return all;
  }

  /** The names in a folder's list. */
  public static SortedSet<String> retired(Path folder) throws IOException {
    return names(folder, RETIRED);
  }

  static SortedSet<String> departed(Path folder) throws IOException {
    return names(folder, LEFT);
  }

  private static SortedSet<String> names(Path folder, String list) throws IOException {
    Path file = folder.resolve(list);
    return Files.exists(file)
        ? Files.readAllLines(file).stream()
            .map(String::strip)
            .filter(name -> !name.isEmpty())
            .collect(toCollection(TreeSet::new))
        : new TreeSet<>();
  }

  private static void writeNames(Path folder, String list, Set<String> names) throws IOException {
    if (!names.isEmpty()) {
      Disk.write(
          Disk.createFolder(folder).resolve(list),
          (String.join("\n", names) + "\n").getBytes(UTF_8));
    }
  }

  /** The SHA-256 of an authority's certificate, as {@code openssl x509 -fingerprint} writes it. */
  public static String fingerprint(Path file) throws IOException {
    X509Certificate authority = readAuthority(file);
    byte[] hash =
        KeyWork.in(file, () -> MessageDigest.getInstance("SHA-256").digest(authority.getEncoded()));
    return HexFormat.ofDelimiter(":").withUpperCase().formatHex(hash);
  }

  /** The SHA-256 of each site's public key, which outlasts an extension of its certificate. */
  public static List<String> keysOfConsortium(Path keyFolder) throws IOException {
    return KeyWork.in(keyFolder, () -> Pem.readCertificates(keyFolder.resolve(CONSORTIUM))).stream()
        .map(authority -> new Sha256().add(authority.getPublicKey().getEncoded()).hex())
        .toList();
  }

  /** Writes the certificate of an authority whose key nobody has, to hold a site's place. */
  public static void writeBlank(String site, Path to) throws IOException {
    Authority blank = KeyWork.in(to, () -> Authority.create(site, OptionalInt.empty()));
    Pem.writeCertificates(to, List.of(blank.certificate()));
  }

  /** Copies an authority's certificate, and nothing else that its file may hold. */
  public static void copyAuthority(Path from, Path to) throws IOException {
    Pem.writeCertificates(to, List.of(readAuthority(from)));
  }

  private static X509Certificate readAuthority(Path file) throws IOException {
    X509Certificate certificate = read(file);
    if (certificate.getBasicConstraints() < 0) {
      throw new IOException(file + " is not the certificate of an authority");
    }
    return certificate;
  }

  private static X509Certificate read(Path file) throws IOException {
    return KeyWork.in(Disk.parent(file), () -> Pem.readCertificates(file).getFirst());
  }

  private static void requireNoAuthority(Site site) throws FileAlreadyExistsException {
    Path key = site.authorityFolder().resolve(AUTHORITY_KEY);
    if (Files.exists(key)) {
      throw new FileAlreadyExistsException(key.toString(), null, "the site already has keys");
    }
  }

  private static void writeUnchecked(Node node, Authority authority) {
    try {
      KeyWork.in(node.keyFolder(), () -> writeNode(node, authority));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The old key stays beside the new until the certificate has changed, so no moment is unfit. */
  private static Instant writeNode(Node node, Authority authority)
      throws IOException, GeneralSecurityException {
    Set<String> hosts = new LinkedHashSet<>(node.hosts());
    hosts.addAll(LOOPBACK);
    KeyPair keys = Authority.newKeyPair();
    X509Certificate certificate =
        authority.issue(node.name(), node.voter(), hosts, keys.getPublic());
    writeAuthority(node.keyFolder(), authority.certificate());
    Path keyFile = node.keyFolder().resolve(NODE_KEY);
    Path certificateFile = node.keyFolder().resolve(NODE_CERTIFICATE);
    Optional<PrivateKey> old = keyInUse(certificateFile, keyFile);
    if (old.isPresent()) Pem.writeKeys(keyFile, List.of(old.get(), keys.getPrivate()));
    Pem.writeCertificates(certificateFile, List.of(certificate));
    Pem.writeKeys(keyFile, List.of(keys.getPrivate()));
    return Validity.end(certificate);
  }

  private static Optional<PrivateKey> keyInUse(Path certificateFile, Path keyFile) {
    try {
      return Optional.of(Identity.read(certificateFile, keyFile).key());
    } catch (IOException | GeneralSecurityException newOrUnfit) {
      return Optional.empty();
    }
  }

  private static void writeAuthority(Path folder, X509Certificate authority) throws IOException {
    Pem.writeCertificates(folder.resolve(AUTHORITY_CERTIFICATE), List.of(authority));
  }
}
