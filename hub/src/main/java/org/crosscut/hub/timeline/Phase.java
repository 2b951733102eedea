package org.crosscut.hub.timeline;

import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingLong;
import static org.crosscut.hub.timeline.Tabulation.seconds;

import java.util.List;
import java.util.Locale;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.crosscut.protocol.timeline.Sheet.Stage;
import org.crosscut.protocol.timeline.Timeline;
import org.crosscut.protocol.timeline.Usage;
import org.crosscut.protocol.timeline.Use;
import org.jspecify.annotations.Nullable;

/** One stage at the hub, or at all the banks that had it. */
record Phase(String where, List<Part> parts) {
  /** A site that is behind by less needs no explaining. */
  private static final long NOTABLE_MILLIS = 300;

  private static final int NOTABLE_PARTS = 20;

  record Part(String site, Stage stage, boolean measured) {}

  /** A site that never finished counts as one machine, which is later than all others. */
  Timeline.Phase row() {
    List<String> unfinished =
        parts.stream().filter(part -> !part.stage.finished()).map(Part::site).toList();
    List<Long> ends = parts.stream().flatMap(part -> part.stage.ends().stream()).sorted().toList();
    int machines = ends.size() + unfinished.size();
    Part last = parts.stream().max(comparingLong(part -> part.stage.endedMillis())).orElseThrow();
    boolean measured = parts.stream().anyMatch(Part::measured);
    return new Timeline.Phase(
        where,
        last.stage.name(),
        seconds(parts.stream().mapToLong(part -> part.stage.beganMillis()).min().orElseThrow()),
        machines,
        when(ends, Math.ceilDiv(machines, 2)),
        when(ends, Math.round(0.9f * machines)),
        when(ends, machines),
        unfinished.isEmpty() ? last.stage.last() : null,
        unfinished.isEmpty() ? why(last) : null,
        unfinished,
        measured ? seconds(parts.stream().mapToLong(part -> part.stage.cpuMillis()).sum()) : null,
        parts.stream().map(part -> part.stage.usage()).reduce(Usage.NONE, Usage::plus).shares());
  }

  private static @Nullable Double when(List<Long> ends, int finished) {
    return finished < 1 || finished > ends.size() ? null : seconds(ends.get(finished - 1));
  }

  /** In what the last site differs most from the median one. */
  private @Nullable String why(Part part) {
    Stage last = part.stage;
    if (last.breaks() > 0) return "broke off, and was run again";
    long lag = last.endedMillis() - median(Stage::endedMillis);
    if (lag < Math.max(NOTABLE_MILLIS, last.busyMillis() / NOTABLE_PARTS)) return null;
    if (2 * (last.beganMillis() - median(Stage::beganMillis)) > lag) return "began late";
    if (last.runs() > median(Stage::runs)) return "ran it " + last.runs() + " times";
    if (!part.measured || last.usage().total() == 0) return null;
    double cpu = (double) last.cpuMillis() / Math.max(1, measuredMedian(Stage::cpuMillis));
    double time = (double) last.busyMillis() / Math.max(1, median(Stage::busyMillis));
    if (cpu >= 1.05 && 2 * (cpu - 1) > time - 1) {
      return String.format(Locale.ROOT, "%.1f times the CPU", cpu);
    }
    Use most =
        Stream.of(Use.values())
            .filter(use -> use != Use.NO_WORK)
            .max(comparingDouble(use -> extraMillis(last, use)))
            .orElseThrow();
    return switch (most) {
      case COMPUTING, FEW_THREADS -> "used fewer cores";
      case NODE -> "busy nodes";
      case SENDING -> "sending";
      case DISK -> "its disk";
      case OTHER_PROGRAMS -> "other programs";
      case OWN_SITE, NO_WORK -> "waited for its own machines";
      case OTHER_SITES -> "waited for other sites";
      case STOPPED -> "was stopped";
    };
  }

  private double extraMillis(Stage last, Use use) {
    ToLongFunction<Stage> millis =
        stage -> Math.round(stage.usage().share(use) * stage.busyMillis());
    return millis.applyAsLong(last) - measuredMedian(millis);
  }

  private long median(ToLongFunction<Stage> figure) {
    return median(parts.stream(), figure);
  }

  private long measuredMedian(ToLongFunction<Stage> figure) {
    return median(parts.stream().filter(Part::measured), figure);
  }

  private static long median(Stream<Part> parts, ToLongFunction<Stage> figure) {
    long[] sorted = parts.map(Part::stage).mapToLong(figure).sorted().toArray();
    return sorted[(sorted.length - 1) / 2];
  }
}
