package org.crosscut.bank.round;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.crosscut.bank.align.Aligner;
import org.crosscut.bank.align.OrderKey;
import org.crosscut.bank.round.build.AccountHashes;
import org.crosscut.bank.round.build.BuiltShare;
import org.crosscut.bank.round.build.Share;
import org.crosscut.bank.round.close.Closing;
import org.crosscut.bank.round.groups.Grouping;
import org.crosscut.bank.round.names.AlignedShare;
import org.crosscut.bank.round.names.RowMap;
import org.crosscut.bank.round.upload.Post;
import org.crosscut.bank.round.upload.Sparsifying;
import org.crosscut.base.Aside;
import org.crosscut.base.Depot;
import org.crosscut.base.Progress;
import org.crosscut.bsp.Kept;
import org.crosscut.bsp.LastingTeam;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.ledger.Accounts;
import org.crosscut.ledger.Hasher;
import org.crosscut.ledger.LabelTable;
import org.crosscut.ledger.Snapshot;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.wire.Parcels;
import org.jspecify.annotations.Nullable;

/**
 * One bank node's part in one round: build the share, align, sparsify, upload, refine and score.
 *
 * <p>It is called once an attempt. A new attempt waits here until the last one has left, and reuses
 * each stage's result whose inputs are the same. A {@code Refusal} is thrown on every rank.
 */
public final class BankRound {
  private final RoundSpec spec;
  private final int bank;
  private final LastingTeam team = new LastingTeam();
  private final Kept<BuiltShare> keptShare = new Kept<>();
  private final Sparsifying sparsifying;

  public BankRound(RoundSpec spec, int bank) {
    this.spec = spec;
    this.bank = bank;
    this.sparsifying = new Sparsifying(spec, bank);
  }

  /**
   * Runs one attempt as rank 0.
   *
   * @param shards decodes one shard of the snapshot; called from several threads
   * @param secret the bank's lasting secret, from which each round's pseudonyms follow
   * @param tableBegun is given the beginning of the label table while the hub solves
   * @param depot must keep what it is given until the round is over
   */
  public synchronized BankResult lead(
      Team attemptTeam,
      Courier attemptCourier,
      Snapshot snapshot,
      IntFunction<EdgeList> shards,
      byte[] secret,
      @Nullable LabelTable previous,
      Consumer<List<byte[]>> tableBegun,
      Depot depot,
      Progress progress) {
    team.renew(attemptTeam);
    Courier courier = new Parcels(attemptCourier);
    Accounts accounts = snapshot.accounts();

    progress.stage("build");
    Hasher order = OrderKey.ofPseudonyms(secret, spec.round()).hasher();
    BuiltShare.Source source =
        new BuiltShare.Source(accounts.size(), AccountHashes.of(accounts, bank, order), depot);
    BuiltShare built = build(shards, snapshot.position(), source);
    Share share = built.share();

    progress.stage("resistances");
    AlignedShare seated;
    Supplier<byte[]> classes;
    try (Aside<AlignedShare> aligning =
        AlignedShare.start(
            built,
            depot,
            live -> Aligner.run(courier, spec, bank, snapshot, live, secret, depot))) {
      classes =
          spec.hasGroups()
              ? () -> new byte[0]
              : sparsifying.classes(share, snapshot.position(), depot);
      seated = aligning.await();
    }
    RowMap rowMap = seated.rowMap();
    Post post = new Post(spec, bank, snapshot.position(), courier, rowMap, depot);

    progress.stage("sample");
    Grouping grouping = spec.hasGroups() ? Grouping.lead(share, post) : null;
    if (grouping == null) {
      post.announceRows();
      sparsifying.upload(share, post, classes);
    } else {
      grouping.upload();
    }

    progress.stage("solve at hub");
    Closing closing = new Closing(built, post, grouping, seated.namesByRow(), previous);
    tableBegun.accept(closing.beginningOfTable());
    return closing.lead(progress);
  }

  /** Runs one attempt as any other rank. */
  public synchronized void assist(Team attemptTeam, IntFunction<EdgeList> shards) {
    team.renew(attemptTeam);
    BuiltShare built = build(shards, null, null);
    Share share = built.share();
    built.vertexOfAccount(Depot.HEAP);
    if (spec.hasGroups()) {
      Grouping.assist(share, spec, bank);
    } else {
      sparsifying.classes(share, null, Depot.HEAP);
      sparsifying.assistUpload(share);
    }
    Closing.assist(spec, built);
  }

  private BuiltShare build(
      IntFunction<EdgeList> shards, @Nullable Long cut, BuiltShare.@Nullable Source source) {
    return keptShare.get(
        team,
        cut,
        () -> {
          sparsifying.dropResistances();
          return BuiltShare.of(team, spec.hub(), shards, source);
        });
  }
}
