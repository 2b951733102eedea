package org.crosscut.net.raft;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.crosscut.net.raft.Message.Append;
import org.crosscut.net.raft.Message.Ballot;
import org.crosscut.net.raft.Message.Beat;
import org.crosscut.net.raft.Message.Failed;
import org.crosscut.net.raft.Message.Stored;

/**
 * A leader's dealings with one follower. It sends one batch at a time, and whatever arrives
 * meanwhile forms the next. Heartbeats go on beside a slow batch, so that a slow disk unseats no
 * leader. The follower may come back with an older disk, so at the first failure or mismatch all
 * that it held is forgotten, and probes find where the two logs meet.
 */
final class Follower {
  /** The leader probes much sooner, but a batch that is only slow still arrives. */
  private static final Duration BATCH_TIMEOUT = Duration.ofMinutes(1);

  private static final int LEAST_PATIENCE_FACTOR = 3;
  private static final long NOTHING = Position.NONE.index();

  private final String name;
  private final LogConfig config;
  private final Run run;
  private final Replica replica;
  private final Leadership leader;
  private long nextIndex = Long.MAX_VALUE;
  private long matchIndex = NOTHING;
  private boolean probing = true;
  private long sentCommittedIndex = NOTHING;

  /** Counts appends, so that the answer to one that was given up is ignored. */
  private long appends;

  private boolean appending;
  private long appendedNanos;
  private boolean beating;
  private long restUntilNanos;
  private long beatNanos;
  private long calledRound;
  private long answeredRound;
  private long heardNanos;
  private boolean doubted;
  private boolean keptUp;
  private int patienceFactor = LEAST_PATIENCE_FACTOR;

  /** When the latest call that it accepted as its leader's was made. */
  private OptionalLong acceptedNanos = OptionalLong.empty();

  Follower(String name, LogConfig config, Replica replica, Leadership leader) {
    this.name = name;
    this.config = config;
    this.run = replica.run();
    this.replica = replica;
    this.leader = leader;
    restUntilNanos = run.nanos();
    beatNanos = run.nanos();
  }

  String name() {
    return name;
  }

  long matchIndex() {
    return matchIndex;
  }

  /** Its match, unless that waits to be confirmed. */
  long countedIndex() {
    return doubted ? NOTHING : matchIndex;
  }

  /** What it said before that moment completes no majority: it may have lost its disk since. */
  void doubtIfSilentSince(long nanos) {
    if (doubted || matchIndex <= replica.entries().committedIndex() || heardNanos - nanos >= 0)
      return;
    doubted = true;
    beatNanos = run.nanos();
  }

  long answeredRound() {
    return answeredRound;
  }

  boolean answeredWithin(Duration time) {
    return acceptedNanos.isPresent() && run.nanos() - acceptedNanos.getAsLong() <= time.toNanos();
  }

  boolean isInStep() {
    return !probing && answeredWithin(config.electionTimeout());
  }

  /** Whether a quorum that needs it would wait for one batch at most. */
  boolean keepsUp() {
    return isInStep() && keptUp;
  }

  /**
   * One connection can be dead while the heartbeats pass on others. But a batch may also be only
   * slow, and copies of it would then pile up, so the next one is given twice as long.
   */
  void giveUpIfSlow() {
    if (!appending || !run.isPast(appendedNanos + config.leadTimeout().toNanos())) return;
    if (!answeredWithin(config.leadTimeout())) {
      forget();
    } else if (run.isPast(appendedNanos + patience().toNanos())) {
      if (patience().compareTo(BATCH_TIMEOUT) < 0) patienceFactor *= 2;
      forget();
    }
  }

  private Duration patience() {
    return config.leadTimeout().multipliedBy(patienceFactor);
  }

  /** Makes whatever call is due. */
  void advance() {
    if (!leader.leads(this) || run.shuns(name)) return;
    Entries entries = replica.entries();
    boolean due = run.isPast(beatNanos) || calledRound < leader.round();
    if (appending || !run.isPast(restUntilNanos)) {
      if (due && !beating) beat(false);
    } else if (due
        || probing
        || nextIndex <= leader.lastIndexFor(name)
        || leader.owesNews(sentCommittedIndex)) {
      append(entries);
    }
  }

  private void append(Entries entries) {
    nextIndex = Math.min(nextIndex, entries.lastIndex() + 1);
    Position previous = entries.before(nextIndex).orElse(null);
    if (previous == null) {
      forget();
      beat(true);
      return;
    }
    long serial = ++appends;
    appending = true;
    appendedNanos = run.nanos();
    long lastIndex = leader.lastIndexFor(name);
    if (probing || nextIndex > lastIndex) {
      send(serial, previous, List.of());
    } else {
      entries.fetch(nextIndex, lastIndex, batch -> send(serial, previous, batch));
    }
  }

  private void send(long serial, Position previous, List<Entry> batch) {
    if (serial != appends || !leader.leads(this)) return;
    long committedIndex = replica.entries().committedIndex();
    sentCommittedIndex = leader.announcedIndex();
    Append append = new Append(leader.term(), previous, batch, sentCommittedIndex);
    Duration timeout = batch.isEmpty() ? patience() : BATCH_TIMEOUT;
    call(
        append,
        timeout,
        reply -> {
          if (serial == appends) onStored(append, committedIndex, reply);
        });
  }

  private void onStored(Append append, long committedIndex, Message reply) {
    appending = false;
    if (!(reply instanceof Stored stored)) {
      forget();
    } else if (stored.matches()) {
      probing = false;
      if (!append.entries().isEmpty()
          && !run.isPast(appendedNanos + config.leadTimeout().toNanos())) {
        patienceFactor = LEAST_PATIENCE_FACTOR;
      }
      if (!append.entries().isEmpty() && stored.nextIndex() == nextIndex) rest();
      if (stored.durableIndex() > matchIndex) leader.doubtThoseSilentSince(appendedNanos);
      nextIndex = stored.nextIndex();
      matchIndex = stored.durableIndex();
      keptUp = matchIndex >= committedIndex;
    } else {
      probing = true;
      nextIndex = stored.nextIndex();
      matchIndex = NOTHING;
    }
  }

  private void beat(boolean behind) {
    beating = true;
    call(
        new Beat(leader.term(), behind),
        config.leadTimeout().dividedBy(2),
        reply -> {
          beating = false;
          if (reply instanceof Failed failed && failed.gone()) forget();
        });
  }

  private void call(Message call, Duration timeout, Consumer<Message> onReply) {
    long sentNanos = run.nanos();
    long round = leader.round();
    beatNanos = run.after(config.heartbeat());
    calledRound = round;
    Consumer<Message> hear =
        reply -> {
          if (!leader.leads(this)) return;
          if (reply instanceof Ballot ballot && replica.learn(ballot.term())) return;
          if (reply instanceof Stored stored) {
            if (replica.learn(stored.term())) return;
            heardNanos = run.nanos();
            doubted = false;
            answeredRound = Math.max(answeredRound, round);
            if (acceptedNanos.isEmpty() || sentNanos - acceptedNanos.getAsLong() > 0) {
              acceptedNanos = OptionalLong.of(sentNanos);
            }
          }
          onReply.accept(reply);
          leader.onProgress();
        };
    if (!run.call(name, call, timeout, hear)) onReply.accept(new Failed("it is shunned"));
  }

  private void forget() {
    appends++;
    appending = false;
    probing = true;
    nextIndex = Long.MAX_VALUE;
    matchIndex = NOTHING;
    rest();
  }

  private void rest() {
    restUntilNanos = run.after(config.heartbeat());
  }
}
