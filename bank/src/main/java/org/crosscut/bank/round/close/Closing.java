package org.crosscut.bank.round.close;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import org.crosscut.bank.round.BankResult;
import org.crosscut.bank.round.build.BuiltShare;
import org.crosscut.bank.round.groups.Grouping;
import org.crosscut.bank.round.names.AuditPseudonyms;
import org.crosscut.bank.round.upload.Post;
import org.crosscut.base.Aside;
import org.crosscut.base.Progress;
import org.crosscut.ledger.LabelTable;
import org.crosscut.ledger.LabelTableWriter;
import org.crosscut.ledger.NameSource;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.outcome.Lineage;
import org.crosscut.protocol.wire.Watchlist;
import org.jspecify.annotations.Nullable;

/** A bank's attempt from its upload on: earlier labels, refinement, rings, sums and the result. */
public final class Closing {
  private final RoundSpec spec;
  private final BuiltShare built;
  private final Post post;
  private final @Nullable Grouping grouping;
  private final LabelTableWriter draft;
  private final byte @Nullable [] audit;

  /** By row, the labels of the last clustering, if groups will need them again. */
  private final int[] earlier;

  /** As rank 0, does all that needs no word from the hub. */
  public Closing(
      BuiltShare built,
      Post post,
      @Nullable Grouping grouping,
      NameSource nameOfRow,
      @Nullable LabelTable previous) {
    this.spec = post.spec();
    this.built = built;
    this.post = post;
    this.grouping = grouping;
    int rows = post.rowMap().rows();
    draft = LabelTable.draft(rows, nameOfRow, post.depot());
    long since = previous == null ? Lineage.NO_ROUND : previous.round();
    int[] labels = previous == null ? new int[0] : previous.clustersOf(draft);
    if (grouping == null) {
      post.sendEarlierLabels(since, labels);
    } else {
      grouping.sendEarlierLabels(since, labels);
    }
    earlier = grouping == null ? new int[0] : labels;
    IntUnaryOperator sentAs = row -> grouping == null ? row : grouping.groupSeat()[row];
    audit = spec.audit() ? AuditPseudonyms.encode(rows, sentAs, nameOfRow::name) : null;
  }

  public List<byte[]> beginningOfTable() {
    return draft.beginning();
  }

  /**
   * As rank 0. The bank's own labels are final a trip before its sums can be, as those need the
   * peers' changes. So the rings are scored, and the label table is made, during that trip.
   * Collective with {@link #assist}.
   */
  public BankResult lead(Progress progress) {
    Refining refining = refine(progress);
    Watchlist list = grouping == null ? post.receiveWatchlist() : grouping.receiveWatchlist();
    RingScoring.Members members = RingScoring.lead(built.share(), post, list, built.payments());
    Supplier<List<byte[]>> table =
        () -> draft.encode(spec.round(), refining.labels(), members.groupOfRow(), members.pairs());
    try (Aside<List<byte[]>> encoding = new Aside<>("label-table", table)) {
      refining.sendSums(post);
      progress.stage("score at hub");
      return new BankResult(encoding.await(), audit);
    }
  }

  private Refining refine(Progress progress) {
    Post.Labels assigned = grouping == null ? post.receiveLabels() : grouping.receiveLabels();
    progress.stage("refine");
    if (grouping == null) {
      return Refining.lead(built.share(), post, assigned);
    }
    int[] before = assigned.labels().clone();
    Refining refining = Refining.lead(built.share(), post, assigned);
    grouping.report(before, Arrays.copyOf(refining.labels(), post.rowMap().rows()), earlier);
    return refining;
  }

  public static void assist(RoundSpec spec, BuiltShare built) {
    Refining refining = Refining.assist(built.share(), spec);
    RingScoring.assist(built.share(), built.payments());
    refining.assistSums();
  }
}
