package org.crosscut.site.team;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.net.mesh.Seat;
import org.crosscut.site.team.Ending.Kind;

/**
 * Keeps every rank of one team running somewhere.
 *
 * <p>A rank whose node is silent, mostly absent, crawling, parted from another or getting nowhere
 * gets a second seat at a spare, which runs it again from its peers' logs. The two race. The spare
 * takes over once it is ahead, and is let go if the first recovers, so a false alarm costs the team
 * nothing and alarms can be early. Only without a spare does long trouble end the team.
 *
 * <p>A bank's {@link Ranges} are not replayed: one that is in trouble leaves, and the others go on.
 * Its speaker, and a range that is alone, need no log to be run again.
 *
 * <p>A node that runs two ranks halves its team's speed. So a team that has done little, and has no
 * idle spare, ends instead. The next one deals the work out over the nodes that remain.
 *
 * <p>Ranks are meant to be deterministic, but the result does not rest on that: after any replay it
 * counts only if the seats' hashes show that each received just what the others sent.
 */
public final class Supervisor {
  /** How long a node must be free of trouble for its spare to be let go. */
  static final long CALM_MILLIS = 3000;

  /** Trouble for this long may give a rank to a voter, or to a node that has one already. */
  static final long SHARE_MILLIS = 5000;

  /** For each rank, and one more for trouble that lasts. So any tangle of faults ends the team. */
  private static final int EARLY_STAND_INS = 3;

  private static final int PEERS = 7;

  /** More than any one attempt makes, so that no id is used twice in a team. */
  private static final int SEATS_AN_ATTEMPT = 1 << 16;

  /** What the supervisor may see of its site and ask of it. */
  public interface Site {
    Pulse pulse(String node);

    /** Prompt nodes that could run a rank, the best first. Some may have a seat already. */
    List<Spare> spares();

    /** Whether a new team could do without the node. */
    boolean canDoWithout(String node);

    /** How the team ends when a rank has outgrown its room. A roomier one may follow. */
    default Ending outgrown(Ending loss) {
      return loss;
    }

    /** Whether rank 0 is a speaker, and the others are ranges. */
    default boolean hasSpeaker() {
      return false;
    }

    default Phase phaseOf(String stage) {
      return Phase.MIDDLE;
    }

    /** For the log. */
    void note(String event);
  }

  /**
   * A node that could run a rank.
   *
   * @param room for this many ranks in all
   * @param reserved whether it is a voter that the lineup keeps from computing
   * @param needed whether, as such, it has clients or leads
   */
  public record Spare(String node, long room, boolean reserved, boolean needed) {}

  private final Site site;
  private final List<List<Host>> hosts = new ArrayList<>();
  private final Map<Integer, Host> bySeat = new HashMap<>();
  private final Map<Integer, Long> balanceByRank = new HashMap<>();
  private final Set<Integer> unrepeatable = new HashSet<>();

  /** A node that was passed over gets one more seat, or two bad ones could take turns for ever. */
  private final Set<String> triedAgain = new HashSet<>();

  /** The seats whose nodes had been passed over before they got them. */
  private final Set<Integer> lastResorts = new HashSet<>();

  /** Inherited seats that have yet to give this leader all that they had sent. */
  private final Set<Integer> unsettled = new HashSet<>();

  private final Distrust distrust;
  private final Partings partings;
  private final Deadline deadline;
  private final Ranges ranges;
  private final int[] standIns;
  private int seatsMade;

  /** {@code nodes} is by rank. */
  public Supervisor(List<String> nodes, Site site, Distrust distrust, long nowMillis) {
    this(
        IntStream.range(0, nodes.size())
            .mapToObj(rank -> new Seat(rank, rank, nodes.get(rank)))
            .toList(),
        nodes.size(),
        site,
        distrust,
        nowMillis);
  }

  /** Goes on with an earlier leader's team, whose ranks may have been replayed. */
  public Supervisor(Legacy legacy, int attempt, Site site, Distrust distrust, long nowMillis) {
    this(legacy.seats(), attempt * SEATS_AN_ATTEMPT, site, distrust, nowMillis);
    legacy.seats().forEach(seat -> unsettled.add(seat.id()));
  }

