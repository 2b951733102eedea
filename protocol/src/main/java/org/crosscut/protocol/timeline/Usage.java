package org.crosscut.protocol.timeline;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Milliseconds of cores, by {@link Use}. */
public record Usage(@JsonValue List<Long> millis) {
  public static final Usage NONE = new Usage(List.of());

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public Usage {
    millis = List.copyOf(millis);
  }

  public static Usage of(ToLongFunction<Use> millis) {
    return new Usage(Stream.of(Use.values()).map(millis::applyAsLong).toList());
  }

  public long of(Use use) {
    return use.ordinal() < millis.size() ? Math.max(0, millis.get(use.ordinal())) : 0;
  }

  public Usage plus(Usage other) {
    return of(use -> of(use) + other.of(use));
  }

  public long total() {
    return Stream.of(Use.values()).mapToLong(this::of).sum();
  }

  public double share(Use use) {
    return (double) of(use) / Math.max(1, total());
  }

  /** By label, to a thousandth. Empty if nothing was measured. */
  public Map<String, Double> shares() {
    Map<String, Double> shares = new LinkedHashMap<>();
    if (total() == 0) return shares;
    for (Use use : Use.values()) shares.put(use.label(), Math.round(1000 * share(use)) / 1000.0);
    return shares;
  }
}
