package org.crosscut.bank.round.close;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.crosscut.bank.rings.RingMemory;
import org.crosscut.bank.round.BankResult;
import org.crosscut.bank.round.Brief;
import org.crosscut.bank.round.Voters;
import org.crosscut.bank.round.build.Share;
import org.crosscut.bank.round.names.AuditPseudonyms;
import org.crosscut.bank.round.upload.HubPost;
import org.crosscut.bank.round.upload.Post;
import org.crosscut.base.Aside;
import org.crosscut.base.Levels;
import org.crosscut.base.Progress;
import org.crosscut.bsp.Collectives;
import org.crosscut.ledger.LabelIndex;
import org.crosscut.ledger.LabelIndex.Member;
import org.crosscut.protocol.outcome.Lineage;
import org.crosscut.protocol.wire.ClusterIds;
import org.crosscut.protocol.wire.ClusterSums;
import org.crosscut.protocol.wire.EarlierRings;
import org.crosscut.protocol.wire.RingOverlaps;
import org.crosscut.protocol.wire.TallySums;
import org.crosscut.protocol.wire.Watchlist;
import org.jspecify.annotations.Nullable;

/** A bank's round from its upload on: earlier labels, refinement, rings, sums and the result. */
public record Closing(Share share, Post post, Voters voters, Progress progress, Brief brief) {
  private static final int FEW_PAIRS = 1 << 22;

  /** What the table's index has of the last passes. The rings are right at rank 0 only. */
  private record Kept(LabelIndex.Rings rings, LabelIndex.@Nullable Clusters clusters) {}

  /**
   * The labels are stored while the hub checks the sums. Collective.
   *
   * @return present at rank 0
   */
  public Optional<BankResult> run() {
    Brief.Earlier earlier = brief.earlier();
    progress.stage("label table");
    try (TableDraft table =
        new TableDraft(post, voters, earlier == null ? null : earlier.table(), progress)) {
      long since = earlier == null ? Lineage.NO_ROUND : earlier.round();
      new HubPost(post).sendEarlierLabels(since, table.earlierLabels());
      table.storeNames();
      if (post.spec().level() >= Levels.FOURTH) table.storeRowMaps();
      post.map().prepareClose();
      NonMembers nonMembers = new NonMembers(post, voters, share.residue());
      post.tellHub(
          Watchlist.NON_MEMBERS_TOPIC, () -> Watchlist.encodeHasNonMembers(nonMembers.hasAny()));
      byte[] checksums = earlier == null ? new byte[0] : earlier.checksums();
      Activity activity =
          new Activity(post, table.lastingKeys(), share.residue(), nonMembers, checksums);
      if (earlier != null) tellEarlierRings(table, activity.isQuiet());
      List<String> audit = post.spec().audit() ? storePseudonyms() : List.of();
      byte[] memory = earlier == null ? new byte[0] : earlier.rings();
      Kept kept = refine(table, activity, nonMembers, RingMemory.decode(memory));
      progress.stage("score at hub");
      List<String> files = table.awaitFiles();
      List<String> rowMaps = table.awaitRowMaps();
      if (post.team().rank() > 0) {
        return Optional.empty();
      }
      byte[] index =
          LabelIndex.encode(
              post.spec().round(),
              post.map().rows(),
              files,
              kept.rings,
              kept.clusters,
              activity.checksums(),
              memory);
      return Optional.of(new BankResult(index, files, rowMaps, audit));
    }
  }

  private void tellEarlierRings(TableDraft table, boolean isQuiet) {
    Int2IntMap ring = table.earlierRings();
    int[] members =
        ring.keySet().intStream().sorted().flatMap(r -> IntStream.of(r, ring.get(r))).toArray();
    EarlierRings told = isQuiet ? new EarlierRings(true, members) : EarlierRings.UNTOLD;
    post.tellHub(EarlierRings.TOPIC, told::encode);
  }

  /** At rank 0, returns all ranks' files. */
  private List<String> storePseudonyms() {
    return Gathering.fileNames(
        post.team(), AuditPseudonyms.storeParts(post.team(), post.map(), voters::store));
  }

