package org.crosscut.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.crosscut.base.files.Disk;
import org.crosscut.client.Failure;
import org.crosscut.client.Folders;
import org.crosscut.client.http.ClusterFile;
import org.crosscut.net.raft.VoterSet;
import org.crosscut.net.tls.KeyFolders;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.NodeConfig.Address;
import org.crosscut.site.NodeConfig.Member;
import org.crosscut.site.NodeConfig.Policy;
import org.crosscut.site.keys.BankSecret;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's folder.
 *
 * <pre>
 * cluster.json  ca/SITE.pem        all that a client needs
 * authorities/SITE/                the keys that sign nodes; no node reads them
 * authorities/SITE/banks           once the members have changed, the banks that its nodes list
 * authorities/SITE/voters          once its voters have changed: see {@link VoterFiles}
 * nodes/NODE/node.json  keys/      all that one node needs
 * nodes/NODE/data/  process.log    a local node's disk and output
 * local.json  link/                a local cluster's settings, and its link process's files
 * local.json.draft                 marks a folder that is being made; a local cluster's becomes local.json
 * </pre>
 *
 * <p>A site's own folder has no token, authority or node of any other.
 */
public record ClusterFolder(Path path) {
  private static final String LOCK = ".lock";
  private static final String LISTED = "banks";

  /** While this file is there, no node has run, so the folder holds nothing of worth. */
  static final String UNFINISHED = "local.json.draft";

