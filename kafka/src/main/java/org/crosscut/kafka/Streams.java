package org.crosscut.kafka;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.crosscut.ledger.Load;

/**
 * What a bank keeps of one topic, as it was when asked. Each is a stream, whose id follows {@link
 * Load#OF_TOPIC}:
 *
 * <ul>
 *   <li>{@code ID:PARTITION} has a partition's saved offsets, and its {@link Position} as the note.
 *   <li>{@code ID} gets an offset each time that this topic becomes the one read under its name.
 *   <li>{@code ID!PARTITION} ends with the last gap that a stop has named.
 * </ul>
 */
final class Streams {
  private static final Pattern ID =
      Pattern.compile(Pattern.quote(Load.OF_TOPIC) + "([\\w-]{22})(?:([:!])(0|[1-9]\\d{0,8}))?");

  private final Bank bank;
  private final String name;
  private final String id;
  private final List<Load> all;

  Streams(Bank bank, String name, String id) {
    this.bank = bank;
    this.name = name;
    this.id = id;
    all = bank.streams().stream().filter(load -> ID.matcher(load.id()).matches()).toList();
  }

  static String ofPartition(String topicId, int partition) {
    return Load.OF_TOPIC + topicId + ":" + partition;
  }

  Map<Integer, Load> partitions() {
    return partitionsOf(id);
  }

  Map<Integer, Load> partitionsOf(String topicId) {
    return byPartition(topicId, ":");
  }

  private Map<Integer, Load> byPartition(String topicId, String kind) {
    Map<Integer, Load> found = new TreeMap<>();
    for (Load load : all) {
      Matcher parts = ID.matcher(load.id());
      if (parts.matches() && topicId.equals(parts.group(1)) && kind.equals(parts.group(2))) {
        found.put(Integer.valueOf(parts.group(3)), load);
      }
    }
    return found;
  }

  /** The id of the topic that was last read under this name. */
  Optional<String> lastRead() {
    return all.stream()
        .filter(load -> Position.topicOf(load).equals(name))
        .max(Comparator.comparingLong(Load::position))
        .map(load -> ID.matcher(load.id()).replaceFirst("$1"));
  }

  /** The position that was saved last, of any partition. */
  Position newest() {
    return partitions().values().stream()
        .max(Comparator.comparingLong(Load::position))
        .map(Position::of)
        .orElse(Position.START);
  }

  /** How often the feed has turned to this topic. Release 0.5 recorded none. */
  long turns() {
    return all.stream()
        .filter(load -> load.id().equals(Load.OF_TOPIC + id))
        .mapToLong(Load::next)
        .sum();
  }

  void recordTurn() {
    var _ = bank.pass(Load.OF_TOPIC + id, turns(), turns() + 1, name + ";read");
  }

  /** By partition, the offset after the last gap that a stop has named. */
  Map<Integer, Long> namedGaps() {
    Map<Integer, Long> ends = new TreeMap<>();
    byPartition(id, "!").forEach((partition, load) -> ends.put(partition, load.next()));
    return ends;
  }

  void recordGap(int partition, long end) {
    long named = namedGaps().getOrDefault(partition, 0L);
    if (named < end) {
      var _ = bank.pass(Load.OF_TOPIC + id + "!" + partition, named, end, name + ";gap");
    }
  }

  /** Has a partition go on at a later offset, and returns whether that was this call's doing. */
  boolean skipTo(int partition, long offset) {
    Load saved = partitions().get(partition);
    long next = saved == null ? 0 : saved.next();
    return next < offset
        && bank.pass(ofPartition(id, partition), next, offset, Position.at(offset).note(name));
  }
}