  /**
   * From the hub's labels to the last sums. The ledger and the names are searched as soon as the
   * watchlist has come, and the clusters' ids, which come last, are awaited last.
   */
  private Kept refine(
      TableDraft table, Activity activity, NonMembers nonMembers, RingMemory memory) {
    HubPost hub = new HubPost(post);
    try (Aside<Watchlist> listed =
            new Aside<>("watchlist", () -> hub.receiveWatchlist(Watchlist.TOPIC));
        Aside<Consumer<int[]>> changes = new Aside<>("changes", hub::receiveChanges);
        Aside<Watchlist> searchable = new Aside<>("search", () -> prepareSearch(listed));
        Aside<RingEvidence> begun =
            after(
                searchable,
                "members' payments",
                list -> new RingEvidence(post, voters, list.seats(), share.residue()));
        Aside<int[]> payers =
            after(
                listed,
                "payers",
                list -> RingEvidence.payersOfGhosts(share.pairs(), post.map(), list.seats()));
        Aside<byte[]> names =
            after(
                listed,
                "members' names",
                list -> table.namesOf(candidateOfRow(list).keySet().toIntArray()))) {
      Refining.Refined labels = Refining.run(share.pairs(), hub, nonMembers::screen, progress);
      progress.stage("sums");
      if (activity.isQuiet()) {
        int[] touched = activity.touchedIn(hub.receiveWatchlist(Watchlist.PROBE_TOPIC));
        post.tellHub(Watchlist.PROBE_TOPIC, () -> Watchlist.encodeTouched(touched));
      }
      Watchlist list = listed.await();
      Int2IntMap candidateOfRow = candidateOfRow(list);
      int[] byRow = labels.byRow();
      boolean indexHasIds = post.spec().level() >= Levels.FOURTH;
      if (indexHasIds) table.storeLabels(byRow, null, candidateOfRow);
      int[] allPayers = Collectives.allGather(post.team(), payers.await());
      try (Aside<RingEvidence> evidence =
          after(begun, "payers' payments", some -> some.withPayers(allPayers))) {
        int[] sizes = ShareSums.sizes(byRow, labels.limit());
        changes.await().accept(labels.byVertex());
        ShareSums sums =
            new ShareSums(share.pairs(), labels.byVertex(), labels.limit(), tallyOfVertex(list));
        double[] fields = new double[TallySums.FIELDS * list.tallies()];
        double[] parts = new double[fields.length];
        nonMembers.addTo(list, fields, parts);
        post.tellHub(TallySums.TOPIC, () -> sums.ofTallies(fields, parts));
        int[] ids = ClusterIds.decode(post.hearHub(ClusterIds.TOPIC), labels.limit());
        if (!indexHasIds) table.storeLabels(byRow, ids, candidateOfRow);
        ShareSums.OfClusters clusters = sums.ofClusters(post.spec(), ids, sizes);
        post.tellHub(ClusterSums.TOPIC, () -> clusters.told().encode(ids.length));
        progress.stage("rings");
        List<Member> members = table.members(row -> ids[byRow[row]], candidateOfRow, names.await());
        post.tellHub(RingOverlaps.TOPIC, () -> overlaps(members, memory).encode());
        return new Kept(
            evidence.await().conclude(members, brief.incomeKey()),
            indexHasIds ? new LabelIndex.Clusters(ids, clusters.roundings()) : null);
      }
    }
  }

  /** Reading a large ledger takes seconds, which are free while the hub solves. */
  private Watchlist prepareSearch(Aside<Watchlist> listed) {
    if (share.pairs().count() > FEW_PAIRS) {
      try (var _ = progress.span("ledger's marks")) {
        Search.prepare(post.team(), voters, brief.accounts());
      }
    }
    return listed.await();
  }

  private <T, R> Aside<R> after(Aside<T> first, String name, Function<T, R> work) {
    return new Aside<>(
        name,
        () -> {
          T given = first.await();
          try (var _ = progress.span(name)) {
            return work.apply(given);
          }
        });
  }

  private Int2IntMap tallyOfVertex(Watchlist list) {
    Int2IntMap tallies = new Int2IntOpenHashMap();
    for (int i = 0; i < list.seats().length; i++) {
      int vertex = post.map().vertexOf(list.seats()[i]);
      if (vertex >= 0) tallies.put(vertex, list.tally()[i]);
    }
    return tallies;
  }

  private Int2IntMap candidateOfRow(Watchlist list) {
    Int2IntMap candidates = new Int2IntOpenHashMap();
    for (int i = 0; i < list.seats().length && list.seats()[i] < post.map().rows(); i++) {
      candidates.put(list.seats()[i], list.groups()[list.tally()[i]]);
    }
    return candidates;
  }

  /** Of tonight's ring candidates with the remembered rings, and with tonight's clusters. */
  private RingOverlaps overlaps(List<Member> members, RingMemory memory) {
    Long2IntMap groupOfHash = new Long2IntOpenHashMap();
    members.forEach(
        m -> groupOfHash.put(RingMemory.hash(new String(m.name(), UTF_8)), m.candidate()));
    int[] labelled =
        members.stream().flatMapToInt(m -> IntStream.of(m.candidate(), m.cluster())).toArray();
    Brief.Earlier earlier = brief.earlier();
    return memory.overlaps(
        post.spec(),
        earlier == null ? null : earlier.revisions(),
        memory.sightings(groupOfHash),
        labelled);
  }
}
