package org.crosscut.bank.round.groups;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.bank.round.build.Runs;
import org.crosscut.bank.round.build.Share;
import org.crosscut.bank.round.names.RowMap;
import org.crosscut.bank.round.names.RowOrder;
import org.crosscut.bank.round.upload.Post;
import org.crosscut.bank.round.upload.Sparsifying;
import org.crosscut.base.Column;
import org.crosscut.base.Depot;
import org.crosscut.base.Hashing;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Tables;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.wire.GroupNumbers;
import org.crosscut.protocol.wire.LabelChanges;
import org.crosscut.protocol.wire.Roster;
import org.crosscut.protocol.wire.Watchlist;
import org.crosscut.spectral.lasting.Overlaps;
import org.crosscut.spectral.multilevel.BankRegions;
import org.crosscut.spectral.refine.Holds;

/**
 * A bank's share as the hub sees it when accounts are grouped: another share and seating, whose
 * vertices are groups. It carries the hub's answers back to the accounts. Only rank 0 holds it.
 *
 * @param groupSeat by an account's seat, its group's
 */
@SuppressWarnings("ArrayRecordComponent")
public record Grouping(Share share, Post post, Groups groups, int[] groupSeat) {
  private static final int[] NOTHING = new int[0];
  private static final int GRAIN = 1 << 13;

  /** As rank 0. Collective with {@link #assist}. */
  public static Grouping lead(Share accounts, Post post) {
    RowMap rowMap = post.rowMap();
    int[] isHeavyEnd = HeavyEnds.agree(HeavyEnds.find(accounts, post.spec()), post);
    int[] region = new int[rowMap.seats()];
    Arrays.fill(region, -1);
    int[] seatOf = rowMap.seatOfVertex().toArray();
    int[] regionOf = regions(accounts, post.spec());
    for (int vertex = 0; vertex < seatOf.length; vertex++) {
      region[seatOf[vertex]] = regionOf[vertex];
    }
    Groups groups =
        Groups.cut(Arrays.copyOf(region, rowMap.rows()), isHeavyEnd, post.spec().groupSize());
    post.sendNumbers(GroupNumbers.SIZES_TOPIC, groups.sizes());

    int[][] paid = new int[post.spec().hub()][];
    Arrays.setAll(paid, peer -> groups.touchedBy(rowMap.paidRows(peer)));
    int[][] places =
        post.swapNumbers(
            GroupNumbers.GHOSTS_TOPIC,
            peer -> groups.places(rowMap.paidRows(peer), paid[peer]),
            post::ghosts);
    int[] groupSeat = Arrays.copyOf(groups.ofRow(), rowMap.seats());
    int[] starts = new int[paid.length + 1];
    starts[0] = groups.count();
    for (int peer = 0; peer < paid.length; peer++) {
      for (int i = 0; i < places[peer].length; i++) {
        groupSeat[rowMap.ghostStarts()[peer] + i] = starts[peer] + places[peer][i];
      }
      starts[peer + 1] = starts[peer] + Arrays.stream(places[peer]).max().orElse(-1) + 1;
    }

    Contracted contracted = contract(accounts, Tables.select(groupSeat, seatOf), starts);
    Roster roster = new Roster(groups.blocks(), groups.block(), paid);
    RowOrder rowOrder = new RowOrder(roster.blockStarts(), paid.length, post.depot());
    rowOrder.add(groups.block(), peer -> paid[peer]);
    int[] live = contracted.seatOfVertex;
    RowMap seats = rowOrder.finish(starts, Column.of(post.depot(), live, live.length));
    return new Grouping(
        contracted.share,
        new Post(post.spec(), post.bank(), post.cut(), post.courier(), seats, post.depot()),
        groups,
        groupSeat);
  }

  /** Nothing is kept for another attempt, which would make the same groups again. */
  public void upload() {
    post.announceRows();
    Sparsifying sparsifying = new Sparsifying(post.spec(), post.bank());
    sparsifying.upload(share, post, sparsifying.classes(share, post.cut(), post.depot()));
  }

  /** As any other rank, for {@link #lead} and then {@link #upload}. */
  public static void assist(Share accounts, RoundSpec spec, int bank) {
    HeavyEnds.find(accounts, spec);
    regions(accounts, spec);
    Share share = contract(accounts, NOTHING, NOTHING).share;
    Sparsifying sparsifying = new Sparsifying(spec, bank);
    sparsifying.classes(share, null, Depot.HEAP);
    sparsifying.assistUpload(share);
  }

