package org.crosscut.protocol.control;

import java.util.List;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells each bank what the hub wants of it: at once if that is news, and otherwise as a heartbeat.
 */
final class Directives {
  /** By then a sparing bank's report is overdue. */
  private static final long UNASKED_MILLIS = Timing.SPARING_MILLIS + Timing.HEARTBEAT_MILLIS / 2;

  private final Banks banks;
  private final Effects<HubEvent, ?> effects;
  private final List<Pacer> pacers;
  private final int[] echoed;

  Directives(int count, Banks banks, Effects<HubEvent, ?> effects) {
    this.banks = banks;
    this.echoed = new int[count];
    this.effects = effects;
    this.pacers = Stream.generate(() -> new Pacer(Timing.HEARTBEAT_MILLIS)).limit(count).toList();
  }

  void send(
      HubState state,
      Health health,
      Tally.@Nullable Count count,
      IntToLongFunction allowance,
      Pace pace,
      long nowMillis) {
    boolean sparing = pace.isSparing();
    Silence silence = banks.silence(nowMillis);
    long lastCut = Math.max(state.latestAttempt().round(), banks.newestServed());
    List<Integer> silent = banks.silent(nowMillis);
    for (int bank = 0; bank < pacers.size(); bank++) {
      Optional<Report> report = banks.report(bank);
      long deafMillis = Hearing.unusual(silence.millisBySite().getOrDefault(bank, 0L), sparing);
      boolean deaf = deafMillis > 0;
      // That the mark is due is news. For which sites is not, or B banks would cost B² signals.
      Object gist =
          List.of(
              state.version(),
              health.unreachable().isEmpty(),
              allowance.applyAsLong(bank),
              deaf,
              silent,
              pace,
              report.map(Report::tenure));
      int echo = report.map(Report::stamp).orElse(0);
      // A directive dates itself by its echo, so a rare one follows a report at once.
      long restMillis = sparing && !deaf && echo == echoed[bank] ? UNASKED_MILLIS : 0;
      if (pacers.get(bank).due(gist, restMillis, nowMillis)) {
        echoed[bank] = echo;
        effects.signal(
            bank,
            new Directive(
                new Fence(state.epoch(), state.nextRound() - 1),
                state.version(),
                state.attemptAt(bank),
                state.attempts().since(),
                state.open().map(HubState.Current::spec).orElse(null),
                state.open().map(HubState.Current::requestedAt).orElse(null),
                count,
                allowance.applyAsLong(bank),
                state.publishedAt(bank),
                lastCut,
                report.flatMap(has -> commitFor(has, state)).orElse(null),
                health.stale(),
                health.refusal(),
                health.unreachable(),
                deafMillis,
                silent.isEmpty() ? null : silent,
                pace,
                echo));
      }
    }
  }

  private Optional<Directive.Commit> commitFor(Report has, HubState state) {
    boolean onItsWay = effects.work(state.publishedAt(pacers.size())) instanceof Work.Done;
    return state
        .committed()
        .filter(c ->
            c.attempt().isAfter(has.served())
                || (c.attempt().equals(has.served()) && c.finished() != has.servedFinished()))
        .map(c -> new Directive.Commit(c.manifest(), c.outcome(), state.committedBy(), onItsWay));
  }
}
