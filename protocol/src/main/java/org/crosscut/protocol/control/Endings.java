package org.crosscut.protocol.control;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Changes to a hub's list of the latest rounds that are over, which is in their order. */
final class Endings {
  private static final int KEPT = 1000;

  private Endings() {}

  static Optional<Ended> find(List<Ended> all, long round) {
    return all.stream().filter(each -> each.round() == round).findAny();
  }

  /** With this one in place of any of its round. */
  static List<Ended> with(List<Ended> all, Ended one) {
    List<Ended> sorted =
        Stream.concat(all.stream().filter(each -> each.round() != one.round()), Stream.of(one))
            .sorted(Comparator.comparingLong(Ended::round))
            .toList();
    return List.copyOf(sorted.subList(Math.max(0, sorted.size() - KEPT), sorted.size()));
  }

  /** With this one, unless its round is there. */
  static List<Ended> withUnknown(List<Ended> all, Ended one) {
    return find(all, one.round()).isPresent() ? all : with(all, one);
  }

  /** With these keys, which are by round, where it has none. */
  static List<Ended> keyed(List<Ended> all, Map<Long, String> keys) {
    return all.stream()
        .map(each -> {
          String key = keys.get(each.round());
          return key == null || each.key() != null ? each : each.withKey(key);
        })
        .toList();
  }

  /** With what the banks know of these rounds. */
  static List<Ended> told(List<Ended> all, LongPredicate rounds, @Nullable Boolean published) {
    return all.stream().map(each -> rounds.test(each.round()) ? each.as(published) : each).toList();
  }
}
