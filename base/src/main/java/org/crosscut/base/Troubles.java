package org.crosscut.base;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;

/**
 * What is wrong at a node that an operator must mend: whatever stops ingest or rounds, or soon
 * will. Each part is asked whenever someone looks, so a trouble that has passed needs no clearing.
 */
public final class Troubles {
  /**
   * @param kind one of a few fixed words, such as {@code disk}, which labels a metric
   * @param detail the cause, in words that an operator can act on
   */
  public record Trouble(String kind, String detail) {}

  private record Watch(String kind, Supplier<Optional<String>> check) {
    Optional<Trouble> ask() {
      try {
        return check.get().map(detail -> new Trouble(kind, detail));
      } catch (RuntimeException e) {
        return Optional.of(new Trouble(kind, "its check failed with " + e));
      }
    }
  }

  private final List<Watch> watches = new CopyOnWriteArrayList<>();

  /**
   * Adds a check, which yields the detail for as long as the trouble lasts. Any thread may run it,
   * and it must wait for no disk, peer or long-held lock. Several checks may share a kind.
   */
  public void watch(String kind, Supplier<Optional<String>> check) {
    watches.add(new Watch(kind, check));
  }

  public List<String> kinds() {
    return watches.stream().map(Watch::kind).distinct().toList();
  }

  public List<Trouble> current() {
    return watches.stream().flatMap(watch -> watch.ask().stream()).toList();
  }

  /** For each kind that is watched, 1 if there is such a trouble and otherwise 0. */
  public Map<String, Integer> byKind() {
    Map<String, Integer> flags = new TreeMap<>();
    watches.forEach(watch -> flags.merge(watch.kind, watch.ask().isPresent() ? 1 : 0, Math::max));
    return flags;
  }
}
