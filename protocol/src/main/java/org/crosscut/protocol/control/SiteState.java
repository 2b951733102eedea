package org.crosscut.protocol.control;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.crosscut.protocol.members.Membership;

/** What the replicated states of banks and hub have in common. */
public interface SiteState {
  /**
   * The number of events that have taken effect, but for what was {@link Reserved}, {@linkplain
   * HubEvent.Heard heard} or {@linkplain BankEvent.LaidOut laid out}.
   */
  long version();

  /** The newest that the site knows of, at any round. */
  AttemptId attempt();

  /** The newest round that needs no more computing at this site. */
  long newestRoundOver();

  Reserved reserved();

  /** The newest that the site has logged, which says which {@link HubSite} publishes. */
  long epoch();

  /** The members that the site has logged, or else those. */
  Membership membersOr(Membership configured);

  /** Tells the log's last loss of data from others; 0 if it knows of none. */
  default long lossId() {
    return 0;
  }

  /** The clusterings that are kept, oldest first. */
  List<Clustering> clusterings();

  default Optional<Clustering> latest() {
    return clusterings().isEmpty() ? Optional.empty() : Optional.of(clusterings().getLast());
  }

  default AttemptId latestAttempt() {
    return latest().map(Clustering::attempt).orElse(AttemptId.NONE);
  }

  /** The stored files that must not be deleted. */
  default Set<String> files() {
    return clusterings().stream().flatMap(c -> c.files().names()).collect(Collectors.toSet());
  }
}
