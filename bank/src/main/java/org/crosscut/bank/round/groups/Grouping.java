package org.crosscut.bank.round.groups;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.crosscut.bank.round.build.Share;
import org.crosscut.bank.round.names.Pieces;
import org.crosscut.bank.round.upload.HubLink;
import org.crosscut.bank.round.upload.HubPost;
import org.crosscut.bank.round.upload.Post;
import org.crosscut.bank.round.upload.Sparsifying;
import org.crosscut.base.Indices;
import org.crosscut.base.Progress;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Remote;
import org.crosscut.bsp.Team;
import org.crosscut.protocol.outcome.Lineage;
import org.crosscut.protocol.wire.ClusterSums;
import org.crosscut.protocol.wire.GroupNumbers;
import org.crosscut.protocol.wire.Watchlist;
import org.crosscut.spectral.lasting.Overlaps;
import org.crosscut.spectral.refine.Holds;

/** Stands between a bank's accounts and a hub that knows only their groups. */
public final class Grouping implements HubLink {
  private final Pieces accounts;
  private final Post post;
  private final HubPost groups;
  private final int[] groupSeat;
  private final Remote atGroups;

  /** By an account's seat, its group's number of accounts, if it speaks for that group; else 0. */
  private final int[] leads;

  private int[] earlier = new int[0];

  private Grouping(Post accountsPost, GroupShare grouped) {
    this.accounts = accountsPost.map().seats();
    this.post = accountsPost.with(grouped.map());
    this.groups = new HubPost(post);
    this.groupSeat = grouped.groupSeat();
    Pieces seats = grouped.map().seats();
    this.atGroups = seats.at(groupSeat);
    int[] sizes = seats.table(0);
    atGroups.combineInto(sizes, accounts.table(1), Integer::sum);
    post.sendRows(GroupNumbers.SIZES_TOPIC, page -> GroupNumbers.encode(page.of(sizes)));
    post.tellHub(GroupNumbers.SIZES_TOPIC, () -> GroupNumbers.encode(new int[] {accounts.rows()}));
    int[] leader = atGroups.fetch(most(seat -> accounts.first() + seat));
    int[] size = atGroups.fetch(sizes);
    this.leads = new int[groupSeat.length];
    for (int row = 0; row < accounts.heldRows(); row++) {
      leads[row] = leader[row] == accounts.first() + row ? size[row] : 0;
    }
  }

  /**
   * Groups the share's accounts, and uploads a sample of the groups' graph. {@code isApart} names
   * seats that must stay alone. Collective.
   */
  public static Grouping upload(Share share, Post post, IntPredicate isApart) {
    GroupShare grouped = GroupShare.of(share, post, isApart);
    Grouping grouping = new Grouping(post, grouped);
    new Sparsifying(grouped.share(), () -> grouping.post, Progress.NONE)
        .upload(post.spec(), post.bank());
    return grouping;
  }

  /** By a group's seat, the most that is given for any of its accounts' seats, or -1. */
  private int[] most(IntUnaryOperator ofSeat) {
    int[] table = post.map().seats().table(-1);
    atGroups.combineInto(
        table, IntStream.range(0, groupSeat.length).map(ofSeat).toArray(), Math::max);
    return table;
  }

  @Override
  public int[] sentAs() {
    return groupSeat;
  }

  /** One account speaks for each group. Ids and lineage come from the exact overlaps. */
  @Override
  public void sendEarlierLabels(long round, int[] labels) {
    earlier = round == Lineage.NO_ROUND ? accounts.table(0) : labels;
    groups.sendEarlierLabels(round, most(seat -> leads[seat] > 0 ? labels[seat] : -1));
  }

  /**
   * Every account starts with its group's label. A group's hold is an average that would keep its
   * strays in the wrong cluster, so it is dropped. One account stands for a pinned group.
   */
  @Override
  public Labels receiveLabels(int trial) {
    Labels hub = groups.receiveLabels(trial);
    int[] holds = atGroups.fetch(hub.holds());
    Arrays.setAll(
        holds, s -> leads[s] == 1 || (leads[s] > 0 && holds[s] == Holds.PINNED) ? holds[s] : 0);
    return new Labels(hub.assignment(), atGroups.fetch(hub.labels()), holds);
  }

  /**
   * Tells the hub where refinement moved the accounts that are alone, how many others it moved, and
   * how all accounts' labels overlap with their earlier ones. Refined labels split groups, so the
   * hub can check its cuts only under its own.
   */
  @Override
  public void sendChanges(Labels assigned, int[] labels, Supplier<ClusterSums> assignedSums) {
    int[] before = assigned.labels();
    groups.sendChanges(
        new Labels(assigned.assignment(), most(seat -> before[seat]), assigned.holds()),
        most(seat -> leads[seat] == 1 ? labels[seat] : before[seat]),
        assignedSums);
    ClusterSums sums = assignedSums.get();
    post.tellHub(GroupNumbers.SUMS_TOPIC, () -> sums.encode(assigned.assignment().limit()));
    int rows = accounts.heldRows();
    int[] strayed = Indices.where(rows, seat -> leads[seat] != 1 && labels[seat] != before[seat]);
    int strays = Math.toIntExact(Collectives.sum(post.map().team(), strayed.length));
    post.tellHub(GroupNumbers.STRAYS_TOPIC, () -> GroupNumbers.encode(new int[] {strays}));
    Overlaps cells =
        Overlaps.count(
            post.map().team(),
            Arrays.copyOf(accounts.table(1), rows),
            Arrays.copyOf(labels, rows),
            Arrays.copyOf(earlier, rows));
    post.tellHub(
        GroupNumbers.OVERLAPS_TOPIC,
        () ->
            GroupNumbers.encode(
                IntStream.range(0, cells.size())
                    .flatMap(i ->
                        IntStream.of(cells.now()[i], cells.before()[i] + 1, cells.accounts()[i]))
                    .toArray()));
  }

  @Override
  public Watchlist receiveWatchlist(String topic) {
    Watchlist list = groups.receiveWatchlist(topic);
    Int2IntMap tallyOfGroup = new Int2IntOpenHashMap(list.seats(), list.tally());
    int[] own = Indices.where(groupSeat.length, seat -> tallyOfGroup.containsKey(groupSeat[seat]));
    Team team = post.map().team();
    return new Watchlist(
        list.groups(),
        list.tallies(),
        Collectives.allGather(
            team, Arrays.stream(own).map(seat -> accounts.first() + seat).toArray()),
        Collectives.allGather(
            team, Arrays.stream(own).map(s -> tallyOfGroup.get(groupSeat[s])).toArray()));
  }
}
