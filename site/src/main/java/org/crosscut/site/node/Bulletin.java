package org.crosscut.site.node;

import java.util.List;
import java.util.Optional;
import org.crosscut.protocol.control.Health;
import org.crosscut.protocol.control.Silence;
import org.crosscut.protocol.control.Tally;
import org.jspecify.annotations.Nullable;

/**
 * What a leader tells its site's voters, on every change and several times a second.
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
   * A bulletin as a voter gets it.
   *
   * @param ticket from the voter's last answer, to renew its {@link Lease}
   * @param count of the round's bytes, for the voter to go on from if it comes to lead
   * @param silence of the other sites, likewise
   * @param refusal likewise
   */
  record Sent(
      Bulletin bulletin,
      @Nullable Long ticket,
      Tally.@Nullable Count count,
      Silence silence,
      LastRefusal.@Nullable Note refusal) {}

  /**
   * A voter's reply.
   *
   * @param version of the state that it serves
   * @param count of the round's bytes: a standby's handshakes cross links too
   */
  record Answer(long version, long ticket, Tally.@Nullable Count count) {}

  /**
   * A voter that serves nothing yet gives this bulletin's version: it may begin to serve at any
   * moment, and would know only of what it has been told.
   */
  Answer answer(Optional<Long> servedVersion, long ticket, Tally.@Nullable Count count) {
    return new Answer(servedVersion.orElse(version), ticket, count);
  }
}
