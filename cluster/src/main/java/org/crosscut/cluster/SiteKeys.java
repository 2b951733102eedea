package org.crosscut.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.crosscut.client.Failure;
import org.crosscut.client.http.ClusterFile;
import org.crosscut.net.tls.KeyFolders;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.NodeConfig.Member;

/** What a site does with certificates after its folder is made. */
public final class SiteKeys {
  private static final String SUFFIX = ".pem";

  private SiteKeys() {}

  /**
   * Takes sites' certificates, each in a file SITE.pem. Once there is one for every site, the nodes
   * whose keys are in the folder get them all.
   *
   * @return the sites that still have none
   */
  public static List<String> trust(ClusterFolder folder, List<Path> files) throws IOException {
    ClusterFile cluster = ClusterFile.read(folder.path());
    Map<String, Path> sources = new LinkedHashMap<>();
    for (String site : cluster.sites().keySet()) {
      sources.put(site, folder.certificate(site));
      folder
          .listedBanks(site)
          .orElse(List.of())
          .forEach(bank -> sources.put(bank, folder.certificate(bank)));
    }
    for (Path file : files) {
      KeyFolders.fingerprint(file);
      sources.put(siteOf(file, cluster), file);
    }

    List<String> missing = new ArrayList<>();
    sources.forEach((site, file) -> {
      if (!Files.exists(file)) {
        missing.add(site);
      }
    });
    for (String site : cluster.sites().keySet()) {
      if (missing.isEmpty() && Files.isDirectory(folder.authority(site))) {
        trust(folder, cluster, site, sources);
      }
    }
    for (Path file : files) {
      String site = siteOf(file, cluster);
      Path held = folder.certificate(site);
      byte[] before = Files.exists(held) ? Files.readAllBytes(held) : null;
      KeyFolders.copyAuthority(file, held);
      // The bank may have been named as having left only for want of this certificate.
      if (before != null && !Arrays.equals(before, Files.readAllBytes(held))) {
        for (KeyFolders.Site hub : keysOfHubs(folder)) KeyFolders.forgetDeparture(hub, site);
      }
    }
    return missing;
  }

  private static void trust(
      ClusterFolder folder, ClusterFile cluster, String site, Map<String, Path> sources)
      throws IOException {
    KeyFolders.Site keys = presentKeys(folder, cluster, site);
    List<String> listed =
        Stream.concat(
                folder.listedBanks(site).orElse(cluster.banks()).stream(), cluster.hubs().stream())
            .toList();
    KeyFolders.trust(keys, listed.indexOf(site), listed.stream().map(sources::get).toList());
    for (Map.Entry<String, Path> other : sources.entrySet()) {
      if (!listed.contains(other.getKey()))
        KeyFolders.trustAdmitted(keys, other.getKey(), other.getValue());
    }
  }

  /** Has the folder do without the certificates that it lacks of these banks, which have left. */
  public static void doWithout(ClusterFolder folder, List<String> banks) throws IOException {
    List<String> listed = ClusterFile.read(folder.path()).banks();
    for (String bank : banks) {
      if (!listed.contains(bank)) {
        throw new Failure(
            "there is no bank %s. The banks are %s.".formatted(bank, String.join(", ", listed)));
      }
    }
    for (String bank : banks) {
      Path certificate = folder.certificate(bank);
      if (Files.notExists(certificate)) KeyFolders.writeBlank(bank, certificate);
    }
  }

  /** Lists a bank that has left in the keys of the hubs here, for when one is rebuilt. */
  public static void noteDeparture(ClusterFolder folder, String bank) {
    try {
      for (KeyFolders.Site hub : keysOfHubs(folder)) KeyFolders.noteDeparture(hub, bank);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<KeyFolders.Site> keysOfHubs(ClusterFolder folder) {
    ClusterFile cluster = ClusterFile.read(folder.path());
    return cluster.hubs().stream()
        .filter(hub -> Files.isDirectory(folder.authority(hub)))
        .map(hub -> presentKeys(folder, cluster, hub))
        .toList();
  }

  /** The fingerprint of the certificate that the folder holds for a site. */
  public static String fingerprint(ClusterFolder folder, String site) throws IOException {
    return KeyFolders.fingerprint(folder.certificate(site));
  }

  /**
   * Gives a node a new key and certificate, which it takes up while it runs.
   *
   * @return when that certificate expires
   */
  public static Instant renew(ClusterFolder folder, String node) throws IOException {
    String site = ClusterFile.read(folder.path()).siteOf(node);
    requireAuthority(folder, site);
    return issue(folder, site, NodeConfig.read(folder.config(node)).self());
  }

  /** Lists a node as retired in the key folders that are here. */
  static void revoke(ClusterFolder folder, String site, String node) {
    try {
      KeyFolders.retire(presentKeys(folder, ClusterFile.read(folder.path()), site), node);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static Set<String> retired(ClusterFolder folder, String site) {
    try {
      return KeyFolders.retired(folder.authority(site));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The list of a site's retired nodes, which a voter must be given. */
  public static Path retiredFile(ClusterFolder folder, String site) {
    return folder.authority(site).resolve(KeyFolders.RETIRED);
  }

  static Instant issue(ClusterFolder folder, String site, Member node) throws IOException {
    KeyFolders.Node plan =
        new KeyFolders.Node(
            node.name(), List.of(node.host()), folder.keys(node.name()), node.voter());
    Instant end = KeyFolders.issue(folder.authority(site), plan);
    KeyFolders.copyAuthority(
        folder.authority(site).resolve(KeyFolders.AUTHORITY_CERTIFICATE), folder.certificate(site));
    return end;
  }

  static void requireAuthority(ClusterFolder folder, String site) {
    if (!Files.isDirectory(folder.authority(site))) {
      throw new Failure(
          "only %s's authority signs its nodes, and %s is not here."
              .formatted(site, folder.authority(site)));
    }
  }

  private static String siteOf(Path file, ClusterFile cluster) {
    return cluster.sites().keySet().stream()
        .filter(site -> file.endsWith(site + SUFFIX))
        .findFirst()
        .orElseThrow(() ->
            new Failure(
                "%s must be named SITE%s. The sites are %s."
                    .formatted(file, SUFFIX, String.join(", ", cluster.sites().keySet()))));
  }

  private static KeyFolders.Site presentKeys(
      ClusterFolder folder, ClusterFile cluster, String site) {
    List<KeyFolders.Node> nodes =
        cluster
            .site(site)
            .all()
            .map(node -> new KeyFolders.Node(node.name(), List.of(), folder.keys(node.name())))
            .filter(node -> Files.isDirectory(node.keyFolder()))
            .toList();
    return new KeyFolders.Site(site, folder.authority(site), nodes);
  }
}
