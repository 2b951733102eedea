package org.crosscut.net.raft;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Random faults in a {@link Simulation}, and then calm, in which the site must recover. Each seed
 * draws its own mix of faults, since a few kinds at a time go deeper than all at once.
 */
final class Storm {
  private static final String STAYS_OUT = "start it on an empty one";
  private static final int STRIKES = 40;
  private static final Duration RECOVERY_LIMIT = Duration.ofSeconds(150);

  /** What may happen to the disks, besides losing what was not synced. */
  enum Disks {
    /** Nothing, and the site recovers by itself. */
    SOUND,
    /**
     * One is emptied, damaged or rolled back, and then no other until its voter is whole again. An
     * operator is needed only if it had the longest log, or comes back with entries given up.
     */
    ONE_AT_A_TIME,
    /** Any are, as long as one has all that was applied. An operator may be needed. */
    ALL_BUT_ONE,
    /** The whole site is also restored from backups, and a lost disk may turn up afterwards. */
    RESTORED
  }

  private enum Fault {
    KILL,
    POWER_CUT,
    STOP_ALL,
    PAUSE,
    ISOLATE,
    BLACKOUT,
    SLOW_NETWORK,
    CUT_ONE_WAY,
    FIREWALL,
    HAND_OVER,
    SLOW_DISK,
    HUNG_DISK,
    FULL_DISK,
    WRITE_ERRORS,
    MACHINE_THROWS,
    PATIENCE,
    HARM_DISK
  }

  private final Simulation world;
  private final SplittableRandom random;
  private final Disks disks;
  private final Map<String, List<SimulatedDisk>> backups = new HashMap<>();
  private @Nullable SimulatedVoter harmed;
  private int faultsInForce;
  private Optional<Reseating> reseating = Optional.empty();

  Storm(Simulation world, Disks disks) {
    this.world = world;
    this.random = world.random;
    this.disks = disks;
  }

  /** Has voters added and removed during the faults. */
  Storm withChanges() {
    reseating = Optional.of(new Reseating(world));
    return this;
  }

  void run() {
    settle();
    rage();
    settle();
    if (disks == Disks.RESTORED) {
      restore();
      rage();
      settle();
    }
    world.clientsRun = false;
    world.run(Duration.ofSeconds(10));
    world.promises.atTheEnd();
  }

  private void rage() {
    List<Fault> mix = new ArrayList<>(List.of(random.nextBoolean() ? Fault.KILL : Fault.ISOLATE));
    Arrays.stream(Fault.values()).filter(_ -> random.nextInt(3) == 0).forEach(mix::add);
    if (disks != Disks.SOUND) mix.addAll(Collections.nCopies(1 + mix.size() / 3, Fault.HARM_DISK));
    world.stragglerOdds = random.nextBoolean() ? Integer.MAX_VALUE : 10 << random.nextInt(7);
    Duration longestGap = Duration.ofMillis(500L << random.nextInt(4));
    reseating.ifPresent(operator -> operator.setEager(true));
    for (int strike = 0; strike < STRIKES; strike++) {
      SimulatedVoter victim = random.nextBoolean() ? world.leader().orElse(anyVoter()) : anyVoter();
      if (random.nextBoolean()) backupsOf(victim).add(victim.disk.copy());
      strike(
          mix.get(random.nextInt(mix.size())),
          victim,
          world.upTo(Duration.ofMillis(125L << random.nextInt(8))));
      awaitAMoment(longestGap);
    }
    reseating.ifPresent(operator -> operator.setEager(false));
    world.runUntil(() -> faultsInForce == 0, RECOVERY_LIMIT);
  }

  /** Most bugs need a fault while the site is still dealing with the last one. */
  private void awaitAMoment(Duration longestGap) {
    Duration limit = longestGap.multipliedBy(3);
    long terms = sumOver(Replica::term);
    long replicas = sumOver(_ -> 1);
    long elections = world.counts.getOrDefault("elections", 0L);
    long sets = sumOver(replica -> replica.voters().number());
    switch (random.nextInt(reseating.isPresent() ? 9 : 6)) {
      case 0 -> world.runUntil(() -> sumOver(Replica::term) > terms, limit);
      case 1 -> world.runUntil(() -> sumOver(_ -> 1) > replicas, limit);
      case 2 -> world.runUntil(() -> world.counts.getOrDefault("elections", 0L) > elections, limit);
      case 3 -> world.acknowledgesWithin(limit);
      case 4 -> world.run(world.upTo(longestGap));
      case 5 -> {}
      default -> {
        world.runUntil(
            () -> sumOver(replica -> replica.voters().number()) > sets, limit.multipliedBy(3));
        if (random.nextBoolean()) return;
      }
    }
    world.run(world.upTo(Duration.ofMillis(1L << random.nextInt(9))));
  }

