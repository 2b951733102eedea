package org.crosscut.protocol.control;

import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.crosscut.base.Levels;
import org.crosscut.protocol.Manifest;
import org.crosscut.protocol.RoundSpec;

/**
 * The hub's account of a round's bytes. A commit cannot be taken back, so it must leave room for
 * the bytes that follow it. Nor can bytes be taken back, so each site sends only what it is
 * allowed, under the bound for the vertices that are sure, and a round whose queued messages do not
 * fit is refused before they leave.
 */
record Budget(Circle circle, Tally tally) {
  /** For the signals between a bank and the hub after the commit, but for what they list. */
  private static final long COMMIT_BYTES_A_BANK = 8 << 10;

  /** For each bank in those signals' manifests and counts. */
  private static final long LISTED_BYTES = 128;

  private static final long PING_BYTES = 54;

  /** A report and a directive. */
  private static final long BEAT_BYTES = 160;

  /** Heartbeats keep their usual pace until they have used one of these. */
  private static final long FREE_PARTS_A_BOUND = 32;

  /** Banks ping each other until that has used one of these. */
  private static final long PINGED_PARTS_A_BOUND = 8;

  /**
   * For the handshakes of two new leaders. One of the hub's needs up to 6 KiB a bank, and a bank's
   * as much in all.
   */
  private static final long ELECTION_BYTES_A_BANK = 12 << 10;

  /** News of a round takes this long at most to cross a working link, so counts begin so early. */
  private static final long HEAD_START_MILLIS = 250;

  /** A count's age is true within this, given its head start and the time that news takes. */
  private static final long AGE_ERROR_MILLIS = 1000;

  /**
   * How long ago the count of the current round began. None reaches back into the last round. The
   * time of day only begins a count, since it may jump, or differ from that of the voter that took
   * the request.
   */
  long ageMillis(HubState state, HubState.Current round, Instant now, long nowMillis) {
    Tally.Count running = tally.count(nowMillis);
    if (running != null && running.round() == round.spec().round()) {
      return running.ageMillis();
    }
    Instant began = round.requestedAt().minusMillis(HEAD_START_MILLIS);
    Instant lastEnd = state.ended().isEmpty() ? null : state.ended().getLast().endedAt();
    if (lastEnd != null && lastEnd.isAfter(began)) {
      began = lastEnd;
    }
    long mostMillis =
        tally
            .millisSinceIdle(nowMillis)
            .map(millis -> millis + HEAD_START_MILLIS)
            .orElse(Long.MAX_VALUE);
    return Math.clamp(Duration.between(began, now).toMillis(), 0, mostMillis);
  }

  /** How long the current round has run. The time of day is exact, where the count bears it out. */
  Duration elapsed(HubState state, HubState.Current round, Instant now, long nowMillis) {
    Duration dated = Duration.between(round.requestedAt(), now);
    long ageMillis = ageMillis(state, round, now, nowMillis);
    return !dated.isNegative() && Math.abs(dated.toMillis() - ageMillis) <= AGE_ERROR_MILLIS
        ? dated
        : Duration.ofMillis(ageMillis);
  }

  /** Why the round cannot be published, if so, with {@code dueBytes} yet to be sent. */
  Optional<String> excess(RoundSpec spec, long vertices, long dueBytes) {
    long needed = tally.traffic().total() + dueBytes + commitBytes();
    return excess(needed, spec.boundBytes(vertices));
  }

  /** What all sites may send before the commit, going by the vertices that are sure. */
  long room(RoundSpec spec) {
    return spec.boundBytes(tally.leastVertices(spec.round())) - keptBytes();
  }

