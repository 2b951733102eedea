package org.crosscut.site.http;

import java.util.List;
import org.crosscut.base.Troubles.Trouble;
import org.jspecify.annotations.Nullable;

/**
 * The reply to {@code GET /v1/status}.
 *
 * @param version the release that it runs
 * @param ready whether this node has caught up, holds the latest clustering and hears a leader
 * @param leader that node's name
 * @param staleBecause the first cause of the stale mark, as the OpenAPI description lists them
 * @param unreachable other sites
 * @param members this site's nodes, with the workers that have joined
 * @param down this site's nodes that do not answer its leader
 * @param troubles what an operator must mend here, since it stops ingest or rounds or soon will
 * @param log what this voter's log is doing, or waiting for
 * @param stage of the running round at this site, or empty
 * @param team at the leader, the nodes that computed its newest attempt, by rank
 */
public record NodeStatus(
    String site,
    String node,
    String version,
    boolean ready,
    @Nullable String leader,
    boolean stale,
    @Nullable String staleBecause,
    List<String> unreachable,
    @Nullable List<String> members,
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
    boolean known = members == null || members.contains(member);
    return ready && leads() && known && !down.contains(member);
  }
}
