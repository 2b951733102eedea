package org.crosscut.site.node;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.crosscut.net.raft.VoterSet;
import org.crosscut.net.rpc.Rpc;
import org.crosscut.protocol.Json;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.NodeConfig.Member;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A site's nodes as one of them knows them. At a voter the log says who votes, and each voter says
 * where it is: see {@link Fellows}. A worker that hears no leader greets the voters, and the leader
 * tells everyone. Voters keep those in the file {@code workers}, so that one that is down is still
 * missed after a restart.
 *
 * <pre>
 * site.greet   the caller's Member as JSON; its certificate must bear that name
 * </pre>
 */
final class Members {
  private static final Logger LOG = LoggerFactory.getLogger(Members.class);
  private static final String GREET = "site.greet";
  private static final Duration GREETING_LIMIT = Duration.ofSeconds(10);

  private final NodeConfig config;
  private final Rpc rpc;
  private final Hearsay<Member> file;
  private final Map<String, Member> joined = new TreeMap<>();
  private final Map<String, Member> voterAddresses = new LinkedHashMap<>();
  private volatile VoterSet voters;
  private volatile List<Member> all;

  Members(NodeConfig config, Rpc rpc, Path file) {
    this.file = new Hearsay<>(file);
    this.config = config;
    this.rpc = rpc;
    this.all = List.copyOf(config.members());
    this.voters = config.voterSet();
    config.listedVoters().forEach(voter -> voterAddresses.put(voter.name(), voter));
    if (config.self().voter()) {
      adopt(this.file.read(Member[].class));
      rpc.handle(GREET, (from, body) -> admit(from, Json.read(body, Member.class)));
    }
  }

  /** Only one thread may call this. */
  void save() {
    if (config.self().voter()) {
      file.save(
          all.stream().filter(node -> !node.voter() && !config.members().contains(node)).toList());
    }
  }

  VoterSet voters() {
    return voters;
  }

  /** At a voter, takes the log's word. */
  synchronized void seat(VoterSet logged) {
    if (logged.equals(voters)) return;
    voters = logged;
    rebuild();
  }

  /** Takes a voter's own word on where it is. */
  synchronized void locate(Member voter) {
    if (voter.equals(voterAddresses.put(voter.name(), voter))) return;
    LOG.info("voter {} is at {}:{}", voter.name(), voter.host(), voter.rpcPort());
    setAddress(voter);
    rebuild();
  }

  /** Where a voter is, or one that wants to be. */
  synchronized Optional<Member> findVoter(String name) {
    return Optional.ofNullable(voterAddresses.get(name));
  }

  /** The same list, by identity, until it changes. Of learners it has only this node. */
  List<Member> all() {
    return all;
  }

  /** Tells each voter of this worker, and waits until all have answered or failed to. */
  void greet() {
    byte[] self = Json.write(config.self());
    voters.all().stream()
        .map(voter -> rpc.call(voter, GREET, self, GREETING_LIMIT).exceptionally(_ -> self))
        .toList()
        .forEach(CompletableFuture::join);
  }

  /** Takes the leader's list of workers and, at a worker, its word on the voters. */
  synchronized void adopt(List<Member> leaders) {
    joined.clear();
    leaders.stream().filter(this::mayJoin).forEach(node -> joined.put(node.name(), node));
    if (!config.self().voter()) {
      List<Member> voting = leaders.stream().filter(Member::voter).toList();
      voting.forEach(voter -> voterAddresses.put(voter.name(), voter));
      voters = VoterSet.first(voting.stream().map(Member::name).toList());
    }
    rebuild();
  }

  /** Has no effect on a node that is in the configuration. */
  synchronized void forget(String name) {
    if (joined.remove(name) != null) rebuild();
  }

  private synchronized byte[] admit(String from, Member worker) {
    if (!worker.name().equals(from) || !mayJoin(worker)) {
      throw new IllegalArgumentException(from + " cannot join as " + worker);
    }
    if (!all.contains(worker)) {
      LOG.info("worker {} has joined, at {}:{}", from, worker.host(), worker.rpcPort());
      joined.put(from, worker);
      rebuild();
    }
    return new byte[0];
  }

  /** No worker takes a voter's name, and a node knows best where it is itself. */
  private boolean mayJoin(Member node) {
    return !node.voter()
        && !node.name().equals(config.name())
        && !voterAddresses.containsKey(node.name());
  }

  private void rebuild() {
    Map<String, Member> byName = new LinkedHashMap<>();
    config.members().forEach(node -> byName.put(node.name(), node));
    byName.putAll(voterAddresses);
    byName
        .values()
        .removeIf(node ->
            node.voter()
                && !node.name().equals(config.name())
                && !voters.counted().contains(node.name()));
    byName.putAll(joined);
    List<Member> now = List.copyOf(byName.values());
    if (now.equals(all)) return;
    now.forEach(this::setAddress);
    all = now;
  }

  private void setAddress(Member node) {
    rpc.setAddress(node.name(), InetSocketAddress.createUnresolved(node.host(), node.rpcPort()));
  }
}
