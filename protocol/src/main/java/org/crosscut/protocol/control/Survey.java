package org.crosscut.protocol.control;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosscut.protocol.control.Standing.Phase;

/**
 * How all sites' attempts stand, and what follows from that.
 *
 * @param names of all sites, the hub's last
 * @param standings by site, of those that are known to be on their attempt
 */
record Survey(List<String> names, Attempts attempts, SortedMap<Integer, Standing> standings) {
  /** Sites that must begin again: those listed, by themselves, or else all together. */
  record Setback(List<Integer> alone, String cause) {}

  /** The sites that have yet to join their attempts. */
  List<Integer> absent() {
    return IntStream.range(0, names.size())
        .filter(site -> !standings.containsKey(site))
        .boxed()
        .toList();
  }

  /** Whether every site has stored its result. */
  boolean prepared() {
    return sites(standing -> standing.phase() == Phase.PREPARED).size() == names.size();
  }

  /** Whether every site that has work left waits for another. */
  boolean deadlocked() {
    return !prepared()
        && sites(standing -> standing.phase() == Phase.PREPARED || standing.basis().starved())
                .size()
            == names.size();
  }

  /** Each site that has work left, with its stage. */
  String stages() {
    return sites(standing -> standing.phase() == Phase.WORKING).stream()
        .map(this::describe)
        .collect(Collectors.joining(", "));
  }

  /** Whether each message that went into a result was sent by the attempt behind another. */
  boolean coherent() {
    return sites(standing -> !standing.basis().isCurrent(attempts)).isEmpty() && misled().isEmpty();
  }

  /**
   * A site's reason to refuse the round. One that has read messages is not believed while those may
   * be from two attempts at some site: that is a {@link #setback}.
   */
  Optional<String> refusal() {
    return sites(standing ->
            standing.phase() == Phase.REFUSED
                && (attempts.alone().isEmpty() || standing.basis().attempts().isEmpty()))
        .stream()
        .findFirst()
        .map(site -> site == names.size() - 1 ? at(site).detail() : describe(site));
  }

  /** A failure stays in its site, unless others have built on what that site got wrong. */
  Optional<Setback> setback() {
    List<Integer> refusing = sites(standing -> standing.phase() == Phase.REFUSED);
    if (!refusing.isEmpty()) {
      return Optional.of(new Setback(List.of(), describe(refusing.getFirst())));
    }
    List<Integer> misled = misled();
    boolean spread = misled.stream().anyMatch(this::wasRead);
    List<Integer> failed =
        sites(standing ->
            standing.phase() == Phase.LOST || !standing.basis().contradicted().isEmpty());
    if (spread) {
      return Optional.of(new Setback(List.of(), describe(misled.getFirst())));
    }
    return failed.stream().findFirst().map(first -> new Setback(failed, describe(first)));
  }

  private List<Integer> misled() {
    return sites(standing -> !standing.basis().contradicted().isEmpty());
  }

  private boolean wasRead(int sender) {
    return !sites(standing -> standing.basis().attempts().containsKey(sender)).isEmpty();
  }

  private List<Integer> sites(Predicate<Standing> wanted) {
    return standings.keySet().stream().filter(site -> wanted.test(at(site))).toList();
  }

  private Standing at(int site) {
    return Objects.requireNonNull(standings.get(site));
  }

  private String describe(int site) {
    List<Integer> changed = at(site).basis().contradicted();
    return names.get(site)
        + ": "
        + (changed.isEmpty()
            ? at(site).detail()
            : names.get(changed.getFirst()) + " changed a message that it had used");
  }
}
