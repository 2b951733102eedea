package org.crosscut.bank.round.build;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.crosscut.base.Progress;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.pairs.PairsBuilder;
import org.crosscut.ledger.Snapshot;

/** A share, and what else its making has learnt from the ledger. */
public record BuiltShare(Share share, Residue residue) implements AutoCloseable {
  /** Hears of what others can go on with before the pairs are sorted. */
  public interface Listener {
    /** This rank's part of the files of new {@link KeptBlocks}, if the old ones did not do. */
    void foundBlocks(List<byte[]> files);

    /** Each id's vertex, or -1, and {@link Share#blockStarts}. Neither may be changed. */
    void numbered(int[] vertexOfId, int[] blockStarts, ShareMemory memory);
  }

  /** The shards of the ledger that this rank reads. */
  public static int[] shardsOf(Team team) {
    Partition readers = Partition.even(Snapshot.SHARDS, team.size());
    return IntStream.range(readers.first(team.rank()), readers.first(team.rank() + 1)).toArray();
  }

  /** Collective. */
  public static BuiltShare of(
      Team team, ShareSource source, KeptBlocks kept, Listener listener, Progress progress) {
    try (Payments payments = new Payments(team, source)) {
      // One array is each id's label, then its block and at last its vertex.
      int[] byId = new int[source.accounts()];
      Numbering numbering = number(payments, kept, byId, listener, progress);
      listener.numbered(
          byId,
          numbering.blockStarts(),
          new ShareMemory(
              byId.length, numbering.own(), numbering.ghostBank().length, payments.pairs()));
      progress.stage("rows");
      try (PairsBuilder builder = new PairsBuilder(numbering.tiles(team))) {
        payments.drain(rows -> add(rows, byId, builder));
        progress.stage("tiles");
        return new BuiltShare(
            new Share(builder.build(), numbering.blockStarts(), numbering.ghostBank()),
            payments.residue());
      }
    }
  }

  private static Numbering number(
      Payments payments, KeptBlocks kept, int[] byId, Listener listener, Progress progress) {
    byte[] degree = new byte[byId.length];
    boolean resumes = label(payments, kept, byId, degree, progress);
    int blocks = Blocks.nameInPlace(payments.source(), degree, byId);
    if (!resumes) listener.foundBlocks(kept.encode(payments, byId));
    return new Numbering(payments.source(), degree, byId, blocks);
  }

  /** Returns whether the kept blocks did. The source may be making its hashes at first. */
  private static boolean label(
      Payments payments, KeptBlocks kept, int[] byId, byte[] degree, Progress progress) {
    int[] counts = new int[byId.length];
    Neighbourhoods neighbourhoods = new Neighbourhoods(payments, degree, byId, counts);
    Predicate<Payments> keptWillDo = kept.load(byId);
    payments.source().awaitNames();
    progress.stage("read");
    payments.read(byId, counts);
    Degrees.classify(payments, counts, degree);
    progress.stage("build");
    boolean resumes = keptWillDo.test(payments);
    if (resumes) neighbourhoods.resume();
    else neighbourhoods.find();
    return resumes;
  }

  @Override
  public void close() {
    share.pairs().close();
  }

  private static void add(RowBatch rows, int[] vertexOfId, PairsBuilder builder) {
    int[] payer = rows.ofAccounts(vertexOfId);
    rows.lookUpInPlace(vertexOfId);
    try (PairsBuilder.Writer writer = builder.writer()) {
      writer.addRows(rows.rows, payer, rows.start, rows.target, rows.weight);
    }
  }
}
