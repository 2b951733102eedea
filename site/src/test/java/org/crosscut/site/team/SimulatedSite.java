package org.crosscut.site.team;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.crosscut.net.mesh.Headway;
import org.crosscut.net.mesh.Seat;
import org.crosscut.site.NodeConfig.Member;
import org.crosscut.site.team.Lineup.Candidate;
import org.jspecify.annotations.Nullable;

/**
 * A leader and its workers on a clock of their own. The real lineup, pulses and supervisor run
 * teams whose program is a number of all-to-all steps, until one team finishes.
 */
final class SimulatedSite implements Supervisor.Site {
  static final int STEPS = 30;
  static final long STEP_MILLIS = 400;

  private static final long TICK = Absence.TICK_MILLIS;
  private static final long POLL_MILLIS = 260;
  private static final long GREETING_MILLIS = 600;
  private static final long RANK_BYTES = 100;

  /** A worker, and the times at which things are wrong with it. */
  static final class Machine {
    final Member member;
    final Pulse pulse = new Pulse();
    LongPredicate dead = _ -> false;
    LongPredicate stopped = _ -> false;
    LongPredicate collecting = _ -> false;
    LongPredicate cutFromLeader = _ -> false;
    private final Map<Seat, Run> runs = new LinkedHashMap<>();
    private long process;
    private long collectedMillis;
    private long nextPollMillis;

    Machine(String name) {
      member = new Member(name, name, null, false, 1, 2, 3);
    }

    boolean runsAt(long now) {
      return !dead.test(now) && !stopped.test(now) && !collecting.test(now);
    }
  }

  private final class Run {
    final Seat seat;
    final Machine machine;
    final int[] arrived = new int[ranks];
    final Absence absence = new Absence();
    final long seatedMillis = now;
    long tickedMillis = now;
    long collectedMillis;
    int sent;
    int finished;
    long workedMillis;

    Run(Seat seat, Machine machine) {
      this.seat = seat;
      this.machine = machine;
      this.collectedMillis = machine.collectedMillis;
    }

    void tick() {
      absence.tick(now - tickedMillis, machine.collectedMillis - collectedMillis);
      tickedMillis = now;
      collectedMillis = machine.collectedMillis;
      for (Run other : running()) {
        if (other.machine.runsAt(now) && !parted.test(other.machine, machine)) {
          arrived[other.seat.rank()] = Math.max(arrived[other.seat.rank()], other.sent);
        }
      }
      if (sent > finished && awaited() == null) finished++;
      if (sent == finished && sent < STEPS && (workedMillis += TICK) >= STEP_MILLIS * share()) {
        workedMillis = 0;
        sent++;
      }
    }

    private int share() {
      return machine.runs.size();
    }

    Headway.@Nullable Wait awaited() {
      return IntStream.range(0, ranks)
          .filter(rank -> rank != seat.rank() && sent > finished && arrived[rank] < sent)
          .mapToObj(rank -> new Headway.Wait(rank, finished, heardBytes(rank)))
          .findFirst()
          .orElse(null);
    }

    /** A new seat spends its first moments in greeting the others. */
    private long heardBytes(int rank) {
      return running().stream()
          .filter(other -> other.seat.rank() == rank && !parted.test(other.machine, machine))
          .mapToLong(other -> Math.min(now - other.seatedMillis, GREETING_MILLIS))
          .sum();
    }

    Standing standing() {
      Headway headway = new Headway(finished, Collections.nCopies(ranks, sent), awaited());
      return new Standing(
          seat.id(),
          headway,
          false,
          true,
          absence.millis(),
          false,
          Motion.MOVING,
          null,
          null,
          null);
    }
  }

  final List<Machine> machines;
  final List<String> notes = new ArrayList<>();
  final List<Ending> abandoned = new ArrayList<>();

  /** Whether what the first sends the second is held up now. */
  BiPredicate<Machine, Machine> parted = (_, _) -> false;

  long now;

  private final Lineup lineup;
  private final Needs needs;
  private final long roomBytes;
  private final Distrust distrust = new Distrust();
  private @Nullable Supervisor supervisor;
  private int ranks;

