package org.crosscut.bank.round.upload;

import java.util.List;
import java.util.function.Supplier;
import org.crosscut.bank.round.build.Share;
import org.crosscut.base.Depot;
import org.crosscut.base.Hashing;
import org.crosscut.base.codec.Packed;
import org.crosscut.base.codec.Sha256;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Kept;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Tables;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.wire.Upload;
import org.crosscut.spectral.sparsify.Prepared;
import org.crosscut.spectral.sparsify.Sample;
import org.crosscut.spectral.sparsify.Sampling;
import org.crosscut.spectral.sparsify.Sparsifier;
import org.jspecify.annotations.Nullable;

/**
 * From a share to its upload: resistances, classes, the sample and its coding. All collective.
 *
 * <p>Rank 0 keeps the classes and the sealed upload. While it lives, a later attempt sends the very
 * same bytes, even from another team, so the peers and the hub can keep their own work too.
 */
public final class Sparsifying {
  private static final byte[] NOTHING = new byte[0];

  private final RoundSpec spec;
  private final long seed;
  private final Kept<Prepared> keptPrepared = new Kept<>();
  private final Kept<Supplier<byte[]>> keptClasses = new Kept<>();
  private final Kept<Upload.Sealed> keptUpload = new Kept<>();

  /**
   * Whether this attempt made the classes, and so has no upload to reuse. The same on all ranks.
   */
  private boolean classesAreNew;

  /** What this attempt did while the classes travelled. */
  private @Nullable Sampling begun;

  public Sparsifying(RoundSpec spec, int bank) {
    this.spec = spec;
    this.seed = Hashing.mix(spec.seed(), bank);
  }

  /** At rank 0, each vertex's class. This needs no peer. {@code cut} is null at other ranks. */
  public Supplier<byte[]> classes(Share share, @Nullable Long cut, Depot depot) {
    Team team = share.graph().team();
    classesAreNew = false;
    begun = null;
    return keptClasses.getAtRankZero(
        team,
        cut,
        () -> NOTHING,
        () -> {
          classesAreNew = true;
          return depot.put(Packed.join(Collectives.gather(team, prepared(share).classes())));
        });
  }

  /** Frees the resistances, which refer to the share and are the bulk of this stage's memory. */
  public void dropResistances() {
    keptPrepared.drop();
    begun = null;
  }

  /** As rank 0. Collective with {@link #assistUpload}. */
  public void upload(Share share, Post post, Supplier<byte[]> classes) {
    Post.Answers answers = post.swapClasses(classes, () -> beginEarly(share));
    List<Object> inputs =
        List.of(answers.cuts(), Sha256.hexOf(answers.classes()), post.rowMap().digest());
    Uploading uploading = new Uploading(share.graph(), post, answers.cuts());
    Upload.Sealed upload = sealed(share, inputs, answers.classes(), uploading);
    dropResistances();
    uploading.send(upload);
  }

  public void assistUpload(Share share) {
    beginEarly(share);
    sealed(share, null, NOTHING, new Uploading(share.graph(), null, List.of()));
    dropResistances();
  }

  private Upload.Sealed sealed(
      Share share, @Nullable Object inputs, byte[] classes, Uploading uploading) {
    return keptUpload.getAtRankZero(
        share.graph().team(),
        inputs,
        Uploading.ELSEWHERE,
        () -> uploading.conclude(sample(share, classes, uploading)));
  }

  private Prepared prepared(Share share) {
    return keptPrepared.get(
        share.graph().team(),
        null,
        () ->
            Sparsifier.prepare(share.graph(), share.ghostBank(), spec.hub(), spec.epsilon(), seed));
  }

  private void beginEarly(Share share) {
    begun = classesAreNew ? prepared(share).begin() : null;
  }

  private Sample sample(Share share, byte[] classes, Uploading uploading) {
    Sampling sampling = begun == null ? prepared(share).begin() : begun;
    begun = null;
    return sampling.finish(Tables.toOwned(share.graph(), classes), uploading::sendAhead);
  }
}
