package org.crosscut.net.raft;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.crosscut.net.raft.Message.Ballot;
import org.crosscut.net.raft.Message.Confirmed;
import org.crosscut.net.raft.Message.Failed;
import org.crosscut.net.raft.Message.Stamped;
import org.crosscut.net.raft.Message.Vote;
import org.jspecify.annotations.Nullable;

/** What the log promises, checked against a record of its own as a {@link Simulation} runs. */
final class Promises {
  enum Promise {
    /** No two voters lead in one term. */
    ONE_LEADER_A_TERM,
    /** Every voter applies the same entries in the same order, each once. */
    ONE_HISTORY,
    /** An acknowledged entry has the place that its reply named, and every later leader has it. */
    ACKNOWLEDGED_SURVIVES,
    /** An entry is on a majority of the disks when it is acknowledged, unless a disk was harmed. */
    ACKNOWLEDGED_IS_DURABLE,
    /** An entry that was said not to be submitted is never applied. */
    REFUSED_IS_ABSENT,
    /** A confirmed read covers all that was acknowledged before it began. */
    READS_ARE_CURRENT,
    /** While a leader says that it is unrivalled, no later one has been elected. */
    UNRIVALLED_HAS_NO_SUCCESSOR,
    /** A voter gives one vote in a term, whatever happens to it in between. */
    ONE_VOTE_A_TERM,
    /** No log that lacks a committed entry could win an election. */
    COMMITTED_IS_SAFE_FROM_ELECTIONS,
    /** What a voter takes for durable is on its disk. */
    DURABLE_IS_ON_DISK,
    /** A voter that is admitted knows every term in which it helped to acknowledge an entry. */
    ADMISSION_COVERS_THE_PAST,
    /** While one voter keeps another's surety, that has no dealings with the third. */
    A_BOND_IS_KEPT,
    /** No two sets of voters with one number are committed. */
    ONE_SET_A_NUMBER,
    /** A newcomer counts only once it has all that was committed when it was enrolled. */
    A_NEWCOMER_CATCHES_UP_FIRST,
    /** A voter that was removed is never elected again, and does not take itself for current. */
    REMOVED_STAYS_OUT,
    /** Once the faults end, every voter catches up and entries are acknowledged. */
    NEVER_STUCK
  }

  static final class Broken extends AssertionError {
    private static final long serialVersionUID = 1;

    final Promise promise;

    Broken(Promise promise, String detail) {
      super(promise + ": " + detail);
      this.promise = promise;
    }
  }

  /** For a control that follows a breach to its consequence. */
  final Set<Promise> waived = EnumSet.noneOf(Promise.class);

  private final Simulation world;
  private final List<Long> history = new ArrayList<>();
  private final Map<Long, Long> indexById = new HashMap<>();
  private final Set<Long> refused = new HashSet<>();
  private final Map<Long, UUID> leaderByTerm = new HashMap<>();
  private final Map<String, String> votes = new HashMap<>();
  private final Map<String, Position> lastHelped = new HashMap<>();
  private final Map<String, Replica> admitted = new HashMap<>();
  private final NavigableMap<Long, VoterSet> sets = new TreeMap<>();
  private long checkedCommitIndex;
  private long newestTerm;
  private int acknowledgedCount;
  private long acknowledgedIndex = Position.NONE.index();
  private long newestAcknowledged = -1;
  private boolean diskWasHarmed;
  private boolean termsMayRepeat;

  /** A throw inside a future's callback would be swallowed. */
  private @Nullable Broken broken;

  Promises(Simulation world) {
    this.world = world;
  }

  void beginWith(VoterSet first) {
    sets.clear();
    sets.put(first.number(), first);
  }

  VoterSet committedVoters() {
    return Objects.requireNonNull(sets.lastEntry()).getValue();
  }

  /**
   * The limit of every promise: of each earlier set, one voter's disk or settings show that it has
   * ended.
   */
  boolean isEachChangeRemembered() {
    return sets.headMap(sets.lastKey()).values().stream()
        .allMatch(set ->
            set.counted().stream()
                .map(world::voter)
                .anyMatch(each ->
                    each.disk.history().voters(each.config.voters()).number() > set.number()));
  }

