package org.crosscut.protocol.control;

import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A bank leader's dealings with the hub as the witness of how far its log had got, which a log that
 * is restored from a backup cannot know. The hub keeps a watermark that only the bank can read.
 *
 * <p>A tenure first asks for it, and joins no round until it has compared it with the log, and has
 * logged any doubt of the log's past: the last moments before a loss leave no watermark. Only then
 * does it send newer ones in its place. It does so whether or not there are new transfers, so the
 * hub learns nothing from them. While a loss awaits an operator they name it, so that a log that is
 * restored again cannot pass for whole.
 */
public final class Witness {
  /** Under a heartbeat, so that one goes with each of the hub's. */
  private static final long BETWEEN_ROUNDS_MILLIS = Timing.HEARTBEAT_MILLIS / 2;

  /** In a round they count against its bytes. */
  static final long IN_A_ROUND_MILLIS = 10_000;

  /** The bank's watermarks. No method blocks. */
  public interface Marks {
    /**
     * The log's present one, which looks unlike any other and is as long. The first call says that
     * the log is known to be whole, or knows that it is not.
     *
     * @param openLoss names the loss that awaits an operator, or is 0
     */
    String seal(long openLoss);

    /**
     * Whether the log goes through this one, which names no loss but {@code knownLoss}; empty until
     * that is known.
     */
    Optional<Boolean> holds(String sealed, long knownLoss);

    /** What the log's past leaves in doubt, despite this watermark; empty until that is known. */
    Optional<BankEvent.Doubted> doubt(String sealed);
  }

  /** Where a hub keeps each bank's newest, and their currency. No method blocks. */
  public interface Book {
    void keep(int bank, String sealed);

    /** Empty if it has none. */
    String kept(int bank);

    void keepCurrency(String code);

    /** Empty if it knows of none. */
    String currency();

    /** Keeps a bank's watermark, or gives back the one that it asks for. */
    default Optional<Signal> answer(int bank, Signal.Mark mark) {
      if (mark.sealed() == null) {
        return Optional.of(new Signal.Mark(kept(bank)));
      }
      keep(bank, mark.sealed());
      return Optional.empty();
    }
  }

  private final Marks marks;
  private final Consumer<Signal> toHub;
  private final Pacer betweenRounds = new Pacer(BETWEEN_ROUNDS_MILLIS);
  private final Pacer inRound = new Pacer(IN_A_ROUND_MILLIS);
  private @Nullable String testimony;
  private boolean prompted;
  private boolean settled;
  private boolean hasSealed;

  Witness(Marks marks, Consumer<Signal> toHub) {
    this.marks = marks;
    this.toHub = toHub;
  }

  /** Takes any message from the hub. */
  void hear(Signal message) {
    prompted = true;
    if (testimony == null && message instanceof Signal.Mark mark) {
      testimony = mark.sealed();
    }
  }

  /** It speaks only to a hub that has just spoken, lest it displace a report that waits for one. */
  void step(BankState state, long nowMillis) {
    if (prompted && testimony == null && betweenRounds.due("ask", nowMillis)) {
      toHub.accept(new Signal.Mark(null));
    } else if (prompted
        && isSettled(state)
        && (state.open() ? inRound : betweenRounds).due(state.attempt().round(), nowMillis)) {
      toHub.accept(new Signal.Mark(seal(state)));
      hasSealed = true;
    }
    // The first goes as soon as the log is compared: until then the hub knows nothing of this run.
    prompted &= testimony != null && !hasSealed;
  }

  /** The log's present watermark. Only a tenure that {@link #isSettled} may seal one. */
  String seal(BankState state) {
    return marks.seal(state.unacceptedLoss().map(BankState.Loss::id).orElse(0L));
  }

  /** Whether a watermark of this tenure has left for the hub. */
  boolean hasSealed() {
    return hasSealed;
  }

  /** What the log must learn, if it lacks what the hub saw, or may lack more. */
  Optional<BankEvent> loss(BankState state) {
    if (testimony == null) {
      return Optional.empty();
    }
    // Both are awaited, so that an operator does not accept half of a loss.
    Optional<BankEvent.Doubted> doubt = marks.doubt(testimony);
    Optional<Boolean> compared = isAccountedFor(testimony, state);
    if (doubt.isEmpty() || compared.isEmpty()) {
      return Optional.empty();
    }
    return compared.get()
        ? doubt.filter(state::isNews).map(BankEvent.class::cast)
        : Optional.of(new BankEvent.Lost(testimony));
  }

  /** Whether the log is known to be whole, or knows that it is not. */
  boolean isSettled(BankState state) {
    settled =
        settled
            || (testimony != null
                && isAccountedFor(testimony, state).orElse(false)
                && marks.doubt(testimony).filter(doubt -> !state.isNews(doubt)).isPresent());
    return settled;
  }

  private Optional<Boolean> isAccountedFor(String mark, BankState state) {
    return state.hasLost(mark)
        ? Optional.of(true)
        : marks.holds(mark, state.loss() == null ? 0 : state.loss().id());
  }
}
