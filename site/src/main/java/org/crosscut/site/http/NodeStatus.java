package org.crosscut.site.http;

import java.util.List;
import org.crosscut.base.Troubles.Trouble;
import org.jspecify.annotations.Nullable;

/**
 * The reply to {@code GET /v1/status}.
 *
 * @param ready whether this node has caught up, holds the latest clustering and hears a leader
 * @param leader that node's name
 * @param unreachable other sites
 * @param down this site's nodes that do not answer its leader
 * @param troubles what an operator must mend here, since it stops ingest or rounds or soon will
 * @param log what this voter's log is doing, or waiting for
 * @param stage of the running round at this site, or empty
 * @param team at the leader, the nodes that computed its newest attempt, by rank
 */
public record NodeStatus(
    String site,
    String node,
    boolean ready,
    @Nullable String leader,
    boolean stale,
    List<String> unreachable,
    List<String> down,
    List<Trouble> troubles,
    String log,
    String stage,
    List<String> team,
    @Nullable Long latest) {
  public boolean healthy() {
    return ready && unreachable.isEmpty() && troubles.isEmpty();
  }

  public boolean leads() {
    return node.equals(leader);
  }

  /** Whether this is its site's leader, and that member answers it. */
  public boolean vouchesFor(String member) {
    return ready && leads() && !down.contains(member);
  }
}