  private Supervisor(
      List<Seat> seats, int seatsMade, Site site, Distrust distrust, long nowMillis) {
    this.distrust = distrust;
    this.partings = new Partings(distrust);
    this.site = site;
    this.standIns = new int[seats.size()];
    this.deadline = new Deadline(nowMillis);
    this.ranges = new Ranges(nowMillis);
    this.seatsMade = seatsMade;
    for (Seat seat : seats) {
      hosts.add(new ArrayList<>());
      seat(seat, nowMillis);
    }
  }

  /** Whether only a message from another site can move the team on. */
  public boolean idle(long nowMillis) {
    return all().anyMatch(Host::awaitsSite)
        && all().allMatch(host -> host.idle() && host.pulse.prompt(nowMillis));
  }

  /** By rank, and within a rank the older first. */
  public List<Seat> seats() {
    return all().map(host -> host.seat).toList();
  }

  public void hear(Standing standing, long nowMillis) {
    Host host = bySeat.get(standing.seat());
    if (host != null && host.hear(standing, nowMillis)) deadline.moved(nowMillis);
  }

  /** This leader has all that the seat had sent to earlier ones, and has confirmed what it read. */
  public void settled(int seat) {
    unsettled.remove(seat);
  }

  /** Returns the seat's rank if this is the result that counts for it. */
  public OptionalInt ended(int seat, Ending ending) {
    Host host = bySeat.get(seat);
    if (host == null || (host.ending != null && !host.done())) return OptionalInt.empty();
    host.ending = ending;
    int rank = host.seat.rank();
    return host.done() && balanceByRank.putIfAbsent(rank, ending.balance()) == null
        ? OptionalInt.of(rank)
        : OptionalInt.empty();
  }

  /**
   * Whether each rank has finished, or has left. A range that has finished knows that all have done
   * their work, and would never answer those that regroup.
   */
  public boolean hasAllResults() {
    Predicate<Host> finished = host -> balanceByRank.containsKey(host.seat.rank());
    boolean excused =
        hosts.stream().anyMatch(List::isEmpty) && all().filter(this::isRange).anyMatch(finished);
    return all().allMatch(finished.or(host -> excused && isRange(host)));
  }

  /** May change the {@link #seats}. Returns the team's ending once it has one. */
  public Optional<Ending> step(long nowMillis) {
    if (hasAllResults()) {
      long balance = balanceByRank.values().stream().mapToLong(Long::longValue).sum();
      return Optional.of(
          !replayed() || site.hasSpeaker() || balance == 0
              ? Ending.done(0)
              : Ending.of(Kind.ABORTED, "a rank sent other messages when it was run again"));
    }
    Map<String, Long> load = load();
    for (Host host : all().toList()) {
      host.watch(nowMillis);
      Optional<Phase> phase = host.stage().map(site::phaseOf);
      phase.ifPresent(distrust::notePhase);
      // Any node would be as short of memory with two seats.
      boolean isExcused =
          phase.orElse(null) == Phase.LAST || load.getOrDefault(host.node(), 0L) > 1;
      host.crawl.compareWith(isExcused ? List.of() : peersOf(host));
    }
    Map<Host, Partings.Blame> blamed = partings.step(hosts, nowMillis);
    for (Host host : all().toList()) {
      Trouble trouble =
          Trouble.of(host, blamed.get(host), this::worthLeaving, distrust.mayDealAnew(), nowMillis);
      if (trouble == null) continue;
      host.suffer(trouble, nowMillis);
      if (trouble.millis() >= Pulse.LOST_MILLIS && !trouble.parted())
        distrust.noteSlow(host.node());
    }
    ranges.watch(seatedRanges(), nowMillis);
    for (int rank = 0; rank < hosts.size(); rank++) {
      Optional<Ending> ending = tend(rank, nowMillis);
      if (ending.isPresent()) return ending;
    }
    return Stillness.lasting(hosts, Stillness.HOPELESS_MILLIS, nowMillis)
        .map(host -> Ending.of(Kind.REFUSED, host.complaint(nowMillis)))
        .or(() ->
            deadline.missed(all().toList(), nowMillis).map(why -> Ending.of(Kind.ABORTED, why)));
  }

  /**
   * Whether the node has been too slow in this round, and a new leader could go on with the team
   * and without it.
   */
  public boolean hasRelieved(String node) {
    boolean speakerIsRaced = site.hasSpeaker() && hosts.getFirst().size() == 2;
    return distrust.wasSlow(node)
        && hosts.stream().noneMatch(List::isEmpty)
        && all().allMatch(host -> host.standing != null)
        && all().skip(speakerIsRaced ? 1 : 0).noneMatch(host -> host.node().equals(node));
  }