  void onPromoted(SimulatedVoter newcomer, long neededIndex) {
    demand(
        diskWasHarmed || newcomer.disk.history().lastIndex() >= neededIndex,
        Promise.A_NEWCOMER_CATCHES_UP_FIRST,
        newcomer::name);
  }

  long newestAcknowledged() {
    return newestAcknowledged;
  }

  /** Two disks that go back at once can forget a term that left no entry, and hold it again. */
  void noteHarmToADisk(boolean besideAnother) {
    termsMayRepeat |= besideAnother;
    diskWasHarmed = true;
  }

  /** Whether the disk holds all that any voter has applied. */
  boolean isCompleteOn(SimulatedDisk disk) {
    List<Long> ids = disk.ids();
    return ids.size() >= history.size() && ids.subList(0, history.size()).equals(history);
  }

  /** An operator has given up all that this disk lacks. Every voter is stopped. */
  void restoreFrom(SimulatedDisk disk) {
    List<Long> ids = disk.ids();
    int shared = 0;
    while (shared < Math.min(ids.size(), history.size())
        && ids.get(shared).equals(history.get(shared))) shared++;
    List<Long> givenUp = history.subList(shared, history.size());
    givenUp.forEach(indexById::remove);
    givenUp.clear();
    acknowledgedCount = Math.min(acknowledgedCount, shared);
    acknowledgedIndex =
        acknowledgedCount == 0
            ? Position.NONE.index()
            : indexOf(history.get(acknowledgedCount - 1));
    leaderByTerm.clear();
    votes.clear();
    lastHelped.clear();
    newestTerm = 0;
    diskWasHarmed = true;
  }

  void onApplied(SimulatedVoter voter, List<Long> ids, long index) {
    int place = ids.size() - 1;
    long id = ids.getLast();
    demand(!refused.contains(id), Promise.REFUSED_IS_ABSENT, () -> "entry " + id);
    if (place == history.size() && indexById.putIfAbsent(id, index) == null) history.add(id);
    demand(
        place < history.size() && history.get(place) == id && indexOf(id) == index,
        place < acknowledgedCount ? Promise.ACKNOWLEDGED_SURVIVES : Promise.ONE_HISTORY,
        () -> "%s has applied %d as entry %d".formatted(voter.name(), id, index));
  }

  CompletableFuture<byte[]> beginWrite(long id) {
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    var _ =
        reply.whenComplete((place, failure) -> {
          if (failure == null) onAcknowledged(id, ByteBuffer.wrap(place).getInt());
          else if (failure instanceof NotSubmitted) refused.add(id);
          else world.count("entries in doubt");
        });
    return reply;
  }

  Consumer<Message> beginRead() {
    long neededIndex = acknowledgedIndex;
    return reply -> {
      if (!(reply instanceof Confirmed(long index))) return;
      world.count("reads");
      demand(
          index >= neededIndex,
          Promise.READS_ARE_CURRENT,
          () -> index + " is before " + neededIndex);
    };
  }

  /** Comes as a call arrives, and returns what looks at its answer. */
  Consumer<Message> onCall(SimulatedVoter caller, SimulatedVoter callee, Message call) {
    if (!(call instanceof Stamped(var _, Message inner))) return _ -> {};
    boolean shunned =
        mustShun(callee, caller) && !(teaches(callee, caller) && inner instanceof Message.Barrier);
    return answer -> {
      demand(
          !shunned || answer instanceof Failed,
          Promise.A_BOND_IS_KEPT,
          () -> callee.name() + " answers " + caller.name());
      if (inner instanceof Vote vote
          && !vote.trial()
          && answer instanceof Ballot ballot
          && ballot.granted()) {
        onVoted(callee, vote.term(), caller);
      }
    };
  }

