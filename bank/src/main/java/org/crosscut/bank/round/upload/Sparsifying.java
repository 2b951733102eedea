package org.crosscut.bank.round.upload;

import java.util.BitSet;
import org.crosscut.bank.align.Greeting;
import org.crosscut.bank.round.build.Share;
import org.crosscut.base.Aside;
import org.crosscut.base.Hashing;
import org.crosscut.base.Progress;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.spectral.sparsify.Rates;
import org.crosscut.spectral.sparsify.Sample;
import org.crosscut.spectral.sparsify.Sparsifier;
import org.crosscut.spectral.sparsify.boundary.Peers;
import org.crosscut.spectral.sparsify.slow.Forework;

/** From a share to its upload: resistances, classes, the sample and its coding. */
public final class Sparsifying {
  private static final double FINE_EPSILON = 0.7;

  /** What a round on a dense graph sends at that epsilon, and what it needs beside. */
  private static final int FINE_BYTES_AN_ACCOUNT = 38;

  /**
   * A sample of so many edges takes seconds to send, and so leaves as it is made. A sample that is
   * drawn again then doubles its bytes. Tests lower this by the system property.
   */
  private static final int LONG_UPLOAD_EDGES = 1 << 24;

  private static final String LONG_UPLOAD_PROPERTY = "crosscut.longUploadEdges";

  /** The room for two uploads, the second of them larger, and for all other messages. */
  private static final int ROOM_AN_EARLY_EDGE = 12;

  private Sparsifying() {}

  /** As {@link Sparsifier#begin}. */
  public static Forework begin(Pairs share, Greeting greeting, RoundSpec spec, int bank) {
    return Sparsifier.begin(share, seed(greeting, spec, bank));
  }

  /** The greeting has the round's key. The same sample twice would link pseudonyms. */
  private static long seed(Greeting greeting, RoundSpec spec, int bank) {
    return Hashing.mix(spec.seed(), bank, greeting.coins());
  }

  /**
   * The step that speaks with the peers, and sends the roster as soon as the rows are known.
   * Collective.
   *
   * @param begun for the share's pairs
   */
  public static Rates rates(
      Share share, Forework begun, Greeting greeting, Post post, Progress progress) {
    RoundSpec spec = post.spec();
    Peers peers = new OtherBanks(spec.hub(), post.bank(), share.ghostBank(), post);
    long seed = seed(greeting, spec, post.bank());
    Aside<Boolean> roster =
        new Aside<>(
            "roster",
            () -> {
              Uploading.sendRoster(post, share.pairs().tiles());
              return true;
            });
    try {
      Rates rates =
          Sparsifier.rates(share.pairs(), begun, peers, aim(spec, accounts(share)), seed, progress);
      var _ = roster.await();
      return rates;
    } finally {
      roster.stop();
    }
  }

  /** The step that sends the sample. Collective. */
  public static void upload(Share share, Rates rates, Post post, Progress progress) {
    long room = room(post.spec(), accounts(share));
    Uploading uploading =
        new Uploading(
            post,
            edges ->
                edges >= Integer.getInteger(LONG_UPLOAD_PROPERTY, LONG_UPLOAD_EDGES)
                    && edges * ROOM_AN_EARLY_EDGE <= room);
    try (Sample sample = Sparsifier.sample(share.pairs(), rates, progress, uploading)) {
      uploading.finish(sample);
    }
  }

  /** The own ones that have a pair. */
  private static int accounts(Share share) {
    return BitSet.valueOf(share.live()).get(0, share.pairs().own()).cardinality();
  }

  /**
   * The epsilon to sample for. Beyond 0.7 a sample blurs mixed communities, so it is that small
   * only if this bank's part of the bound on traffic may have no room for a larger one.
   */
  private static double aim(RoundSpec spec, int accounts) {
    boolean fits = room(spec, accounts) >= (long) FINE_BYTES_AN_ACCOUNT * accounts;
    return fits ? Math.min(spec.epsilon(), FINE_EPSILON) : spec.epsilon();
  }

  /** This bank's part of the bound on traffic, in bytes. */
  private static long room(RoundSpec spec, int accounts) {
    int banks = spec.banks().size();
    return spec.boundBytes((long) accounts * banks) / banks - RoundSpec.KEPT_BYTES_A_BANK;
  }
}
