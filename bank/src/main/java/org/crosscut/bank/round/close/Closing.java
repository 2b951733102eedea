package org.crosscut.bank.round.close;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.crosscut.bank.rings.RingMemory;
import org.crosscut.bank.round.BankResult;
import org.crosscut.bank.round.Brief;
import org.crosscut.bank.round.Voters;
import org.crosscut.bank.round.build.BuiltShare;
import org.crosscut.bank.round.names.AuditPseudonyms;
import org.crosscut.bank.round.names.OwnNames;
import org.crosscut.bank.round.names.RowMap;
import org.crosscut.bank.round.upload.HubPost;
import org.crosscut.bank.round.upload.Post;
import org.crosscut.base.Indices;
import org.crosscut.base.Progress;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.crosscut.ledger.LabelIndex;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.outcome.Lineage;
import org.crosscut.protocol.wire.EarlierRings;
import org.crosscut.protocol.wire.RingOverlaps;
import org.crosscut.protocol.wire.Watchlist;
import org.jspecify.annotations.Nullable;

/** A bank's round from its upload on: earlier labels, refinement, rings, sums and the result. */
public record Closing(BuiltShare built, OwnNames names, Post post) {
  /**
   * The labels are stored while the hub checks the sums. Collective.
   *
   * @return present at rank 0
   */
  public Optional<BankResult> run(
      Brief.@Nullable Earlier earlier, Voters voters, Progress progress) {
    RoundSpec spec = post.spec();
    RowMap map = post.map();
    try (TableDraft table = new TableDraft(map, names, voters)) {
      long since = earlier == null ? Lineage.NO_ROUND : earlier.round();
      int[] labels = earlier == null ? map.seats().table(-1) : table.labelsIn(earlier.table());
      NonMembers nonMembers = new NonMembers(post, voters);
      post.tellHub(
          Watchlist.NON_MEMBERS_TOPIC, () -> Watchlist.encodeHasNonMembers(nonMembers.hasAny()));
      Activity activity =
          new Activity(
              built, names, map, nonMembers, earlier == null ? new byte[0] : earlier.checksums());
      boolean isQuiet = activity.isQuiet();

      HubPost hub = new HubPost(post);
      hub.sendEarlierLabels(since, labels);
      if (earlier != null) {
        EarlierRings told = isQuiet ? asSent(table.earlierRings()) : EarlierRings.UNTOLD;
        post.tellHub(EarlierRings.TOPIC, told::encode);
      }
      List<String> audit = spec.audit() ? storePseudonyms(voters) : List.of();
      byte[] memory = earlier == null ? new byte[0] : earlier.rings();
      LabelIndex.Rings rings =
          refine(hub, table, activity, nonMembers, RingMemory.decode(memory), voters, progress);
      List<String> files = table.awaitFiles();
      if (map.team().rank() > 0) {
        return Optional.empty();
      }
      byte[] index =
          LabelIndex.encode(
              spec.round(), map.seats().rows(), files, rings, activity.checksums(), memory);
      return Optional.of(new BankResult(index, files, List.of(), audit));
    }
  }

  /** At rank 0, all ranks' members. The rings are by seat. */
  private EarlierRings asSent(int[] ring) {
    int[] own =
        Arrays.stream(Indices.where(ring.length, seat -> ring[seat] >= 0))
            .flatMap(seat -> IntStream.of(post.map().seats().first() + seat, ring[seat]))
            .toArray();
    return new EarlierRings(true, Collectives.gather(post.map().team(), own));
  }

  /** At rank 0, returns all ranks' files. */
  private List<String> storePseudonyms(Voters voters) {
    Team team = post.map().team();
    byte[] part = AuditPseudonyms.encodePart(post.map(), names);
    return Gathering.fileNames(team, List.of(voters.store(team.rank(), part)));
  }

  /** From the hub's labels to the last sums. At rank 0, returns the bank's part of the rings. */
  private LabelIndex.Rings refine(
      HubPost hub,
      TableDraft table,
      Activity activity,
      NonMembers nonMembers,
      RingMemory memory,
      Voters voters,
      Progress progress) {
    RowMap map = post.map();
    progress.stage("solve at hub");
    try (RingEvidence evidence =
        new RingEvidence(map.team(), post.bank(), post.spec().weights(), voters)) {
      HubPost.Labels assigned = hub.receiveLabels();
      progress.stage("refine");
      Refining refining = new Refining(built.share(), post, hub, assigned);
      if (nonMembers.hasAny()) {
        nonMembers.screen(
            Watchlist.decode(post.hearHub(Watchlist.SCREEN_TOPIC), map.seats().rows()), table);
      }
      refining.awaitIds();
      if (activity.isQuiet()) {
        int[] touched =
            activity.touchedIn(hub.receiveWatchlist(Watchlist.PROBE_TOPIC), table, post.bank());
        post.tellHub(Watchlist.PROBE_TOPIC, () -> Watchlist.encodeTouched(touched));
      }
      Watchlist list = hub.receiveWatchlist(Watchlist.TOPIC);
      table.label(refining.labels(), RingScoring.candidateOfRow(list, map.seats().rows()));
      Function<RingIncome.Judge, LabelIndex.Rings> rings = evidence.of(table.members());
      RingIncome income = new RingIncome(built, post);
      income.tell(list, evidence.pairs());
      RingScoring.answer(built, post, list, nonMembers, table);
      post.tellHub(RingOverlaps.TOPIC, table.ringOverlaps(memory)::encode);
      RingIncome.Judge judge = income.hear();
      refining.sendSums();
      progress.stage("score at hub");
      return rings.apply(judge);
    }
  }
}
