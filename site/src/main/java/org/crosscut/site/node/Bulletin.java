package org.crosscut.site.node;

import java.util.List;
import org.crosscut.protocol.control.Health;
import org.crosscut.protocol.control.Silence;
import org.crosscut.protocol.control.Tally;
import org.crosscut.site.NodeConfig;
import org.jspecify.annotations.Nullable;

/**
 * What a leader tells its site's nodes, on every change and several times a second.
 *
 * @param term the leader's; nodes ignore a deposed one
 * @param version of its state for rounds
 * @param latest the id of its newest clustering, or 0
 * @param over the newest round that has ended, whose work need not be kept
 * @param down the site's nodes that do not answer
 */
public record Bulletin(
    long term, long version, long latest, long over, Health health, List<String> down) {
  static final String METHOD = "site.bulletin";

  static final String VOTER_METHOD = "site.voter-bulletin";

  /**
   * A bulletin as a voter gets it. Other nodes get it bare, and reply with no bytes.
   *
   * @param chosen whether the voter is the one that will compute on its machine
   * @param ticket from the voter's last answer, to renew its {@link Lease}
   * @param count of the round's bytes, for the voter to go on from if it comes to lead
   * @param silence of the other sites, likewise
   */
  record Sent(
      Bulletin bulletin,
      boolean chosen,
      @Nullable Long ticket,
      Tally.@Nullable Count count,
      Silence silence) {}

  /**
   * A voter's reply.
   *
   * @param version of the state that it serves; the greatest possible if it serves nothing yet
   * @param catchingUp whether its log is behind, so that it has no time to spare for a round
   * @param prepared whether it has been chosen before, by any leader, and so is ready to compute
   * @param count of the round's bytes: a standby's handshakes cross links too
   */
  record Answer(
      long version,
      boolean catchingUp,
      boolean prepared,
      long ticket,
      Tally.@Nullable Count count) {}

  /** The site's nodes that answer. */
  public List<String> up(NodeConfig config) {
    return config.members().stream()
        .map(NodeConfig.Member::name)
        .filter(name -> !down.contains(name))
        .toList();
  }
}
