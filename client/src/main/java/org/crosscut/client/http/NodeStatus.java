package org.crosscut.client.http;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's answer to {@code GET /v1/status}.
 *
 * @param ready whether it has caught up with its site's log, and hears a leader
 * @param unreachable the sites that its own cannot hear
 * @param down the nodes of its site that do not answer the leader
 * @param log what its log is doing or waiting for
 */
public record NodeStatus(
    String site,
    String node,
    boolean ready,
    @Nullable String leader,
    boolean stale,
    List<String> unreachable,
    List<String> down,
    String log) {
  public boolean healthy() {
    return ready && unreachable.isEmpty();
  }

  public boolean leads() {
    return node.equals(leader);
  }

  /** Whether this is its site's leader, and that member answers it. */
  public boolean vouchesFor(String member) {
    return ready && leads() && !down.contains(member);
  }
}
