package org.crosscut.protocol.control;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.crosscut.protocol.Manifest;
import org.crosscut.protocol.RoundSpec;

/** A committed clustering as one site holds it. */
public record Clustering(Manifest manifest, Stored files) {
  /** The hub's, as it is about to be committed. */
  static Clustering of(
      HubState.Current round,
      AttemptId attempt,
      Coordinator.Result result,
      Map<String, Manifest.Cut> cuts,
      Manifest.Bytes bytes,
      Duration elapsed) {
    RoundSpec spec = round.spec();
    Manifest manifest =
        new Manifest(
            spec.round(),
            spec.k(),
            spec.epsilon(),
            spec.seed(),
            spec.method().toString(),
            spec.groupSize(),
            spec.weights().toString(),
            result.vertices(),
            false,
            cuts,
            result.errors(),
            result.solver(),
            spec.level(),
            attempt.number(),
            bytes,
            seconds(elapsed, result.stageSeconds()),
            round.requestedAt(),
            null);
    return new Clustering(manifest, result.files());
  }

  /** Its manifest, with the figures of a round that ends now. */
  Manifest finishedWith(Manifest.Bytes bytes, Duration elapsed, Instant now) {
    return manifest.finished(bytes, seconds(elapsed, manifest.seconds().stages()), now);
  }

  /** The same for a round whose count is lost. It took no less than until its commit. */
  Manifest finishedLate(Instant now) {
    long datedMillis = Duration.between(manifest.requestedAt(), now).toMillis();
    long millis = Math.max(datedMillis, Math.round(1000 * manifest.seconds().total()));
    return finishedWith(manifest.bytes(), Duration.ofMillis(millis), now);
  }

  private static Manifest.Seconds seconds(Duration elapsed, Map<String, Double> stages) {
    return new Manifest.Seconds(elapsed.toMillis() / 1000.0, stages);
  }

  public AttemptId attempt() {
    return new AttemptId(manifest.id(), manifest.attempts());
  }

  /** The name of its outcome's file, which is the same at every site. */
  public String outcome() {
    return Objects.requireNonNull(files.outcome());
  }

  /** Whether its times and bytes have been appended. */
  public boolean finished() {
    return manifest.finishedAt() != null;
  }

  /** Its groups, if they are in that state. */
  public Optional<Grouped> groups(Grouped.State state) {
    return Optional.ofNullable(files.groups()).filter(groups -> groups.state() == state);
  }

  /** The list, in which that round's groups are settled unless they have been. */
  static List<Clustering> settling(List<Clustering> kept, long round, Grouped settled) {
    return kept.stream()
        .map(each -> each.manifest.id() == round ? each.settling(_ -> settled) : each)
        .toList();
  }

  private Clustering settling(Function<Grouped, Grouped> end) {
    return groups(Grouped.State.PENDING)
        .map(pending -> new Clustering(manifest, files.withGroups(end.apply(pending))))
        .orElse(this);
  }

  /** The list with this one last, in place of any with its id, cut to the newest {@code kept}. */
  List<Clustering> appendedTo(List<Clustering> earlier, int kept) {
    List<Clustering> all =
        Stream.concat(
                earlier.stream()
                    .filter(other -> other.manifest.id() != manifest.id())
                    .map(other ->
                        other.settling(late -> late.failed("a newer clustering came first"))),
                Stream.of(this))
            .toList();
    return List.copyOf(all.subList(Math.max(0, all.size() - kept), all.size()));
  }
}