  private long sumOver(ToLongFunction<Replica> figure) {
    long sum = 0;
    for (SimulatedVoter voter : world.voters)
      sum += voter.replica().map(figure::applyAsLong).orElse(0L);
    return sum;
  }

  private void strike(Fault fault, SimulatedVoter victim, Duration time) {
    world.note("%s at %s for %d ms".formatted(fault, victim.name(), time.toMillis()));
    SimulatedVoter other = anyVoter();
    switch (fault) {
      case KILL, POWER_CUT -> crash(victim, fault == Fault.POWER_CUT, time);
      case STOP_ALL ->
          world.voters.forEach(each -> crash(each, random.nextBoolean(), world.upTo(time)));
      case PAUSE -> during(time, () -> victim.pause(time), () -> {});
      case ISOLATE -> during(time, () -> world.isolate(victim), world::heal);
      case BLACKOUT -> during(time, () -> world.voters.forEach(world::isolate), world::heal);
      case SLOW_NETWORK ->
          during(
              time.multipliedBy(2),
              () -> world.latency = world.upTo(Duration.ofMillis(600)),
              () -> world.latency = Duration.ZERO);
      case CUT_ONE_WAY, FIREWALL ->
          during(time, () -> world.cut(victim, other, fault == Fault.FIREWALL), world::heal);
      case HAND_OVER ->
          victim
              .process()
              .ifPresent(process -> process.after(Duration.ZERO, process.voter::handOver));
      case SLOW_DISK ->
          during(
              time,
              () -> victim.syncTime = world.upTo(Duration.ofSeconds(2)),
              () -> victim.syncTime = Duration.ofMillis(2));
      case HUNG_DISK -> during(time, () -> victim.hang(time), () -> {});
      case FULL_DISK -> during(time, () -> victim.full = true, () -> victim.full = false);
      case WRITE_ERRORS ->
          victim
              .process()
              .ifPresent(process ->
                  during(
                      time,
                      () -> process.storage.tearsWrites = true,
                      () -> process.storage.tearsWrites = false));
      case MACHINE_THROWS ->
          victim.process().ifPresent(process -> process.storage.failsNextApply = true);
      case PATIENCE -> during(time, () -> world.patient = true, () -> world.patient = false);
      case HARM_DISK -> harmDisk(victim, time);
    }
  }

  private void crash(SimulatedVoter victim, boolean powerCut, Duration time) {
    during(time, () -> victim.crash(powerCut), victim::start);
  }

  private void during(Duration time, Runnable begin, Runnable end) {
    begin.run();
    faultsInForce++;
    world.after(
        time,
        () -> {
          faultsInForce--;
          end.run();
        });
  }

  private void harmDisk(SimulatedVoter victim, Duration time) {
    crash(victim, random.nextBoolean(), time);
    if (!mayHarm(victim)) return;
    SimulatedDisk before = victim.disk.copy();
    List<SimulatedDisk> own = backupsOf(victim);
    List<Entry> tail = victim.disk.tail();
    int kind = random.nextInt(4);
    if (kind >= 2 && !own.isEmpty()) {
      victim.disk = own.get(random.nextInt(own.size())).copy();
    } else if (kind == 1 && !tail.isEmpty()) {
      victim.disk.damagedIndex = tail.get(random.nextInt(tail.size())).index();
    } else {
      victim.disk = new SimulatedDisk();
    }
    if (!world.promises.isEachChangeRemembered()) {
      victim.disk = before;
      return;
    }
    world.promises.noteHarmToADisk(!isOnlyHarmAt(victim));
    harmed = victim;
    world.count("disks harmed");
    world.note("  its disk is harmed");
  }

  private boolean mayHarm(SimulatedVoter victim) {
    VoterSet set = world.promises.committedVoters();
    boolean hasCopy =
        world.others(victim).stream()
            .filter(each ->
                set.voters().contains(each.name()) && set.established().contains(each.name()))
            .anyMatch(
                each -> world.promises.isCompleteOn(each.disk) && hasAllOfTheLearners(each, set));
    return switch (disks) {
      case SOUND -> false;
      case ONE_AT_A_TIME -> hasCopy && isOnlyHarmAt(victim);
      case ALL_BUT_ONE, RESTORED -> hasCopy;
    };
  }

  /** A learner may yet apply what it has, but no site goes on from its disk. */
  private boolean hasAllOfTheLearners(SimulatedVoter voter, VoterSet set) {
    return set.learners().stream()
        .allMatch(
            name -> voter.disk.history().last().reaches(world.voter(name).disk.history().last()));
  }

