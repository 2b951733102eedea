package org.crosscut.net.raft;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.crosscut.base.Unavailable;
import org.crosscut.net.raft.Message.Confirmed;
import org.crosscut.net.raft.Message.Failed;
import org.jspecify.annotations.Nullable;

/** A leader's term: it takes entries, commits them, confirms reads, and may hand over. */
final class Leadership {
  private static final int MOST_PENDING_BYTES = 64 << 20;
  private static final int LEAST_COST_BYTES = 16 << 10;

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
  private final List<Follower> followers;
  private final Deque<Pending> pending = new ArrayDeque<>();
  private final Deque<Read> reads = new ArrayDeque<>();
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
    followers =
        config.others().stream().map(name -> new Follower(name, config, replica, this)).toList();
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

  boolean hasEnded() {
    return ended;
  }

  /** Entries of earlier terms are committed only by one of its own. */
  void open() {
    entries.put(List.of(Entry.opening(term, firstIndex)));
    followers.forEach(Follower::advance);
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

  /** Gives the machine's reply, or fails with {@link NotSubmitted} or {@link Unavailable}. */
  void submit(byte[] data, CompletableFuture<byte[]> reply) {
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
    entries.put(List.of(new Entry(term, request.index, id, data)));
    followers.forEach(Follower::advance);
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
    long stored = reachedByMajority(entries.durableIndex(), Follower::countedIndex);
    if (stored >= firstIndex) replica.commit(stored);
    long confirmed = reachedByMajority(round, Follower::answeredRound);
    while (!reads.isEmpty() && reads.getFirst().round <= confirmed) {
      Read read = reads.removeFirst();
      read.reply.accept(new Confirmed(read.index));
    }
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
        .max(Comparator.comparingLong(Follower::matchIndex));
  }

  private boolean isAnsweredWithin(Duration time) {
    int answered = 1;
    for (Follower each : followers) if (each.answeredWithin(time)) answered++;
    return answered >= config.majority();
  }

  private long reachedByMajority(long own, ToLongFunction<Follower> reached) {
    long[] all =
        LongStream.concat(LongStream.of(own), followers.stream().mapToLong(reached))
            .sorted()
            .toArray();
    return all[all.length - config.majority()];
  }
}
