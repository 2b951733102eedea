package org.crosscut.site.node;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.crosscut.net.raft.VoterSet;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.NodeConfig.Policy;

/**
 * The policies that a site's voters run with. Each reads its own file, and a new machine may have
 * been given an old copy of it. {@link Fellows} hears them.
 */
public final class Policies {
  private final Supplier<VoterSet> voters;
  private final NodeConfig config;
  private final Map<String, Policy> heard = new ConcurrentHashMap<>();

  Policies(NodeConfig config, Supplier<VoterSet> voters) {
    this.voters = voters;
    this.config = config;
    hear(config.name(), config.policy());
  }

  public static Policies start(Node node) {
    Policies policies = new Policies(node.config(), node::voterSet);
    node.troubles().watch("policy", policies::trouble);
    return policies;
  }

  /**
   * The longest window of any voter, since what a shorter one erases never comes back. It is 0, for
   * none, until a majority has been heard.
   */
  public int windowDays() {
    Map<String, Policy> present = present();
    List<Integer> days = present.values().stream().map(Policy::windowDays).toList();
    boolean sure = voters.get().isQuorum(present.keySet()) && !days.contains(0);
    return sure ? days.stream().max(Comparator.naturalOrder()).orElseThrow() : 0;
  }

  /** Only if no voter says otherwise, since what has been disclosed cannot be taken back. */
  public boolean searchesFlows() {
    return present().values().stream().allMatch(Policy::searchesFlows);
  }

  /** Likewise. */
  public boolean followsTraces() {
    return present().values().stream().allMatch(Policy::followsTraces);
  }

  void hear(String voter, Policy policy) {
    heard.put(voter, policy);
  }

  Optional<String> trouble() {
    List<String> others =
        present().keySet().stream()
            .filter(voter -> !config.policy().equals(heard.get(voter)))
            .sorted()
            .toList();
    return others.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "the policy in the node.json of %s is not that of %s: make them the same, and restart the voters that you change"
                .formatted(String.join(", ", others), config.name()));
  }

  private Map<String, Policy> present() {
    Map<String, Policy> present = new HashMap<>(heard);
    List<String> all = voters.get().all();
    present.keySet().removeIf(name -> !all.contains(name) && !name.equals(config.name()));
    return present;
  }
}
