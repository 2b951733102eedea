package org.crosscut.site.http;

import java.util.List;
import java.util.Map;
import org.crosscut.base.Levels;
import org.crosscut.base.Troubles.Trouble;
import org.jspecify.annotations.Nullable;

/**
 * The reply to {@code GET /v1/status}.
 *
 * @param version the release that it runs
 * @param level absent before release 0.5
 * @param ready whether this node has caught up, holds the latest clustering and hears a leader
 * @param leader that node's name
 * @param staleBecause the first cause of the stale mark, as the OpenAPI description lists them
 * @param refusal if that is a refused round, the hub's reason, as far as it is known
 * @param unreachable other sites
 * @param slowLinks at the leader, by site: the bits a second of each link that was slow in the
 *     newest round. Absent before release 0.7.
 * @param members this site's nodes, with the workers that have joined
 * @param down this site's nodes that do not answer its leader
 * @param troubles what an operator must mend here, since it stops ingest or rounds or soon will
 * @param log what this voter's log is doing, or waiting for
 * @param stage of the running round at this site, or empty
 * @param team at the leader, the nodes that computed its newest attempt, by rank
 * @param standing at a bank, what this voter has prepared for the next round, in words
 * @param traces absent at a hub, and before release 0.7
 * @param bank whether the site is one
 * @param hub the site that publishes, as far as this one has logged
 * @param hubEpoch rises with each takeover
 * @param takingOver whether this site is that hub, and still waits for the banks to log its epoch
 */
public record NodeStatus(
    String site,
    String node,
    String version,
    @Nullable Level level,
    boolean ready,
    @Nullable String leader,
    boolean stale,
    @Nullable String staleBecause,
    @Nullable String refusal,
    List<String> unreachable,
    @Nullable Map<String, Long> slowLinks,
    @Nullable List<String> members,
    List<String> down,
    List<Trouble> troubles,
    String log,
    String stage,
    List<String> team,
    @Nullable String standing,
    @Nullable Traces traces,
    @Nullable Long latest,
    boolean bank,
    @Nullable String hub,
    long hubEpoch,
    boolean takingOver) {
  /**
   * @param site the level at which this site stores and speaks
   * @param held whether an operator keeps that from rising
   * @param offered by this node's build
   * @param consortium that of the newest clustering's round
   * @param awaited at a leader: the nodes that keep its site's level down and, at the hub that
   *     publishes, the sites that keep the next round's down
   */
  public record Level(
      int site, boolean held, Levels offered, @Nullable Integer consortium, List<String> awaited) {}

  /**
   * @param enabled whether the bank takes part, and is at a level that lets it
   * @param unsent its notices that other banks have yet to take
   * @param unmatched their notices for which it has no mirror
   */
  public record Traces(boolean enabled, long unsent, long unmatched) {}

  public boolean healthy() {
    return ready && !takingOver && unreachable.isEmpty() && troubles.isEmpty();
  }

  public boolean leads() {
    return node.equals(leader);
  }

  /** Whether its site is the hub that opens rounds. */
  public boolean publishes() {
    return !bank && site.equals(hub) && !takingOver;
  }

  /** Whether this is its site's leader, and that member answers it. */
  public boolean vouchesFor(String member) {
    boolean known = members == null || members.contains(member);
    return ready && leads() && known && !down.contains(member);
  }
}
