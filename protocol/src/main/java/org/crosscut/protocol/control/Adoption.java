package org.crosscut.protocol.control;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Copies the banks' newest clustering to a hub that lacks it: one that stands by, or has lost its
 * data. The manifest and the outcome are all that the next round needs of it, ring ids included.
 */
final class Adoption {
  /** Then another bank is asked. */
  private static final long PATIENCE_MILLIS = 2 * Timing.FETCH_AGAIN_MILLIS;

  private final Charter charter;
  private final Circle circle;
  private final Effects<HubEvent, ?> effects;
  private final OutcomeFiles files;
  private final Download download = new Download();
  private final Pacer asking = new Pacer(Timing.HEARTBEAT_MILLIS);
  private final BitSet lacking = new BitSet();
  private Directive.@Nullable Commit copy;
  private long newestRound;
  private int turn;
  private long answeredMillis;

  Adoption(Charter charter, Circle circle, Effects<HubEvent, ?> effects, OutcomeFiles files) {
    this.charter = charter;
    this.circle = circle;
    this.effects = effects;
    this.files = files;
  }

  void hear(int bank, Signal message, long nowMillis) {
    if (message instanceof Signal.Copy(Directive.Commit sent)) {
      if (copy == null || Held.of(sent.manifest()).compareTo(Held.of(copy.manifest())) > 0) {
        copy = sent;
        lacking.clear();
        answeredMillis = nowMillis;
      }
    } else if (message instanceof Signal.Piece piece) {
      download.accept(piece).ifPresent(files::store);
      answeredMillis = nowMillis;
    } else if (message instanceof Signal.Lacking(String outcome)
        && copy != null
        && outcome.equals(copy.outcome())) {
      lacking.set(bank);
    }
  }

  /** The event to log now, if any, given what the banks in reach hold. */
  Optional<HubEvent> step(HubState state, SortedMap<Integer, Held> byBank, long nowMillis) {
    Held own = Held.by(state);
    Held best = byBank.values().stream().max(Comparator.naturalOrder()).orElse(Held.NONE);
    if (state.current() != null || best.compareTo(own) <= 0) {
      answeredMillis = nowMillis;
      if (best.equals(own)) files.forget();
      return Optional.empty();
    }
    if (copy != null && best.round() != newestRound && copy.manifest().id() < best.round()) {
      // The banks may no longer keep it.
      copy = null;
    }
    newestRound = best.round();
    // Rounds wait for a hub that publishes, so it takes only the newest.
    boolean inTurn = !state.office().publishes();
    Directive.Commit known = copy;
    Held offered = known == null ? Held.NONE : Held.of(known.manifest());
    if (known == null || (inTurn ? offered.compareTo(own) <= 0 : offered.compareTo(best) < 0)) {
      source(byBank, bank -> best.equals(byBank.get(bank)), nowMillis)
          .filter(bank -> asking.due(List.of(bank, best), nowMillis))
          .ifPresent(bank -> effects.signal(bank, new Signal.Wanted(inTurn ? own.round() : 0)));
      return Optional.empty();
    }
    long round = known.manifest().id();
    Custody custody = round == own.round() ? Custody.STORED : files.custody(known.outcome());
    if (custody == Custody.ABSENT) {
      IntPredicate mayHaveIt =
          bank -> !lacking.get(bank) && byBank.getOrDefault(bank, Held.NONE).round() >= round;
      Optional<Integer> source = source(byBank, mayHaveIt, nowMillis);
      source.ifPresent(bank ->
          download
              .request(known.outcome(), nowMillis)
              .ifPresent(fetch -> effects.signal(bank, fetch)));
      // If no bank has the file, the next round must do without.
      if (source.isPresent() || byBank.size() < circle.size()) return Optional.empty();
    } else if (custody != Custody.STORED) {
      return Optional.empty();
    }
    Clustering adopted = new Clustering(known.manifest(), new Stored(known.outcome(), null, null));
    return Optional.of(new HubEvent.Adopted(adopted, known.by(), charter.keptClusterings()));
  }

  private Optional<Integer> source(Map<Integer, Held> byBank, IntPredicate fit, long nowMillis) {
    if (nowMillis - answeredMillis > PATIENCE_MILLIS) {
      turn++;
      answeredMillis = nowMillis;
    }
    List<Integer> banks = byBank.keySet().stream().filter(fit::test).toList();
    return banks.isEmpty() ? Optional.empty() : Optional.of(banks.get(turn % banks.size()));
  }
}
