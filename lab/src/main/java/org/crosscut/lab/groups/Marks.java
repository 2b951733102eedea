package org.crosscut.lab.groups;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How well groups and their list match a {@link Society}. A match shares half of their union. */
public final class Marks {
  private static final int FIRST = 100;

  /** Of some planted groups: how many there are, were matched, and were matched by a listed one. */
  private record Tally(int planted, int recovered, int listed) {
    Tally plus(Tally other) {
      return new Tally(planted + other.planted, recovered + other.recovered, listed + other.listed);
    }
  }

  private final Map<Enum<?>, Tally> byKind =
      new TreeMap<>(
          Comparator.<Enum<?>, Boolean>comparing(Scheme.class::isInstance)
              .thenComparing(Enum::ordinal));
  private final Map<String, Integer> atTheTop = new TreeMap<>();
  private final int firstPlaces;

  /**
   * @param groupOf by account, its group's id, or null
   * @param list the listed ids, best first
   */
  public Marks(Society society, @Nullable String[] groupOf, List<String> list) {
    Map<String, Long> sizes = sizes(Arrays.stream(groupOf));
    Set<String> listed = new HashSet<>(list);
    Map<String, String> kindOf = new HashMap<>();
    for (Society.Planted group : society.planted()) {
      Optional<String> match =
          sizes(Arrays.stream(group.accounts()).mapToObj(account -> groupOf[account]))
              .entrySet()
              .stream()
              .filter(both ->
                  3 * both.getValue()
                      >= group.accounts().length + sizes.getOrDefault(both.getKey(), 0L))
              .map(Map.Entry::getKey)
              .min(Comparator.comparing(id -> !listed.contains(id)));
      match.ifPresent(id -> kindOf.put(id, group.isScheme() ? "scheme" : nameOf(group.kind())));
      byKind.merge(
          group.kind(),
          new Tally(
              1, match.isPresent() ? 1 : 0, match.filter(listed::contains).isPresent() ? 1 : 0),
          Tally::plus);
    }
    firstPlaces = Math.min(FIRST, list.size());
    list.subList(0, firstPlaces)
        .forEach(id -> atTheTop.merge(kindOf.getOrDefault(id, "other"), 1, Integer::sum));
  }

  private static Map<String, Long> sizes(Stream<@Nullable String> ids) {
    Map<String, Long> sizes = new TreeMap<>();
    ids.forEach(id -> {
      if (id != null) sizes.merge(id, 1L, Long::sum);
    });
    return sizes;
  }

  private static String nameOf(Enum<?> kind) {
    return kind.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  /** Of the schemes, or of the lawful groups. */
  private Tally total(boolean schemes) {
    return byKind.entrySet().stream()
        .filter(each -> each.getKey() instanceof Scheme == schemes)
        .map(Map.Entry::getValue)
        .reduce(new Tally(0, 0, 0), Tally::plus);
  }

  public List<String> lines() {
    List<String> lines =
        new ArrayList<>(List.of("| Kind | Planted | Recovered | Listed |", "|---|--:|--:|--:|"));
    byKind.forEach((kind, tally) -> lines.add(line(nameOf(kind), tally)));
    lines.add(line("all lawful", total(false)));
    lines.add(line("all schemes", total(true)));
    lines.add("the first %d: %s".formatted(firstPlaces, atTheTop));
    return lines;
  }

  private static String line(String name, Tally tally) {
    double percent = 100.0 / Math.max(1, tally.planted);
    return String.format(
        Locale.ROOT,
        "| %s | %d | %.1f%% | %.1f%% |",
        name,
        tally.planted,
        percent * tally.recovered,
        percent * tally.listed);
  }
}
