package org.crosscut.protocol.control;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The hub's answer to a bank that has no currency yet and is sent one. Two banks that are sent
 * different ones at once get the same answer. Only banks store it, so a new leader hears them
 * first.
 */
final class CurrencyUmpire {
  /** How often a bank says where it stands. */
  static final long CLAIM_MILLIS = 3 * Timing.HEARTBEAT_MILLIS;

  private final int banks;
  private final long sinceMillis;
  private final Map<Integer, Signal.Claim> claims = new HashMap<>();

  /** The answer that has been given, until a bank has logged one. */
  private @Nullable String granted;

  CurrencyUmpire(int banks, long nowMillis) {
    this.banks = banks;
    sinceMillis = nowMillis;
  }

  /** The reply, if one is due. */
  Optional<Signal.Claim> hear(int bank, Signal.Claim claim, long nowMillis) {
    claims.put(bank, claim);
    Optional<String> kept =
        claims.values().stream().map(Signal.Claim::kept).filter(Objects::nonNull).findFirst();
    if (kept.isPresent()) {
      granted = null;
    } else if (granted == null
        && (claims.size() == banks || nowMillis - sinceMillis > 2 * CLAIM_MILLIS)) {
      granted = claim.wanted();
    }
    return kept.or(() -> Optional.ofNullable(granted))
        .filter(_ -> claim.wanted() != null)
        .map(code -> new Signal.Claim(code, null));
  }
}
