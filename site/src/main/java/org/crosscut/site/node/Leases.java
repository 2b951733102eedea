package org.crosscut.site.node;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a leader knows of each follower's {@link Lease}, and so of what the follower may serve. */
final class Leases {
  /**
   * A follower's last answer.
   *
   * @param atMillis any lease that it holds began before this
   */
  private record Heard(long version, @Nullable Long ticket, long atMillis) {}

  private final Map<String, Heard> byFollower = new HashMap<>();
  private long toldVersion = -1;
  private long toldSinceMillis;

  /** An earlier leader may have given any follower a lease, up to this moment. */
  Leases(List<String> followers, long nowMillis) {
    followers.forEach(name -> byFollower.put(name, new Heard(0, null, nowMillis)));
  }

  /** Every bulletin from now on tells of this version of the state. */
  void telling(long version, long nowMillis) {
    if (version != toldVersion) {
      toldVersion = version;
      toldSinceMillis = nowMillis;
    }
  }

  /** What renews the follower's lease. Only a leader that has no successor may send it. */
  @Nullable Long ticket(String follower) {
    Heard heard = byFollower.get(follower);
    return heard == null ? null : heard.ticket;
  }

  /** Returns whether the follower serves another version than before. */
  boolean answered(String follower, long version, long ticket, long nowMillis) {
    Heard before = byFollower.put(follower, new Heard(version, ticket, nowMillis));
    return before == null || before.version != version;
  }

  /**
   * The newest version of the state that every voter either serves or knows itself to lack. One
   * that is slow or silent is waited for only until its lease from before that version has run out.
   */
  long sharedVersion(long nowMillis) {
    long served =
        byFollower.values().stream()
            .filter(heard -> nowMillis - heard.atMillis <= Lease.MILLIS)
            .mapToLong(Heard::version)
            .min()
            .orElse(Long.MAX_VALUE);
    return nowMillis - toldSinceMillis > Lease.MILLIS ? Math.max(served, toldVersion) : served;
  }
}
