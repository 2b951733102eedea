package org.crosscut.bank.round;

import java.util.List;
import java.util.Objects;
import org.crosscut.bank.round.build.BuiltShare;
import org.crosscut.bank.round.build.KeptBlocks;
import org.crosscut.bank.round.build.ShareMemory;
import org.crosscut.bank.round.build.ShareSource;
import org.crosscut.bank.round.close.Gathering;
import org.crosscut.bank.round.names.Directory;
import org.crosscut.bank.round.names.RowMap;
import org.crosscut.bank.round.upload.Post;
import org.crosscut.base.Aside;
import org.crosscut.base.Pool;
import org.crosscut.base.Progress;
import org.crosscut.bsp.Team;
import org.crosscut.ledger.ShardReader;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;
import org.jspecify.annotations.Nullable;

/**
 * One rank's start of a round, from the cut to the aligned share. The peers agree on the names, and
 * the voters store new blocks, while the pairs are sorted.
 */
final class Opening implements AutoCloseable {
  private final RoundSpec spec;
  private final int bank;
  private final Team team;
  private final Courier courier;
  private final Brief brief;
  private final Voters voters;
  private final Progress progress;
  private @Nullable Aside<List<String>> storingBlocks;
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
  BuiltShare build() {
    progress.stage("names");
    long ids = brief.accounts();
    progress.expect(ShareMemory.guess(ids, ShareMemory.USUAL_PAIRS_AN_ID * ids).peakBytes());
    try (Cut cut = new Cut()) {
      KeptBlocks kept = new KeptBlocks(spec.round(), brief.blocks(), voters::file);
      return BuiltShare.of(team, cut, kept, cut, progress);
    }
  }

  /** Waits for the peers. What the alignment holds is then free before the sampler's peak. */
  Post align() {
    progress.stage("align");
    post = new Post(spec, bank, team, courier, Objects.requireNonNull(aligning).await());
    aligning = null;
    post.map().setIdsAside();
    return post;
  }

  /** At rank 0, the files of {@link KeptBlocks} for the next round. Collective. */
  List<String> blockFiles() {
    return storingBlocks == null
        ? brief.blocks()
        : Gathering.fileNames(team, storingBlocks.await());
  }

  @Override
  public void close() {
    if (storingBlocks != null) storingBlocks.close();
    if (aligning != null) aligning.close();
    if (post != null) post.map().close();
  }

  /** Lets the directory go once the vertices are numbered. */
  private final class Cut implements ShareSource, BuiltShare.Listener, AutoCloseable {
    private final Pool<ShardReader> readers = new Pool<>(ShardReader::new);
    private @Nullable Directory directory;
    private @Nullable Aside<Directory> naming =
        new Aside<>(
            "names",
            () ->
                Directory.read(
                    team, spec, bank, brief.greeting(), courier, voters, brief.accounts()));

    @Override
    public void awaitNames() {
      directory = Objects.requireNonNull(naming).await();
      naming = null;
    }

    @Override
    public void close() {
      if (naming != null) naming.close();
    }

    private Directory directory() {
      return Objects.requireNonNull(directory);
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
    public int holder(int id) {
      return directory().holder(id);
    }

    @Override
    public long hash(int id) {
      return directory().hash(id);
    }

    @Override
    public boolean hasStrangers() {
      return directory().hasStrangers();
    }

    @Override
    public Order sort(int[] tagOfId) {
      return directory().sort(tagOfId);
    }

    @Override
    public void read(int shard, ShardReader.PairVisitor visitor) {
      readers.use(reader -> reader.forEachPair(voters.shard(shard), spec.weights(), visitor));
    }

    @Override
    public void foundBlocks(List<byte[]> files) {
      storingBlocks =
          new Aside<>(
              "blocks", () -> files.stream().map(file -> voters.store(team.rank(), file)).toList());
    }

    @Override
    public void numbered(int[] vertexOfId, int[] blockStarts, ShareMemory memory) {
      progress.expect(memory.peakBytes());
      aligning =
          directory()
              .align(
                  vertexOfId,
                  blockStarts,
                  (paid, unmirrored) -> progress.expect(memory.peakBytes(paid, unmirrored)));
      directory = null;
    }
  }
}
