package org.crosscut.hub.timeline;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntFunction;
import org.crosscut.protocol.control.HubSite;
import org.crosscut.protocol.timeline.Sheet;
import org.crosscut.protocol.timeline.Timeline;
import org.crosscut.protocol.timeline.Usage;
import org.crosscut.protocol.timeline.Use;
import org.jspecify.annotations.Nullable;

/**
 * Makes a timeline of a chronicle.
 *
 * @param millis the round's length
 */
record Tabulation(
    Chronicle chronicle, IntFunction<String> names, long millis, @Nullable String refusal) {

  Timeline timeline() {
    SortedSet<Integer> numbers = new TreeSet<>(chronicle.watch().sites().keySet());
    numbers.addAll(chronicle.sheets().keySet());
    Map<String, Timeline.Site> sites = new LinkedHashMap<>();
    Map<List<String>, List<Phase.Part>> parts = new LinkedHashMap<>();
    Usage banks = Usage.NONE;
    for (int site : numbers) {
      String name = names.apply(site);
      Sheet sheet = chronicle.sheets().get(site);
      List<Sheet.Stage> stages =
          sheet != null ? stagesOf(sheet) : chronicle.watch().stages(site, name, refusal == null);
      sites.put(name, site(site, sheet, stages));
      String where = HubSite.isHub(site) ? "hub" : "banks";
      if (sheet != null && !HubSite.isHub(site)) banks = banks.plus(sheet.usage());
      for (Sheet.Stage stage : stages) {
        parts
            .computeIfAbsent(List.of(where, stage.name()), _ -> new ArrayList<>())
            .add(new Phase.Part(name, stage, sheet != null));
      }
    }
    return new Timeline(
        chronicle.round(),
        refusal == null ? "published" : "refused",
        refusal,
        seconds(millis),
        parts.entrySet().stream()
            .map(each -> new Phase(each.getKey().getFirst(), each.getValue()).row())
            .sorted(
                Comparator.comparingDouble(
                        (Timeline.Phase row) -> row.half() == null ? Double.MAX_VALUE : row.half())
                    .thenComparingDouble(Timeline.Phase::began))
            .toList(),
        sites,
        banks.shares(),
        refusal == null ? new Limit(chronicle, names).count().orElse(null) : null);
  }

  /** A bank that was out of reach works on until it hears of the refusal. */
  private List<Sheet.Stage> stagesOf(Sheet sheet) {
    return refusal == null
        ? sheet.stages()
        : sheet.stages().stream().flatMap(stage -> stage.until(millis).stream()).toList();
  }

  private Timeline.Site site(int site, @Nullable Sheet sheet, List<Sheet.Stage> stages) {
    Watch.Site seen = chronicle.watch().sites().getOrDefault(site, Watch.Site.NONE);
    Optional<Sheet> own = Optional.ofNullable(sheet);
    Optional<Sheet.Upload> upload = Limit.hubs(chronicle).map(hub -> hub.uploads().get(site));
    return new Timeline.Site(
        sheet != null,
        own.map(Sheet::machines).orElse(null),
        own.map(Sheet::cores).orElse(null),
        own.map(it -> seconds(it.usage().of(Use.COMPUTING) + it.usage().of(Use.NODE))).orElse(null),
        own.map(Sheet::usage).orElse(Usage.NONE).shares(),
        seconds(seen.aloneMillis()),
        seconds(seen.silentMillis()),
        Optional.ofNullable(chronicle.roundTripMillis().get(site))
            .map(Tabulation::seconds)
            .orElse(null),
        upload.map(Sheet.Upload::bytes).orElse(null),
        upload.map(it -> Byte.SIZE * it.bytesPerSecond()).filter(rate -> rate > 0).orElse(null),
        upload.map(Sheet.Upload::wasSlow).orElse(null),
        stages.stream().map(stage -> stage(stage, sheet != null)).toList());
  }

  private static Timeline.Stage stage(Sheet.Stage stage, boolean measured) {
    return new Timeline.Stage(
        stage.name(),
        stage.spells().stream().map(it -> List.of(seconds(it.from()), seconds(it.to()))).toList(),
        stage.finished(),
        stage.runs(),
        measured ? seconds(stage.cpuMillis()) : null,
        stage.usage().shares());
  }

  /** Clocks are compared over links, so a time may come out a little before the request. */
  static double seconds(long millis) {
    return Math.max(0, millis) / 1000.0;
  }
}
