package org.crosscut.cli;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.crosscut.protocol.timeline.Timeline;
import org.crosscut.protocol.timeline.Use;
import org.jspecify.annotations.Nullable;

/** Prints a timeline. */
record TimelineTables(Timeline timeline, Terminal terminal) {
  private static final String UNKNOWN = "-";
  private static final List<Use> WAITS =
      List.of(Use.FEW_THREADS, Use.OWN_SITE, Use.OTHER_SITES, Use.NO_WORK, Use.STOPPED);

  void print() {
    Timeline.Limit limit = timeline.limit();
    terminal.print(
        "Round %d was %s after %s s%s",
        timeline.id(),
        timeline.state(),
        time(timeline.seconds()),
        timeline.reason() != null
            ? ": " + timeline.reason()
            : limit == null || limit.seconds() == 0
                ? "."
                : String.format(
                    Locale.ROOT,
                    ", %.1f times the limit of %s s.",
                    timeline.seconds() / limit.seconds(),
                    time(limit.seconds())));
    section("When machines had finished each stage, in seconds from the request:", phases());
    section("What each site's cores did, on all its machines:", cores());
    section("How the hub saw each site:", links());
    List<String> coarse =
        timeline.sites().entrySet().stream()
            .filter(site -> !site.getValue().measured())
            .map(Map.Entry::getKey)
            .toList();
    if (!coarse.isEmpty()) {
      terminal.print(
          "%nKnown only from heartbeats, to a second or more: %s.%nSuch a site is out of reach or below level 4, or the round had no bytes to spare, or the next began at once.",
          String.join(", ", coarse));
    }
    if (limit != null) {
      Columns terms = new Columns("PART", "SECONDS", "COUNTED AS");
      limit.terms().forEach(term -> terms.add(term.name(), time(term.seconds()), term.counted()));
      section("The limit:", terms);
    }
  }

  private void section(String title, Columns table) {
    terminal.print("%n%s", title);
    table.print(terminal);
  }

  private Columns phases() {
    Columns table =
        new Columns(
            "AT",
            "STAGE",
            "BEGAN",
            "HALF",
            "90%",
            "LAST",
            "CPU S",
            "COMPUTE",
            "SEND",
            "DISK",
            "WAIT",
            "ELSE",
            "WHO WAS LAST");
    for (Timeline.Phase phase : timeline.phases()) {
      Map<String, Double> shares = phase.shares();
      table.add(
          phase.where(),
          phase.stage(),
          time(phase.began()),
          time(phase.half()),
          time(phase.ninety()),
          time(phase.last()),
          time(phase.cpuSeconds()),
          share(shares, List.of(Use.COMPUTING)),
          share(shares, List.of(Use.SENDING)),
          share(shares, List.of(Use.DISK)),
          share(shares, WAITS),
          share(shares, List.of(Use.NODE, Use.OTHER_PROGRAMS)),
          phase.lastAt() == null
              ? "not finished at " + String.join(", ", phase.unfinished())
              : phase.lastAt() + (phase.why() == null ? "" : ": " + phase.why()));
    }
    return table;
  }

  private Columns cores() {
    Columns table =
        new Columns(
            Stream.concat(
                    Stream.of("SITE", "NODES", "CORES", "CPU S"),
                    Stream.of(Use.values()).map(TimelineTables::heading))
                .toArray(String[]::new));
    int nodes = 0;
    int cores = 0;
    double cpu = 0;
    List<Map.Entry<String, Timeline.Site>> sites = List.copyOf(timeline.sites().entrySet());
    for (Map.Entry<String, Timeline.Site> each : sites) {
      Timeline.Site site = each.getValue();
      if (each.equals(sites.getLast()) && nodes > 0) {
        table.add(row("all banks", nodes, cores, cpu, timeline.banksShares()));
      }
      table.add(
          row(each.getKey(), site.machines(), site.cores(), site.cpuSeconds(), site.shares()));
      nodes += requireNonNullElse(site.machines(), 0);
      cores += requireNonNullElse(site.cores(), 0);
      cpu += requireNonNullElse(site.cpuSeconds(), 0.0);
    }
    return table;
  }

  private static String heading(Use use) {
    String words = use.name().replace('_', ' ');
    return use == Use.OWN_SITE || use == Use.OTHER_SITES ? "FOR " + words : words;
  }

  private Object[] row(
      String name,
      @Nullable Integer nodes,
      @Nullable Integer cores,
      @Nullable Double cpu,
      Map<String, Double> shares) {
    return Stream.concat(
            Stream.of(
                name, nodes == null ? UNKNOWN : nodes, cores == null ? UNKNOWN : cores, time(cpu)),
            Stream.of(Use.values()).map(use -> share(shares, List.of(use))))
        .toArray();
  }

  private Columns links() {
    Columns table =
        new Columns(
            "SITE", "AWAITED ALONE S", "SILENT S", "ROUND TRIP MS", "MB TO HUB", "BEST MBIT/S");
    timeline
        .sites()
        .forEach((name, site) ->
            table.add(
                name,
                time(site.awaitedAloneSeconds()),
                time(site.silentSeconds()),
                scaled("%.0f", site.roundTripSeconds(), 1e3),
                scaled("%.2f", site.uploadedBytes(), 1e-6),
                scaled("%.2f", site.bitsPerSecond(), 1e-6)
                    + (Boolean.TRUE.equals(site.slowLink()) ? " (slow)" : "")));
    return table;
  }

  private String time(@Nullable Double seconds) {
    return scaled(timeline.seconds() < 20 ? "%.2f" : "%.1f", seconds, 1);
  }

  private static String scaled(String format, @Nullable Number value, double factor) {
    return value == null
        ? UNKNOWN
        : String.format(Locale.ROOT, format, value.doubleValue() * factor);
  }

  private static String share(Map<String, Double> shares, List<Use> uses) {
    double sum = uses.stream().mapToDouble(use -> shares.getOrDefault(use.label(), 0.0)).sum();
    return shares.isEmpty() ? UNKNOWN : Math.round(100 * sum) + "%";
  }
}
