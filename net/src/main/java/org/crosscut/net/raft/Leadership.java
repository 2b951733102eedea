package org.crosscut.net.raft;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.crosscut.base.Unavailable;
import org.crosscut.net.raft.Message.Confirmed;
import org.crosscut.net.raft.Message.Failed;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A leader's term: it takes entries, commits them, confirms reads, changes the voters, and may hand
 * over.
 */
final class Leadership {
  private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);
  private static final String COMMITTING = "a change of the voters is being committed";
  private static final int MOST_PENDING_BYTES = 64 << 20;
  private static final int LEAST_COST_BYTES = 16 << 10;
  private static final int MOST_UNHURRIED_BYTES = 256 << 10;

  private record Pending(long index, int costBytes, CompletableFuture<byte[]> reply) {}

  /** It is confirmed by a majority's answers to calls that were made in its round or later. */
  private record Read(long round, long index, Consumer<Message> reply) {}

  private record Handover(Set<String> heirs, long deadlineNanos) {}

  private final LogConfig config;
  private final Run run;
  private final Replica replica;
  private final Entries entries;
  private final UUID id;
  private final long term;
  private final long firstIndex;
  private final long beganNanos;

  private final Deque<Pending> pending = new ArrayDeque<>();
  private final Deque<Read> reads = new ArrayDeque<>();
  private List<Follower> followers = List.of();

  /** How far a majority of the established voters has stored the log. */
  private long storedIndex = Position.NONE.index();

  /** Commits up to this entry are announced at once. */
  private long urgentIndex;

  private long unhurriedBytes;
  private long announcedIndex = Position.NONE.index();
  private long announceNanos;
  private long streamsUntilNanos;
  private long seatedIndex;
  private long pendingBytes;
  private long round;
  private @Nullable Handover handover;
  private boolean ended;

  Leadership(LogConfig config, Run run, Replica replica) {
    this.config = config;
    this.run = run;
    this.replica = replica;
    entries = replica.entries();
    id = run.drawId();
    term = replica.term();
    firstIndex = entries.lastIndex() + 1;
    beganNanos = run.nanos();
    announceNanos = beganNanos;
    streamsUntilNanos = beganNanos;
  }

  UUID id() {
    return id;
  }

  long term() {
    return term;
  }

  /** Rises with each read that is to be confirmed. */
  long round() {
    return round;
  }

  boolean leads(Follower follower) {
    return !ended && followers.contains(follower);
  }

  /**
   * How much of the log that voter may be sent. A site can restart without hearing a newcomer, so
   * that must never have the longest log.
   */
  long lastIndexFor(String voter) {
    return replica.voters().established().contains(voter)
        ? entries.lastIndex()
        : Math.max(storedIndex, entries.committedIndex());
  }

  /**
   * What the followers are told is committed. Unless somebody waits for it there, it moves once a
   * heartbeat, so that a stream of small entries takes one call each, and they are applied
   * together.
   */
  long announcedIndex() {
    long committed = entries.committedIndex();
    if (committed > announcedIndex && (announcedIndex < urgentIndex || run.isPast(announceNanos))) {
      announcedIndex = committed;
      announceNanos = run.after(config.heartbeat());
    }
    return announcedIndex;
  }

  /** Whether a follower that was last told of that index needs a call only to hear of more. */
  boolean owesNews(long toldIndex) {
    return toldIndex < Math.min(urgentIndex, entries.committedIndex());
  }

  /** Entries of earlier terms are committed only by one of its own. */
  void open() {
    VoterSet voters = replica.voters();
    // A log that was restored, or founded anew, may lack the set that the settings have.
    seat(entries.history().votersNumber() < voters.number() ? voters : null);
  }

  /** False at once after a long pause. */
  boolean isInCharge() {
    return replica.appliedIndex() >= firstIndex && isAnsweredWithin(config.leadTimeout());
  }

  /** Whether a majority has accepted it so lately that each one's pledge still binds it. */
  boolean isUnrivalled() {
    return isInCharge() && isAnsweredWithin(config.shortestElectionTimeout());
  }

  boolean isLost() {
    Duration timeout = config.leadTimeout();
    return run.isPast(beganNanos + timeout.toNanos()) && !isAnsweredWithin(timeout);
  }

  /** The index that every follower in contact has reached. Silent ones hold nothing back. */
  long neededIndex() {
    long needed = Long.MAX_VALUE;
    for (Follower each : followers) {
      if (each.answeredWithin(config.leadTimeout())) needed = Math.min(needed, each.matchIndex());
    }
    return needed;
  }

  Map<String, Long> matchIndexes() {
    return followers.stream().collect(Collectors.toMap(Follower::name, Follower::matchIndex));
  }

  /**
   * Gives the machine's reply, or fails with {@link NotSubmitted} or {@link Unavailable}.
   *
   * @param urgent whether to announce its commit at once
   */
  void submit(byte[] data, boolean urgent, CompletableFuture<byte[]> reply) {
    int costBytes = Math.max(data.length, LEAST_COST_BYTES);
    if (!isInCharge() || handover != null) {
      reply.completeExceptionally(new NotSubmitted(config.self() + " does not lead"));
      return;
    }
    if (pendingBytes + costBytes > MOST_PENDING_BYTES) {
      reply.completeExceptionally(new NotSubmitted("the log is overloaded"));
      return;
    }
    Pending request = new Pending(entries.lastIndex() + 1, costBytes, reply);
    pending.add(request);
    pendingBytes += costBytes;
    unhurriedBytes += data.length;
    boolean isAlone = run.isPast(streamsUntilNanos);
    streamsUntilNanos = run.after(config.heartbeat());
    if (urgent || isAlone || unhurriedBytes > MOST_UNHURRIED_BYTES) {
      urgentIndex = request.index;
      unhurriedBytes = 0;
    }
    entries.put(List.of(new Entry(term, request.index, id, data)));
    followers.forEach(Follower::advance);
  }

  /**
   * Takes the next step toward that change, if it can. Says what it waits for, unless it is done.
   */
  Optional<String> pursue(VoterChange change) {
    VoterSet now = replica.voters();
    if (!isInCharge() || handover != null) return Optional.of("the lead is changing hands");
    if (now.joint() || !now.equals(replica.committedVoters())) return Optional.of(COMMITTING);
    if (change.isMetBy(now)) return Optional.empty();
    return change.refusalBy(now).or(() -> Optional.of(begin(change.appliedTo(now))));
  }

  private String begin(VoterSet next) {
    List<String> lagging =
        followers.stream()
            .filter(each -> !each.keepsUp() || each.matchIndex() < seatedIndex)
            .map(Follower::name)
            .filter(next.counted()::contains)
            .toList();
    List<String> ready = next.counted().stream().filter(name -> !lagging.contains(name)).toList();
    if (!next.isQuorum(ready) || !next.established().containsAll(lagging)) {
      return "waiting for %s to catch up".formatted(String.join(", ", lagging));
    }
    if (!next.voters().contains(config.self())) {
      handOver(Set.copyOf(ready), config.electionTimeout());
      return config.self() + " is handing over the lead";
    }
    seat(next);
    return COMMITTING;
  }

  /** Ends a joint set once that is committed. A leader that is to leave has its heir do so. */
  private void concludeChange() {
    VoterSet now = replica.voters();
    if (!now.joint()
        || ended
        || handover != null
        || entries.committedIndex() < firstIndex
        || !now.equals(replica.committedVoters())) return;
    if (now.voters().contains(config.self())) seat(now.concluded());
    else handover = new Handover(Set.copyOf(now.voters()), run.after(config.electionTimeout()));
  }

  /** Logs an entry without data, and deals with the voters that hold from then on. */
  private void seat(@Nullable VoterSet next) {
    if (next != null) LOG.info("{} logs {}", config.self(), next);
    seatedIndex = entries.lastIndex() + 1;
    urgentIndex = seatedIndex;
    replica.put(List.of(Entry.seating(term, seatedIndex, next)));
    followers =
        replica.voters().allBut(config.self()).stream()
            .map(name ->
                Objects.requireNonNullElseGet(
                    follower(name), () -> new Follower(name, config, replica, this)))
            .toList();
    followers.forEach(Follower::advance);
  }

  private @Nullable Follower follower(String name) {
    for (Follower each : followers) if (each.name().equals(name)) return each;
    return null;
  }

  /**
   * Replies with an index that covers every entry acknowledged before this call, once a majority
   * has accepted this leader anew. It relies on no clock.
   */
  void confirm(Consumer<Message> reply) {
    if (!isInCharge()) {
      reply.accept(new Failed(config.self() + " does not lead"));
      return;
    }
    urgentIndex = Math.max(urgentIndex, entries.committedIndex());
    reads.add(new Read(++round, entries.committedIndex(), reply));
    onProgress();
  }

  /**
   * Takes no more entries, and resigns in favour of one of these voters as soon as that has the
   * whole log and every entry is answered, or else after the wait. Says whether any is in touch.
   */
  boolean handOver(Set<String> heirs, Duration wait) {
    if (heir(heirs).isEmpty()) return false;
    if (handover == null) handover = new Handover(heirs, run.after(wait));
    onProgress();
    return true;
  }

  boolean isHandingOver() {
    return handover != null;
  }

  void tick() {
    followers.forEach(Follower::giveUpIfSlow);
    onProgress();
  }

  void onApplied(long index, byte[] reply) {
    if (pending.isEmpty() || pending.getFirst().index != index) return;
    Pending done = pending.removeFirst();
    pendingBytes -= done.costBytes;
    done.reply.complete(reply);
    resignIfDue();
  }

  void doubtThoseSilentSince(long nanos) {
    followers.forEach(each -> each.doubtIfSilentSince(nanos));
  }

  /** Acts on whatever a follower or this disk has newly reached. */
  void onProgress() {
    VoterSet voters = replica.voters();
    ToLongFunction<String> indexes = figures(entries.durableIndex(), Follower::countedIndex);
    storedIndex = VoterSet.reachedByMajority(voters.established(), indexes);
    long stored = voters.reachedByQuorum(indexes);
    if (stored >= firstIndex) replica.commit(stored);
    long confirmed = voters.reachedByQuorum(figures(round, Follower::answeredRound));
    while (!reads.isEmpty() && reads.getFirst().round <= confirmed) {
      Read read = reads.removeFirst();
      read.reply.accept(new Confirmed(read.index));
    }
    concludeChange();
    followers.forEach(Follower::advance);
    resignIfDue();
  }

  void end() {
    ended = true;
    String reason = config.self() + " stopped leading before it applied the entry";
    pending.forEach(each -> each.reply.completeExceptionally(new Unavailable(reason)));
    reads.forEach(each -> each.reply.accept(new Failed(config.self() + " does not lead")));
  }

  private void resignIfDue() {
    if (handover == null || ended) return;
    Follower heir = heir(handover.heirs).orElse(null);
    if (heir == null) {
      handover = null;
    } else if ((pending.isEmpty() && heir.matchIndex() == entries.lastIndex())
        || run.isPast(handover.deadlineNanos)) {
      replica.resign(heir.name());
    }
  }

  private Optional<Follower> heir(Set<String> heirs) {
    return followers.stream()
        .filter(each -> heirs.contains(each.name()) && each.isInStep())
        .filter(each -> replica.voters().voters().contains(each.name()))
        .max(Comparator.comparingLong(Follower::matchIndex));
  }

  private boolean isAnsweredWithin(Duration time) {
    return replica.voters().reachedByQuorum(figures(1, each -> each.answeredWithin(time) ? 1 : 0))
        == 1;
  }

  private ToLongFunction<String> figures(long own, ToLongFunction<Follower> reached) {
    return name -> {
      Follower follower = follower(name);
      return follower != null
          ? reached.applyAsLong(follower)
          : name.equals(config.self()) ? own : Position.NONE.index();
    };
  }
}
