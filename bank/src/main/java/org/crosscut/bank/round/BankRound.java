package org.crosscut.bank.round;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.crosscut.bank.align.Greeting;
import org.crosscut.bank.flows.FlowSearch;
import org.crosscut.bank.round.build.LedgerSource;
import org.crosscut.bank.round.build.Share;
import org.crosscut.bank.round.build.ShareMemory;
import org.crosscut.bank.round.build.ShareSource;
import org.crosscut.bank.round.build.Shares;
import org.crosscut.bank.round.close.Closing;
import org.crosscut.bank.round.names.Naming;
import org.crosscut.bank.round.names.Numbers;
import org.crosscut.bank.round.names.RowMap;
import org.crosscut.bank.round.upload.Post;
import org.crosscut.bank.round.upload.Sparsifying;
import org.crosscut.base.Aside;
import org.crosscut.base.Progress;
import org.crosscut.base.files.SpareMemory;
import org.crosscut.bsp.Team;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;

/**
 * A bank's round, as each of its ranks runs it: build the share, align, sparsify, upload, refine
 * and score. Pairs lie in temporary files, which the ranks divide, and each rank's heap has a few
 * numbers for every account.
 *
 * <p>What the bank sends follows from the cut and from what it receives, whatever the team's size.
 * So a round can be run again, by any team. A {@code Refusal} on any rank ends the round.
 */
public record BankRound(RoundSpec spec, int bank) {
  /** Collective. The result is present at rank 0. */
  public Optional<BankResult> run(
      Team team, Courier courier, Brief brief, Voters given, Progress progress) {
    spec.checkRunnable();
    if (brief.flows() != null) {
      progress.expect(ShareMemory.guess(brief.accounts(), brief.accounts()).withFlowsBytes());
    }
    SpareMemory.OF_PROCESS.reclaimHeap();
    Voters voters = new MarkedVoters(given);
    HeapShelf shelf = new HeapShelf();
    List<Aside<RowMap>> hearing = new ArrayList<>();
    try (Aside<Boolean> speaking =
            new Aside<>("speaker", () -> speak(team, courier, brief, voters, shelf, progress));
        Share share =
            Shares.build(
                team,
                source(brief, voters),
                null,
                null,
                (vertexOfId, live, pieceStarts, vertices) -> {
                  Numbers numbers = new Numbers(vertexOfId, live, pieceStarts, vertices);
                  hearing.add(new Aside<>("seats", () -> RowMap.hear(shelf, numbers, voters)));
                },
                progress)) {
      progress.stage("align");
      speaking.await();
      try (RowMap map = hearing.getFirst().await()) {
        Post post = new Post(spec, bank, team, courier, () -> map);
        SpareMemory.OF_PROCESS.reclaimHeap();
        Sparsifying.upload(
            share, Sparsifying.rates(share, brief.greeting(), post, progress), post, progress);
        SpareMemory.OF_PROCESS.reclaimHeap();
        try (FlowSearch flows =
            new FlowSearch(spec, bank, team.rank(), brief.flows(), courier, voters, progress)) {
          Optional<BankResult> result = new Closing(share, post, voters, progress, brief).run();
          return result.map(found -> found.withFlows(flows.await()));
        }
      }
    } finally {
      hearing.forEach(Aside::close);
    }
  }

  private ShareSource source(Brief brief, Voters voters) {
    byte[] key = Greeting.keyFor("layout", brief.greeting().key(), spec.round());
    return new LedgerSource(
        new LedgerSource.Bank(spec.numbers(), bank, brief.accounts(), 0, key),
        spec.weights(),
        voters,
        voters::namePage);
  }

  /** Every rank has a speaker of its own, and only the first is heard. */
  private boolean speak(
      Team team, Courier courier, Brief brief, Voters voters, Shelf shelf, Progress progress) {
    Courier mute =
        new Courier() {
          @Override
          public void send(int site, String topic, byte[] body) {}

          @Override
          public byte[] receive(int site, String topic) {
            return courier.receive(site, topic);
          }
        };
    Naming.run(spec, bank, brief, team.rank() == 0 ? courier : mute, voters, shelf, progress);
    return true;
  }
}
