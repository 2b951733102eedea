package org.crosscut.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.crosscut.client.Failure;
import org.crosscut.client.Folders;
import org.crosscut.client.http.ClusterFile;
import org.crosscut.net.tls.KeyFolders;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.NodeConfig.Address;
import org.crosscut.site.NodeConfig.Member;
import org.crosscut.site.NodeConfig.Policy;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's folder.
 *
 * <pre>
 * cluster.json  ca/SITE.pem        all that a client needs
 * authorities/SITE/                the keys that sign nodes; no node reads them
 * nodes/NODE/node.json  keys/      all that one node needs
 * nodes/NODE/data/  process.log    a local node's disk and output
 * local.json  link/                a local cluster's settings, and its link process's files
 * </pre>
 */
public record ClusterFolder(Path path) {
  private static final String LOCK = ".lock";
  private static final int SECRET_BYTES = 32;

  /** A file lock belongs to the whole JVM, so its threads take turns first. */
  private static final Object THREAD_TURN = new Object();

  /**
   * What all nodes' configurations share.
   *
   * @param dataRoot holds a folder for each node; if null, a node's is beside its configuration
   */
  public record Settings(
      String bind,
      @Nullable String dataRoot,
      @Nullable Address link,
      boolean audit,
      Policy policy) {}

  public boolean isMade() {
    return Files.exists(path.resolve(ClusterFile.NAME));
  }

  public Path node(String name) {
    return path.resolve("nodes").resolve(name);
  }

  public Path config(String node) {
    return node(node).resolve("node.json");
  }

  Path keys(String node) {
    return node(node).resolve("keys");
  }

  /** Makes keys, tokens and configuration in a folder that is empty or does not exist. */
  public void make(Topology topology, Settings settings) {
    requireEmpty();
    try {
      Files.createDirectories(path.resolve("ca"));
      Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwx------"));
      List<KeyFolders.Site> sites = new ArrayList<>();
      topology.sites().forEach((site, members) -> sites.add(keyPlan(site, members)));
      KeyFolders.create(sites);
      for (KeyFolders.Site site : sites) {
        Files.copy(
            site.authorityFolder().resolve(KeyFolders.AUTHORITY_CERTIFICATE),
            path.resolve(certificate(site.name())));
      }
      Map<String, SiteTokens> tokens = new LinkedHashMap<>();
      for (var site : topology.sites().entrySet()) {
        List<Path> voterKeys =
            site.getValue().stream().filter(Member::voter).map(node -> keys(node.name())).toList();
        tokens.put(site.getKey(), SiteTokens.create(voterKeys));
        if (!site.getKey().equals(NodeConfig.HUB)) {
          writeSecret(voterKeys);
        }
      }
      write(topology, settings, tokens);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Writes the configuration again, with the same keys and tokens. */
  void reconfigure(Topology topology, Settings settings) {
    Map<String, SiteTokens> tokens = new LinkedHashMap<>();
    ClusterFile.read(path).sites().forEach((name, site) -> tokens.put(name, SiteTokens.of(site)));
    write(topology, settings, tokens);
  }

  /** Runs a change to the folder or its processes while no other command does. */
  void locked(Runnable change) {
    synchronized (THREAD_TURN) {
      try (FileChannel file =
              FileChannel.open(
                  path.resolve(LOCK), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
          var _ = file.lock()) {
        change.run();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  void requireEmpty() {
    if (!Files.exists(path)) {
      return;
    }
    try (Stream<Path> entries = Files.list(path)) {
      if (entries.anyMatch(entry -> !entry.endsWith(LOCK) && !entry.endsWith("lost+found"))) {
        throw new Failure(path + " is not empty. A new cluster needs a new or empty folder.");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private KeyFolders.Site keyPlan(String site, List<Member> members) {
    return new KeyFolders.Site(
        site,
        path.resolve("authorities").resolve(site),
        members.stream()
            .map(node -> new KeyFolders.Node(node.name(), List.of(node.host()), keys(node.name())))
            .toList());
  }

  private static void writeSecret(List<Path> keyFolders) throws IOException {
    byte[] secret = new byte[SECRET_BYTES];
    new SecureRandom().nextBytes(secret);
    for (Path keys : keyFolders) {
      Folders.writePrivate(keys.resolve(NodeConfig.SECRET_FILE), secret);
    }
  }

  private void write(Topology topology, Settings settings, Map<String, SiteTokens> tokens) {
    Map<String, ClusterFile.Site> sites = new LinkedHashMap<>();
    boolean local = settings.link != null;
    tokens.forEach((site, own) -> {
      List<ClusterFile.Node> voters = new ArrayList<>();
      List<ClusterFile.Node> workers = new ArrayList<>();
      for (Member member : topology.members(site)) {
        NodeConfig config = configOf(site, member, topology, settings);
        Folders.writeJson(config(member.name()), config);
        String data = local ? node(member.name()).resolve(config.data()).toString() : config.data();
        (member.voter() ? voters : workers)
            .add(new ClusterFile.Node(member.name(), urlOf(member), null, data));
      }
      // A folder for real hosts travels, so its paths stay relative.
      String ca = local ? path.resolve(certificate(site)).toString() : certificate(site);
      sites.put(site, new ClusterFile.Site(ca, own.operator(), own.byRole(), voters, workers));
    });
    String linkFolder = path.resolve(Link.NAME).toString();
    var link = local ? new ClusterFile.Node(Link.NAME, null, null, linkFolder) : null;
    new ClusterFile(sites, link).write(path);
  }

  private static NodeConfig configOf(
      String site, Member member, Topology topology, Settings settings) {
    Map<String, List<Address>> gateways = topology.gateways();
    gateways.remove(site);
    return new NodeConfig(
        NodeConfig.VERSION,
        site,
        member.name(),
        settings.dataRoot == null ? "data" : settings.dataRoot + "/" + member.name(),
        "keys",
        settings.bind,
        topology.banks(),
        topology.members(site),
        gateways,
        settings.link,
        settings.audit,
        settings.policy);
  }

  private static @Nullable String urlOf(Member member) {
    String host = member.host().contains(":") ? "[" + member.host() + "]" : member.host();
    return member.voter() ? "https://" + host + ":" + member.httpPort() : null;
  }

  private static String certificate(String site) {
    return "ca/" + site + ".pem";
  }
}