  void onSent(SimulatedVoter caller, SimulatedVoter callee, Message call) {
    if (!(call instanceof Stamped(var _, Message inner))) return;
    if (teaches(caller, callee) && !(inner instanceof Vote)) return;
    demand(
        !mustShun(caller, callee),
        Promise.A_BOND_IS_KEPT,
        () -> caller.name() + " calls " + callee.name());
  }

  void afterTurnOf(SimulatedVoter voter) {
    voter.replica().ifPresent(replica -> check(voter, replica));
    checkLeaders();
  }

  private void checkLeaders() {
    for (SimulatedVoter voter : world.voters) {
      Leadership leader = voter.replica().flatMap(Replica::leadership).orElse(null);
      if (leader == null) continue;
      if (termsMayRepeat && !leader.id().equals(leaderByTerm.get(leader.term())))
        forgetEndedTerms();
      UUID known = leaderByTerm.putIfAbsent(leader.term(), leader.id());
      if (known == null) onElected(voter, leader);
      demand(
          known == null || known.equals(leader.id()),
          Promise.ONE_LEADER_A_TERM,
          () -> "term " + leader.term());
      demand(
          leader.term() == newestTerm || !leader.isUnrivalled(),
          Promise.UNRIVALLED_HAS_NO_SUCCESSOR,
          () -> "%s in term %d".formatted(voter.name(), leader.term()));
    }
    if (broken != null) throw broken;
  }

  /** No client may be running. */
  void atTheEnd() {
    for (String name : committedVoters().removed()) {
      demand(
          world.voter(name).replica().filter(Replica::isCaughtUp).isEmpty(),
          Promise.REMOVED_STAYS_OUT,
          () -> name + " is caught up");
    }
    for (SimulatedVoter voter : world.members()) {
      List<Long> ids = voter.process().orElseThrow().storage.ids;
      demand(
          ids.equals(history),
          Promise.ACKNOWLEDGED_SURVIVES,
          () -> "%s has %d entries of %d".formatted(voter.name(), ids.size(), history.size()));
    }
    checkLeaders();
  }

  private void check(SimulatedVoter voter, Replica replica) {
    Entries entries = replica.entries();
    VoterSet set = replica.committedVoters();
    demand(
        sets.computeIfAbsent(set.number(), _ -> set).equals(set),
        Promise.ONE_SET_A_NUMBER,
        set::toString);
    if (admitted.put(voter.name(), replica) != replica) {
      Position helped = lastHelped.getOrDefault(voter.name(), Position.NONE);
      demand(
          replica.term() >= helped.term()
              && (entries.last().reaches(helped) || replica.floor().reaches(helped)),
          Promise.ADMISSION_COVERS_THE_PAST,
          () -> voter.name() + " had stored " + helped);
    }
    Entry stored = voter.disk.entries.get(entries.durableIndex());
    demand(
        stored == null
            ? entries.durableIndex() <= voter.disk.checkpoint.history().lastIndex()
            : !entries.differsAt(stored.position()),
        Promise.DURABLE_IS_ON_DISK,
        () -> "entry %d at %s".formatted(entries.durableIndex(), voter.name()));
    if (!diskWasHarmed
        && replica.leadership().isPresent()
        && entries.committedIndex() > checkedCommitIndex) {
      checkedCommitIndex = entries.committedIndex();
      checkSafeFromElections(entries.history());
    }
  }

  private void checkSafeFromElections(History committed) {
    Map<String, History> logs = new HashMap<>();
    world.voters.forEach(each -> logs.put(each.name(), each.disk.history()));
    for (SimulatedVoter voter : world.voters) {
      History log = Objects.requireNonNull(logs.get(voter.name()));
      VoterSet set = log.voters(voter.config.voters());
      List<String> supporters =
          logs.entrySet().stream()
              .filter(other -> log.last().reaches(other.getValue().last()))
              .map(Map.Entry::getKey)
              .toList();
      demand(
          !set.counted().contains(voter.name())
              || !set.isQuorum(supporters)
              || !log.lacksCommittedOf(committed),
          Promise.COMMITTED_IS_SAFE_FROM_ELECTIONS,
          () -> log.last() + " lacks entry " + committed.committedIndex());
    }
  }