  private boolean isOnlyHarmAt(SimulatedVoter victim) {
    return harmed == null
        || harmed == victim
        || isMended(harmed)
        || world.promises.committedVoters().removed().contains(harmed.name());
  }

  private static boolean isMended(SimulatedVoter voter) {
    return voter
        .replica()
        .filter(
            replica -> replica.isCaughtUp() && voter.disk.history().last().reaches(replica.floor()))
        .isPresent();
  }

  /** As the runbook has it: stop all, put backups or empty folders in place, overrule, start. */
  private void restore() {
    world.voters.forEach(each -> each.crash(false));

    world.promises.beginWith(world.settings);
    List<SimulatedVoter> members = world.members();
    world.voters.forEach(each -> each.scrapped = !members.contains(each));
    SimulatedVoter unlucky = members.get(random.nextInt(members.size()));
    SimulatedDisk lost = unlucky.disk.copy();
    SimulatedVoter source = members.get(random.nextInt(members.size()));
    backupsOf(source).add(source.disk.copy());
    List<SimulatedDisk> usable =
        backupsOf(source).stream()
            .filter(each -> !each.isDamaged() && each.history().lastIndex() > 0)
            .toList();
    SimulatedDisk backup = usable.get(random.nextInt(usable.size()));
    world.note(
        "restored from the backup of %s at %s".formatted(source.name(), backup.history().last()));
    world.promises.restoreFrom(backup);
    backups.clear();
    for (SimulatedVoter voter : members) {
      voter.config = world.configOf(voter.name());
      voter.disk = voter == source ? backup.copy() : new SimulatedDisk();
      voter.disk.overruled = true;
      world.after(world.upTo(Duration.ofSeconds(15)), voter::start);
    }
    settle();
    backupsOf(unlucky).add(lost);
  }

  private void settle() {
    world.stragglerOdds = Integer.MAX_VALUE;
    world.voters.forEach(
        each -> each.process().ifPresent(process -> process.storage.failsNextApply = false));
    world.note("calm");
    Duration look = Duration.ofSeconds(15);
    for (Duration left = RECOVERY_LIMIT; left.isPositive(); left = left.minus(look)) {
      if (world.runUntil(this::isSettled, look) && world.acknowledgesWithin(look)) return;
      if (disks != Disks.SOUND) actAsOperator();
    }
    throw new Promises.Broken(Promises.Promise.NEVER_STUCK, "the site has not recovered");
  }

  private boolean isSettled() {
    return reseating.map(Reseating::isIdle).orElse(true) && world.allCaughtUp();
  }

  /** Does what the voters ask for. The operator knows which disks are of a history given up. */
  private void actAsOperator() {
    List<String> reasons =
        world.voters.stream()
            .flatMap(each ->
                each.process().filter(process -> process.voter.replica().isEmpty()).stream())
            .map(process -> process.voter.waitingFor())
            .filter(Survey::needsAnOperator)
            .filter(reason ->
                disks != Disks.ONE_AT_A_TIME
                    || reason.contains("had yet to copy")
                    || mayRestOnOneDisk()
                    || reason.endsWith(STAYS_OUT))
            .toList();
    if (reasons.isEmpty()) return;
    world.note("the operator acts on: " + reasons);
    if (reasons.stream().allMatch(reason -> reason.endsWith("or overrule"))) {
      world.count("overrules");
      world.voters.forEach(each -> each.disk.overruled = true);
      return;
    }
    Optional<SimulatedVoter> best =
        world.members().stream()
            .filter(each -> world.promises.isCompleteOn(each.disk) && !staysOut(each))
            .max(Comparator.comparing(each -> each.disk.history().last()));
    for (SimulatedVoter voter : world.voters) {
      if (voter.replica().isPresent() || best.equals(Optional.of(voter))) continue;
      world.count("disks set aside");
      crash(voter, false, Duration.ZERO);
      voter.config = world.configOf(voter.name());
      voter.disk = new SimulatedDisk();
    }
  }

  /** Whether there are so few voters that no majority is left to speak against one disk. */
  private boolean mayRestOnOneDisk() {
    return world.members().stream()
        .map(each -> each.disk.history().voters(each.config.voters()))
        .anyMatch(set -> set.voters().size() <= 2 || set.established().size() <= 2);
  }

  private static boolean staysOut(SimulatedVoter voter) {
    return voter
        .process()
        .filter(process -> process.voter.waitingFor().endsWith(STAYS_OUT))
        .isPresent();
  }

  private List<SimulatedDisk> backupsOf(SimulatedVoter voter) {
    return backups.computeIfAbsent(voter.name(), _ -> new ArrayList<>());
  }

  private SimulatedVoter anyVoter() {
    return world.voters.get(random.nextInt(world.voters.size()));
  }
}
