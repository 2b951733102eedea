package org.crosscut.protocol.control;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The hub's answer to a bank that has no currency yet and is sent one. Two banks that are sent
 * different ones get the same answer. What banks keep decides, so a new leader hears them first.
 * For those that it cannot hear, the {@link Witness.Book} has the last answer.
 */
final class CurrencyUmpire {
  /** How often a bank says where it stands. */
  static final long CLAIM_MILLIS = 3 * Timing.HEARTBEAT_MILLIS;

  private final Circle circle;
  private final long sinceMillis;
  private final Map<Integer, Signal.Claim> claims = new HashMap<>();

  /** The answer that has been given, until a bank has logged one. */
  private @Nullable String granted;

  CurrencyUmpire(Circle circle, long nowMillis) {
    this.circle = circle;
    sinceMillis = nowMillis;
  }

  /** The reply, if one is due. */
  Optional<Signal.Claim> hear(int bank, Signal.Claim claim, Witness.Book book, long nowMillis) {
    claims.put(bank, claim);
    claims.keySet().removeIf(leaver -> !circle.has(leaver));
    int banks = circle.size();
    String recorded = book.currency();
    String answer =
        claims.values().stream()
            .map(Signal.Claim::kept)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
    if (answer != null) {
      granted = null;
    } else if (granted != null) {
      answer = granted;
    } else if (claims.size() < banks && !recorded.isEmpty()) {
      answer = recorded;
    } else if (claims.size() == banks || nowMillis - sinceMillis > 2 * CLAIM_MILLIS) {
      granted = claim.wanted();
      answer = granted;
    }
    if (answer != null && !answer.equals(recorded)) {
      book.keepCurrency(answer);
    }
    return Optional.ofNullable(claim.wanted() == null ? null : answer)
        .map(code -> new Signal.Claim(code, null));
  }
}
