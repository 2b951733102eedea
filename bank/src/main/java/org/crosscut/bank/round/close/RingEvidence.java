package org.crosscut.bank.round.close;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntLists;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.crosscut.bank.round.Voters;
import org.crosscut.bank.round.build.Bits;
import org.crosscut.bank.round.build.Residue;
import org.crosscut.bank.round.names.RowMap;
import org.crosscut.bank.round.upload.Post;
import org.crosscut.base.Indices;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.ledger.LabelIndex.Member;
import org.crosscut.ledger.LabelIndex.Rings;
import org.crosscut.ledger.Ring.Flow;
import org.crosscut.ledger.Ring.Pair;
import org.crosscut.ledger.Ring.Sum;
import org.crosscut.ledger.Shards;
import org.crosscut.ledger.Shards.Received;
import org.crosscut.ledger.Shards.Total;
import org.crosscut.protocol.RoundSpec;
import org.jspecify.annotations.Nullable;

/**
 * The exact amounts that the bank's own members of ring candidates paid and received. The share has
 * only rounded weights, no directions and no mirrors, so their rows are read from the ledger again.
 * So are those of the accounts that pay a watched ghost, for {@link RingIncome}.
 *
 * <p>What is stored does not say which accounts at other banks are watched. It numbers members by
 * their rows, and banks as the ledger does.
 */
final class RingEvidence {
  private final Post post;
  private final RoundSpec spec;
  private final RowMap map;
  private final Voters voters;
  private final long[] isWatchedId;
  private final IntSet memberRows;
  private final int[] watched;

  /** Only rank 0 needs it. */
  private final List<int[]> placesByPeer;

  // What this rank has found.
  private final List<Pair> pairs = new ArrayList<>();
  private final Map<Long, Flow> flows = new TreeMap<>();

  /** These count as {@link RingIncome} does. */
  private final Map<Long, Flow> mirrored = new TreeMap<>();

  /** So do these, which have a watched ghost's seat for a member. */
  private final Map<Long, Flow> credits = new TreeMap<>();

  /** Reads this range's part of the members' rows. {@code watched} are seats, ascending. */
  RingEvidence(Post post, Voters voters, int[] watched, Residue residue) {
    this.post = post;
    this.spec = post.spec();
    this.map = post.map();
    this.voters = voters;
    this.watched = watched;
    this.memberRows =
        IntOpenHashSet.toSet(Arrays.stream(watched).filter(seat -> seat < map.rows()));
    this.placesByPeer = post.team().rank() == 0 ? RingIncome.placesOf(memberRows, post) : List.of();
    this.isWatchedId = Bits.below(map.ledgerIds());
    int[] ids = map.idsOf(watched);
    Arrays.stream(ids).filter(id -> id >= 0).forEach(id -> Bits.add(isWatchedId, id));
    int members = memberRows.size();
    readPaid(Arrays.stream(ids, 0, members));
    int lastBank = IntStream.range(0, spec.hub()).map(spec::numberOf).max().orElseThrow();
    Search.byShard(
            post.team(),
            Arrays.stream(ids, 0, members),
            (shard, wanted) -> Shards.mirroredTo(voters.mirrors(shard), wanted, lastBank))
        .forEach(this::addReceived);
    for (int i = members; i < watched.length; i++) {
      credit(watched[i], new Sum(Sum.ZERO.amount(), residue.cancelledTo(ids[i])));
    }
  }

  /** Also reads this range's part of the other rows that pay a watched ghost. */
  RingEvidence withPayers(int[] rows) {
    int[] others = Arrays.stream(rows).filter(row -> !memberRows.contains(row)).toArray();
    readPaid(Arrays.stream(map.idsOf(others)));
    return this;
  }

  /** The rows of this range's accounts that pay a watched ghost, with repeats. */
  static int[] payersOfGhosts(Pairs pairs, RowMap map, int[] watched) {
    long[] isWatched = Bits.below(pairs.vertices());
    int[] ghosts = Indices.between(watched, map.rows(), map.seats());
    for (int seat : ghosts) Bits.add(isWatched, map.vertexOf(seat));
    IntList payers = IntLists.synchronize(new IntArrayList());
    if (ghosts.length > 0) {
      pairs.pass(tile -> {
        while (tile.next(Tile.GHOSTS)) {
          for (int entry : Bits.placesOfMembers(isWatched, tile.far, tile.size())) {
            payers.add(map.seatOfVertex()[tile.near[entry]]);
          }
        }
      });
    }
    return payers.toIntArray();
  }

