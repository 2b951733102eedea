package org.crosscut.bank.round.close;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.crosscut.bank.round.Voters;
import org.crosscut.base.Aside;
import org.crosscut.base.Parallel;
import org.crosscut.base.Weighting;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.ledger.LabelIndex.Member;
import org.crosscut.ledger.LabelIndex.Rings;
import org.crosscut.ledger.Ring.Flow;
import org.crosscut.ledger.Ring.Pair;
import org.crosscut.ledger.Ring.Sum;
import org.crosscut.ledger.Shards;
import org.crosscut.ledger.Shards.Received;
import org.crosscut.ledger.Shards.Total;
import org.crosscut.ledger.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * The exact amounts that the bank's own members of ring candidates paid and received. The share has
 * only rounded weights and no mirrors, so each rank indexes some of the ledger's shards while the
 * hub solves, and searches them beside the last sums.
 *
 * <p>It never hears which accounts at other banks are members, so it cannot give that away.
 */
final class RingEvidence implements AutoCloseable {
  private final Team team;
  private final int bank;
  private final Weighting weights;
  private final Voters voters;
  private final Aside<List<Shard>> shards;

  private @Nullable Aside<Evidence> search;

  /** {@code mirrored} counts {@link Received#rows}. */
  private record Evidence(List<Pair> pairs, List<Flow> flows, List<Flow> mirrored) {}

  private record Shard(int number, Shards.Index pairs, byte[] mirrors) {}

  private record Found(List<Total> owned, List<Received> mirrored) {}

  /** A bank that pays the member in this row, which has this place among that bank's ghosts. */
  record Payer(int row, int bank, int place) {
    private Flow none() {
      return new Flow(row, bank, Sum.ZERO, Sum.ZERO);
    }

    private void write(ByteWriter out) {
      out.writeVarInt(row).writeVarInt(bank).writeVarInt(place);
    }

    private static Payer read(ByteReader in) {
      return new Payer(in.readVarInt(), in.readVarInt(), in.readVarInt());
    }
  }

  /** One rank's part of each list. Members are numbered by row. */
  record Members(List<Member> accounts, List<Payer> payers) {}

  /** Starts to fetch. */
  RingEvidence(Team team, int bank, Weighting weights, Voters voters) {
    this.team = team;
    this.bank = bank;
    this.weights = weights;
    this.voters = voters;
    Partition readers = Partition.even(Snapshot.SHARDS, team.size());
    int first = readers.first(team.rank());
    int count = readers.count(team.rank());
    this.shards = new Aside<>("ring-evidence", () -> Parallel.map(count, i -> fetch(first + i)));
  }

  private Shard fetch(int number) {
    return new Shard(
        number, new Shards.Index(voters.shard(number)), Shards.totals(voters.mirrors(number)));
  }

  /** This rank's shards of the bank's own pairs. */
  List<Shards.Index> pairs() {
    return shards.await().stream().map(Shard::pairs).toList();
  }

  /**
   * Starts to search. The result is given the peers' credits, waits for the search, and has at rank
   * 0 all ranks' members with their payments. Both are collective.
   */
  Function<RingIncome.Judge, Rings> of(Members own) {
    List<Member> members = own.accounts;
    Int2IntMap memberOfAccount = numbers(members);
    Aside<Evidence> begun = new Aside<>("ring-evidence", () -> search(memberOfAccount));
    search = begun;
    return judge ->
        new Rings(
            Gathering.atFirstRank(team, members, RingEvidence::write, RingEvidence::read),
            Gathering.atFirstRank(
                team, begun.await().pairs, Pair::write, in -> Pair.read(in, true)),
            flows(begun.await(), own.payers, judge));
  }

