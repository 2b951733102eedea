package org.crosscut.kafka;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.crosscut.base.Unavailable;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.kafka.Position.Landmark;
import org.crosscut.kafka.Scanner.Stretch;
import org.crosscut.ledger.Load;
import org.jspecify.annotations.Nullable;

/**
 * The bank's positions in a topic, and the proof that they still point into the log that was read.
 * Any thread may use the positions.
 */
final class History implements AutoCloseable {
  private static final int BYTES_A_FETCH = 32 << 10;

  final String topicId;
  final String cluster;
  final Trails trails;

  private final Bank bank;
  private final Topic topic;
  private final FeedSettings settings;
  private final Reporter reporter;
  private final Scanner scanner;
  private final Map<Integer, Position> positions = new ConcurrentHashMap<>();

  /** By partition, the offset at which the operator has had it go on in another history. */
  private final Map<Integer, Long> accepted = new HashMap<>();

  private boolean wentBack;

  History(Bank bank, Topic topic, FeedSettings settings, Reporter reporter) {
    this.bank = bank;
    this.topic = topic;
    this.settings = settings;
    this.reporter = reporter;
    topicId = topic.id();
    if (topicId.equals(Topic.NO_ID)) {
      throw new Failure(
          "these brokers give their topics no ids, so a topic cannot be told from one that is made"
              + " anew. They need Kafka 2.8 or later, with an inter.broker.protocol.version to"
              + " match. What was saved from them goes on after that upgrade.");
    }
    cluster = topic.cluster();
    trails = new Trails(settings.group(), bank, topic, topicId, reporter);
    scanner = new Scanner(settings, BYTES_A_FETCH);
  }

  Position of(int partition) {
    return positions.getOrDefault(partition, Position.START);
  }

  void advance(int partition, Position saved) {
    positions.put(partition, saved);
  }

  /** Takes the positions from the bank. */
  Streams askBank() {
    Streams streams = new Streams(bank, topic.name, topicId);
    Map<Integer, Position> saved = new HashMap<>();
    positions.keySet().forEach(partition -> saved.put(partition, Position.START));
    streams.partitions().forEach((partition, load) -> saved.put(partition, Position.of(load)));
    saved.forEach((partition, position) -> {
      long known = of(partition).next();
      wentBack |= position.next() < known;
      Position trail = trails.of(partition).reached();
      boolean trailKnowsMore = position.last() == null && trail.next() == position.next();
      if (position.next() != known) positions.put(partition, trailKnowsMore ? trail : position);
    });
    return streams;
  }

  /** Whether the bank has lost any offsets since this was last asked. */
  boolean wentBack() {
    boolean did = wentBack;
    wentBack = false;
    return did;
  }

  /** Has the bank record that this topic is the one read under its name. */
  void begin() {
    Streams streams = askBank();
    String lastRead = streams.lastRead().orElse(topicId);
    boolean isNew = topicId.equals(settings.consent().newTopic());
    boolean first =
        streams.turns() == 0
            && streams.partitions().values().stream()
                .noneMatch(
                    load -> load.note().equals(topic.name) || Position.of(load).last() != null);
    if (!lastRead.equals(topicId) && !isNew && !(first && lastRead.equals(Topic.NO_ID))) {
      throw madeAnew(topicId);
    }
    if (first) {
      Map<Integer, OffsetAndMetadata> commits = topic.commits(settings.group());
      Map<Integer, Load> withoutId = streams.partitionsOf(Topic.NO_ID);
      boolean wasRead =
          !commits.isEmpty()
              || withoutId.values().stream().anyMatch(load -> load.note().equals(topic.name));
      if (wasRead && !withoutId.isEmpty() && !isNew) {
        carryOver(streams, withoutId, commits);
      } else if (commits.isEmpty() && trails.all().isEmpty() && !bank.isRestored()) {
        // Otherwise the feed may be older than the bank's backup, and what is gone is a loss.
        topic
            .everywhere(topic.starts())
            .forEach((partition, start) -> skip(streams, partition, start));
      }
    }
    if (streams.turns() == 0 || !lastRead.equals(topicId)) streams.recordTurn();
  }

  /** Release 0.5 gave all topics with no id one position. Its commits say whose that is. */
  private void carryOver(
      Streams streams, Map<Integer, Load> withoutId, Map<Integer, OffsetAndMetadata> commits) {
    int partitions = topic.partitions();
    Map<Integer, Long> saved = new TreeMap<>();
    withoutId.forEach((partition, load) -> saved.put(partition, load.next()));
    saved.keySet().removeIf(partition -> partition >= partitions);
    Map<Integer, Long> committed = new TreeMap<>();
    commits.forEach((partition, commit) -> committed.put(partition, commit.offset()));
    if (!saved.equals(committed) && !topicId.equals(settings.consent().sameTopic())) {
      throw new Failure(
          ("%s has read a topic with no id up to the offsets %s, and the group %s has the offsets %s"
                  + " in %s. If that is the same topic, add --same-topic=%6$s to go on at the bank's"
                  + " offsets. To read it from its start, add --new-topic=%6$s")
              .formatted(bank.name(), saved, settings.group(), committed, topic.name, topicId));
    }
    saved.forEach(streams::skipTo);
  }

