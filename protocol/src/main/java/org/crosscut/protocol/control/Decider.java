package org.crosscut.protocol.control;

import java.util.Optional;
import java.util.function.IntToLongFunction;

/**
 * A leader's logic for one tenure. Called from one thread, with times from a monotonic clock.
 *
 * @param <S> the site's replicated state
 */
public interface Decider<S extends SiteState> {
  void hear(int site, Signal message, long nowMillis);

  /** The site has called in vain, since it or this one is no member any more. */
  default void knocked(int site) {}

  /** Acts on the committed state and all that was heard. Call it on any change, and often. */
  void step(S state, long nowMillis);

  /** Whether this leader may spend bytes on new sessions with banks. */
  default boolean admitsBanks(S state) {
    return true;
  }

  /** By site, how often it now repeats itself if it has no news, or {@link Long#MAX_VALUE}. */
  IntToLongFunction beatMillis();

  /** What its successor should {@link #inherit}. */
  Silence silence(long nowMillis);

  /** Call it before anything is heard. */
  void inherit(Silence silence, long nowMillis);

  /** At the hub that publishes. */
  default CommonLevel commonLevel(S state) {
    return CommonLevel.UNKNOWN;
  }

  /** Likewise. */
  default Optional<Outlook> outlook(S state, long nowMillis) {
    return Optional.empty();
  }

  Health health(S state, long nowMillis);

  Reach reach(long nowMillis);
}