  /** At rank 0, all ranks' flows. Income whose mirrors do not fit is unknown. Collective. */
  private List<Flow> flows(Evidence found, List<Payer> payers, RingIncome.Judge judge) {
    Map<Long, Flow> flows = new TreeMap<>();
    Gathering.atFirstRank(team, found.flows, Flow::write, Flow::read)
        .forEach(flow -> add(flows, flow));
    Map<Long, Flow> rows = new HashMap<>();
    Gathering.atFirstRank(team, found.mirrored, Flow::write, Flow::read)
        .forEach(flow -> add(rows, flow));
    Map<Payer, Sum> mirrored = new HashMap<>();
    for (Payer payer : Gathering.atFirstRank(team, payers, Payer::write, Payer::read)) {
      flows.putIfAbsent(key(payer.none()), payer.none());
      mirrored.put(payer, rows.getOrDefault(key(payer.none()), payer.none()).received());
    }
    Set<Payer> confirmed = judge.confirmed(mirrored);
    Map<Long, Boolean> fits = new HashMap<>();
    mirrored.keySet().forEach(payer -> fits.put(key(payer.none()), confirmed.contains(payer)));
    flows.replaceAll((key, flow) ->
        fits.getOrDefault(key, flow.received().equals(Sum.ZERO))
            ? flow
            : new Flow(flow.member(), flow.bank(), flow.paid(), Sum.UNKNOWN));
    return List.copyOf(flows.values());
  }

  private static long key(Flow flow) {
    return (long) flow.member() << Integer.SIZE | flow.bank();
  }

  private Evidence search(Int2IntMap memberOfAccount) {
    BitSet withMembers = new BitSet();
    int[] accounts = memberOfAccount.keySet().toIntArray();
    Arrays.stream(accounts).forEach(account -> withMembers.set(account % Snapshot.SHARDS));
    List<Shard> own = shards.await().stream().filter(s -> withMembers.get(s.number)).toList();
    List<Found> found =
        Parallel.map(
            own.size(),
            i ->
                new Found(
                    own.get(i).pairs.paidBy(accounts),
                    Shards.mirroredTo(own.get(i).mirrors, memberOfAccount::containsKey)));

    List<Total> paid = found.stream().flatMap(shard -> shard.owned.stream()).toList();
    byte[] holders = voters.holders(paid.stream().mapToInt(Total::other).toArray());
    List<Pair> pairs = new ArrayList<>();
    Map<Long, Flow> flows = new TreeMap<>();
    for (int i = 0; i < holders.length; i++) {
      Total total = paid.get(i);
      int member = memberOfAccount.get(total.account());
      Sum sum = total.sum();
      if (holders[i] != bank) {
        add(flows, new Flow(member, holders[i], sum, Sum.ZERO));
      } else if (memberOfAccount.containsKey(total.other())) {
        float weight = weights.of(sum.amount().doubleValue(), total.count());
        pairs.add(new Pair(member, memberOfAccount.get(total.other()), weight, sum));
      }
    }
    List<Flow> mirrored = new ArrayList<>();
    for (Received total : found.stream().flatMap(shard -> shard.mirrored.stream()).toList()) {
      int member = memberOfAccount.get(total.account());
      add(flows, new Flow(member, total.bank(), Sum.ZERO, total.sum()));
      mirrored.add(
          new Flow(member, total.bank(), Sum.ZERO, new Sum(total.sum().amount(), total.rows())));
    }
    return new Evidence(pairs, List.copyOf(flows.values()), mirrored);
  }

  /** From the ledger's number to the member's, for all ranks' members that the ledger knows. */
  private Int2IntMap numbers(List<Member> members) {
    int[] accounts = voters.numbers(bank, members.stream().map(Member::name).toList());
    int[] own = new int[2 * accounts.length];
    Arrays.setAll(own, i -> i % 2 == 0 ? accounts[i / 2] : members.get(i / 2).number());
    int[] all = Collectives.allGather(team, own);
    Int2IntMap memberOfAccount = new Int2IntOpenHashMap();
    for (int i = 0; i < all.length; i += 2) {
      if (all[i] >= 0) memberOfAccount.put(all[i], all[i + 1]);
    }
    return memberOfAccount;
  }

  private static void add(Map<Long, Flow> flows, Flow flow) {
    flows.merge(
        key(flow),
        flow,
        (a, b) ->
            new Flow(
                a.member(), a.bank(), a.paid().plus(b.paid()), a.received().plus(b.received())));
  }

  private static void write(Member member, ByteWriter out) {
    out.writeVarInt(member.number()).writeBytes(member.name());
    out.writeVarInt(member.cluster()).writeVarInt(member.candidate());
  }

  private static Member read(ByteReader in) {
    return new Member(in.readVarInt(), in.readBytes(), in.readVarInt(), in.readVarInt());
  }

  @Override
  public void close() {
    shards.close();
    if (search != null) search.close();
  }
}
