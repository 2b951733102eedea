package org.crosscut.protocol.control;

import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.crosscut.protocol.Manifest;
import org.crosscut.protocol.RoundSpec;

/**
 * The hub's account of a round's bytes. A commit cannot be taken back, so it must leave room for
 * the bytes that follow it.
 */
record Budget(List<String> banks, Tally tally) {
  /** For manifests, reports and heartbeats, if a silent bank is waited for as long as it may be. */
  private static final long COMMIT_BYTES_A_BANK = 24 << 10;

  /**
   * For new leaders' handshakes. One of the hub's needs up to 12 KiB a bank, and a bank's 12 in
   * all.
   */
  private static final long ELECTION_BYTES_A_BANK = 24 << 10;

  /** News of a round takes this long at most to cross a working link, so counts begin so early. */
  private static final long HEAD_START_MILLIS = 250;

  /** How long ago the count of the current round began. None reaches back into the last round. */
  static long ageMillis(HubState state, HubState.Current round, Instant now) {
    Instant began = round.requestedAt().minusMillis(HEAD_START_MILLIS);
    if (!state.ended().isEmpty() && state.ended().getLast().endedAt().isAfter(began)) {
      began = state.ended().getLast().endedAt();
    }
    return Math.max(0, Duration.between(began, now).toMillis());
  }

  /** Why the round cannot be published, if so, with {@code dueBytes} yet to be sent. */
  Optional<String> excess(RoundSpec spec, long vertices, long dueBytes) {
    long reserve = COMMIT_BYTES_A_BANK * banks.size();
    long needed = tally.traffic().total() + dueBytes + reserve;
    long bound = spec.boundBytes(vertices);
    return needed < bound
        ? Optional.empty()
        : Optional.of("the round needs %d bytes, and the bound is %d".formatted(needed, bound));
  }

  /** For one bank to fetch the outcome again, as text, and for new leaders to connect. */
  long recoveryBytes(long outcomeBytes) {
    return outcomeBytes * 3 / 2 + ELECTION_BYTES_A_BANK * banks.size();
  }

  Manifest.Bytes bytes(long bound) {
    Traffic traffic = tally.traffic();
    Map<String, Long> sentBy = new LinkedHashMap<>();
    for (int site = 0; site <= banks.size(); site++) {
      sentBy.put(site < banks.size() ? banks.get(site) : "hub", traffic.sentBy(site));
    }
    return new Manifest.Bytes(traffic.total(), null, bound, sentBy);
  }
}
