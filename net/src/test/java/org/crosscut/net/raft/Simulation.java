package org.crosscut.net.raft;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.net.raft.Message.Failed;

/**
 * A site of {@link SimulatedVoter}s with their network and clients, on one thread and one source of
 * randomness, so that a seed always gives the same run. Calls pass through their wire format. They
 * can overtake each other, and a cut holds them back or loses them.
 */
final class Simulation {
  private record Event(long nanos, long serial, Runnable action) {}

  private record Note(long nanos, String what, List<Position> disks) {
    String line() {
      return "%8.3f s  %-40s the disks end at %s".formatted(nanos / 1e9, what, disks);
    }
  }

  final SplittableRandom random;

  /** With those that are yet to be added, and those that were removed. */
  final List<SimulatedVoter> voters = new ArrayList<>();

  /** What the operator has last recorded, and gives to new machines. */
  VoterSet settings;

  final Promises promises = new Promises(this);

  /** How often each thing has happened, so that a test can tell that it was reached. */
  final Map<String, Long> counts = new TreeMap<>();

  /** One delay in so many is very long. */
  int stragglerOdds = Integer.MAX_VALUE;

  /** The most that is added to each message's way. */
  Duration latency = Duration.ZERO;

  boolean patient;
  boolean clientsRun = true;