  /** Each worker's heap holds {@code ranksAWorker} ranks of the first team, and a bit more. */
  SimulatedSite(int workers, int usefulRanks, int ranksAWorker, SplittableRandom random) {
    machines = IntStream.range(0, workers).mapToObj(n -> new Machine("w" + n)).toList();
    machines.forEach(machine -> machine.nextPollMillis = random.nextLong(POLL_MILLIS));
    Member leader = new Member("leader", "leader", null, true, 1, 2, 3);
    lineup = new Lineup(List.of(leader), leader, true);
    needs = new Needs(usefulRanks, usefulRanks, size -> RANK_BYTES * usefulRanks / size);
    roomBytes = RANK_BYTES * ranksAWorker + RANK_BYTES * 9 / 10;
  }

  /** Returns the time at which a team finished. */
  long run(long limitMillis) {
    for (; now < limitMillis; now += TICK) {
      machines.forEach(this::tick);
      Optional<Ending> ending = now % 100 == 0 ? lead() : Optional.empty();
      if (ending.isEmpty()) continue;
      if (ending.get().kind() == Ending.Kind.DONE) return now;
      abandoned.add(ending.get());
      supervisor = null;
      machines.forEach(machine -> machine.runs.clear());
    }
    throw new AssertionError("no team finished: " + abandoned + " " + notes);
  }

  private Optional<Ending> lead() {
    if (supervisor != null) return supervisor.step(now);
    if (now >= POLL_MILLIS + TICK) {
      distrust.choose(prompt(), this::team).ifPresent(this::begin);
    }
    return Optional.empty();
  }

  private void begin(List<String> nodes) {
    ranks = nodes.size();
    supervisor = new Supervisor(nodes, this, distrust, now);
  }

  private void tick(Machine machine) {
    if (machine.dead.test(now)) {
      machine.runs.clear();
      machine.process = now;
    }
    if (machine.collecting.test(now)) machine.collectedMillis += TICK;
    if (machine.runsAt(now)) machine.runs.values().forEach(Run::tick);
    if (now < machine.nextPollMillis) return;
    machine.pulse.asked(now);
    if (machine.cutFromLeader.test(now)) return;
    if (machine.dead.test(now)) machine.pulse.refused();
    if (machine.runsAt(now)) {
      answer(machine);
      machine.nextPollMillis = now + POLL_MILLIS;
    }
  }

  private void answer(Machine machine) {
    machine.pulse.answered(machine.process);
    if (supervisor == null) return;
    List<Seat> own =
        supervisor.seats().stream()
            .filter(seat -> seat.node().equals(machine.member.name()))
            .toList();
    assertTrue(own.size() * needs.heapBytes(ranks) <= roomBytes, "no heap is overfilled");
    machine.runs.keySet().retainAll(own);
    own.forEach(seat -> machine.runs.computeIfAbsent(seat, _ -> new Run(seat, machine)));
    for (Run run : machine.runs.values()) {
      supervisor.hear(run.standing(), now);
      if (run.finished == STEPS) supervisor.ended(run.seat.id(), Ending.done(0));
    }
  }

  private List<Run> running() {
    List<Run> all = new ArrayList<>();
    for (Machine machine : machines) all.addAll(machine.runs.values());
    return all;
  }

  private Optional<List<String>> team(List<Candidate> available) {
    return lineup.team(available, needs, ranks);
  }

  private List<Candidate> prompt() {
    return machines.stream()
        .filter(machine -> machine.pulse.prompt(now))
        .map(machine -> new Candidate(machine.member, roomBytes, true, 0, 1))
        .toList();
  }

  @Override
  public Pulse pulse(String node) {
    return machines.get(Integer.parseInt(node.substring(1))).pulse;
  }

  @Override
  public List<Supervisor.Spare> spares() {
    return lineup.spares(prompt(), needs, ranks).stream()
        .map(node -> node.member().name())
        .map(name -> new Supervisor.Spare(name, roomBytes / needs.heapBytes(ranks), false, false))
        .toList();
  }

  @Override
  public boolean canDoWithout(String node) {
    return team(distrust.trustedBut(node, prompt())).isPresent();
  }

  @Override
  public void note(String event) {
    notes.add(now + " " + event);
  }
}