  /** What {@link #make} writes, drafts included. */
  private static final Pattern MADE =
      Pattern.compile("authorities|ca|nodes|cluster\\.json|\\.\\d+\\.tmp");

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
      boolean capture,
      Policy policy) {
    /** What a new node begins with. */
    OwnSettings of(String node) {
      String data = dataRoot == null ? "data" : dataRoot + "/" + node;
      return new OwnSettings(data, "keys", bind, audit, capture, policy, null);
    }
  }

  public boolean isMade() {
    return Files.exists(path.resolve(ClusterFile.NAME)) && !isUnfinished();
  }

  boolean isUnfinished() {
    return Files.exists(path.resolve(UNFINISHED)) && !LocalSettings.exist(path);
  }

  /**
   * Makes a cluster in place of what an earlier attempt left, and leaves it marked as unfinished.
   */
  void begin(Topology topology, Settings settings, Set<String> own) throws IOException {
    requireUnused();
    Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwx------"));
    Files.write(path.resolve(UNFINISHED), new byte[0]);
    Disk.sync(path);
    Disk.list(path).stream().filter(ClusterFolder::isMadeHere).forEach(Folders::delete);
    Map<String, SiteTokens> tokens = new LinkedHashMap<>();
    for (String site : own) {
      tokens.put(site, makeSecrets(site, topology, topology.banks()));
    }
    write(topology, settings, Map.of(), tokens);
    SiteKeys.trust(this, List.of());
  }

  public Path node(String name) {
    return path.resolve("nodes").resolve(name);
  }

  public Path config(String node) {
    return node(node).resolve("node.json");
  }

  public Path keys(String node) {
    return node(node).resolve("keys");
  }

  /** The certificate of a site's authority. */
  public Path certificate(String site) {
    return path.resolve(certificateName(site));
  }

  Path authority(String site) {
    return path.resolve("authorities").resolve(site);
  }

  /** The banks in a site's configuration, if cluster.json may have others by now. */
  Optional<List<String>> listedBanks(String site) {
    return Optional.of(authority(site).resolve(LISTED))
        .filter(Files::exists)
        .map(file -> List.of(Folders.readJson(file, String[].class)));
  }

  /** Notes those, unless it has before, or the site is another's. */
  void noteListedBanks(String site, List<String> banks) {
    if (Files.isDirectory(authority(site)) && listedBanks(site).isEmpty()) {
      Folders.writeJson(authority(site).resolve(LISTED), banks);
    }
  }

  /** Replaces cluster.json by one with other banks. */
  void relist(UnaryOperator<ClusterFile> change) {
    ClusterFile old = ClusterFile.read(path);
    old.sites().keySet().forEach(site -> noteListedBanks(site, old.banks()));
    change.apply(old).write(path);
  }

  /**
   * Makes all sites' keys, tokens and configuration, in a folder that is new, empty or unfinished.
   */
  public void make(Topology topology, Settings settings) {
    make(topology, settings, topology.sites().keySet());
  }

  /** The same for only some sites. They then need the others' certificates: {@link SiteKeys}. */
  public void make(Topology topology, Settings settings, Set<String> own) {
    own.forEach(topology::requireSite);
    requireUnused();
    try {
      Files.createDirectories(path);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    locked(() -> {
      try {
        begin(topology, settings, own);
        Files.delete(path.resolve(UNFINISHED));
        Disk.sync(path);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    });
  }

  /** Has a site that was made again know of the changes of its voters. */
  public void takeVotersOf(NodeConfig voter) {
    VoterSet voting = voter.voting();
    if (voting == null) return;
    locked(() -> {
      new VoterFiles(this, voter.site()).record(voting);
      voting.removed().forEach(name -> SiteKeys.revoke(this, voter.site(), name));
    });
  }

  /** {@code banks} are all that have ever joined. */
  SiteTokens makeSecrets(String site, Topology topology, List<String> banks) throws IOException {
    List<Member> members = topology.members(site);
    KeyFolders.createAlone(
        new KeyFolders.Site(site, authority(site), members.stream().map(this::keyPlan).toList()),
        topology.numberOfNewcomer(site, banks));
    KeyFolders.copyAuthority(
        authority(site).resolve(KeyFolders.AUTHORITY_CERTIFICATE), certificate(site));
    List<Path> voterKeys =
        members.stream().filter(Member::voter).map(node -> keys(node.name())).toList();
    if (topology.banks().contains(site)) {
      byte[] secret = BankSecret.draw();
      voterKeys.forEach(keys -> Folders.writePrivate(keys.resolve(NodeConfig.SECRET_FILE), secret));
    }
    return SiteTokens.create(voterKeys);
  }

  /**
   * Writes the configuration again, with the same keys and tokens, and these nodes' own settings.
   */
  void reconfigure(Topology topology, Settings settings, Map<String, OwnSettings> kept) {
    Map<String, SiteTokens> tokens = new LinkedHashMap<>();
    ClusterFile.read(path).sites().forEach((name, site) -> tokens.put(name, SiteTokens.of(site)));
    write(topology, settings, kept, tokens);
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

  /** It must be empty, but for an unfinished cluster. */
  void requireUnused() {
    boolean unfinished = isUnfinished() && !hasData();
    requireNothingBut(entry -> unfinished && (entry.endsWith(UNFINISHED) || isMadeHere(entry)));
  }

  /** Nothing keeps an operator from running a node of real hosts out of an unfinished folder. */
  private boolean hasData() {
    try {
      return Disk.list(path.resolve("nodes")).stream()
          .anyMatch(node -> Files.exists(node.resolve("data")));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean isMadeHere(Path entry) {
    return MADE.matcher(String.valueOf(entry.getFileName())).matches();
  }

  private void requireNothingBut(Predicate<Path> allowed) {
    if (!Files.exists(path)) {
      return;
    }
    try (Stream<Path> entries = Files.list(path)) {
      if (!entries.allMatch(
          allowed.or(entry -> entry.endsWith(LOCK) || entry.endsWith("lost+found")))) {
        throw new Failure(path + " is not empty. A new cluster needs a new or empty folder.");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  KeyFolders.Node keyPlan(Member node) {
    return new KeyFolders.Node(node.name(), List.of(node.host()), keys(node.name()));
  }

  /** A node as cluster.json lists it. */
  ClusterFile.Node listing(NodeConfig config) {
    String data =
        config.link() == null
            ? config.data()
            : node(config.name()).resolve(config.data()).toString();
    return new ClusterFile.Node(config.name(), urlOf(config.self()), null, data);
  }

  /** Only the sites with tokens get configuration, but cluster.json lists all. */
  private void write(
      Topology topology,
      Settings settings,
      Map<String, OwnSettings> kept,
      Map<String, SiteTokens> tokens) {
    Map<String, ClusterFile.Site> sites = new LinkedHashMap<>();
    for (String site : topology.sites().keySet()) {
      sites.put(site, writeSite(site, topology, settings, kept, tokens.get(site)));
    }
    String linkFolder = path.resolve(Link.NAME).toString();
    var link =
        settings.link != null ? new ClusterFile.Node(Link.NAME, null, null, linkFolder) : null;
    new ClusterFile(sites, link).write(path);
  }

  /** Configures a site's nodes if it has tokens here, and returns its entry in cluster.json. */
  ClusterFile.Site writeSite(
      String site, Topology topology, Settings settings, @Nullable SiteTokens tokens) {
    return writeSite(site, topology, settings, Map.of(), tokens);
  }

  private ClusterFile.Site writeSite(
      String site,
      Topology topology,
      Settings settings,
      Map<String, OwnSettings> kept,
      @Nullable SiteTokens tokens) {
    List<ClusterFile.Node> voters = new ArrayList<>();
    List<ClusterFile.Node> workers = new ArrayList<>();
    for (Member member : topology.members(site)) {
      OwnSettings chosen = kept.getOrDefault(member.name(), settings.of(member.name()));
      NodeConfig config = configOf(site, member, topology, settings.link, chosen);
      if (tokens != null) {
        Folders.writeJson(config(member.name()), config);
      }
      (member.voter() ? voters : workers).add(listing(config));
    }
    // A folder for real hosts travels, so its paths stay relative.
    String ca = settings.link != null ? certificate(site).toString() : certificateName(site);
    SiteTokens own = Objects.requireNonNullElse(tokens, SiteTokens.NONE);
    return new ClusterFile.Site(ca, own.operator(), own.byRole(), voters, workers);
  }

  private NodeConfig configOf(
      String site, Member member, Topology topology, @Nullable Address link, OwnSettings own) {
    Map<String, List<Address>> gateways = topology.gateways();
    gateways.remove(site);
    return new NodeConfig(
        NodeConfig.VERSION,
        site,
        member.name(),
        own.data(),
        own.keys(),
        own.bind(),
        listedBanks(site).orElse(topology.banks()),
        topology.members(site),
        gateways,
        link,
        own.audit(),
        own.capture(),
        own.policy(),
        new VoterFiles(this, site).voting(),
        own.temporary());
  }

  private static @Nullable String urlOf(Member member) {
    return member.voter() ? member.url() : null;
  }

  private static String certificateName(String site) {
    return "ca/" + site + ".pem";
  }
}
