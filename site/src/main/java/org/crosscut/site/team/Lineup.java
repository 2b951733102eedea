package org.crosscut.site.team;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.site.NodeConfig.Member;

/**
 * Which of a site's nodes compute, as {@code self} arranges it when it leads. No node is given a
 * rank that its heap or its disk cannot hold.
 *
 * <p>Where there are enough workers, only they compute, and a few are kept as spares. Otherwise
 * voters do too, but of those on one machine only one. With all the cores it is faster than they
 * would be together, and the others need neither its heap nor its compiled code.
 *
 * <p>The leader leaves its place to a follower on its machine. Where there are clients, no more
 * voters compute than are useful: one follower, or else the leader at rank 0, as the speaker, and
 * followers as its ranges. Where there is a worker for each district, those are the ranges.
 *
 * @param hasClients whether the leader answers calls that should not wait, as a bank's does
 * @param votersAreApart whether each counts as having a machine of its own, for tests
 */
public record Lineup(
    List<Member> members, Member self, boolean hasClients, boolean votersAreApart) {
  public Lineup(List<Member> members, Member self, boolean hasClients) {
    this(members, self, hasClients, false);
  }

  /** Beside this many workers the voters would add little, and need their memory for data. */
  private static final int WORKERS_TO_SPARE_VOTERS = 16;

  /** So that small rounds too take the path that a large one will depend on. */
  private static final int FEWEST_WORKERS_USED = 3;

  private static final int WORKERS_A_SPARE = 48;

  /** Cold workers in place of warm ones made a round 1.44 times as long. */
  private static final double AS_SLOW_AS_COLD = 1.5;

  /**
   * A node that answers.
   *
   * @param roomBytes the heap that it can give a rank
   * @param prepared whether it has been chosen before, and so has its code compiled
   * @param slowness its {@link Slowness}
   * @param diskBytes what a round's temporary files could take there
   */
  public record Candidate(
      Member member, long roomBytes, boolean prepared, long slowness, int cores, long diskBytes) {
    /** One with any disk. */
    public Candidate(Member member, long roomBytes, boolean prepared, long slowness, int cores) {
      this(member, roomBytes, prepared, slowness, cores, Long.MAX_VALUE);
    }

    /** Whether it has room for so many of a team's ranks. */
    boolean holds(int count, Needs needs, int ranks) {
      return roomBytes / count >= needs.heapBytes(ranks)
          && diskBytes / count >= needs.disk().bytes(ranks, roomBytes / count);
    }
  }

  /** The size of a team when all nodes are up and have room. */
  public int ranks(int useful) {
    return ranks(everyone(), useful);
  }

  /** Whether rounds of this size are left to the workers when all are up. */
  public boolean sparesVoters(int useful) {
    return enoughWorkers(everyone(), useful);
  }

  /** Whether no other voter could compute in this node's place. */
  public boolean indispensable() {
    return !self.voter()
        || members.stream().filter(node -> node.voter() && isHere(node)).count() == 1;
  }

  /**
   * The followers that should prepare to compute: one for each machine that has any, unless a
   * leader without clients is prepared there. Those that are prepared already come first.
   */
  public List<Member> choose(Collection<Candidate> available) {
    Map<String, Member> chosen = new HashMap<>();
    Stream.concat(available.stream().filter(Candidate::prepared), available.stream())
        .sorted(Comparator.comparing(node -> !node.member.equals(self)))
        .filter(node -> !node.member.equals(self) || (node.prepared && !hasClients))
        .map(Candidate::member)
        .filter(Member::voter)
        .forEach(voter -> chosen.putIfAbsent(placeOf(voter), voter));
    return available.stream()
        .map(Candidate::member)
        .filter(node -> !node.equals(self) && chosen.containsValue(node))
        .toList();
  }

  /**
   * The nodes by rank, if any team has room for the round.
   *
   * @param available this node among them, unless it should not compute
   * @param earlierRanks the size of the round's last team, or 0. It is kept if it can be, even if a
   *     node must run several ranks, since a team of another size would send other sites other
   *     messages.
   */
  public Optional<List<String>> team(
      Collection<Candidate> available, Needs needs, int earlierRanks) {
    int most = Math.min(needs.mostRanks(), available.size());
    int wanted = Math.min(most, ranks(available, needs.usefulRanks()));
    IntStream larger = IntStream.rangeClosed(wanted, most);
    IntStream smaller = IntStream.range(1, wanted).map(less -> wanted - less);
    Stream<Optional<List<String>>> fresh =
        IntStream.concat(larger, smaller)
            .mapToObj(ranks ->
                Optional.of(order(ranks, available, needs))
                    .filter(nodes -> ranks > 0 && nodes.size() >= ranks)
                    .map(nodes -> names(nodes.stream().limit(ranks))));
    return onWorkers(available, needs)
        .or(() -> sameSize(earlierRanks, available, needs))
        .or(() -> fresh.flatMap(Optional::stream).findFirst());
  }

  /**
   * The nodes that have room for a rank of such a team, with this one last. The whole team waits
   * for a replay, so those with most cores come first, and among equals the workers.
   */
  public List<Candidate> spares(Collection<Candidate> available, Needs needs, int ranks) {
    return withRoom(available, needs, ranks).stream()
        .sorted(
            Comparator.<Candidate, Boolean>comparing(node -> node.member.equals(self))
                .thenComparingInt(node -> -node.cores)
                .thenComparing(node -> node.member.voter())
                .thenComparing(node -> !node.prepared)
                .thenComparingLong(Candidate::slowness))
        .toList();
  }

  /**
   * Each district's range is at the same worker in every round, in the order of their names. Other
   * workers and then voters fill the places of those that cannot compute.
   */
  private Optional<List<String>> onWorkers(Collection<Candidate> available, Needs needs) {
    int districts = needs.usefulRanks() - 1;
    List<String> workers =
        members.stream().filter(node -> !node.voter()).map(Member::name).sorted().toList();
    if (!needs.hasSpeaker() || districts < 2 || workers.size() < districts) return Optional.empty();
    List<Candidate> fit = withRoom(available, needs, needs.usefulRanks());
    List<String> free = names(fit.stream());
    List<String> voters =
        Stream.concat(Stream.of(self), choose(fit).stream())
            .map(Member::name)
            .filter(free::contains)
            .toList();
    if (voters.isEmpty()) return Optional.empty();
    Iterator<String> others =
        Stream.concat(workers.stream().skip(districts), voters.stream().skip(1))
            .filter(free::contains)
            .iterator();
    List<String> team = new ArrayList<>(List.of(voters.getFirst()));
    for (String worker : workers.subList(0, districts)) {
      if (free.contains(worker)) team.add(worker);
      else if (others.hasNext()) team.add(others.next());
    }
    return Optional.of(team);
  }

  private Optional<List<String>> sameSize(int ranks, Collection<Candidate> available, Needs needs) {
    if (ranks == 0) return Optional.empty();
    List<Candidate> nodes = order(ranks, available, needs);
    Stream<Candidate> inTurns =
        IntStream.rangeClosed(1, ranks)
            .boxed()
            .flatMap(turn -> nodes.stream().filter(node -> node.holds(turn, needs, ranks)));
    return Optional.of(names(inTurns.limit(ranks))).filter(team -> team.size() == ranks);
  }

  /** The nodes that have room for a rank of a team of this size, in the order of choice. */
  private List<Candidate> order(int ranks, Collection<Candidate> available, Needs needs) {
    if (ranks == 0) return List.of();
    List<Candidate> fit = withRoom(available, needs, ranks);
    List<Member> voters = voters(fit, Math.max(ranks, needs.usefulRanks()));
    Stream<Member> first = voters.stream().limit(enoughWorkers(fit, ranks) ? 0 : voters.size());
    List<Member> followers = choose(fit);
    Stream<Member> leader = Stream.of(self).filter(_ -> followers.stream().noneMatch(this::isHere));
    Map<Member, Candidate> byMember = new HashMap<>();
    fit.forEach(node -> byMember.put(node.member, node));
    return Stream.of(first, workers(fit), voters.stream(), followers.stream(), leader)
        .flatMap(nodes -> nodes)
        .distinct()
        .flatMap(node -> Stream.ofNullable(byMember.get(node)))
        .toList();
  }

  private static List<String> names(Stream<Candidate> nodes) {
    return nodes.map(node -> node.member.name()).toList();
  }

  int ranks(Collection<Candidate> available, int useful) {
    int workers = (int) workers(available).count();
    if (enoughWorkers(available, useful)) {
      int spares = workers > FEWEST_WORKERS_USED ? Math.ceilDiv(workers, WORKERS_A_SPARE) : 0;
      return Math.min(Math.max(useful, FEWEST_WORKERS_USED), workers - spares);
    }
    int voters = voters(available, useful).size();
    return Math.clamp(useful, voters, voters + workers);
  }

  /** The voters that compute if any do, in a round that has use for so many ranks. */
  private List<Member> voters(Collection<Candidate> available, int useful) {
    List<Member> followers = choose(available);
    Stream<Member> leader =
        available.stream().map(Candidate::member).filter(node -> node.voter() && node.equals(self));
    if (hasClients && useful == 1) {
      return Stream.concat(followers.stream(), leader).limit(1).toList();
    }
    Stream<Member> here = Stream.concat(followers.stream().filter(this::isHere), leader).limit(1);
    return Stream.concat(here, followers.stream())
        .distinct()
        .limit(hasClients ? useful : Long.MAX_VALUE)
        .toList();
  }

  private String placeOf(Member node) {
    return votersAreApart ? node.name() : node.place();
  }

  private boolean isHere(Member node) {
    return placeOf(node).equals(placeOf(self));
  }

  private List<Candidate> everyone() {
    return members.stream().map(node -> new Candidate(node, Long.MAX_VALUE, false, 0, 0)).toList();
  }

  /** Ranks have like shares, so voters with far fewer cores than the workers would hold them up. */
  private boolean enoughWorkers(Collection<Candidate> available, int useful) {
    long workers = workers(available).count();
    long workerCores = fewestCores(available, false);
    long voterCores = fewestCores(available, true);
    return workers >= Math.clamp(useful, 1, WORKERS_TO_SPARE_VOTERS)
        || (voterCores > 0
            && workers * workerCores >= (workers + voters(available, useful).size()) * voterCores);
  }

  private static int fewestCores(Collection<Candidate> nodes, boolean ofVoters) {
    return nodes.stream()
        .filter(node -> node.member.voter() == ofVoters)
        .mapToInt(Candidate::cores)
        .min()
        .orElse(0);
  }

  /**
   * Those that are warm and not markedly slow come first. Then come the cold ones, and then the
   * slow.
   */
  private static Stream<Member> workers(Collection<Candidate> available) {
    List<Candidate> workers = available.stream().filter(node -> !node.member.voter()).toList();
    long[] known =
        workers.stream().mapToLong(Candidate::slowness).filter(ms -> ms > 0).sorted().toArray();
    double tolerated = known.length == 0 ? 0 : AS_SLOW_AS_COLD * known[(known.length - 1) / 2];
    return workers.stream()
        .sorted(
            Comparator.<Candidate>comparingLong(
                    node -> node.slowness > tolerated ? node.slowness : 0)
                .thenComparing(node -> node.slowness == Slowness.COLD))
        .map(Candidate::member);
  }

  private static List<Candidate> withRoom(Collection<Candidate> available, Needs needs, int ranks) {
    return available.stream().filter(node -> node.holds(1, needs, ranks)).toList();
  }
}