  /**
   * Why the round must end before more is sent, if so. While more vertices may yet be found, what
   * is queued and does not fit only waits.
   *
   * @param wanted what all sites have sent or queued
   * @param waiting whether it is of any use to wait
   */
  Optional<String> overdraft(RoundSpec spec, long wanted, boolean waiting) {
    long needed = wanted + keptBytes();
    long least = tally.leastVertices(spec.round());
    Long most = tally.mostVertices(spec.round());
    if (most != null && needed >= spec.boundBytes(most)) {
      return excess(needed, spec.boundBytes(most));
    }
    return excess(needed, spec.boundBytes(least))
        .filter(_ -> !waiting || tally.traffic().total() >= room(spec))
        .map(why -> why + " for the " + least + " vertices that the banks have counted so far");
  }

  /**
   * The pace that the round can afford, having lasted so long for its size.
   *
   * @param open whether it has yet to be committed
   * @param moving whether some site can go on without a message
   */
  Pace pace(RoundSpec spec, Tally.Count count, boolean open, boolean moving) {
    if (circle.isCrowd() && open && !moving) return Pace.STALLED;
    boolean mayHush = open && moving;
    int size = circle.size();
    long bound = spec.boundBytes(count.leastVertices());
    long sparedPings = count.ageMillis() / Timing.SPARING_MILLIS * pingedPeers();
    if (mayHush && size * PING_BYTES * sparedPings > bound / PINGED_PARTS_A_BOUND) {
      return Pace.HUSHED;
    }
    long pings = count.ageMillis() / Timing.HEARTBEAT_MILLIS * pingedPeers();
    long beats = count.ageMillis() / Timing.HEARTBEAT_MILLIS;
    long waitingBytes = size * (PING_BYTES * pings + BEAT_BYTES * beats);
    return waitingBytes > bound / FREE_PARTS_A_BOUND ? Pace.SPARING : Pace.USUAL;
  }

  private int pingedPeers() {
    return circle.isCrowd() ? 2 : circle.size() - 1;
  }

  private long keptBytes() {
    return commitBytes() + ELECTION_BYTES_A_BANK * circle.size();
  }

  /** Whether a round is committed, and has no room for another election or fetch. */
  boolean isSpent(HubState state) {
    HubState.Current round = state.current();
    // An offer cannot end until a bank has taken it up.
    if (round == null || state.open().isPresent() || state.offered().isPresent()) {
      return false;
    }
    long used = Math.max(tally.traffic().total(), round.traffic().total());
    long kept = commitBytes() + ELECTION_BYTES_A_BANK / 2 * circle.size();
    return used + kept >= state.clusterings().getLast().manifest().bytes().bound();
  }

  /** What follows a commit, if a silent bank is waited for as long as it must be. */
  private long commitBytes() {
    int count = circle.size();
    long pings = Timing.MARKED_MILLIS / Timing.HEARTBEAT_MILLIS * pingedPeers();
    return count * (COMMIT_BYTES_A_BANK + LISTED_BYTES * count + PING_BYTES * pings);
  }

  private static Optional<String> excess(long needed, long bound) {
    return needed < bound
        ? Optional.empty()
        : Optional.of("the round needs %d bytes, and the bound is %d".formatted(needed, bound));
  }

  /**
   * For one bank to fetch the outcome again, as text, and a standby its copy, and for new leaders
   * to connect.
   */
  long recoveryBytes(long outcomeBytes, boolean standby) {
    return (standby ? 2 : 1) * outcomeBytes * 3 / 2 + ELECTION_BYTES_A_BANK * circle.size();
  }

  Manifest.Bytes bytes(RoundSpec spec, long bound) {
    Traffic traffic = tally.traffic();
    Map<String, Long> sentBy = new LinkedHashMap<>();
    long[] bySite = traffic.sentBySite();
    circle.banks().forEach(bank -> sentBy.put(circle.members().nameOf(bank), bySite[bank]));
    for (HubSite hub : HubSite.values()) {
      long sent = bySite[hub.site()];
      if (hub == HubSite.HUB || sent > 0) sentBy.put(hub.siteName(), sent);
    }
    Long traces =
        spec.level() >= Levels.FOURTH && traffic.ofTraces() > 0 ? traffic.ofTraces() : null;
    return new Manifest.Bytes(traffic.total(), null, bound, sentBy, traces);
  }
}
