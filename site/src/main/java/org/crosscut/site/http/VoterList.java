package org.crosscut.site.http;

import org.crosscut.net.raft.VoterSet;
import org.jspecify.annotations.Nullable;

/**
 * The reply to {@code GET /v1/voters}, and to a change of them.
 *
 * @param voting the latest committed set
 * @param waitingFor what keeps the change from being done, if anything does
 */
public record VoterList(VoterSet voting, @Nullable String waitingFor) {
  /** A site's replies have its voters' URLs here, with spaces between. */
  public static final String HEADER = "Crosscut-Voters";
}