  private void skip(Streams streams, int partition, long start) {
    if (streams.skipTo(partition, start)) {
      reporter.note(
          "%s no longer has the offsets %d to %d, so they are left out."
              .formatted(topic.partition(partition), of(partition).next(), start - 1));
    }
  }

  /** Kafka's client would go on in a namesake, at the same offsets. */
  void requireSameTopic() {
    String now = topic.id();
    if (!now.equals(topicId)) throw madeAnew(now);
  }

  private Failure madeAnew(String id) {
    return new Failure(
        ("%s is not the topic that %s last read under that name: it was made anew, or is on other"
                + " brokers. Records with no transaction_id that are in both would count twice. To"
                + " read all that was not read in this one, add --new-topic=%s")
            .formatted(topic.name, bank.name(), id));
  }

  /** Proves that records which have just been fetched follow the saved ones. */
  void confirm(Collection<Integer> partitions) {
    requireSameTopic();
    Map<Integer, Long> starts = topic.starts();
    if (!diverged(partitions, starts, Set.of()).isEmpty()
        || !lostByBoth(partitions, starts).isEmpty()) {
      survey(false);
      throw new Unavailable("the brokers disagree about " + topic.name + ".");
    }
  }

  /**
   * Checks every partition that has a leader.
   *
   * @param acceptLoss whether to pass the gaps, unless a stop has named only some of them
   * @throws Failure that names every gap
   */
  void survey(boolean acceptLoss) {
    // In this order, what other consumers save meanwhile looks like no gap.
    Map<Integer, Long> starts = topic.starts();
    Streams streams = askBank();
    Map<Integer, Long> ends = topic.ends();
    requireSameTopic();
    starts.keySet().retainAll(ends.keySet());
    Map<Integer, Long> named = streams.namedGaps();
    Map<Integer, Long> gaps = new TreeMap<>();
    Set<Integer> cutShort = new TreeSet<>();
    Set<Integer> rewritten = new TreeSet<>();
    List<Integer> inRange = new ArrayList<>();
    starts.forEach((partition, start) -> {
      Position at = of(partition);
      if (at.next() < start) {
        gaps.put(partition, start);
      } else if (at.next() > ends.getOrDefault(partition, 0L)) {
        cutShort.add(partition);
      } else {
        inRange.add(partition);
      }
    });
    // A stop for lost records reaches one past the position, and outlasts all evidence of them.
    Set<Integer> stopped = new TreeSet<>(inRange);
    stopped.removeIf(partition ->
        named.getOrDefault(partition, 0L) != of(partition).next() + 1
            || accepted.getOrDefault(partition, -1L) == of(partition).next());
    rewritten.addAll(diverged(inRange, starts, stopped));
    rewritten.addAll(cutShort);
    rewritten.forEach(partition -> gaps.put(partition, of(partition).next() + 1));
    Set<Integer> lostByBoth = lostByBoth(starts.keySet(), starts);
    if (gaps.isEmpty() && lostByBoth.isEmpty()) return;
    boolean someNamed =
        named.entrySet().stream().anyMatch(gap -> gap.getValue() > of(gap.getKey()).next());
    boolean allNamed =
        gaps.entrySet().stream()
            .allMatch(gap -> named.getOrDefault(gap.getKey(), 0L) >= gap.getValue());
    if (!acceptLoss || !cutShort.isEmpty() || (!allNamed && (someNamed || !rewritten.isEmpty()))) {
      gaps.forEach(streams::recordGap);
      throw stop(gaps, rewritten, lostByBoth);
    }
    for (int partition : lostByBoth) {
      reporter.note(describeLostByBoth(partition));
      trails.change(partition, trail -> trail.before(of(partition).next()));
    }
    gaps.forEach((partition, end) -> {
      if (rewritten.contains(partition)) {
        advance(partition, of(partition).after(null));
        accepted.put(partition, of(partition).next());
        reporter.note("%s goes on at offset %d.".formatted(topic.partition(partition), end - 1));
      } else {
        skip(streams, partition, end);
      }
    });
    askBank();
  }

  /** Has the trails keep the landmarks that a survey has found for positions of release 0.5. */
  void keepLandmarks() {
    positions.forEach((partition, at) -> {
      Trail trail = trails.of(partition);
      if (at.last() != null
          && at.era() == null
          && trail.reached().last() == null
          && trail.end() <= at.next()) {
        trails.change(partition, _ -> new Trail(at, trail.lastLetter(), trail.eras()));
      }
    });
  }

