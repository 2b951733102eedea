package org.crosscut.site.node;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.crosscut.protocol.Json;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.NodeConfig.Member;
import org.crosscut.site.NodeConfig.Policy;

/**
 * The policies that a site's voters run with. Each reads its own file, and a new machine may have
 * been given an old copy of it. An empty {@code site.policy} call returns the callee's, as JSON.
 */
public final class Policies {
  private static final String METHOD = "site.policy";

  /** Shorter than any election, so that a leader has heard those that elected it. */
  private static final Duration PAUSE = Duration.ofMillis(500);

  private static final Duration CALL_LIMIT = Duration.ofSeconds(2);

  private final NodeConfig config;
  private final Map<String, Policy> heard = new ConcurrentHashMap<>();

  Policies(NodeConfig config) {
    this.config = config;
    hear(config.name(), config.policy());
  }

  public static Policies start(Node node) {
    Policies policies = new Policies(node.config());
    node.rpc().handle(METHOD, (_, _) -> Json.write(node.config().policy()));
    node.repeat("policies", PAUSE, () -> policies.ask(node));
    node.troubles().watch("policy", policies::trouble);
    return policies;
  }

  /**
   * The longest window of any voter, since what a shorter one erases never comes back. It is 0, for
   * none, until a majority has been heard.
   */
  public int windowDays() {
    List<Integer> days = heard.values().stream().map(Policy::windowDays).toList();
    boolean sure = 2 * days.size() > config.voters().size() && !days.contains(0);
    return sure ? days.stream().max(Comparator.naturalOrder()).orElseThrow() : 0;
  }

  /** Only if no voter says otherwise, since what has been disclosed cannot be taken back. */
  public boolean searchesFlows() {
    return heard.values().stream().allMatch(Policy::searchesFlows);
  }

  void hear(String voter, Policy policy) {
    heard.put(voter, policy);
  }

  Optional<String> trouble() {
    List<String> others =
        heard.keySet().stream()
            .filter(voter -> !config.policy().equals(heard.get(voter)))
            .sorted()
            .toList();
    return others.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "the policy in the node.json of %s is not that of %s: make them the same, and restart the voters that you change"
                .formatted(String.join(", ", others), config.name()));
  }

  private void ask(Node node) {
    for (Member voter : config.voters()) {
      if (voter.name().equals(config.name())) continue;
      var _ =
          node.rpc()
              .call(voter.name(), METHOD, new byte[0], CALL_LIMIT)
              .thenAccept(reply -> hear(voter.name(), Json.read(reply, Policy.class)));
    }
  }
}