  private static int[] regions(Share share, RoundSpec spec) {
    Graph graph = share.graph();
    return Tables.fromSlots(
        graph,
        BankRegions.of(
            graph, share::isOwn, spec.groupSize(), spec.k(), Hashing.mix(spec.seed(), -1)));
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record Contracted(Share share, int[] seatOfVertex) {}

  /** A share has no vertex without edges, so such groups are left out. The arrays are rank 0's. */
  private static Contracted contract(Share accounts, int[] seatOfAccount, int[] seatStarts) {
    Graph graph = accounts.graph();
    Team team = graph.team();
    int[] starts = Collectives.broadcast(team, seatStarts);
    int[] seat = Tables.toSlots(graph, seatOfAccount);
    long[] leaves = new long[starts[starts.length - 1]];
    Parallel.forRange(
        graph.owned(),
        GRAIN,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            for (int e = graph.start()[v]; leaves[seat[v]] == 0 && e < graph.start()[v + 1]; e++) {
              if (seat[graph.target()[e]] != seat[v]) {
                leaves[seat[v]] = 1;
              }
            }
          }
        });
    long[] linked = Collectives.sum(team, leaves);
    int[] live = IntStream.range(0, linked.length).filter(s -> linked[s] > 0).toArray();
    int[] before = new int[linked.length + 1];
    Arrays.setAll(before, s -> s == 0 ? 0 : before[s - 1] + Long.signum(linked[s - 1]));
    Arrays.parallelSetAll(seat, v -> linked[seat[v]] > 0 ? before[seat[v]] : -1);
    Graph small = graph.contract(seat, Partition.even(live.length, team.size()));
    int[] runStarts = Tables.join(List.of(new int[1], Tables.select(before, starts)));
    Runs oneBlock = new Runs(starts.length - 1, new Partition(runStarts));
    return new Contracted(new Share(small, oneBlock), live);
  }

  /**
   * Every account starts with its group's label. A group's hold is an average that would keep its
   * strays in the wrong cluster, so it is dropped. One account stands for a pinned group.
   */
  public Post.Labels receiveLabels() {
    Post.Labels hub = post.receiveLabels();
    byte[] holds = new byte[groupSeat.length];
    int[] leader = groups.leaders();
    int[] sizes = groups.sizes();
    for (int group = 0; group < sizes.length; group++) {
      byte hold = hub.holds()[group];
      holds[leader[group]] = sizes[group] == 1 || hold == Holds.PINNED ? hold : 0;
    }
    return new Post.Labels(
        hub.limit(), hub.totals(), Tables.select(hub.labels(), groupSeat), holds);
  }

  /** One account speaks for each group. That is enough to match ids; {@link #report} is exact. */
  public void sendEarlierLabels(long round, int[] earlier) {
    post.sendEarlierLabels(
        round, earlier.length == 0 ? earlier : Tables.select(earlier, groups.leaders()));
  }

  /**
   * Tells the hub where refinement moved the accounts that are alone, and how all accounts' labels
   * overlap with their earlier ones.
   *
   * @param earlier by row, or empty if the bank has no clustering
   */
  public void report(int[] assigned, int[] labels, int[] earlier) {
    int[] leader = groups.leaders();
    int[] sizes = groups.sizes();
    int[] before = Tables.select(assigned, leader);
    int[] after = new int[before.length];
    Arrays.setAll(after, group -> sizes[group] == 1 ? labels[leader[group]] : before[group]);
    post.sendChangesToHub(LabelChanges.between(before, after, before.length));

    int[] ones = new int[labels.length];
    Arrays.fill(ones, 1);
    Overlaps cells = Overlaps.count(Team.SOLO, ones, labels, Arrays.copyOf(earlier, labels.length));
    post.sendNumbers(
        GroupNumbers.OVERLAPS_TOPIC,
        IntStream.range(0, cells.size())
            .flatMap(i -> IntStream.of(cells.now()[i], cells.before()[i] + 1, cells.accounts()[i]))
            .toArray());
  }

  public Watchlist receiveWatchlist() {
    Watchlist list = post.receiveWatchlist();
    int[] tallyOfGroup = new int[post.rowMap().seats()];
    Arrays.fill(tallyOfGroup, -1);
    for (int i = 0; i < list.seats().length; i++) {
      tallyOfGroup[list.seats()[i]] = list.tally()[i];
    }
    int[] tally = Tables.select(tallyOfGroup, groupSeat);
    int[] seats = IntStream.range(0, tally.length).filter(seat -> tally[seat] >= 0).toArray();
    return new Watchlist(list.groups(), list.tallies(), seats, Tables.select(tally, seats));
  }
}