  private void onVoted(SimulatedVoter voter, long term, SimulatedVoter candidate) {
    String earlier = votes.put(voter.name() + " in term " + term, candidate.name());
    demand(
        diskWasHarmed || earlier == null || earlier.equals(candidate.name()),
        Promise.ONE_VOTE_A_TERM,
        () -> voter.name() + " in term " + term);
  }

  private static boolean teaches(SimulatedVoter voter, SimulatedVoter other) {
    return voter.process().filter(each -> each.voter.isLearner(other.name())).isPresent();
  }

  private boolean mustShun(SimulatedVoter voter, SimulatedVoter other) {
    for (SimulatedVoter partner : world.voters) {
      if (partner != voter
          && partner != other
          && partner.process().filter(each -> each.voter.vouchesFor(voter.name())).isPresent()) {
        return true;
      }
    }
    return false;
  }

  private void forgetEndedTerms() {
    List<UUID> running =
        world.voters.stream()
            .flatMap(each -> each.replica().flatMap(Replica::leadership).stream())
            .map(Leadership::id)
            .toList();
    leaderByTerm.values().retainAll(running);
    newestTerm = leaderByTerm.keySet().stream().max(Comparator.naturalOrder()).orElse(0L);
  }

  /** One whose votes were long on their way may be elected after its successor. */
  private void onElected(SimulatedVoter voter, Leadership leader) {
    world.count("elections");
    onVoted(voter, leader.term(), voter);
    world.note(voter.name() + " is elected in term " + leader.term());
    if (leader.term() < newestTerm) return;
    newestTerm = leader.term();
    demand(
        !committedVoters().removed().contains(voter.name()),
        Promise.REMOVED_STAYS_OUT,
        () -> voter.name() + " is elected");
    long lastIndex = voter.replica().orElseThrow().entries().lastIndex();
    demand(
        termsMayRepeat || lastIndex > acknowledgedIndex,
        Promise.ACKNOWLEDGED_SURVIVES,
        () -> voter.name() + " lacks entry " + acknowledgedIndex);
  }

  private void onAcknowledged(long id, int place) {
    world.count("entries acknowledged");
    demand(
        place < history.size() && history.get(place) == id,
        Promise.ACKNOWLEDGED_SURVIVES,
        () -> "entry " + id + " is not in place " + place);
    long index = indexOf(id);
    List<String> holders =
        world.voters.stream()
            .filter(each ->
                each.disk.checkpoint.history().lastIndex() >= index
                    || holds(each.disk.entries.get(index), id))
            .map(SimulatedVoter::name)
            .toList();
    Stream<VoterSet> leaders =
        world.voters.stream()
            .flatMap(each -> each.replica().stream())
            .filter(each -> each.leadership().isPresent())
            .map(Replica::voters);
    demand(
        diskWasHarmed
            || Stream.concat(Stream.of(committedVoters()), leaders)
                .anyMatch(set -> set.isQuorum(holders)),
        Promise.ACKNOWLEDGED_IS_DURABLE,
        () -> holders + " disks have entry " + index);
    for (SimulatedVoter each : world.voters) {
      Entry stored = each.disk.entries.get(index);
      if (stored != null && holds(stored, id)) {
        lastHelped.merge(
            each.name(), stored.position(), (one, other) -> one.reaches(other) ? one : other);
      }
    }
    acknowledgedCount = Math.max(acknowledgedCount, place + 1);
    acknowledgedIndex = Math.max(acknowledgedIndex, index);
    newestAcknowledged = Math.max(newestAcknowledged, id);
  }

  private static boolean holds(@Nullable Entry entry, long id) {
    return entry != null && entry.data() != null && SimulatedDisk.idOf(entry) == id;
  }

  private long indexOf(long id) {
    return indexById.getOrDefault(id, Position.NONE.index());
  }

  private void demand(boolean kept, Promise promise, Supplier<String> detail) {
    if (!kept && broken == null && !waived.contains(promise))
      broken = new Broken(promise, detail.get());
  }
}
