package org.crosscut.site.node;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.crosscut.net.rpc.RpcException;
import org.crosscut.net.socket.Threads;
import org.crosscut.protocol.Json;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.NodeConfig.Member;
import org.crosscut.site.NodeConfig.Policy;

/**
 * A voter's touch with the others, whoever leads. It tells them where it is, so a new or moved one
 * needs no change to their settings. Of any two, the one with the newer settings can reach the
 * other. It also learns so that it has been removed.
 *
 * <pre>
 * site.fellow   the caller's {@link Greeting} as JSON  →  the callee's
 * </pre>
 */
final class Fellows {
  private static final String METHOD = "site.fellow";

  /** Shorter than any election, so that a leader has heard those that elected it. */
  private static final Duration PAUSE = Duration.ofMillis(500);

  private static final Duration CALL_LIMIT = Duration.ofSeconds(2);

  /** For a voter that has restarted on settings which lack this one. */
  private static final long REPEAT_MILLIS = 3000;

  private record Greeting(Member member, Policy policy, List<Whereabouts.Word> sites) {}

  private record Told(List<Whereabouts.Word> sites, long atMillis) {}

  private final Node node;
  private final Policies policies;
  private final Whereabouts whereabouts;
  private final Map<String, Told> told = new ConcurrentHashMap<>();

  private Fellows(Node node, Policies policies) {
    this.node = node;
    this.policies = policies;
    whereabouts = node.consortium().whereabouts();
  }

  static void start(Node node, Policies policies) {
    Fellows fellows = new Fellows(node, policies);
    node.rpc().handleTagged(METHOD, fellows::answer);
    Threads.POOL.execute(fellows::greetAll);
    node.repeat("fellows", PAUSE, fellows::step);
  }

  private void step() {
    if (node.credentials().isRetired(node.config().name())) node.noteRemoved();
    greetAll();
    whereabouts.save();
  }

  private void greetAll() {
    node.voterSet().allBut(node.config().name()).forEach(this::greet);
  }

  /**
   * The other sites' addresses go only to one that may lack them, and a first greeting asks for
   * its.
   */
  private void greet(String voter) {
    Told now = new Told(whereabouts.all(), Node.monotonicMillis());
    Told last = told.get(voter);
    boolean news = last == null || !last.sites.equals(now.sites);
    if (last != null && !news && now.atMillis - last.atMillis < REPEAT_MILLIS) return;
    told.put(voter, now);
    var _ =
        node.rpc()
            .call(voter, METHOD, last == null ? "first" : "", greeting(news), CALL_LIMIT)
            .thenAccept(reply -> hear(voter, reply))
            .whenComplete((_, failure) -> {
              if (failure == null) return;
              told.remove(voter, now);
              if (failure.getCause() instanceof RpcException call && call.isCallerRetired())
                node.noteRemoved();
            });
  }

  private byte[] answer(String from, String tag, byte[] body) {
    if (!node.config().voterSet().all().contains(from) && !node.rpc().isCertifiedVoter(from)) {
      throw new IllegalArgumentException(from + " is not a voter");
    }
    hear(from, body);
    return greeting(!tag.isEmpty());
  }

  private byte[] greeting(boolean withSites) {
    NodeConfig config = node.config();
    return Json.write(
        new Greeting(config.self(), config.policy(), withSites ? whereabouts.all() : List.of()));
  }

  private void hear(String voter, byte[] json) {
    Greeting heard = Json.read(json, Greeting.class);
    if (!heard.member.name().equals(voter))
      throw new IllegalArgumentException(voter + " cannot speak for " + heard.member);
    node.directory().locate(heard.member);
    policies.hear(voter, heard.policy);
    whereabouts.merge(heard.sites);
  }
}
