package org.crosscut.bank.round.build;

import java.util.Objects;
import org.crosscut.base.Progress;
import org.crosscut.bsp.Team;
import org.crosscut.graph.pairs.PairsBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Builds a share with no earlier layout. Each range reads the whole ledger and finds the same
 * blocks, and then keeps the pairs of its own tiles.
 */
final class Founding {
  private final ShareSource source;
  private final boolean hasSpares;
  private final int workers;
  private @Nullable Plan plan;

  Founding(ShareSource source, boolean hasSpares, int workers) {
    this.workers = workers;
    this.source = source;
    this.hasSpares = hasSpares;
  }

  /** Collective. */
  Share build(Team ranges, Shares.Listener listener, Progress progress) {
    try (Payments payments = new Payments(source, new Holders(source))) {
      // One array is each id's label, then its block and at last its vertex.
      int[] byId = new int[source.accounts()];
      byte[] ghostBank = number(payments, byId, progress);
      int[] pieceStarts = plan().pieceStarts();
      long[] live = live();
      Shares.expect(progress, byId.length, plan(), payments.pairs());
      listener.numbered(byId, live, pieceStarts, plan().vertices());
      progress.stage("rows");
      try (PairsBuilder builder = PairsBuilder.shownAll(plan().tiles(ranges))) {
        payments.drain(rows -> add(rows, byId, builder));
        progress.stage("tiles");
        Residue residue = ranges.rank() == 0 ? payments.residue() : new Residue();
        return new Share(builder.build(), pieceStarts, ghostBank, byId, live, residue);
      }
    }
  }

  /** Once it is built. */
  Plan plan() {
    return Objects.requireNonNull(plan);
  }

  private byte[] number(Payments payments, int[] byId, Progress progress) {
    byte[] degree = new byte[byId.length];
    label(payments, byId, degree, progress);
    Holders holders = payments.holders();
    int districts = Layout.districtsFor(payments.pairs(), workers);
    int blocks = Blocks.nameInPlace(holders, degree, byId, districts);
    Numbering numbering = new Numbering(holders, degree, byId, blocks, hasSpares);
    holders.forgetHashes();
    plan = numbering.plan(districts);
    return numbering.ghostBank();
  }

  private static void label(Payments payments, int[] label, byte[] degree, Progress progress) {
    int[] counts = new int[label.length];
    progress.stage("read");
    payments.read(counts);
    Degrees.classify(payments, counts, degree);
    progress.stage("build");
    new Neighbourhoods(payments, degree, label, counts).find();
  }

  /** All but the spares. */
  private long[] live() {
    long[] live = Bits.allBelow(plan().vertices());
    for (int spare : plan().spares()) live[spare >>> 6] &= ~(1L << spare);
    return live;
  }

  private static void add(RowBatch rows, int[] vertexOfId, PairsBuilder builder) {
    int[] payer = rows.ofAccounts(vertexOfId);
    rows.lookUpInPlace(vertexOfId);
    try (PairsBuilder.Writer writer = builder.writer()) {
      writer.addRows(rows.rows, payer, rows.start, rows.target, rows.weight);
    }
  }
}
