package org.crosscut.site.team;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.crosscut.site.team.Lineup.Candidate;

/** What one round's teams have learnt against a site's nodes. No node is barred if it is needed. */
public final class Distrust {
  private static final int CHANCE_LOSSES = 3;

  private final Set<String> passedOver = new HashSet<>();
  private final Set<String> slow = new HashSet<>();
  private final Map<String, Set<String>> partedFrom = new TreeMap<>();
  private final Map<Integer, List<Host>> tightLosses = new TreeMap<>();
  private final Appetite appetite = new Appetite();
  private boolean wasEarly;
  private boolean wasLate;

  /** Notes that of a seat. */
  void notePhase(Phase phase) {
    wasEarly |= phase == Phase.EARLY;
    wasLate |= phase != Phase.EARLY;
  }

  /**
   * Whether the next team may have another size. One that has been past {@link Phase#EARLY} may
   * have sent other sites what depends on its size.
   */
  public boolean mayDealAnew() {
    return wasEarly && !wasLate;
  }

  public Appetite appetite() {
    return appetite;
  }

  /**
   * Notes a seat that was lost with its heap mostly full, and returns the nodes that its rank has
   * cost if that can no longer be chance. A full engine ends only itself, unless its machine or
   * container runs out of memory. So these are more than a site of seven voters may lose anyway.
   */
  List<String> lostWhileTight(Host host) {
    List<Host> lost = tightLosses.computeIfAbsent(host.seat.rank(), _ -> new ArrayList<>());
    if (lost.contains(host)) return List.of();
    lost.add(host);
    return lost.size() > CHANCE_LOSSES ? lost.stream().map(Host::node).toList() : List.of();
  }

  /** Whether the rank may need more memory than was estimated. */
  boolean mayExhaust(int rank) {
    return tightLosses.containsKey(rank);
  }

  /** Makes the node a last choice. */
  void passOver(String node) {
    passedOver.add(node);
  }

  void noteSlow(String node) {
    slow.add(node);
  }

  boolean wasSlow(String node) {
    return slow.contains(node);
  }

  boolean isPassedOver(String node) {
    return passedOver.contains(node);
  }

  void parted(String one, String other) {
    partedFrom.computeIfAbsent(one, _ -> new HashSet<>()).add(other);
    partedFrom.computeIfAbsent(other, _ -> new HashSet<>()).add(one);
  }

  /** From how many nodes this one has been parted. */
  int partings(String node) {
    return partedFrom.getOrDefault(node, Set.of()).size();
  }

  /**
   * A team of nodes with nothing against them; or else one in which no two have been parted, since
   * the blame for that may have gone to the wrong one; or else any.
   */
  public <T> Optional<T> choose(
      List<Candidate> available, Function<List<Candidate>, Optional<T>> team) {
    return team.apply(without(available, passedOver))
        .or(() -> team.apply(without(available, partingsCover())))
        .or(() -> team.apply(available));
  }

  /** The nodes that a team would be chosen from first, were this one passed over too. */
  public List<Candidate> trustedBut(String node, List<Candidate> available) {
    return without(without(available, passedOver), Set.of(node));
  }

  /** Few nodes, taken greedily, that include one end of each parting. */
  private Set<String> partingsCover() {
    Set<String> cover = new HashSet<>();
    Function<String, Long> uncovered =
        node ->
            partedFrom.getOrDefault(node, Set.of()).stream()
                .filter(n -> !cover.contains(n))
                .count();
    while (true) {
      Optional<String> worst =
          partedFrom.keySet().stream()
              .filter(node -> !cover.contains(node) && uncovered.apply(node) > 0)
              .max(Comparator.comparing(uncovered).thenComparing(passedOver::contains));
      if (worst.isEmpty()) return cover;
      cover.add(worst.get());
    }
  }

  private static List<Candidate> without(List<Candidate> available, Set<String> names) {
    return available.stream().filter(node -> !names.contains(node.member().name())).toList();
  }
}
