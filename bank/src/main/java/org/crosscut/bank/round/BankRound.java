package org.crosscut.bank.round;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.crosscut.bank.round.build.BuiltShare;
import org.crosscut.bank.round.build.Share;
import org.crosscut.bank.round.close.Closing;
import org.crosscut.bank.round.names.RowMap;
import org.crosscut.bank.round.upload.Post;
import org.crosscut.bank.round.upload.Sparsifying;
import org.crosscut.base.Progress;
import org.crosscut.bsp.Kept;
import org.crosscut.bsp.LastingTeam;
import org.crosscut.bsp.Team;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;

/**
 * A bank's round, as each of its ranks runs it: build the share, align, sparsify, upload, refine
 * and score.
 *
 * <p>What a rank sends follows from the cut, the team's size and what it receives. So a round can
 * be run again, and a later run here keeps only the share. It waits until the last run has left. A
 * {@code Refusal} on any rank ends the round.
 */
public final class BankRound {
  private final RoundSpec spec;
  private final int bank;
  private final LastingTeam team = new LastingTeam();
  private final Kept<BuiltShare> keptShare = new Kept<>();

  public BankRound(RoundSpec spec, int bank) {
    this.spec = spec;
    this.bank = bank;
  }

  /**
   * Collective. The result is present at rank 0.
   *
   * @param roomBytes the heap that this rank may use
   */
  public synchronized Optional<BankResult> run(
      Team thisTeam,
      Courier courier,
      Brief brief,
      Voters voters,
      Progress progress,
      long roomBytes) {
    spec.checkRunnable();
    // Until every stage splits its loops over whole arrays, rank 0 does all the work.
    if (thisTeam.rank() > 0) return Optional.empty();
    try (Opening opening =
        new Opening(spec, bank, team, courier, brief, voters, progress, roomBytes)) {
      BuiltShare built = opening.build(keptShare);
      try (BlockFiles blocks = new BlockFiles(team, brief, built, voters)) {
        Optional<BankResult> result =
            upload(opening, built, brief, courier, progress).run(brief.earlier(), voters, progress);
        List<String> files = blocks.await();
        return result.map(found -> found.withBlocks(files));
      }
    }
  }

  private Closing upload(
      Opening opening, BuiltShare built, Brief brief, Courier courier, Progress progress) {
    Share share = built.share();
    Supplier<Post> post =
        () -> {
          RowMap map = opening.aligned(built).map();
          return new Post(spec, bank, opening.cuts(), courier, map);
        };
    new Sparsifying(share, post, progress).upload(spec, bank, brief.isLarge());
    progress.stage("label table");
    return new Closing(built, opening.aligned(built).names(), post.get());
  }
}
