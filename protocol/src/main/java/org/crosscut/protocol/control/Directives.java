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
  private final Banks banks;
  private final Effects<HubEvent, ?> effects;
  private final List<Pacer> pacers;

  Directives(int count, Banks banks, Effects<HubEvent, ?> effects) {
    this.banks = banks;
    this.effects = effects;
    this.pacers = Stream.generate(() -> new Pacer(Timing.HEARTBEAT_MILLIS)).limit(count).toList();
  }

  void send(
      HubState state,
      Health health,
      Tally.@Nullable Count count,
      IntToLongFunction allowance,
      long nowMillis) {
    Silence silence = banks.silence(nowMillis);
    long lastCut = Math.max(state.latestAttempt().round(), banks.newestServed());
    List<Integer> silent = banks.silent(nowMillis);
    for (int bank = 0; bank < pacers.size(); bank++) {
      Optional<Report> report = banks.report(bank);
      long deafMillis = Hearing.unusual(silence.millisBySite().getOrDefault(bank, 0L));
      boolean deaf = deafMillis > 0;
      Object gist =
          List.of(
              state.version(),
              health.unreachable(),
              allowance.applyAsLong(bank),
              deaf,
              silent,
              report.map(Report::tenure));
      if (pacers.get(bank).due(gist, nowMillis)) {
        effects.signal(
            bank,
            new Directive(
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
                health.unreachable(),
                deafMillis,
                silent.isEmpty() ? null : silent,
                report.map(Report::stamp).orElse(0)));
      }
    }
  }

  private Optional<Directive.Commit> commitFor(Report has, HubState state) {
    boolean onItsWay = effects.work(state.publishedAt(pacers.size())) instanceof Work.Done;
    return state
        .latest()
        .filter(c ->
            c.attempt().isAfter(has.served())
                || (c.attempt().equals(has.served()) && c.finished() != has.servedFinished()))
        .map(c -> new Directive.Commit(c.manifest(), c.outcome(), onItsWay));
  }
}