  /** Sees every call and answer, and may change it. */
  UnaryOperator<Message> tap = message -> message;

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::nanos).thenComparingLong(Event::serial));
  private final Set<List<String>> cuts = new HashSet<>();
  private final Set<List<String>> refusing = new HashSet<>();
  private final List<Note> diary = new ArrayList<>();
  private long nanos;
  private long serial;
  private long nextId;

  Simulation(long seed, int size) {
    random = new SplittableRandom(seed);
    List<String> names = IntStream.range(0, size).mapToObj(number -> "v" + number).toList();
    settings = VoterSet.first(names);
    promises.beginWith(settings);
    names.forEach(_ -> addMachine());
    sendRequests();
  }

  SimulatedVoter addMachine() {
    SimulatedVoter added = new SimulatedVoter(configOf("v" + voters.size()), this);
    voters.add(added);
    added.start();
    return added;
  }

  LogConfig configOf(String name) {
    return LogConfig.of(Path.of("unused"), name, settings).withPatience(() -> patient);
  }

  /** By the latest committed set. */
  List<SimulatedVoter> members() {
    return promises.committedVoters().all().stream().map(this::voter).toList();
  }

  long nanos() {
    return nanos;
  }

  /** Differs between two runs unless they were the same. */
  long fingerprint() {
    return 31 * serial + random.nextLong();
  }

  SimulatedVoter voter(String name) {
    return voters.get(Integer.parseInt(name.substring(1)));
  }

  Optional<SimulatedVoter> leader() {
    return voters.stream()
        .filter(each -> each.replica().filter(Replica::isLeader).isPresent())
        .findFirst();
  }

  List<SimulatedVoter> others(SimulatedVoter voter) {
    return voters.stream().filter(each -> each != voter).toList();
  }

  void after(Duration wait, Runnable action) {
    events.add(new Event(nanos + wait.toNanos(), serial++, action));
  }

  void run(Duration time) {
    runUntil(() -> false, time);
  }

  /** Says whether it came to that within the limit. */
  boolean runUntil(BooleanSupplier condition, Duration limit) {
    long endNanos = nanos + limit.toNanos();
    while (!condition.getAsBoolean()) {
      if (events.element().nanos > endNanos) {
        nanos = endNanos;
        return false;
      }
      Event next = events.remove();
      nanos = next.nanos;
      next.action.run();
    }
    return true;
  }

  /** Says whether an entry that is sent from now on is acknowledged within the limit. */
  boolean acknowledgesWithin(Duration limit) {
    long firstId = nextId;
    return runUntil(() -> promises.newestAcknowledged() >= firstId, limit);
  }

  boolean allCaughtUp() {
    return members().stream()
        .allMatch(each -> each.replica().filter(Replica::isCaughtUp).isPresent());
  }

  Duration upTo(Duration most) {
    return Duration.ofNanos(random.nextLong(most.toNanos() + 1));
  }

  Duration delay() {
    boolean straggles = random.nextInt(stragglerOdds) == 0;
    return upTo(Duration.ofMillis(straggles ? 1L << random.nextInt(4, 14) : 1));
  }

  /** {@code refuses} makes it a firewall's, which answers as if the callee's process were gone. */
  void cut(SimulatedVoter from, SimulatedVoter to, boolean refuses) {
    (refuses ? refusing : cuts).add(List.of(from.name(), to.name()));
  }

  void isolate(SimulatedVoter voter) {
    for (SimulatedVoter other : others(voter)) {
      cut(voter, other, false);
      cut(other, voter, false);
    }
  }

  void heal() {
    cuts.clear();
    refusing.clear();
  }

  boolean isCut(SimulatedVoter from, SimulatedVoter to) {
    return !cuts.isEmpty() && cuts.contains(List.of(from.name(), to.name()));
  }

  void carry(SimulatedVoter from, SimulatedVoter to, Message call, Consumer<Message> onReply) {
    // A connection reaches the process that accepted it, and no later one.
    SimulatedVoter.Process callee = to.process().orElse(null);
    boolean refused = !refusing.isEmpty() && refusing.contains(List.of(from.name(), to.name()));
    Consumer<Message> reply = answer -> pass(to, from, () -> onReply.accept(overTheWire(answer)));
    pass(
        from,
        to,
        () -> {
          SimulatedVoter.Process now = to.process().orElse(null);
          if (refused || (now == null && !to.poweredOff)) {
            pass(to, from, () -> onReply.accept(new Failed("refused", true)));
          } else if (now != null && (callee == null || callee == now)) {
            now.receive(from.name(), overTheWire(call), reply);
          } else if (now != null) {
            reply.accept(new Failed("the connection broke"));
          }
        });
  }

  void count(String what) {
    counts.merge(what, 1L, Long::sum);
  }

  void note(String what) {
    diary.add(
        new Note(nanos, what, voters.stream().map(each -> each.disk.history().last()).toList()));
  }

  /** What was done to the site, and how its voters stand. */
  String describe() {
    Stream<String> states =
        voters.stream()
            .map(each ->
                each.name()
                    + ": "
                    + each.process().map(process -> stateOf(process.voter)).orElse("down")
                    + "; its disk ends at "
                    + each.disk.history().last()
                    + ", with the floor "
                    + each.disk.floor
                    + " and "
                    + each.disk.history().voters(each.config.voters()));
    return Stream.concat(diary.stream().map(Note::line), states).collect(Collectors.joining("\n"));
  }

  private static String stateOf(Voter voter) {
    return voter
        .replica()
        .map(replica -> "term " + replica.term() + ", " + voter.obstacles())
        .orElse(voter.waitingFor());
  }

  private void pass(SimulatedVoter from, SimulatedVoter to, Runnable arrival) {
    if (!isCut(from, to)) after(delay().plus(upTo(latency)), arrival);
    else if (random.nextInt(8) > 0)
      after(upTo(Duration.ofSeconds(1)), () -> pass(from, to, arrival));
  }

  private Message overTheWire(Message message) {
    return MessageFormat.decode(MessageFormat.encode(tap.apply(message)));
  }

  /** Clients write to and read from whoever thinks that it leads. */
  private void sendRequests() {
    for (SimulatedVoter voter : voters) {
      if (!clientsRun || voter.replica().flatMap(Replica::leadership).isEmpty()) continue;
      long id = nextId++;
      SimulatedVoter.Process process = voter.process().orElseThrow();
      process.after(
          Duration.ZERO,
          () ->
              process
                  .voter
                  .replica()
                  .flatMap(Replica::leadership)
                  .ifPresent(leader -> request(leader, id)));
    }
    after(upTo(Duration.ofMillis(random.nextInt(4) == 0 ? 300 : 20)), this::sendRequests);
  }

  private void request(Leadership leader, long id) {
    if (random.nextInt(4) == 0) leader.confirm(promises.beginRead());
    else
      leader.submit(
          ByteBuffer.allocate(Long.BYTES).putLong(id).array(),
          id % 8 == 0,
          promises.beginWrite(id));
  }
}
