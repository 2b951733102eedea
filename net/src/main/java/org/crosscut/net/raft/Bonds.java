package org.crosscut.net.raft;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.crosscut.net.raft.Message.Pulse;
import org.jspecify.annotations.Nullable;

/**
 * Lets one of three voters restart while another is down.
 *
 * <p>A starting voter cannot trust its disk, so it must hear from everyone to whom it may have made
 * a promise. With a bond it makes none to the voter that is gone: it shuns that one, and leaves a
 * {@link Surety} for its earlier promises with its partner, the third. The partner then knows all
 * that it may forget. It stays bound, in later processes too, until the partner has said that it
 * keeps the surety no longer. All of this is in memory, since a disk can go back in time.
 *
 * <p>A surety that was held up on its way must not arrive after its bond has ended. So it counts
 * only with the partner's token, which changes whenever the voter asks for a report or is free.
 */
final class Bonds {
  /** This voter's own. */
  record Bond(String partner, Surety surety, boolean leaving) {}

  private final RandomGenerator random;
  private final Map<String, Surety> kept = new HashMap<>();
  private final Map<String, Long> tokens = new HashMap<>();
  private @Nullable Bond own;

  Bonds(RandomGenerator random) {
    this.random = random;
  }

  Optional<Bond> own() {
    return Optional.ofNullable(own);
  }

  /** Whether this voter keeps a surety of that one. */
  boolean vouchesFor(String voter) {
    return kept.containsKey(voter);
  }

  boolean shuns(String voter) {
    return own != null && !own.partner.equals(voter);
  }

  void bind(String partner, Surety surety) {
    if (own != null) throw new IllegalStateException("already bound to " + own.partner);
    own = new Bond(partner, surety, false);
  }

  /** Begins to end the bond. It holds until the partner has answered. */
  void leave() {
    if (own != null && !own.leaving) own = new Bond(own.partner, own.surety, true);
  }

  /** What to leave with that voter now, if anything. */
  @Nullable Surety suretyFor(String voter) {
    return own != null && own.partner.equals(voter) && !own.leaving ? own.surety : null;
  }

  /** That voter has answered a pulse, which was sent under the given bond. */
  void onAnswered(String voter, Bond sentUnder) {
    if (sentUnder.equals(own) && sentUnder.leaving && sentUnder.partner.equals(voter)) own = null;
  }

  /**
   * This voter is no longer admitted. It vouches for nobody, and will learn of its own bond anew.
   */
  void lapse() {
    own = null;
    kept.clear();
  }

  /**
   * Among other voters, one can be admitted without hearing its partner, and so without learning of
   * its bond. No such change is committed without the partner, which vouches no longer from then
   * on.
   */
  void onNewVoters() {
    kept.clear();
    tokens.clear();
    leave();
  }

  /** So a partner that was removed keeps no surety, and need not say so. */
  void endWithAnyOf(List<String> removed) {
    if (own != null && removed.contains(own.partner)) own = null;
  }

  /** Returns the token for the next pulse. */
  long onPulse(String voter, Pulse pulse, boolean mayVouch) {
    if (!mayVouch) tokens.remove(voter);
    Surety surety = pulse.surety();
    if (surety != null && pulse.token() == tokenOf(voter)) {
      kept.put(voter, surety);
    } else if (surety == null && pulse.admitted()) {
      kept.remove(voter);
      tokens.remove(voter);
    }
    return tokenOf(voter);
  }

  /** The voter is starting. Returns the surety under which it is still bound to this one. */
  @Nullable Surety onAsk(String voter) {
    tokens.remove(voter);
    return kept.get(voter);
  }

  private long tokenOf(String voter) {
    return tokens.computeIfAbsent(voter, _ -> random.nextLong());
  }
}
