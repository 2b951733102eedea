package org.crosscut.site.node;

import java.util.List;
import org.crosscut.protocol.control.ByteCounts;
import org.crosscut.protocol.control.Health;
import org.crosscut.site.NodeConfig;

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

  /**
   * A voter's reply. Other nodes reply with no bytes.
   *
   * @param version of the state that it serves; the greatest possible if it serves nothing yet
   * @param bytes through its gateway since its last reply: a standby's handshakes cross links too
   */
  record Answer(long version, ByteCounts bytes) {}

  /** The site's nodes that answer. */
  public List<String> up(NodeConfig config) {
    return config.members().stream()
        .map(NodeConfig.Member::name)
        .filter(name -> !down.contains(name))
        .toList();
  }
}
