package org.crosscut.protocol.control;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Tells each bank what the hub wants of it: at once if that is news, and otherwise as a heartbeat.
 */
final class Directives {
  /** By then a sparing bank's report is overdue. */
  private static final long UNASKED_MILLIS = Timing.SPARING_MILLIS + Timing.HEARTBEAT_MILLIS / 2;

  /** A crowd's manifest is too long for each heartbeat. */
  private static final long COMMIT_AGAIN_MILLIS = 5000;

  private final Circle circle;
  private final Banks banks;
  private final Registrar registrar;
  private final Echoes echoes;
  private final Effects<HubEvent, ?> effects;
  private final Map<Integer, Line> lines = new HashMap<>();

  /** What one bank was last told. */
  private static final class Line {
    final Pacer directives = new Pacer(Timing.HEARTBEAT_MILLIS);
    final Pacer commits = new Pacer(COMMIT_AGAIN_MILLIS);
    int echoed;
  }

  Directives(
      Circle circle,
      Banks banks,
      Registrar registrar,
      Echoes echoes,
      Effects<HubEvent, ?> effects) {
    this.circle = circle;
    this.banks = banks;
    this.registrar = registrar;
    this.echoes = echoes;
    this.effects = effects;
  }

  /** {@code allowance} goes by a bank's place among the members. */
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
    boolean unsure = banks.mayServeMoreThan(state);
    for (int place = 0; place < circle.size(); place++) {
      int bank = circle.banks().get(place);
      Line line = lines.computeIfAbsent(bank, _ -> new Line());
      Optional<Report> report = banks.report(bank);
      long deafMillis = Hearing.unusual(silence.millisBySite().getOrDefault(bank, 0L), sparing);
      boolean deaf = deafMillis > 0;
      boolean keepsLabels = unsure && report.map(has -> has.cut() != null).orElse(true);
      // That the mark is due is news. For which sites is not, or B banks would cost B² signals.
      Object gist =
          List.of(
              state.version(),
              health.unreachable().isEmpty(),
              allowance.applyAsLong(place),
              deaf,
              silent,
              pace,
              keepsLabels,
              registrar.agenda(),
              report.map(Report::tenure));
      int echo = report.map(Report::stamp).orElse(0);
      // A directive dates itself by its echo, so a rare one follows a report at once.
      long restMillis = sparing && !deaf && echo == line.echoed ? UNASKED_MILLIS : 0;
      if (line.directives.due(gist, restMillis, nowMillis)) {
        int former = placeIn(state.committed(), bank);
        boolean wasCut =
            (circle.members().banks().get(bank).contact() == null && banks.knowFounders())
                || placeIn(state.latest(), bank) >= 0;
        line.echoed = echo;
        effects.signal(
            bank,
            new Directive(
                new Fence(state.epoch(), state.nextRound() - 1),
                state.version(),
                circle.edition(),
                registrar.toldAgenda(),
                keepsLabels ? AttemptId.NONE : state.attemptAt(place),
                state.attempts().since(),
                state.open().map(HubState.Current::spec).orElse(null),
                state.open().map(HubState.Current::requestedAt).orElse(null),
                state.open().map(HubState.Current::key).orElse(null),
                count,
                allowance.applyAsLong(place),
                former < 0 ? AttemptId.NONE : state.publishedAt(former),
                wasCut ? lastCut : 0,
                report
                    .filter(_ -> former >= 0)
                    .flatMap(has -> commitFor(has, state, line, nowMillis))
                    .orElse(null),
                health.stale(),
                health.refusal(),
                health.unreachable(),
                deafMillis,
                silent.isEmpty() ? null : silent,
                pace,
                echo,
                echoes.stamp(nowMillis)));
      }
    }
  }

  /** It is -1 for a bank that has joined since. */
  private int placeIn(Optional<Clustering> clustering, int bank) {
    return clustering
        .map(c -> c.manifest().banks().indexOf(circle.members().nameOf(bank)))
        .orElse(-1);
  }

  private Optional<Directive.Commit> commitFor(
      Report has, HubState state, Line line, long nowMillis) {
    int hub = state.committed().map(c -> c.manifest().cuts().size()).orElse(0);
    boolean onItsWay = effects.work(state.publishedAt(hub)) instanceof Work.Done;
    return state
        .committed()
        .filter(c ->
            c.attempt().isAfter(has.served())
                || (c.attempt().equals(has.served()) && c.finished() != has.servedFinished()))
        .filter(c ->
            !circle.isCrowd()
                || line.commits.due(
                    List.of(c.attempt(), c.finished(), onItsWay, has.tenure()), nowMillis))
        .map(c -> new Directive.Commit(c.manifest(), c.outcome(), state.committedBy(), onItsWay));
  }
}
