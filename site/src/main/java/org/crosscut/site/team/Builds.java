package org.crosscut.site.team;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.crosscut.site.team.Lineup.Candidate;

/**
 * Keeps a team to nodes of one build, while a site is being upgraded. Ranks repeat each other's
 * decisions and replay each other's steps, which holds only for the same code.
 *
 * @param byNode gives a node's build from its name
 */
public record Builds(UnaryOperator<String> byNode) {
  /**
   * The largest team that the nodes of any one build make. Ties go the same way for each leader.
   */
  public Optional<List<String>> team(
      List<Candidate> available, Function<List<Candidate>, Optional<List<String>>> teamOf) {
    return apart(available).values().stream()
        .flatMap(alike -> teamOf.apply(alike).stream())
        .max(Comparator.comparingInt(List<String>::size).thenComparingLong(Builds::nodesIn));
  }

  public List<Candidate> only(String build, List<Candidate> available) {
    return apart(available).getOrDefault(build, List.of());
  }

  /** Who runs what, if not all run the same. */
  public Optional<String> describeIfMixed(List<Candidate> available) {
    List<String> groups = new ArrayList<>();
    apart(available)
        .forEach((build, alike) -> groups.add("%s on %d".formatted(build, alike.size())));
    return Optional.of(String.join(", ", groups)).filter(_ -> groups.size() > 1);
  }

  private Map<String, List<Candidate>> apart(List<Candidate> nodes) {
    return nodes.stream()
        .collect(
            Collectors.groupingBy(
                node -> byNode.apply(node.member().name()), TreeMap::new, Collectors.toList()));
  }

  private static long nodesIn(List<String> team) {
    return team.stream().distinct().count();
  }
}
