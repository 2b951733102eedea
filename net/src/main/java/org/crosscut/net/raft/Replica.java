package org.crosscut.net.raft;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.crosscut.net.raft.Message.Append;
import org.crosscut.net.raft.Message.Ballot;
import org.crosscut.net.raft.Message.Barrier;
import org.crosscut.net.raft.Message.Beat;
import org.crosscut.net.raft.Message.Failed;
import org.crosscut.net.raft.Message.Resigned;
import org.crosscut.net.raft.Message.Stored;
import org.crosscut.net.raft.Message.Vote;
import org.crosscut.net.raft.Report.Standing;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run of Raft at a voter that has been admitted, until it stops or fails. It follows, and
 * applies what is committed. Its {@link Election} may make it a {@link Leadership}, which any
 * higher term ends. The run begins with its term's vote spent, so votes need only last in memory.
 */
final class Replica {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

  private final LogConfig config;
  private final Run run;
  private final Storage storage;
  private final Survey.Admit admitted;
  private final VoterSet knownVoters;
  private final Consumer<VoterSet> onVoters;
  private final Entries entries;
  private final Election election;
  private final Contact contact;
  private final Backlog backlog = new Backlog();
  private final Deque<Entry> toApply = new ArrayDeque<>();
  private long term;
  private long appliedIndex;
  private boolean applying;
  private @Nullable Leadership leadership;
  private @Nullable String followed;

  /** The voter that is known to have won this term, whether or not it still leads. */
  private @Nullable String winner;

  private @Nullable String checkpointSource;

  /**
   * The machine must be in the checkpoint's state.
   *
   * @param knownVoters a committed set, which holds until the log has a later one
   * @param onVoters hears which set holds, whenever the log has changed
   */
  Replica(
      LogConfig config,
      Run run,
      Storage storage,
      Storage.Found found,
      Survey.Admit admitted,
      VoterSet knownVoters,
      Consumer<VoterSet> onVoters) {
    this.config = config;
    this.run = run;
    this.storage = storage;
    this.admitted = admitted;
    this.knownVoters = knownVoters;
    this.onVoters = onVoters;
    term = admitted.term();
    appliedIndex = found.checkpoint().index();
    entries = new Entries(run, storage, found, this::onDurable);
    election = new Election(config, run, this, storage::hung);
    contact = new Contact(config, run);
  }

  Run run() {
    return run;
  }

  Entries entries() {
    return entries;
  }

  Contact contact() {
    return contact;
  }

  long term() {
    return term;
  }

  long appliedIndex() {
    return appliedIndex;
  }

  /** No log that ends before it may be elected. */
  Position floor() {
    return admitted.floor();
  }

  /** Whether the log holds all that this voter may ever have acknowledged. */
  boolean isWhole() {
    return entries.last().reaches(floor());
  }

  /** A set holds as soon as it is in the log. */
  VoterSet voters() {
    return entries.history().voters(knownVoters);
  }

  VoterSet committedVoters() {
    return entries.history().committedVoters(knownVoters);
  }

  /** Whether it is its site's only voter, and not just passing through the time when it was. */
  boolean isAlone() {
    return voters().isOnly(config.self()) && isWhole();
  }

  /** See {@link Entries#put}. */
  void put(List<Entry> fresh) {
    entries.put(fresh);
    onVoters.accept(voters());
  }

  /** Present from its election on. */
  Optional<Leadership> leadership() {
    return Optional.ofNullable(leadership);
  }

  /** Whether it leads, has applied all earlier terms, and lately heard from a majority. */
  boolean isLeader() {
    return leadership != null && leadership.isInCharge();
  }

  boolean isCaughtUp() {
    return isLeader() || contact.caughtUp(appliedIndex);
  }

  boolean isHeldBack() {
    return !isLeader() && contact.isHeldBack(appliedIndex);
  }

  Optional<String> leader() {
    if (isLeader()) return Optional.of(config.self());
    return Optional.ofNullable(followed).filter(_ -> contact.leaderSeemsAlive());
  }

  /** The leader that has last said that this voter needs its checkpoint, once. */
  Optional<String> takeCheckpointSource() {
    Optional<String> source = Optional.ofNullable(checkpointSource);
    checkpointSource = null;
    return source;
  }

  Report report() {
    History history = entries.history();
    if (storage.hung() && entries.durableIndex() < entries.lastIndex()) {
      // It cannot wait for a sync. Only a leader's unsynced entries can hold another's promise, and
      // that soon gives way.
      if (leadership != null) return Report.LOADING;
      history = history.upTo(entries.durableIndex());
    }
    Standing standing = history.last().reaches(floor()) ? Standing.WHOLE : Standing.UNPROVEN;
    if (leadership != null) {
      standing = Standing.LEADING;
      history = history.with(history.last(), leadership.id());
    }
    return new Report(term, history, floor(), standing, admitted.lineage(), 0);
  }

  /**
   * A voter that starts must hear from whoever counts its old acknowledgments. If the term's leader
   * has stepped down here, or was that voter itself, nobody does any longer.
   */
  Report reportTo(String asker) {
    Report own = report();
    boolean isOver = config.self().equals(winner) || asker.equals(winner);
    return isOver && own.standing() == Standing.WHOLE && voters().counted().contains(asker)
        ? new Report(term, own.history(), own.floor(), Standing.LEADING, own.lineage(), 0)
        : own;
  }

  void tick() {
    if (leadership == null) {
      election.tick();
    } else if (leadership.isLost()) {
      LOG.info("{} has lost touch with its followers in term {}", config.self(), term);
      stepDown();
    } else {
      if (isLeader()) contact.lead();
      leadership.tick();
    }
    catchUp();
    applyNext();
  }

