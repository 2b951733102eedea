package org.crosscut.bank.round.upload;

import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.crosscut.bank.round.build.Share;
import org.crosscut.base.Hashing;
import org.crosscut.base.Progress;
import org.crosscut.base.codec.Packed;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.graph.pairs.Graphs;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.spectral.sparsify.Prepared;
import org.crosscut.spectral.sparsify.Sampling;
import org.crosscut.spectral.sparsify.Sparsifier;
import org.jspecify.annotations.Nullable;

/** From a share to its upload: resistances, classes, the sample and its coding. All collective. */
public final class Sparsifying {
  private static final double FINE_EPSILON = 0.7;

  /** What a round on a dense graph sends at that epsilon, and what it needs beside. */
  private static final int FINE_BYTES_AN_ACCOUNT = 38;

  private final Share share;
  private final Supplier<Post> post;
  private final Progress progress;
  private @Nullable Uploading uploading;

  /** {@code post} may wait for the alignment, and is first asked as late as can be. */
  private Sparsifying(Share share, Supplier<Post> post, Progress progress) {
    this.share = share;
    this.post = post;
    this.progress = progress;
  }

  public static void upload(
      Share share, Supplier<Post> post, Progress progress, RoundSpec spec, int bank) {
    Sparsifying run = new Sparsifying(share, post, progress);
    try {
      run.sample(spec, bank);
    } finally {
      if (run.uploading != null) run.uploading.close();
    }
  }

  /** Until the sampler reads the file, every rank samples the whole share in its heap. */
  private Graph wholeGraph() {
    Team team = share.pairs().team();
    EdgeList mine = new EdgeList();
    for (EdgeList some : Graphs.edgesOf(share.pairs())) {
      for (int i = 0; i < some.size(); i++)
        mine.add(some.from()[i], some.to()[i], some.weight()[i]);
    }
    EdgeList own = mine.trimmed();
    int[] from = Collectives.allGather(team, own.from());
    int[] to = Collectives.allGather(team, own.to());
    byte[] weights = Packed.join(Collectives.allGather(team, Packed.of(own.weight())));
    EdgeList all = new EdgeList(from, to, Packed.floats(weights), from.length);
    return Graph.build(Team.SOLO, Partition.even(share.pairs().vertices(), 1), List.of(all));
  }

  /** The inner edges are drawn while the classes travel. */
  private void sample(RoundSpec spec, int bank) {
    progress.stage("resistances");
    byte[] ghostBank = new byte[share.pairs().vertices()];
    Arrays.fill(ghostBank, Sparsifier.OWN);
    System.arraycopy(
        share.ghostBank(), 0, ghostBank, share.pairs().own(), share.ghostBank().length);
    Prepared prepared =
        Sparsifier.prepare(
            wholeGraph(),
            ghostBank,
            spec.hub(),
            aim(spec, share.pairs().own()),
            Hashing.mix(spec.seed(), bank));
    Post aligned = post.get();
    progress.stage("sample");
    aligned.sendClasses(prepared.classes(), Sparsifier.NO_CLASS);
    Uploading uploads = uploading();
    Sampling sampling = prepared.begin();
    byte[] classes = new byte[ghostBank.length];
    Arrays.fill(classes, Sparsifier.NO_CLASS);
    aligned.receiveClasses(classes);
    uploads.conclude(sampling.finish(classes, _ -> {}, _ -> progress.stage("measure")));
  }

  private Uploading uploading() {
    if (uploading == null) {
      uploading = new Uploading(post.get());
    }
    return uploading;
  }

  /**
   * The epsilon to sample for. Beyond 0.7 a sample blurs mixed communities, so it is that small
   * only if this bank's part of the bound on traffic may have no room for a larger one.
   */
  private static double aim(RoundSpec spec, int accounts) {
    int banks = spec.banks().size();
    long room = spec.boundBytes((long) accounts * banks) / banks - RoundSpec.KEPT_BYTES_A_BANK;
    boolean fits = room >= (long) FINE_BYTES_AN_ACCOUNT * accounts;
    return fits ? Math.min(spec.epsilon(), FINE_EPSILON) : spec.epsilon();
  }
}