  /** Why the team makes no progress, if it has made none for long. */
  public Optional<String> stall(long nowMillis) {
    return Stillness.lasting(hosts, Stillness.STALLED_MILLIS, nowMillis)
        .map(host -> host.complaint(nowMillis));
  }

  private Optional<Ending> tend(int rank, long nowMillis) {
    List<Host> seated = hosts.get(rank);
    if (seated.isEmpty()) return Optional.empty();
    for (Host host : seated) {
      boolean starved = host.tight() && host.loss(nowMillis) != null;
      List<String> cost = starved ? distrust.lostWhileTight(host) : List.of();
      if (!cost.isEmpty()) {
        String reason =
            String.join(" and ", cost)
                + " were each lost while the round nearly filled their engines; add memory or workers";
        return Optional.of(Ending.of(Kind.REFUSED, reason));
      }
    }
    if (seated.size() == 2) settleRace(seated.getFirst(), seated.getLast(), nowMillis);
    if (seated.size() == 2) return Optional.empty();

    Host host = seated.getFirst();
    Ending loss = host.loss(nowMillis);
    if (loss != null) return replace(host, loss, nowMillis);
    if (canLeave(host) && needed(host)) {
      Optional<String> complaint = ranges.complaint(host, seatedRanges(), nowMillis);
      if (complaint.isPresent()) return handOver(host, complaint.get());
    }
    Trouble trouble = host.trouble;
    if (host.troubledMillis < nowMillis
        || !needed(host)
        || standIn(host, trouble, nowMillis)
        || !trouble.lasting()) {
      return Optional.empty();
    }
    distrust.passOver(host.node());
    return Optional.of(Ending.of(Kind.ABORTED, trouble.reason()));
  }

  private void settleRace(Host first, Host spare, long nowMillis) {
    Ending firstLoss = first.loss(nowMillis);
    Ending spareLoss = spare.loss(nowMillis);
    // A seat whose messages do not arrive still keeps pace with the spare that sends them too.
    boolean overtaken =
        first.trouble.parted()
            ? spare.progress() >= first.troubledProgress
            : spare.progress() > first.progress();
    if (spareLoss != null) {
      if (spare.ending != null && !spare.done()) unrepeatable.add(spare.seat.rank());
      dismiss(spare, spareLoss.reason());
    } else if (firstLoss != null) {
      distrust.passOver(first.node());
      dismiss(first, firstLoss.reason());
    } else if (overtaken && spare.troubledMillis < first.troubledMillis) {
      distrust.passOver(first.node());
      dismiss(first, spare.node() + " has overtaken it");
    } else if (nowMillis - first.troubledMillis >= CALM_MILLIS) {
      dismiss(spare, first.node() + " has recovered");
    } else if (spare.troubledMillis == nowMillis && spare.trouble.millis() >= Pulse.LOST_MILLIS) {
      distrust.passOver(spare.node());
      dismiss(spare, spare.trouble.reason());
    }
  }

  /** The rank's only seat is lost. */
  private Optional<Ending> replace(Host host, Ending loss, long nowMillis) {
    if (loss.outgrownBytes() > 0) return Optional.of(site.outgrown(loss));
    if (loss.kind() != Kind.FAILED) {
      // After a replay, the refusal may rest on messages that no single run would have sent.
      return Optional.of(replayed() ? Ending.of(Kind.ABORTED, loss.reason()) : loss);
    }
    if (!needed(host)) return Optional.empty();
    if (canLeave(host)) return handOver(host, loss.reason());
    distrust.passOver(host.node());
    // A program that fails at a second node would fail at every spare in turn.
    boolean failedAgain = host.ending != null && !host.done() && host.seat.id() >= hosts.size();
    if (failedAgain || !standIn(host, Trouble.of(loss), nowMillis)) {
      return Optional.of(Ending.of(Kind.ABORTED, loss.reason()));
    }
    dismiss(host, loss.reason());
    return Optional.empty();
  }

  private boolean isRange(Host host) {
    return site.hasSpeaker() && host.seat.rank() > 0;
  }

  /** Whether it is one of several ranges. */
  private boolean canLeave(Host host) {
    return isRange(host) && seatedRanges().size() > 1;
  }

  private List<Host> seatedRanges() {
    return hosts.stream().flatMap(seats -> seats.stream().limit(1)).filter(this::isRange).toList();
  }

