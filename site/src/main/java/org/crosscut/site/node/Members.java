package org.crosscut.site.node;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.crosscut.net.rpc.Rpc;
import org.crosscut.protocol.Json;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.NodeConfig.Member;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A site's nodes as one of them knows them: those in its configuration, and workers that have
 * joined since. A worker that hears no leader greets the voters, and the leader tells everyone.
 * Nothing is stored, since a worker that is forgotten greets them again.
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
  private final Map<String, Member> joined = new TreeMap<>();
  private volatile List<Member> all;

  Members(NodeConfig config, Rpc rpc) {
    this.config = config;
    this.rpc = rpc;
    this.all = List.copyOf(config.members());
    if (config.self().voter()) {
      rpc.handle(GREET, (from, body) -> admit(from, Json.read(body, Member.class)));
    }
  }

  /** The same list, by identity, until it changes. */
  List<Member> all() {
    return all;
  }

  /** Tells each voter of this worker, and waits until all have answered or failed to. */
  void greet() {
    byte[] self = Json.write(config.self());
    config.voters().stream()
        .map(voter -> rpc.call(voter.name(), GREET, self, GREETING_LIMIT).exceptionally(_ -> self))
        .toList()
        .forEach(CompletableFuture::join);
  }

  /** Takes the leader's list of workers and, at a worker, its word on where the voters are. */
  synchronized void adopt(List<Member> leaders) {
    joined.clear();
    leaders.stream()
        .filter(node -> mayJoin(node) || mayMove(node))
        .forEach(node -> joined.put(node.name(), node));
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

  /** The voters are fixed for good, and a node knows best where it is itself. */
  private boolean mayJoin(Member node) {
    return !node.voter()
        && !node.name().equals(config.name())
        && config.voters().stream().noneMatch(voter -> voter.name().equals(node.name()));
  }

  private boolean mayMove(Member node) {
    return !config.self().voter()
        && node.voter()
        && config.voters().stream().anyMatch(voter -> voter.name().equals(node.name()));
  }

  private void rebuild() {
    Map<String, Member> byName = new LinkedHashMap<>();
    config.members().forEach(node -> byName.put(node.name(), node));
    byName.putAll(joined);
    List<Member> now = List.copyOf(byName.values());
    if (now.equals(all)) return;
    for (Member node : now) {
      rpc.setAddress(node.name(), InetSocketAddress.createUnresolved(node.host(), node.rpcPort()));
    }
    all = now;
  }
}
