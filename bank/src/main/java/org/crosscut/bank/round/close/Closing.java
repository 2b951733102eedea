package org.crosscut.bank.round.close;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.crosscut.bank.round.BankResult;
import org.crosscut.bank.round.Brief;
import org.crosscut.bank.round.Voters;
import org.crosscut.bank.round.build.BuiltShare;
import org.crosscut.bank.round.names.AuditPseudonyms;
import org.crosscut.bank.round.names.OwnNames;
import org.crosscut.bank.round.names.RowMap;
import org.crosscut.bank.round.upload.HubLink;
import org.crosscut.bank.round.upload.Post;
import org.crosscut.base.Progress;
import org.crosscut.bsp.Team;
import org.crosscut.ledger.LabelIndex;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.outcome.Lineage;
import org.crosscut.protocol.wire.EarlierRings;
import org.crosscut.protocol.wire.RingOverlaps;
import org.crosscut.protocol.wire.Watchlist;
import org.jspecify.annotations.Nullable;

/** A bank's round from its upload on: earlier labels, refinement, rings, sums and the result. */
public record Closing(BuiltShare built, OwnNames names, Post post, HubLink hub) {
  /**
   * The labels are stored while the hub checks the sums. Collective.
   *
   * @return present at rank 0
   */
  public Optional<BankResult> run(
      Brief.@Nullable Earlier earlier, Voters voters, Progress progress) {
    RoundSpec spec = post.spec();
    RowMap map = post.map();
    progress.stage("label table");
    try (TableDraft table = new TableDraft(map, names, voters)) {
      long since = earlier == null ? Lineage.NO_ROUND : earlier.round();
      hub.sendEarlierLabels(
          since, earlier == null ? map.seats().table(-1) : table.labelsIn(earlier.table()));
      if (earlier != null) {
        EarlierRings told =
            earlier.isRepeated() ? table.earlierRings(hub.sentAs()) : EarlierRings.UNTOLD;
        post.tellHub(EarlierRings.TOPIC, told::encode);
      }
      List<String> audit = spec.audit() ? storePseudonyms(voters) : List.of();
      LabelIndex.Rings rings = refine(table, since, voters, progress);
      List<String> files = table.awaitFiles();
      if (map.team().rank() > 0) {
        return Optional.empty();
      }
      byte[] index = LabelIndex.encode(spec.round(), map.seats().rows(), files, rings);
      return Optional.of(new BankResult(index, files, List.of(), audit));
    }
  }

  /** At rank 0, returns all ranks' files. */
  private List<String> storePseudonyms(Voters voters) {
    Team team = post.map().team();
    byte[] part = AuditPseudonyms.encodePart(post.map(), names, hub.sentAs());
    return Gathering.fileNames(team, List.of(voters.store(team.rank(), part)));
  }

  /** From the hub's labels to the last sums. At rank 0, returns the bank's part of the rings. */
  private LabelIndex.Rings refine(TableDraft table, long since, Voters voters, Progress progress) {
    RowMap map = post.map();
    progress.stage("solve at hub");
    try (RingEvidence evidence =
        new RingEvidence(map.team(), post.bank(), post.spec().weights(), voters)) {
      HubLink.Labels assigned = hub.receiveLabels();
      progress.stage("refine");
      Refining refining = new Refining(built.share(), post, hub, assigned);
      Watchlist list = hub.receiveWatchlist();
      table.label(refining.labels(), RingScoring.candidateOfRow(list, map.seats().rows()));
      Supplier<LabelIndex.Rings> rings = evidence.of(table.members());
      RingScoring.answer(built, post, list);
      post.tellHub(RingOverlaps.TOPIC, table.ringOverlaps(since)::encode);
      refining.sendSums();
      progress.stage("score at hub");
      return rings.get();
    }
  }
}
