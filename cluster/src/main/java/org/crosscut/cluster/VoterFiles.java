package org.crosscut.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.crosscut.client.Folders;
import org.crosscut.client.http.ClusterFile;
import org.crosscut.net.raft.VoterSet;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.NodeConfig.Address;
import org.crosscut.site.NodeConfig.Member;
import org.crosscut.site.Tokens;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a cluster's folder in step with one site's voters. The folder's lock must be held to change
 * it. Each change ends with cluster.json, and can be made again if it was cut short.
 */
record VoterFiles(ClusterFolder folder, String site) {
  /**
   * {@code authorities/SITE/voters}: this record as JSON.
   *
   * @param voting the last set that a command has seen committed
   * @param leaving the voters whose removal was asked for, and may have taken effect
   */
  private record Noted(VoterSet voting, List<String> leaving) {}

  /** For the nodes' settings. Null if no change was ever begun. */
  @Nullable VoterSet voting() {
    return noted().map(Noted::voting).orElse(null);
  }

  /** The voter that is listed, but not known to count. */
  Optional<String> newcomer() {
    return noted()
        .flatMap(noted ->
            listed().stream()
                .filter(
                    name -> !noted.voting.voters().contains(name) && !noted.leaving.contains(name))
                .findFirst());
  }

  List<String> leaving() {
    return noted().stream()
        .flatMap(noted -> noted.leaving.stream())
        .filter(name -> listed().contains(name))
        .toList();
  }

  void setLeaving(String voter, boolean leaves) {
    Stream<String> others = leaving().stream().filter(name -> !name.equals(voter));
    Folders.writeJson(
        file(),
        new Noted(
            votingOrFirst(), Stream.concat(others, Stream.of(voter).filter(_ -> leaves)).toList()));
  }

  /** Notes the present voters, so that any that is listed later is known to be new. */
  void begin() {
    Folders.writeJson(file(), new Noted(votingOrFirst(), leaving()));
  }

  /** Gives a new voter its keys and settings, and lists it. */
  void make(Member voter) {
    NodeConfig like = NewWorkers.voterConfig(folder, site);
    begin();
    Path from = folder.keys(like.name());
    Path keys = folder.keys(voter.name());
    try {
      SiteKeys.issue(folder, site, voter);
      Tokens.read(from).write(keys);
      if (like.hub().isEmpty()) {
        Folders.writePrivate(
            keys.resolve(NodeConfig.SECRET_FILE),
            Files.readAllBytes(from.resolve(NodeConfig.SECRET_FILE)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    // With every worker, since one whose settings have only removed voters can greet nobody.
    Map<String, Member> members = members();
    members.put(voter.name(), voter);
    NodeConfig config =
        NewWorkers.configOf(voter, like).withMembers(List.copyOf(members.values()), voting());
    Folders.writeJson(folder.config(voter.name()), config);
    relist(nodes -> {
      nodes.removeIf(node -> node.name().equals(voter.name()));
      nodes.add(folder.listing(config));
    });
  }

  /** Gives a voter its new address, and a certificate for that. */
  void move(Member voter) {
    NodeConfig old = OwnSettings.fileAt(folder.config(voter.name()));
    try {
      SiteKeys.issue(folder, site, voter);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    List<Member> members =
        old.members().stream().map(node -> node.equals(old.self()) ? voter : node).toList();
    NodeConfig config = old.withMembers(members, old.voting());
    Folders.writeJson(folder.config(voter.name()), config);
    reconfigure();
    relist(nodes ->
        nodes.replaceAll(node -> node.name().equals(voter.name()) ? folder.listing(config) : node));
  }

  /** Notes a committed set, and puts it into all settings that are here. */
  void record(VoterSet committed) {
    Folders.writeJson(file(), new Noted(committed, leaving()));
    reconfigure();
  }

  /**
   * Takes a voter that is in no set out of the folder, and revokes its certificates. Its data
   * stays.
   */
  void unlist(String voter) {
    SiteKeys.revoke(folder, site, voter);
    if (LocalSettings.exist(folder.path()))
      LocalSettings.read(folder.path()).retiring(voter).write(folder.path());
    relist(nodes -> nodes.removeIf(node -> node.name().equals(voter)));
  }

  /** The site's nodes, as far as settings are here. Each one's own come first. */
  Map<String, Member> members() {
    List<NodeConfig> configs =
        NewWorkers.configs(folder, ClusterFile.read(folder.path()).site(site).all().toList())
            .toList();
    Map<String, Member> members = new LinkedHashMap<>();
    configs.forEach(
        config -> config.members().forEach(node -> members.putIfAbsent(node.name(), node)));
    configs.forEach(config -> members.put(config.name(), config.self()));
    return members;
  }

  private void reconfigure() {
    List<String> present = votingOrFirst().all();
    List<Member> voters =
        members().values().stream().filter(node -> present.contains(node.name())).toList();
    List<Address> gateways =
        voters.stream().map(node -> new Address(node.host(), node.gatewayPort())).toList();
    for (NodeConfig old :
        NewWorkers.configs(folder, ClusterFile.read(folder.path()).nodes()).toList()) {
      Stream<Member> rest =
          old.members().stream().filter(node -> !node.voter() || node.equals(old.self()));
      NodeConfig config =
          old.site().equals(site)
              ? old.withMembers(Stream.concat(voters.stream(), rest).distinct().toList(), voting())
              : old.gateways().containsKey(site) && !gateways.isEmpty()
                  ? NewStandby.reaching(old, site, gateways)
                  : old;
      if (!config.equals(old)) Folders.writeJson(folder.config(old.name()), config);
    }
  }

  private void relist(Consumer<List<ClusterFile.Node>> change) {
    ClusterFile file = ClusterFile.read(folder.path());
    ClusterFile.Site old = file.site(site);
    List<ClusterFile.Node> nodes = new ArrayList<>(old.nodes());
    change.accept(nodes);
    file.withSite(
            site,
            new ClusterFile.Site(old.ca(), old.token(), old.roleTokens(), nodes, old.workers()))
        .write(folder.path());
  }

  private VoterSet votingOrFirst() {
    return noted().map(Noted::voting).orElseGet(() -> VoterSet.first(listed()));
  }

  private List<String> listed() {
    return ClusterFile.read(folder.path()).site(site).nodes().stream()
        .map(ClusterFile.Node::name)
        .toList();
  }

  private Optional<Noted> noted() {
    return Optional.of(file())
        .filter(Files::exists)
        .map(file -> Folders.readJson(file, Noted.class));
  }

  private Path file() {
    return folder.authority(site).resolve("voters");
  }
}
