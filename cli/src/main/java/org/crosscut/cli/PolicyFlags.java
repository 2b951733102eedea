package org.crosscut.cli;

import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneId;
import org.crosscut.base.Weighting;
import org.crosscut.client.Failure;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.site.NodeConfig.Policy;
import org.crosscut.site.NodeConfig.Schedule;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What operators choose for a cluster. An option that is left out keeps its earlier value. */
final class PolicyFlags {
  private static final Duration RETRY = Duration.ofMinutes(10);

  @Option(
      names = "--weights",
      paramLabel = "KIND",
      description = "An edge's weight: by amount (the default), count or log (of the amount).")
  private @Nullable Weighting weights;

  @Option(
      names = "--window-days",
      paramLabel = "N",
      description =
          "Transfers leave the graph N days after their booking day, or else their loading. Default: 0, never.")
  private @Nullable Integer windowDays;

  @Option(
      names = "--keep",
      paramLabel = "N",
      description = "How many clusterings stay readable. Default: 7.")
  private @Nullable Integer keep;

  @Option(
      names = "--schedule",
      paramLabel = "HH:MM",
      description = "Run a round every day at this time. Needs --schedule-k.")
  private @Nullable LocalTime at;

  @Option(names = "--schedule-k", paramLabel = "K", description = "The k of scheduled rounds.")
  private @Nullable Integer scheduledK;

  @Option(
      names = "--zone",
      paramLabel = "ZONE",
      description = "The schedule's time zone, such as Europe/Amsterdam. Default: this machine's.")
  private @Nullable ZoneId zone;

  @Option(
      names = "--retry-after",
      paramLabel = "TIME",
      description = "When to ask again for a scheduled round that was refused. Default: 10m.")
  private @Nullable Duration retryAfter;

  @Option(names = "--no-schedule", description = "Remove the schedule.")
  private boolean noSchedule;

  @Option(
      names = "--takeover-after",
      paramLabel = "TIME",
      description =
          "When the standby takes over by itself from a hub that a bank cannot reach. Default: 5m. 0s is never.")
  private @Nullable Duration takeoverAfter;

  @Option(
      names = "--flows",
      negatable = true,
      description =
          "Whether the banks search for flows, and so tell each other scores of payments. Default: yes, but no after an upgrade.")
  private @Nullable Boolean flows;

  @Option(
      names = "--traces",
      negatable = true,
      description =
          "Whether the banks trace stolen money, and so tell each other which payments are in a trace. Default: yes, but no after an upgrade.")
  private @Nullable Boolean traces;

  @Option(
      names = "--traces-per-day",
      paramLabel = "N",
      description = "How many traces each bank may start in a day. Default: 1000.")
  private @Nullable Integer tracesPerDay;

  Policy applyTo(Policy old) {
    if (tracesPerDay != null && tracesPerDay < 0) {
      throw new Failure("--traces-per-day cannot be negative, got " + tracesPerDay + ".");
    }
    if (keep != null && keep < 1) {
      throw new Failure("--keep must be at least 1, got " + keep + ".");
    }
    return new Policy(
        requireNonNullElse(keep, old.keptClusterings()),
        requireNonNullElse(weights, old.weights()),
        window(old.window()),
        noSchedule ? null : schedule(old.schedule()),
        old.largeRoundAccounts(),
        takeoverAfter == null ? old.takeoverAfter() : takeoverAfter.toString(),
        requireNonNullElse(flows, old.searchesFlows()),
        requireNonNullElse(traces, old.followsTraces()),
        tracesPerDay == null ? old.tracesPerDay() : tracesPerDay);
  }

  private @Nullable String window(@Nullable String old) {
    if (windowDays == null) {
      return old;
    }
    if (windowDays < 0) {
      throw new Failure("--window-days cannot be negative, got " + windowDays + ".");
    }
    return windowDays == 0 ? null : "P" + windowDays + "D";
  }

  private @Nullable Schedule schedule(@Nullable Schedule old) {
    if (old == null && at == null && scheduledK == null && zone == null && retryAfter == null) {
      return null;
    }
    if (old == null && (at == null || scheduledK == null)) {
      throw new Failure("a schedule needs both --schedule HH:MM and --schedule-k K.");
    }
    Schedule base =
        requireNonNullElse(
            old, new Schedule("", ZoneId.systemDefault().getId(), 1, RETRY.toString()));
    int k = requireNonNullElse(scheduledK, base.k());
    if (k < 1 || k > RoundSpec.MOST_CLUSTERS) {
      throw new Failure(
          "--schedule-k must be from 1 to %d, got %d.".formatted(RoundSpec.MOST_CLUSTERS, k));
    }
    if (retryAfter != null && retryAfter.isZero()) {
      throw new Failure("--retry-after must be above zero.");
    }
    return new Schedule(
        at == null ? base.at() : at.toString(),
        zone == null ? base.zone() : zone.getId(),
        k,
        retryAfter == null ? base.retryAfter() : retryAfter.toString());
  }
}
