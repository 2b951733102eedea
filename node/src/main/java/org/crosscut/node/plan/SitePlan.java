package org.crosscut.node.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.crosscut.bank.node.BankNeeds;
import org.crosscut.base.Levels;
import org.crosscut.base.files.Spill;
import org.crosscut.hub.node.HubNeeds;
import org.crosscut.ledger.LedgerSize;
import org.crosscut.site.NodeConfig.Member;
import org.crosscut.site.team.Lineup;
import org.crosscut.site.team.Lineup.Candidate;
import org.crosscut.site.team.Needs;
import org.crosscut.site.team.Shortfall;

/** The fewest machines of a given memory on which a site runs its rounds, also with one down. */
public record SitePlan(Machines voters, Machines workers) {
  private static final int MOST_WORKERS = 256;

  /** A node's own process, with the least heap that it starts with. */
  private static final long NODE_BYTES = 800_000_000;

  /** What an engine's process takes beside its ranks: code, buffers and the young space. */
  private static final long ENGINE_BYTES = 400_000_000;

  /** The default limit of the heap. */
  private static final double HEAP_SHARE = 0.75;

  /**
   * What each of some machines needs.
   *
   * @param heapBytes live in its engine, which is a part of its memory
   * @param dataBytes on its disk between rounds
   * @param temporaryBytes a round's files, if none stay in memory
   * @param diskBytes those two, room to merge the data, and what is always left free
   */
  public record Machines(
      int count,
      long memoryBytes,
      long heapBytes,
      long dataBytes,
      long temporaryBytes,
      long diskBytes) {}

  /** What a voter holds whether or not it computes. */
  private record Holding(long memoryBytes, long dataBytes, long mergingBytes) {
    static final Holding NOTHING = new Holding(0, 0, 0);
  }

  /** With this share of the accounts, and paid that share of the transfers. */
  public static SitePlan ofBank(
      Workload load, double share, double paid, int voters, long machineBytes) {
    Workload.Bank bank = load.bank(share, paid);
    LedgerSize ledger = LedgerSize.of(bank.ids(), bank.rows(), load.days(), load.keptIds());
    long prepared = voters > 1 ? BankNeeds.STANDING_BYTES * bank.pairs() : 0;
    double ownShare = Math.min(1, share * load.accounts() / bank.ids());
    return of(
        BankNeeds.of(bank.ids(), ownShare, bank.pairs(), true, Levels.FOURTH, 0),
        new Holding(ledger.cachedBytes(), ledger.diskBytes() + prepared, ledger.mergingBytes()),
        voters,
        machineBytes);
  }

  public static SitePlan ofHub(Workload load, int voters, long machineBytes) {
    return of(HubNeeds.of(load.known(), load.accounts()), Holding.NOTHING, voters, machineBytes);
  }

  public boolean fits(long machineBytes) {
    return voters.memoryBytes <= machineBytes
        && (workers.count == 0 || workers.memoryBytes <= machineBytes);
  }

  /** If no number of such machines will do, they are given more memory until some do. */
  private static SitePlan of(Needs needs, Holding held, int voters, long machineBytes) {
    Workload.require(voters > 0 && voters <= 9, "a site has 1 to 9 voters");
    Workload.require(machineBytes > 0, "a machine's memory must be positive");
    for (long bytes = machineBytes; ; bytes += bytes / 2) {
      for (int workers = 0; workers <= Math.min(MOST_WORKERS, needs.mostRanks()); workers++) {
        List<Candidate> nodes = new ArrayList<>(nodes(voters, true, held, bytes));
        nodes.addAll(nodes(workers, false, Holding.NOTHING, bytes));
        Optional<List<String>> team = teamWithOneDown(nodes, needs);
        if (team.isPresent()) {
          int ranks = team.get().size();
          boolean votersCompute = team.get().stream().anyMatch(name -> name.startsWith("v"));
          return new SitePlan(
              machines(voters, held, needs, votersCompute ? ranks : 0),
              machines(workers, Holding.NOTHING, needs, ranks));
        }
      }
    }
  }

  private static List<Candidate> nodes(int count, boolean vote, Holding held, long machineBytes) {
    long left = machineBytes - NODE_BYTES - ENGINE_BYTES - held.memoryBytes;
    long room = Shortfall.roomBytes(Math.min((long) (HEAP_SHARE * machineBytes), left));
    return IntStream.range(0, count)
        .mapToObj(index -> (vote ? "v" : "w") + index)
        .map(name -> new Candidate(new Member(name, name, null, vote, 1, 2, 3), room, true, 0, 1))
        .toList();
  }

  private static Optional<List<String>> teamWithOneDown(List<Candidate> nodes, Needs needs) {
    List<Member> members = nodes.stream().map(Candidate::member).toList();
    return new Lineup(members, members.getFirst(), needs.hasSpeaker())
        .team(nodes.subList(0, Math.max(1, nodes.size() - 1)), needs, 0);
  }

  /** Each takes a rank in a team of so many, or none if that is 0. */
  private static Machines machines(int count, Holding held, Needs needs, int ranks) {
    long heap = ranks == 0 ? 0 : needs.heapBytes(ranks);
    long temporary = ranks == 0 ? 0 : needs.disk().bytes(ranks, 0);
    long engine = ranks == 0 ? 0 : ENGINE_BYTES + Shortfall.heapBytes(heap);
    return new Machines(
        count,
        NODE_BYTES + held.memoryBytes + engine,
        heap,
        held.dataBytes,
        temporary,
        held.dataBytes + held.mergingBytes + temporary + Spill.LEFT_FREE_BYTES);
  }
}
