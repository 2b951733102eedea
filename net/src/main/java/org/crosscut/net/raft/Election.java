package org.crosscut.net.raft;

import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.crosscut.net.raft.Message.Ballot;
import org.crosscut.net.raft.Message.Vote;
import org.jspecify.annotations.Nullable;

/**
 * When a voter stands, and whom it votes for. A candidate first holds a trial, which changes
 * nothing, so that one which is merely cut off unseats nobody.
 *
 * <p>A voter that accepts a leader's call gives a <em>pledge</em> to help elect nobody for {@link
 * LogConfig#shortestElectionTimeout}. So a leader that a majority has lately answered has no
 * successor. Only that leader's resignation ends a pledge early.
 *
 * <p>A ballot waits for its term to be saved. No fixed timeout fits every disk, so a candidate
 * waits for each voter that answered its trial, and a voter does not stand while it saves.
 */
final class Election {
  private static final class Campaign {
    private final boolean trial;
    private final Set<String> granted = new HashSet<>();
    private final Set<String> awaited = new HashSet<>();

    Campaign(boolean trial) {
      this.trial = trial;
    }
  }

  private final LogConfig config;
  private final Run run;
  private final Replica replica;
  private final BooleanSupplier diskHangs;

  /** Those that have not answered the last trial, and may be paused or cut off. */
  private final Set<String> silent = new HashSet<>();

  private @Nullable Campaign campaign;
  private @Nullable String votedFor;
  private long standNanos;
  private long abstainUntilNanos;
  private OptionalLong pledgedNanos = OptionalLong.empty();
  private long vacatedTerm = -1;
  private int saving;

  Election(LogConfig config, Run run, Replica replica, BooleanSupplier diskHangs) {
    this.config = config;
    this.run = run;
    this.replica = replica;
    this.diskHangs = diskHangs;
    votedFor = config.self();
    abstainUntilNanos = run.nanos();
    if (replica.isAlone()) {
      standNanos = run.nanos();
    } else {
      retrySoon();
      // An earlier run may have answered a leader a moment ago.
      if (replica.term() > 0) pledgedNanos = OptionalLong.of(run.nanos());
    }
  }

  boolean isVacated(long term) {
    return term == vacatedTerm;
  }

  void pledge() {
    pledgedNanos = OptionalLong.of(run.nanos());
    awaitLeader();
  }

  /** A death and a split vote must fit the 3 s that ingest may pause. */
  void awaitLeader() {
    campaign = null;
    Duration timeout = config.electionTimeout();
    standNanos = run.afterBetween(timeout, timeout.plus(timeout.dividedBy(2)));
  }

  void onNewTerm() {
    votedFor = null;
    campaign = null;
  }

  /** Keeps a leader that has resigned from standing while the others may be electing. */
  void abstain() {
    vacatedTerm = replica.term();
    Duration election = Collections.max(List.of(config.contactTimeout(), config.leadTimeout()));
    abstainUntilNanos = run.after(election.multipliedBy(2));
  }

  void onResigned(String heir) {
    vacatedTerm = replica.term();
    silent.clear();
    standNanos = run.afterBetween(config.electionTimeout().dividedBy(2), config.electionTimeout());
    if (heir.equals(config.self()) && mayStand()) stand();
  }

  void tick() {
    if (!run.isPast(standNanos) || !run.isPast(abstainUntilNanos) || saving > 0) return;
    if (campaign != null && !campaign.trial && !silent.containsAll(campaign.awaited)) return;
    retrySoon();
    if (!mayStand()) return;
    // A trial goes on, so that an answer counts however long it takes.
    Campaign trial = campaign != null && campaign.trial ? campaign : new Campaign(true);
    campaign = trial;
    silent.addAll(others());
    canvass(trial, replica.term() + 1, config.electionTimeout());
    count(trial, config.self());
  }

  void onVote(String candidate, Vote vote, Consumer<Message> reply) {
    boolean vacated = vote.vacated() || isVacated(vote.term() - 1);
    if (replica.leadership().isPresent() || !supports(vote.last(), vacated)) {
      reply.accept(new Ballot(replica.term(), false));
      return;
    }
    boolean upToDate = vote.last().reaches(replica.entries().last());
    if (vote.trial()) {
      boolean granted = upToDate && vote.term() > replica.term();
      if (granted) standNoSoonerThanARetry();
      reply.accept(new Ballot(replica.term(), granted));
      return;
    }
    replica.learn(vote.term());
    boolean granted =
        upToDate
            && vote.term() == replica.term()
            && (votedFor == null || votedFor.equals(candidate));
    if (granted) votedFor = candidate;
    Ballot ballot = new Ballot(replica.term(), granted);
    Consumer<Message> later = run.answerLater(reply);
    whenSaved(() -> {
      if (granted && replica.term() == ballot.term()) awaitLeader();
      later.accept(ballot);
    });
  }

  private boolean mayStand() {
    return replica.voters().counted().contains(config.self())
        && supports(replica.entries().last(), isVacated(replica.term()));
  }

  private List<String> others() {
    return replica.voters().counted().stream().filter(name -> !name.equals(config.self())).toList();
  }

  /** A log that ends before the floor may lack an entry which this voter has acknowledged. */
  private boolean supports(Position last, boolean vacated) {
    Duration length =
        config.patient().getAsBoolean() ? config.leadTimeout() : config.shortestElectionTimeout();
    boolean pledged =
        pledgedNanos.isPresent() && run.nanos() - pledgedNanos.getAsLong() <= length.toNanos();
    return (vacated || !pledged) && last.reaches(replica.floor()) && !diskHangs.getAsBoolean();
  }

  private void stand() {
    replica.learn(replica.term() + 1);
    votedFor = config.self();
    Campaign real = new Campaign(false);
    campaign = real;
    canvass(real, replica.term(), config.longestVote());
    whenSaved(() -> {
      standNoSoonerThanARetry();
      count(real, config.self());
    });
  }

  private void canvass(Campaign own, long term, Duration timeout) {
    Vote vote = new Vote(term, replica.entries().last(), own.trial, isVacated(term - 1));
    for (String voter : others()) {
      if (!own.awaited.contains(voter)
          && run.call(voter, vote, timeout, reply -> onBallot(own, voter, reply))) {
        own.awaited.add(voter);
      }
    }
  }

  private void onBallot(Campaign own, String voter, Message reply) {
    own.awaited.remove(voter);
    if (!(reply instanceof Ballot(long term, boolean granted))) return;
    silent.remove(voter);
    if (replica.learn(term) || own != campaign) return;
    if (!own.trial) standNoSoonerThanARetry();
    if (granted) count(own, voter);
  }

  private void count(Campaign own, String voter) {
    own.granted.add(voter);
    if (own != campaign
        || !own.granted.contains(config.self())
        || !replica.voters().isQuorum(own.granted)) {
      return;
    }
    campaign = null;
    if (!own.trial) replica.lead();
    else if (mayStand()) stand();
  }

  private void whenSaved(Runnable action) {
    saving++;
    replica
        .entries()
        .whenDurable(() -> {
          saving--;
          action.run();
        });
  }

  private void retrySoon() {
    standNanos = run.afterBetween(config.heartbeat(), config.heartbeat().multipliedBy(4));
  }

  private void standNoSoonerThanARetry() {
    long before = standNanos;
    retrySoon();
    if (before - standNanos > 0) standNanos = before;
  }
}
