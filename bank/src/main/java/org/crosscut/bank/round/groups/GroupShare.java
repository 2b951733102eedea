package org.crosscut.bank.round.groups;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.crosscut.bank.round.build.Runs;
import org.crosscut.bank.round.build.Share;
import org.crosscut.bank.round.names.Pieces;
import org.crosscut.bank.round.names.RowMap;
import org.crosscut.bank.round.names.RowOrder;
import org.crosscut.bank.round.names.Stretches;
import org.crosscut.bank.round.upload.Post;
import org.crosscut.base.Hashing;
import org.crosscut.base.Indices;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Remote;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Tables;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.wire.GroupNumbers;
import org.crosscut.spectral.multilevel.BankRegions;

/**
 * A bank's share as the hub sees it when accounts are grouped: another share and map, whose
 * vertices are groups.
 *
 * @param groupSeat by an account's seat, its group's
 */
record GroupShare(Share share, RowMap map, int[] groupSeat) {
  /** The groups that peers pay, and as paid, the place of each account's group among them. */
  private record Paid(RowOrder order, int[] places) {}

  /**
   * Groups the accounts, and agrees the lists of ghost groups with the peers. {@code isApart} names
   * seats that must stay alone. Collective.
   */
  static GroupShare of(Share accounts, Post post, IntPredicate isApart) {
    RowMap map = post.map();
    Team team = map.team();
    Groups groups = Groups.cut(team, regionOfRow(accounts, post, isApart), post.spec().groupSize());
    int[] groupSeat = Arrays.copyOf(groups.ofRow(), map.seats().holders().count(team.rank()));
    Paid paid = paid(groups, post, map.toPaid(groupSeat));
    post.sendToPeers(
        map.paid(), GroupNumbers.GHOSTS_TOPIC, piece -> GroupNumbers.encode(piece.of(paid.places)));
    post.receiveFromPeers(
        map.seats(),
        GroupNumbers.GHOSTS_TOPIC,
        (piece, message) -> piece.fill(groupSeat, GroupNumbers.decode(message, piece.size())));
    long[] ghosts = new long[post.spec().hub()];
    for (Pieces.Piece piece : map.seats().ofPeers()) {
      int count = 1 + Arrays.stream(piece.of(groupSeat)).max().orElseThrow();
      ghosts[piece.peer()] = Math.max(ghosts[piece.peer()], count);
    }
    int[] lengths =
        Arrays.stream(Collectives.reduce(team, ghosts, Math::max))
            .mapToInt(Math::toIntExact)
            .toArray();
    Pieces seats = new Pieces(team, groups.count(), lengths);
    for (Pieces.Piece piece : map.seats().ofPeers()) {
      for (int seat = piece.from(); seat < piece.to(); seat++) {
        groupSeat[seat] += seats.start(piece.peer());
      }
    }
    return contract(map, groupSeat, paid.order, seats, lengths.length);
  }

  /** For this rank's rows: the region, or -1 for an account that stays alone. */
  private static int[] regionOfRow(Share share, Post post, IntPredicate isApart) {
    RoundSpec spec = post.spec();
    int[] isHeavyEnd = HeavyEnds.agree(HeavyEnds.find(share, spec), post);
    int[] bySlot =
        BankRegions.of(
            share.graph(), share::isOwn, spec.groupSize(), spec.k(), Hashing.mix(spec.seed(), -1));
    int[] region = post.map().fromVertices(bySlot, post.map().seats().table(-1));
    return IntStream.range(0, post.map().seats().heldRows())
        .map(row -> isHeavyEnd[row] == 0 && !isApart.test(row) ? region[row] : -1)
        .toArray();
  }

  /** A group's pseudonym is its number. Its rank has a cell for each bank that might pay it. */
  private static Paid paid(Groups groups, Post post, int[] groupAsPaid) {
    Team team = post.map().team();
    int banks = post.spec().hub();
    Partition owners = Partition.even(groups.count(), team.size());
    Partition cells =
        new Partition(
            Arrays.stream(owners.starts()).map(g -> Math.multiplyExact(g, banks)).toArray());
    int[] cell = new int[groupAsPaid.length];
    for (Pieces.Piece piece : post.map().paid().ofPeers()) {
      for (int i = piece.from(); i < piece.to(); i++) {
        cell[i] = groupAsPaid[i] * banks + piece.peer();
      }
    }
    Remote atCells = new Remote(team, cells, cell);
    int[] table = new int[cells.count(team.rank())];
    atCells.combineInto(table, new int[cell.length], (_, _) -> 1);
    int own = owners.count(team.rank());
    int[][] paidBy = new int[banks][];
    Arrays.setAll(paidBy, peer -> Indices.where(own, group -> table[group * banks + peer] > 0));
    int[] first = Stretches.of(team, paidBy).first();
    for (int peer = 0; peer < banks; peer++) {
      for (int i = 0; i < paidBy[peer].length; i++) {
        table[paidBy[peer][i] * banks + peer] = first[peer] + i;
      }
    }
    int[] block = new int[own];
    Arrays.setAll(block, group -> groups.blocks().owner(owners.first(team.rank()) + group));
    return new Paid(
        RowOrder.of(team, groups.blocks().ranks(), block, paidBy), atCells.fetch(table));
  }

  /** A share has no vertex without edges, so such groups are left out. */
  private static GroupShare contract(
      RowMap accounts, int[] groupSeat, RowOrder order, Pieces seats, int banks) {
    Graph graph = accounts.graph();
    Team team = graph.team();
    int[] seat = accounts.toSlots(groupSeat);
    int[] leaves = new int[graph.owned()];
    Arrays.stream(Indices.where(graph.owned(), v -> leavesGroup(graph, seat, v)))
        .forEach(v -> leaves[v] = 1);
    Remote atGroups = seats.at(Arrays.copyOf(seat, graph.owned()));
    int[] linked = seats.table(0);
    atGroups.combineInto(linked, leaves, Math::max);
    int[] live = Indices.where(linked.length, s -> linked[s] > 0);
    Partition found = Partition.ofCounts(team, live.length);
    int first = found.first(team.rank());
    int[] vertex = seats.table(-1);
    for (int i = 0; i < live.length; i++) {
      vertex[live[i]] = first + i;
      live[i] += seats.first();
    }
    Partition owners = Partition.even(found.total(), team.size());
    Graph small = graph.contract(accounts.withHalo(atGroups.fetch(vertex)), owners);
    int[] seatOfVertex = Tables.assemble(team, owners, List.of(new Tables.Piece(first, live)));
    return new GroupShare(
        new Share(small, oneBlock(team, live, seats, banks)),
        new RowMap(small, order, seats, seatOfVertex),
        groupSeat);
  }

  private static boolean leavesGroup(Graph graph, int[] seat, int v) {
    for (int e = graph.start()[v]; e < graph.start()[v + 1]; e++) {
      if (seat[graph.target()[e]] != seat[v]) {
        return true;
      }
    }
    return false;
  }

  /** {@code live} are this rank's seats that have a vertex. */
  private static Runs oneBlock(Team team, int[] live, Pieces seats, int banks) {
    long[] starts = new long[banks + 2];
    for (int peer = 0; peer <= banks; peer++) {
      int place = Arrays.binarySearch(live, seats.start(peer));
      starts[peer + 1] = place < 0 ? -place - 1 : place;
    }
    int[] all = Arrays.stream(Collectives.sum(team, starts)).mapToInt(Math::toIntExact).toArray();
    return new Runs(banks, new Partition(all));
  }
}
