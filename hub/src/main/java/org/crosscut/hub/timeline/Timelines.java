package org.crosscut.hub.timeline;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.control.HubState;
import org.crosscut.protocol.timeline.Timeline;
import org.crosscut.site.node.Node;
import org.crosscut.site.node.Voter;
import org.jspecify.annotations.Nullable;

/** Tells who holds the running round up, and where an ended one's time went. Any voter may. */
public final class Timelines {
  private static final String VIEW = "hub.sites";

  /** A round's standing is answered without its sites sooner than late. */
  private static final Duration PATIENCE = Duration.ofMillis(500);

  /** For so long after a round, sheets that are missing may be on their way. */
  private static final Duration GATHERING = Duration.ofSeconds(4);

  private static final Duration LOOK = Duration.ofMillis(200);

  /**
   * One site in the running round.
   *
   * @param seconds in this stage
   * @param silentSeconds if its heartbeat is overdue
   */
  public record Site(String stage, double seconds, @Nullable Double silentSeconds) {}

  /** The sites of the running round, by name. */
  public record View(long round, Map<String, Site> sites, List<String> waitingFor) {
    static final View NONE = new View(0, Map.of(), List.of());
  }

  private final Voter<HubState, ?, ?> voter;
  private final Node node;
  private final Archive archive;
  private final Lookout lookout;

  public Timelines(Voter<HubState, ?, ?> voter) {
    this.voter = voter;
    node = voter.node();
    archive = new Archive(voter);
    lookout = new Lookout(voter, archive);
    node.rpc().handle(VIEW, (_, _) -> Json.write(ownView()));
    node.logbook().count(this::receivedBytes);
    voter.gatherer().onSheet(lookout::take);
    voter.admit(lookout);
  }

  private Map<Integer, Long> receivedBytes() {
    return voter.members().numbers().stream()
        .collect(Collectors.toMap(bank -> bank, voter.gateway().meter()::received));
  }

  /** Empty while there is no leader to tell, or it is of an earlier release. */
  public Optional<View> view(long round) {
    Optional<View> view =
        voter.tenure().isPresent() ? Optional.of(ownView()) : voter.log().leader().map(this::ask);
    return view.filter(told -> told.round == round);
  }

  private View ownView() {
    return voter.tenure().isPresent() ? lookout.view() : View.NONE;
  }

  private View ask(String leader) {
    return node.rpc()
        .call(leader, VIEW, new byte[0], PATIENCE)
        .thenApply(reply -> Json.read(reply, View.class))
        .exceptionally(_ -> View.NONE)
        .join();
  }

  /** Empty if no voter in reach has noted anything of the round. */
  public Optional<Timeline> of(
      long round, Instant requestedAt, Instant endedAt, @Nullable String refusal) {
    long ageMillis = Math.max(0, Duration.between(endedAt, Instant.now()).toMillis());
    long deadlineMillis = Node.monotonicMillis() + GATHERING.toMillis() - ageMillis;
    Chronicle known = archive.find(round, requestedAt);
    while (!known.watch().sites().keySet().stream().allMatch(known::isSettled)
        && Node.monotonicMillis() < deadlineMillis) {
      LockSupport.parkNanos(LOOK.toNanos());
      known = archive.find(round, requestedAt);
    }
    if (known.watch().sites().isEmpty() && known.sheets().isEmpty()) return Optional.empty();
    long millis = Math.max(0, Duration.between(requestedAt, endedAt).toMillis());
    return Optional.of(
        new Tabulation(known, node.consortium()::nameOf, millis, refusal).timeline());
  }
}
