package org.crosscut.hub.timeline;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.crosscut.protocol.control.Signal;

/**
 * Decides when the hub's leader asks a bank for its times. It asks nothing of an open round, so it
 * can never have one refused. Between rounds it measures round trips, as part of the idle
 * heartbeats.
 */
final class Canvass {
  static final int MOST_ASKS = 3;

  /** All answers together take half of the spare bytes at most, even if a lane repeats each. */
  private static final int SHARES_A_BANK = 2 * 2 * MOST_ASKS;

  /** For a question, and for an answer but its sheet. */
  private static final long FRAME_BYTES = 300;

  private static final long MOST_SHEET_BYTES = 128 << 10;
  private static final long AGAIN_MILLIS = 1200;
  private static final int FIRST_PROBES = 3;
  private static final long PROBE_MILLIS = 600_000;

  private static final class Bank {
    long askedMillis;
    long askedRound = -1;
    int probes;
    long tripMillis = Long.MAX_VALUE;
  }

  private final Map<Integer, Bank> banks = new HashMap<>();

  /** The question for the bank's sheet, if one is due. The caller notes it in the chronicle. */
  Optional<Signal.AskTimes> ask(int number, Chronicle round, long nowMillis) {
    Bank bank = banks.computeIfAbsent(number, _ -> new Bank());
    int others = Math.max(1, round.watch().sites().size() - 1);
    long mostBytes = round.watch().spareBytes() / SHARES_A_BANK / others - FRAME_BYTES;
    if (mostBytes <= 0
        || round.isSettled(number)
        || !round.watch().sites().containsKey(number)
        || round.isSpent(number)
        || (bank.askedRound == round.round() && nowMillis - bank.askedMillis < AGAIN_MILLIS)) {
      return Optional.empty();
    }
    bank.askedRound = round.round();
    bank.askedMillis = nowMillis;
    return Optional.of(
        new Signal.AskTimes(round.round(), Math.min(mostBytes, MOST_SHEET_BYTES), nowMillis));
  }

  /** Between rounds: a question that only measures the round trip, if one is due. */
  Optional<Signal.AskTimes> probe(int number, long nowMillis) {
    Bank bank = banks.computeIfAbsent(number, _ -> new Bank());
    long pause = bank.probes < FIRST_PROBES ? AGAIN_MILLIS : PROBE_MILLIS;
    if (bank.askedRound >= 0 && nowMillis - bank.askedMillis < pause) return Optional.empty();
    // A route may have changed, so the quickest trip is forgotten now and then.
    if (bank.probes == FIRST_PROBES) {
      bank.probes = 0;
      bank.tripMillis = Long.MAX_VALUE;
    }
    bank.probes++;
    bank.askedRound = 0;
    bank.askedMillis = nowMillis;
    return Optional.of(new Signal.AskTimes(0, 0, nowMillis));
  }

  /**
   * Returns when the answer's sheet begins by this clock, so no two clocks need to agree. It is
   * empty if the question or the answer was held up, and another may date it better.
   */
  OptionalLong hear(int number, Signal.Times answer, boolean lastChance, long atMillis) {
    Bank bank = banks.computeIfAbsent(number, _ -> new Bank());
    long tripMillis = Math.max(0, atMillis - answer.echo() - answer.heldMillis());
    bank.tripMillis = Math.min(bank.tripMillis, tripMillis);
    return tripMillis > bank.tripMillis + AGAIN_MILLIS && !lastChance
        ? OptionalLong.empty()
        : OptionalLong.of(answer.echo() + tripMillis / 2 - answer.ageMillis());
  }

  /** Whether the answer is to the bank's last question, and so was dated by this clock. */
  boolean awaits(int number, Signal.Times answer) {
    Bank bank = banks.get(number);
    return bank != null && bank.askedMillis == answer.echo() && bank.askedRound == answer.round();
  }

  /** The quickest of each bank's. */
  Map<Integer, Long> roundTripMillis() {
    Map<Integer, Long> known = new TreeMap<>();
    banks.forEach((number, bank) -> known.put(number, bank.tripMillis));
    known.values().removeIf(millis -> millis == Long.MAX_VALUE);
    return known;
  }
}
