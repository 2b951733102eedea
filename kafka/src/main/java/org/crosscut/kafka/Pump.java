package org.crosscut.kafka;

import static java.util.stream.Collectors.joining;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.errors.RetriableException;
import org.crosscut.base.Unavailable;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.kafka.Fetcher.Run;
import org.crosscut.kafka.Saver.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * Moves one topic's records to the bank, a step at a time. A step that fails may be taken again.
 */
final class Pump implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(250);
  private static final Duration PAUSE = Duration.ofMillis(50);

  /** So soon an idle feed notices a bank that was restored. */
  private static final Duration ASK_AGAIN = Duration.ofSeconds(2);

  /** And so soon a gap that holds up none of its own records. */
  private static final Duration SURVEY_AGAIN = Duration.ofSeconds(20);

  private final FeedSettings settings;
  private final Bank bank;
  private final Topic topic;
  private final History history;
  private final Trails trails;
  private final DeadLetters deadLetters;
  private final Group group;
  private final Order order;
  private final Fetcher fetcher;
  private final Saver saver;

  /** By partition, the record at which it waits for the others. */
  private final Map<Integer, Item> waiting = new HashMap<>();

  private Set<Integer> share = Set.of();
  private @Nullable Rules lastRules;
  private boolean inStep;
  private boolean hasFetched;
  private boolean triedLetters;
  private long askedAtNanos;
  private long surveyedAtNanos;

  Pump(FeedSettings settings, Bank bank, Topic topic, Tally tally, Reporter reporter) {
    this.settings = settings;
    this.bank = bank;
    this.topic = topic;
    history = new History(bank, topic, settings, reporter);
    trails = history.trails;
    group = new Group(settings, topic, history, reporter);
    deadLetters = new DeadLetters(settings, topic, history, bank, reporter);
    order = new Order(settings, topic, history, bank.name());
    fetcher = new Fetcher(settings, topic);
    saver = new Saver(settings, bank, history, deadLetters, order, tally, reporter);
  }

  /** The first offset that the bank is not known to have. Any thread may ask. */
  long next(int partition) {
    return history.of(partition).next();
  }

  /** Only here does the operator's consent count. */
  void begin() {
    lastRules = bank.rules();
    trails.recall();
    history.begin();
    history.survey(settings.consent().loss());
    history.keepLandmarks();
    if (settings.consent().profile()) {
      trails.all().keySet().forEach(each -> trails.change(each, trail -> trail.before(next(each))));
    }
    commit();
  }

  private void commit() {
    group.commit(trails.commit(this::next));
  }

  void step() {
    boolean wasInStep = inStep;
    inStep = false;
    try {
      boolean saved = follow(wasInStep) && save(fetch());
      commit();
      inStep = saved;
    } catch (OffsetOutOfRangeException _) {
      // The next step's survey names the gap, unless another consumer has saved those offsets.
      Tasks.sleep(PAUSE);
    }
  }

  /** Catches up with the group, the bank and the brokers, and returns whether it has. */
  private boolean follow(boolean wasInStep) {
    Set<Integer> before = share;
    share = group.share(Duration.ZERO);
    long now = System.nanoTime();
    boolean unsure = !wasInStep || !before.containsAll(share);
    // Before the bank is asked, so that what others save meanwhile does not look lost.
    if (unsure) trails.recall();
    if (unsure || now - askedAtNanos > ASK_AGAIN.toNanos()) {
      history.requireSameTopic();
      Streams streams = history.askBank();
      if (streams.turns() == 0) history.begin();
      if (unsure) saver.goOnAfter(streams.newest());
      group.adoptNeglected();
      askedAtNanos = now;
    }
    boolean due = now - surveyedAtNanos > SURVEY_AGAIN.toNanos();
    if (unsure || due) {
      history.survey(false);
      // Kafka's client ignores brokers whose epochs have gone back, and waits in silence.
      if (due && !hasFetched) fetcher.close();
      hasFetched = false;
      surveyedAtNanos = now;
    }
    boolean wentBack = history.wentBack();
    if (unsure || wentBack) {
      waiting.clear();
      order.forget();

      deadLetters.expire(wentBack);
      triedLetters = false;
    }
    return !wentBack;
  }

  private List<Run> fetch() {
    order.expire(Objects.requireNonNull(lastRules));
    waiting
        .entrySet()
        .removeIf(at ->
            next(at.getKey()) != at.getValue().record.offset() || order.allows(at.getValue()));
    Map<Integer, Long> from = new HashMap<>();
    share.forEach(partition -> from.put(partition, next(partition)));
    from.keySet().removeAll(waiting.keySet());
    if (trails.all().entrySet().stream()
        .anyMatch(trail -> next(trail.getKey()) < trail.getValue().end())) {
      Rules rules = bank.rules();
      recallLetters(rules);
      Map<Integer, Long> doubts = doubts(rules);
      from.entrySet().removeIf(at -> at.getValue() >= limit(at.getKey(), doubts));
      if (!doubts.isEmpty()
          && trails.all().keySet().stream()
              .allMatch(each -> waiting.containsKey(each) || next(each) >= limit(each, doubts))) {
        if (doubts.entrySet().stream()
            .anyMatch(at -> lacksBanks(at.getKey(), at.getValue(), rules))) {
          throw new Unavailable(
              bank.name()
                  + " has not yet heard of all banks that had joined before its restore. To read without them, add --accept-profile.");
        }
        throw otherRules(doubts);
      }
    }
    if (from.isEmpty()) {
      var _ = group.share(PAUSE);
      return List.of();
    }
    return fetcher.fetch(from, POLL);
  }

  /** Returns whether the bank is where this consumer takes it to be. */
  private boolean save(List<Run> fetched) {
    if (fetched.isEmpty()) return true;
    hasFetched = true;
    history.confirm(fetched.stream().map(Run::partition).toList());
    // Asked after the fetch, so no record is read by a profile that was replaced before it came.
    Rules rules = bank.rules();
    boolean changed = !rules.equals(lastRules);
    lastRules = rules;
    // A restore may have changed them, and only a new look at the bank tells.
    if (changed) return false;
    order.expire(rules);
    recallLetters(rules);
    Map<Integer, Long> doubts = doubts(rules);
    List<Run> runs =
        fetched.stream()
            .map(run -> run.before(limit(run.partition(), doubts)))
            .map(run -> run.before(trails.of(run.partition()).endOfEra(next(run.partition()))))
            .toList();
    List<Outcome> outcomes = Tasks.map(runs, run -> saver.save(run, rules));
    commit();
    for (int at = 0; at < runs.size(); at++) {
      int partition = runs.get(at).partition();
      switch (outcomes.get(at)) {
        case Saver.Saved _ -> {}
        case Saver.Waits(var item) -> waiting.put(partition, item);
        case Saver.Hindered(var outage) -> throw outage;
        case Saver.OutOfStep _ -> group.leaveToOthers(partition);
      }
    }
    return !outcomes.contains(new Saver.OutOfStep());
  }

  /**
   * A feed that goes on as it did can do without its letters while they cannot be read, since what
   * was bad by the same rules is bad again.
   */
  private void recallLetters(Rules rules) {
    Map<Integer, Trail> all = trails.all();
    boolean goesOn =
        !all.isEmpty()
            && all.entrySet().stream()
                .allMatch(at ->
                    next(at.getKey()) > at.getValue().lastLetter()
                        && next(at.getKey()) >= at.getValue().firstNoted())
            && (all.values().stream().anyMatch(trail -> trail.wasLastReadBy(rules))
                || all.values().stream().allMatch(trail -> trail.eras().isEmpty()));
    if (goesOn && triedLetters) return;
    triedLetters = true;
    try {
      deadLetters.recall();
    } catch (Unavailable | RetriableException outage) {
      if (!goesOn) throw outage;
    }
  }

  private boolean lacksBanks(int partition, long offset, Rules rules) {
    return trails.of(partition).banksAt(offset) > rules.banks().size();
  }

  /** By partition, the first record that the bank has lost and that was read by other rules. */
  private Map<Integer, Long> doubts(Rules rules) {
    Map<Integer, Long> doubts = new TreeMap<>();
    trails
        .all()
        .forEach((partition, trail) -> {
          long next = next(partition);
          boolean knowsLetters =
              trail.lastLetter() < next || deadLetters.hasAny(partition, trail.lastLetter());
          long first = trail.firstInDoubt(next, rules, knowsLetters);
          if (first < Long.MAX_VALUE) doubts.put(partition, first);
        });
    return doubts;
  }

  /** While any record is in doubt, the rules may be a backup's, so no new one is read by them. */
  private long limit(int partition, Map<Integer, Long> doubts) {
    return doubts.isEmpty()
        ? Long.MAX_VALUE
        : doubts.getOrDefault(partition, trails.of(partition).end());
  }

  private Failure otherRules(Map<Integer, Long> doubts) {
    return new Failure(
        ("%s has lost the records from %s on, which were first read by another profile or other"
                + " options. By the present ones they may be other transfers, and dead letters that"
                + " were resent may count twice. Declare the profile and give the options of that"
                + " time, or read them by the present ones with --accept-profile.")
            .formatted(
                bank.name(),
                doubts.entrySet().stream()
                    .map(at -> topic.partition(at.getKey()) + "@" + at.getValue())
                    .collect(joining(", "))));
  }

  @Override
  public void close() {
    try (history;
        deadLetters;
        fetcher;
        order;
        group) {
      commit();
    } catch (RetriableException _) {
      // As after a kill, the next batch extends the trail.
    }
  }
}