  /** The partitions that no longer have what the bank had saved before it was restored. */
  private Set<Integer> lostByBoth(Collection<Integer> partitions, Map<Integer, Long> starts) {
    Map<Integer, Position> ahead = new HashMap<>();
    for (int partition : partitions) {
      Position reached = trails.of(partition).reached();
      if (reached.last() != null && reached.last().offset() >= of(partition).next())
        ahead.put(partition, reached);
    }
    Set<Integer> lost = new TreeSet<>();
    if (ahead.isEmpty()) return lost;
    Map<Integer, Long> ends = topic.ends();
    ahead.forEach((partition, reached) -> {
      if (ends.getOrDefault(partition, Long.MAX_VALUE) < reached.next()) lost.add(partition);
    });
    ahead.keySet().removeAll(lost);
    Map<Integer, Landmark> found = lastBefore(ahead, starts);
    ahead.forEach((partition, reached) -> {
      if (!holds(partition, Objects.requireNonNull(reached.last()), found.get(partition), starts))
        lost.add(partition);
    });
    return lost;
  }

  private String describeLostByBoth(int partition) {
    return "%s has lost records between the offsets %d and %d, which %s had saved and has lost too."
        .formatted(
            topic.partition(partition),
            of(partition).next(),
            trails.of(partition).end() - 1,
            bank.name());
  }

  private Failure stop(Map<Integer, Long> gaps, Set<Integer> rewritten, Set<Integer> lostByBoth) {
    List<String> lines = new ArrayList<>();
    gaps.forEach((partition, end) -> {
      long next = of(partition).next();
      lines.add(
          rewritten.contains(partition)
              ? "%s has lost records that %s has saved, up to offset %d, and gives their offsets to others."
                  .formatted(topic.partition(partition), bank.name(), next - 1)
              : "%s has deleted the offsets %d to %d, which %s has not saved."
                  .formatted(topic.partition(partition), next, end - 1, bank.name()));
    });
    lostByBoth.forEach(partition ->
        lines.add(describeLostByBoth(partition) + " What it has there now will be read."));
    lines.add(
        rewritten.isEmpty()
            ? "Load those transfers from a file, and go on with --accept-loss."
            : "Once the topic has grown past those offsets, load the transfers that the bank lacks"
                + " up to them from a file, and go on with --accept-loss. Or send all that the bank"
                + " lacks to a new topic, and consume that.");
    return new Failure(String.join("\n", lines));
  }

  /**
   * The partitions whose log is not the one that was read. A position with no landmark gets one.
   *
   * @param suspects those that count as such unless their landmark is found
   */
  private Set<Integer> diverged(
      Collection<Integer> partitions, Map<Integer, Long> starts, Set<Integer> suspects) {
    Map<Integer, Position> saved = new HashMap<>();
    partitions.forEach(partition -> saved.put(partition, of(partition)));
    Map<Integer, Landmark> found = lastBefore(saved, starts);
    Set<Integer> diverged = new TreeSet<>();
    saved.forEach((partition, at) -> {
      Landmark there = found.get(partition);
      if (suspects.contains(partition) && (at.last() == null || there == null)) {
        diverged.add(partition);
      } else if (at.last() == null) {
        advance(partition, at.after(there));
      } else if (!holds(partition, at.last(), there, starts)) {
        diverged.add(partition);
      }
    });
    return diverged;
  }

  /** By partition, the last record that it has now between a position's landmark and its offset. */
  private Map<Integer, Landmark> lastBefore(
      Map<Integer, Position> places, Map<Integer, Long> starts) {
    Map<TopicPartition, Stretch> tails = new HashMap<>();
    places.forEach((partition, at) -> {
      long from =
          Math.max(
              starts.getOrDefault(partition, 0L),
              at.last() == null ? at.next() - 1 : at.last().offset());
      if (from < at.next()) {
        tails.put(topic.partition(partition), new Stretch(new OffsetAndMetadata(from), at.next()));
      }
    });
    Map<Integer, Landmark> found = new HashMap<>();
    scanner.scan(tails, record -> found.put(record.partition(), Landmark.of(cluster, record)));
    return found;
  }

  private boolean holds(
      int partition, Landmark saved, @Nullable Landmark there, Map<Integer, Long> starts) {
    if (there != null) {
      return there.offset() == saved.offset()
          && there.epoch() == saved.epoch()
          && there.digest().equals(saved.digest());
    }
    return saved.cluster().equals(cluster)
        && (saved.offset() < starts.getOrDefault(partition, 0L) || topic.mayBeCompacted())
        && hasEpoch(partition, saved);
  }

  /** Whether the leader who wrote a record that is gone has its offset in today's log. */
  private boolean hasEpoch(int partition, Landmark gone) {
    if (gone.epoch() == Position.NO_EPOCH) return true;
    long after = gone.offset() + 1;
    try {
      if (topic.epochs().getOrDefault(partition, Long.MAX_VALUE) < gone.epoch()) return false;
      var from = new OffsetAndMetadata(after, Optional.of(gone.epoch()), "");
      scanner.scan(Map.of(topic.partition(partition), new Stretch(from, after)), _ -> {});
      return true;
    } catch (LogTruncationException _) {
      return false;
    }
  }

  @Override
  public void close() {
    scanner.close();
  }
}
