package org.crosscut.bank.round;

import java.util.List;
import java.util.Objects;
import org.crosscut.bank.round.build.Share;
import org.crosscut.bank.round.build.ShareMemory;
import org.crosscut.bank.round.build.ShareSource;
import org.crosscut.bank.round.build.Shares;
import org.crosscut.bank.round.names.Directory;
import org.crosscut.bank.round.names.RowMap;
import org.crosscut.bank.round.upload.Post;
import org.crosscut.base.Aside;
import org.crosscut.base.Pool;
import org.crosscut.base.Progress;
import org.crosscut.base.Weighting;
import org.crosscut.bsp.Team;
import org.crosscut.ledger.ShardReader;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;
import org.jspecify.annotations.Nullable;

/**
 * One rank's start of a round, from the cut to the aligned share. The peers agree on the names
 * while the pairs are sorted.
 */
final class Opening implements AutoCloseable {
  private final RoundSpec spec;
  private final int bank;
  private final Team team;
  private final Courier courier;
  private final Brief brief;
  private final Voters voters;
  private final Progress progress;
  private @Nullable Aside<RowMap> aligning;
  private @Nullable Post post;

  Opening(
      BankRound round, Team team, Courier courier, Brief brief, Voters voters, Progress progress) {
    this.spec = round.spec();
    this.bank = round.bank();
    this.team = team;
    this.courier = courier;
    this.brief = brief;
    this.voters = voters;
    this.progress = progress;
  }

  /** The share, whose alignment has then begun. Collective. */
  Share build() {
    progress.stage("names");
    long ids = brief.accounts();
    progress.expect(ShareMemory.guess(ids, ShareMemory.USUAL_PAIRS_AN_ID * ids).peakBytes());
    return build(new Cut());
  }

  private Share build(Cut cut) {
    return Shares.build(team, cut, null, null, cut, progress);
  }

  /** Waits for the peers. What the alignment holds is then free before the sampler's peak. */
  Post align() {
    progress.stage("align");
    post = new Post(spec, bank, team, courier, Objects.requireNonNull(aligning).await());
    aligning = null;
    post.map().setIdsAside();
    return post;
  }

  @Override
  public void close() {
    if (aligning != null) aligning.close();
    if (post != null) post.map().close();
  }

  /** Lets the directory go once the vertices are numbered. */
  private final class Cut implements ShareSource, ShareSource.Names, Shares.Listener {
    private final Pool<ShardReader> readers = new Pool<>(ShardReader::new);
    private @Nullable Directory directory =
        Directory.read(team, spec, bank, brief.greeting(), courier, voters, brief.accounts());

    private Directory directory() {
      return Objects.requireNonNull(directory);
    }

    @Override
    public List<Integer> members() {
      return spec.numbers();
    }

    @Override
    public int bank() {
      return bank;
    }

    @Override
    public int accounts() {
      return brief.accounts();
    }

    @Override
    public long numbering() {
      return 0;
    }

    @Override
    public Weighting weights() {
      return spec.weights();
    }

    @Override
    public Names names(int page) {
      return this;
    }

    @Override
    public int holder(int id) {
      return directory().holder(id);
    }

    @Override
    public long hash(int id) {
      return directory().hash(id);
    }

    @Override
    public void read(int shard, ShardReader.PairVisitor visitor) {
      readers.use(reader -> reader.forEachPair(voters.shard(shard), spec.weights(), visitor));
    }

    @Override
    public void numbered(int[] vertexOfId, long[] live, int[] pieceStarts, int vertices) {
      int own = pieceStarts[pieceStarts.length - 1];
      long ids = vertexOfId.length;
      ShareMemory memory =
          new ShareMemory(ids, own, vertices - own, ShareMemory.USUAL_PAIRS_AN_ID * ids);
      directory().sort(vertexOfId);
      aligning =
          directory()
              .align(
                  vertexOfId,
                  pieceStarts,
                  (paid, unmirrored) -> progress.expect(memory.peakBytes(paid, unmirrored)));
      directory = null;
    }
  }
}