  /** A few, so that a large team's step stays short. A speaker's work is no measure for others. */
  private List<Crawl> peersOf(Host host) {
    return all()
        .filter(other -> !other.node().equals(host.node()))
        .filter(other -> !site.hasSpeaker() || isRange(other))
        .limit(PEERS)
        .map(other -> other.crawl)
        .toList();
  }

  /** A new leader must first have all that the ranges had sent in their finished steps. */
  private Optional<Ending> handOver(Host range, String reason) {
    distrust.passOver(range.node());
    if (seatedRanges().stream().anyMatch(each -> unsettled.contains(each.seat.id()))) {
      return Optional.of(Ending.of(Kind.ABORTED, reason));
    }
    site.note(
        "the other ranges run the step of rank %d again, since %s"
            .formatted(range.seat.rank(), reason));
    dismiss(range, reason);
    return Optional.empty();
  }

  /** A finished seat matters only while another lacks a message from its log. */
  private boolean needed(Host host) {
    return !host.done() || all().anyMatch(other -> other.awaits(host.seat.rank()));
  }

  /**
   * An idle node is tried at once. A second rank would slow a node's first, and a voter may have
   * clients, so those are tried later. A voter is not given a rank that may be too large for any
   * heap.
   */
  private boolean standIn(Host host, Trouble trouble, long nowMillis) {
    int rank = host.seat.rank();
    if (unrepeatable.contains(rank)
        || canLeave(host)
        || standIns[rank] >= EARLY_STAND_INS + (trouble.lasting() ? 1 : 0)) {
      return false;
    }
    Map<String, Long> load = load();
    // A speaker needs little memory beside a range, as in a team of one.
    Set<String> withSpeaker =
        hosts.getFirst().stream()
            .filter(_ -> site.hasSpeaker())
            .map(Host::node)
            .collect(Collectors.toSet());
    ToLongFunction<Spare> room =
        spare ->
            spare.room
                + ((site.hasSpeaker() && rank == 0) || withSpeaker.contains(spare.node) ? 1 : 0);
    boolean late = trouble.millis() >= SHARE_MILLIS;
    boolean doubles = late && !distrust.mayDealAnew();
    boolean risky = host.tight() || distrust.mayExhaust(rank);
    Optional<Spare> found =
        site.spares().stream()
            .filter(spare -> !triedAgain.contains(spare.node))
            .filter(spare ->
                !spare.node.equals(host.node()) && (trouble.lasting() || !passedOver(spare)))
            .filter(spare ->
                load.getOrDefault(spare.node, 0L) < (doubles ? room.applyAsLong(spare) : 1))
            .filter(spare -> !spare.reserved || ((late || !spare.needed) && !risky))
            .min(
                Comparator.comparing(this::passedOver)
                    .thenComparingLong(spare -> load.getOrDefault(spare.node, 0L)));
    found.ifPresent(spare -> {
      if (passedOver(spare)) triedAgain.add(spare.node);
      standIns[rank]++;
      seat(new Seat(seatsMade++, rank, spare.node), nowMillis);
      site.note("%s runs rank %d again, since %s".formatted(spare.node, rank, trouble.reason()));
    });
    return found.isPresent();
  }

  private Map<String, Long> load() {
    return all().collect(Collectors.groupingBy(Host::node, Collectors.counting()));
  }

  private boolean passedOver(Spare spare) {
    return distrust.isPassedOver(spare.node);
  }

  private void seat(Seat seat, long nowMillis) {
    Host host = new Host(seat, site.pulse(seat.node()), nowMillis);
    if (distrust.isPassedOver(seat.node())) lastResorts.add(seat.id());
    hosts.get(seat.rank()).add(host);
    bySeat.put(host.seat.id(), host);
  }

  private void dismiss(Host host, String reason) {
    hosts.get(host.seat.rank()).remove(host);
    bySeat.remove(host.seat.id());
    site.note("%s leaves rank %d, since %s".formatted(host.node(), host.seat.rank(), reason));
  }

  /** A node that was taken although it had been passed over has nobody to replace it. */
  private boolean worthLeaving(Host host) {
    return !lastResorts.contains(host.seat.id()) && site.canDoWithout(host.node());
  }

  private boolean replayed() {
    return seatsMade > hosts.size();
  }

  private Stream<Host> all() {
    return hosts.stream().flatMap(List::stream);
  }
}