  /** {@code hasRoom} is whether the disk can take the call's entries. */
  void onCall(String from, Message call, boolean hasRoom, Consumer<Message> reply) {
    if (isAlone() && !(call instanceof Barrier)) {
      reply.accept(new Failed(config.self() + " is its site's only voter"));
      return;
    }
    switch (call) {
      case Vote vote -> election.onVote(from, vote, reply);
      case Append append when follow(from, append.term()) -> onAppend(append, hasRoom, reply);
      case Beat beat when follow(from, beat.term()) -> {
        if (beat.behind()) {
          contact.lapse();
          checkpointSource = from;
        }
        reply.accept(new Stored(term, true, 0, Position.NONE.index()));
      }
      case Resigned(long ended, String heir) when ended == term -> {
        followed = null;
        election.onResigned(heir);
        reply.accept(new Ballot(term, false));
      }
      case Barrier() when leadership != null -> leadership.confirm(run.answerLater(reply));
      default -> reply.accept(new Ballot(term, false));
    }
  }

  /** Goes on to a term if it is higher, and says whether it was. */
  boolean learn(long heardTerm) {
    if (heardTerm <= term) return false;
    stepDown();
    term = heardTerm;
    winner = null;
    followed = null;
    election.onNewTerm();
    entries.saveTerm(term);
    return true;
  }

  void lead() {
    LOG.info("{} is elected in term {}", config.self(), term);
    winner = config.self();
    leadership = new Leadership(config, run, this);
    leadership.open();
  }

  /** Steps down, and has the heir stand at once. No lease of this leader's is left to wait out. */
  void resign(String heir) {
    stepDown();
    election.abstain();
    for (String voter : voters().allBut(config.self())) {
      run.call(voter, new Resigned(term, heir), config.electionTimeout(), _ -> {});
    }
  }

  void commit(long index) {
    entries.commit(index);
    applyNext();
  }

  void stop() {
    stepDown();
    run.end();
  }

  private void stepDown() {
    Leadership ended = leadership;
    if (ended == null) return;
    leadership = null;
    ended.end();
    election.awaitLeader();
  }

  private boolean follow(String leader, long leaderTerm) {
    if (leaderTerm < term || election.isVacated(leaderTerm)) return false;
    learn(leaderTerm);
    if (leadership != null) throw new IllegalStateException("term " + term + " has two leaders");
    followed = leader;
    winner = leader;
    election.pledge();
    contact.heard();
    return true;
  }

  private void onAppend(Append append, boolean hasRoom, Consumer<Message> reply) {
    Position previous = append.previous();
    if (previous.index() > entries.lastIndex()) {
      reply.accept(new Stored(term, false, entries.lastIndex() + 1, Position.NONE.index()));
      return;
    }
    List<Entry> fresh = fromFirstNew(append.entries());
    boolean meets = !entries.differsAt(previous);
    long firstWrong =
        !meets ? previous.index() : fresh.isEmpty() ? Long.MAX_VALUE : fresh.getFirst().index();
    if (firstWrong <= entries.committedIndex()) {
      reply.accept(new Failed(config.self() + " has committed a different history"));
    } else if (!meets) {
      long termBegan = entries.history().firstIndexOfTermAt(previous.index());
      long nextIndex = Math.max(termBegan, entries.committedIndex() + 1);
      reply.accept(new Stored(term, false, nextIndex, Position.NONE.index()));
    } else {
      store(append, fresh, hasRoom, reply);
    }
  }

  private List<Entry> fromFirstNew(List<Entry> sent) {
    for (int at = 0; at < sent.size(); at++) {
      Entry each = sent.get(at);
      if (each.index() > entries.lastIndex() || entries.differsAt(each.position()))
        return sent.subList(at, sent.size());
    }
    return List.of();
  }

  /** A follower that cannot keep up takes no entries, and lags. */
  private void store(Append append, List<Entry> fresh, boolean hasRoom, Consumer<Message> reply) {
    boolean takes =
        hasRoom && !storage.hung() && !backlog.isFull(appliedIndex, entries.committedIndex());
    if (!hasRoom || storage.hung()) contact.missUpTo(append.committedIndex());
    long matchIndex = append.previous().index() + (takes ? append.entries().size() : 0);
    if (takes && !fresh.isEmpty()) {
      put(fresh);
      backlog.add(fresh);
    }
    commit(Math.min(append.committedIndex(), matchIndex));
    catchUp();
    if (matchIndex == append.previous().index()) {
      reply.accept(
          new Stored(term, true, matchIndex + 1, Math.min(matchIndex, entries.durableIndex())));
    } else {
      Consumer<Message> later = run.answerLater(reply);
      entries.whenDurable(() -> later.accept(new Stored(term, true, matchIndex + 1, matchIndex)));
    }
  }

  private void catchUp() {
    if (followed != null) contact.catchUpWith(followed);
  }

  private void onDurable() {
    if (leadership != null) leadership.onProgress();
    applyNext();
  }

  private void applyNext() {
    long goal = Math.min(entries.committedIndex(), entries.durableIndex());
    if (applying || appliedIndex >= goal) return;
    applying = true;
    Entry next = toApply.poll();
    if (next == null) {
      entries.fetch(
          appliedIndex + 1,
          goal,
          batch -> {
            toApply.addAll(batch);
            applying = false;
            applyNext();
          });
    } else {
      run.work(Host.Lane.APPLIES, () -> storage.apply(next, goal), reply -> onApplied(next, reply));
    }
  }

  private void onApplied(Entry entry, byte[] reply) {
    applying = false;
    appliedIndex = entry.index();
    entries.forget(
        Math.min(appliedIndex, leadership == null ? appliedIndex : leadership.neededIndex()));
    if (leadership != null) leadership.onApplied(appliedIndex, reply);
    applyNext();
  }
}