  private void readPaid(IntStream ids) {
    Shards.PairTest matters =
        (payer, payee) -> Bits.has(isWatchedId, payer) || Bits.has(isWatchedId, payee);
    Search.byShard(
            post.team(),
            ids,
            (shard, wanted) -> Shards.paidBy(voters.shard(shard), wanted, matters))
        .forEach(this::addPaid);
  }

  private boolean isWatchedGhost(int seat) {
    return seat >= map.rows() && Arrays.binarySearch(watched, seat) >= 0;
  }

  private void addPaid(Total total) {
    int payer = map.seatOfId(total.account());
    int payee = map.seatOfId(total.other());
    Sum sum = total.sum();
    if (isWatchedGhost(payee)) credit(payee, new Sum(sum.amount(), total.count()));
    if (!memberRows.contains(payer)) return;
    if (payee >= map.rows()) {
      add(flows, new Flow(payer, spec.numberOf(map.bankOfSeat(payee)), sum, Sum.ZERO));
    } else if (memberRows.contains(payee)) {
      float weight = spec.weights().of(sum.amount().doubleValue(), total.count());
      pairs.add(new Pair(payer, payee, weight, sum));
    }
  }

  private void credit(int seat, Sum sum) {
    add(credits, new Flow(seat, 0, sum, Sum.ZERO));
  }

  private void addReceived(Received total) {
    if (spec.placeOf(total.bank()) < 0) return;
    int member = map.seatOfId(total.account());
    Sum inRows = new Sum(total.sum().amount(), total.rows());
    add(flows, new Flow(member, total.bank(), Sum.ZERO, total.sum()));
    add(mirrored, new Flow(member, total.bank(), Sum.ZERO, inRows));
  }

  /**
   * Swaps credits with the peers. At rank 0, returns all members with their payments. Collective.
   */
  Rings conclude(List<Member> members, byte @Nullable [] incomeKey) {
    List<Pair> allPairs =
        Gathering.atFirstRank(post.team(), pairs, Pair::write, in -> Pair.read(in, true));
    Map<Long, Flow> allFlows = gather(flows);
    Map<Long, Flow> allMirrored = gather(mirrored);
    TreeMap<Integer, Sum> bySeat = new TreeMap<>();
    gather(credits).values().forEach(credit -> bySeat.put(credit.member(), credit.paid()));
    if (post.team().rank() == 0) {
      RingIncome income =
          new RingIncome(post, incomeKey == null ? null : new ExactIncome(post, incomeKey));
      income.tell(watched, bySeat);
      doubt(
          allFlows,
          income.hear(placesByPeer, (row, peer) -> of(allMirrored, row, peer).received()));
    }
    return new Rings(members, allPairs, List.copyOf(allFlows.values()));
  }

  /** Makes all income unknown that its payer's bank has not confirmed. */
  private void doubt(Map<Long, Flow> all, List<RingIncome.Payer> payers) {
    Map<Long, Boolean> fits = new TreeMap<>();
    for (RingIncome.Payer payer : payers) {
      Flow flow = of(all, payer.row(), payer.peer());
      all.put(key(flow), flow);
      fits.put(key(flow), payer.isConfirmed());
    }
    all.replaceAll((key, flow) ->
        fits.getOrDefault(key, flow.received().equals(Sum.ZERO))
            ? flow
            : new Flow(flow.member(), flow.bank(), flow.paid(), Sum.UNKNOWN));
  }

  private Flow of(Map<Long, Flow> all, int row, int peer) {
    Flow none = new Flow(row, spec.numberOf(peer), Sum.ZERO, Sum.ZERO);
    return all.getOrDefault(key(none), none);
  }

  private Map<Long, Flow> gather(Map<Long, Flow> own) {
    Map<Long, Flow> all = new TreeMap<>();
    Gathering.atFirstRank(post.team(), List.copyOf(own.values()), Flow::write, Flow::read)
        .forEach(flow -> add(all, flow));
    return all;
  }

  private static long key(Flow flow) {
    return (long) flow.member() << Integer.SIZE | flow.bank();
  }

  private static void add(Map<Long, Flow> flows, Flow flow) {
    flows.merge(
        key(flow),
        flow,
        (a, b) ->
            new Flow(
                a.member(), a.bank(), a.paid().plus(b.paid()), a.received().plus(b.received())));
  }
}
