package org.crosscut.bank.round;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.crosscut.bank.align.Aligner;
import org.crosscut.bank.align.Greeting;
import org.crosscut.bank.align.Slice;
import org.crosscut.bank.round.build.BuiltShare;
import org.crosscut.bank.round.build.Places;
import org.crosscut.bank.round.build.Share;
import org.crosscut.bank.round.build.ShareSource;
import org.crosscut.bank.round.close.Closing;
import org.crosscut.bank.round.groups.Grouping;
import org.crosscut.bank.round.names.AccountPages;
import org.crosscut.bank.round.names.AlignedShare;
import org.crosscut.bank.round.names.Alignment;
import org.crosscut.bank.round.names.OwnNames;
import org.crosscut.bank.round.upload.HubPost;
import org.crosscut.bank.round.upload.Post;
import org.crosscut.bank.round.upload.Sparsifying;
import org.crosscut.base.Aside;
import org.crosscut.base.Progress;
import org.crosscut.bsp.Kept;
import org.crosscut.bsp.LastingTeam;
import org.crosscut.bsp.Team;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;
import org.jspecify.annotations.Nullable;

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

  /** A share whose accounts are being aligned on another thread, which waits for the peers. */
  private final class Aligning implements AutoCloseable {
    private final BuiltShare built;
    private final List<Long> cuts;
    private final Aside<Alignment> alignment;
    private @Nullable AlignedShare aligned;

    Aligning(BuiltShare built, List<Greeting> heard, Aside<Alignment> alignment) {
      this.built = built;
      this.cuts = heard.stream().map(Greeting::cut).toList();
      this.alignment = alignment;
    }

    /** Collective, the first time. */
    AlignedShare await(Progress progress) {
      if (aligned == null) {
        progress.stage("align");
        aligned = AlignedShare.of(built.share(), alignment.await());
      }
      return aligned;
    }

    @Override
    public void close() {
      alignment.close();
    }
  }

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
    team.renew(thisTeam);
    Aligning aligning = build(courier, brief, voters, progress, roomBytes);
    try (BlockFiles blocks = new BlockFiles(team, brief, aligning.built, voters)) {
      Optional<BankResult> result =
          upload(aligning, courier, progress).run(brief.earlier(), voters, progress);
      List<String> files = blocks.await();
      return result.map(found -> found.withBlocks(files));
    }
  }

  private Aligning build(
      Courier courier, Brief brief, Voters voters, Progress progress, long roomBytes) {
    progress.stage("build");
    List<Greeting> sent = brief.greetings();
    IntStream.range(0, spec.hub())
        .filter(peer -> peer != bank && team.rank() == 0)
        .forEach(peer -> sent.get(peer).send(courier, peer));
    Places places = new Places(team, brief.accounts());
    AccountPages pages = new AccountPages(team, bank, places, voters::namePage, voters::mirrors);
    ShareSource source = new CutReader(spec, team, places, brief, voters, pages);
    BuiltShare built =
        keptShare.get(
            team, brief.cut(), () -> BuiltShare.of(team, spec.hub(), places, source, roomBytes));
    progress.stage("names");
    List<Greeting> heard = Greeting.receiveAll(courier, bank, sent);
    Supplier<List<Slice>> slices = pages.toSlices(heard, built.vertexOfPlace());
    Aligner aligner = new Aligner(courier, bank, sent, heard);
    return new Aligning(
        built, heard, new Aside<>("align", () -> Alignment.of(aligner, slices.get())));
  }

  private Closing upload(Aligning aligning, Courier courier, Progress progress) {
    Share share = aligning.built.share();
    Supplier<Post> post =
        () -> new Post(spec, bank, aligning.cuts, courier, aligning.await(progress).map());
    try (aligning) {
      if (spec.hasGroups()) {
        progress.stage("resistances");
        OwnNames names = aligning.await(progress).names();
        progress.stage("sample");
        return new Closing(aligning.built, names, post.get(), Grouping.upload(share, post.get()));
      }
      new Sparsifying(share, post, progress).upload(spec, bank);
      OwnNames names = aligning.await(progress).names();
      return new Closing(aligning.built, names, post.get(), new HubPost(post.get()));
    }
  }
}
