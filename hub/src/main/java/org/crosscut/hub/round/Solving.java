package org.crosscut.hub.round;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.crosscut.base.Aside;
import org.crosscut.base.Progress;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.files.SpareMemory;
import org.crosscut.bsp.Kept;
import org.crosscut.bsp.Team;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.wire.Announcement;
import org.crosscut.protocol.wire.RosterPage;
import org.crosscut.protocol.wire.Upload;
import org.crosscut.spectral.Groundwork;
import org.crosscut.spectral.Solution;
import org.crosscut.spectral.Solver;
import org.crosscut.spectral.pass.Survey;

/**
 * From the banks' uploads to a first solution.
 *
 * <p>A later attempt takes the last one's graph and solution, if the team is the same and the
 * indexes name the same parts. No step depends on when a message came, so a rank can be replayed.
 *
 * <p>The rows are built and surveyed while the pages arrive and the banks measure their samples,
 * and then patched. Only a graph whose samples have all passed is solved.
 */
final class Solving {
  private static final int LARGE_ROWS = 1 << 22;

  /** The graph of the uploads, its solution, and what the banks said of both. */
  record Solved(List<Upload> uploads, Merged merged, Fresh fresh, History history) {}

  /** The search for rings needs the survey again. */
  record Fresh(Solution solution, Survey survey) {}

  private record Ready(Merged merged, Groundwork groundwork) {}

  private final RoundSpec spec;
  private final Team team;
  private final Kept<Ready> keptMerged = new Kept<>();
  private final Kept<Fresh> keptSolution = new Kept<>();

  Solving(RoundSpec spec, Team team) {
    this.spec = spec;
    this.team = team;
  }

  /** Collective. */
  Solved run(Courier courier, Progress progress) {
    progress.stage("sparsify");
    List<Announcement> announced =
        Banks.hear(courier, spec.hub(), Announcement.TOPIC).stream()
            .map(Announcement::decode)
            .toList();
    Layout layout =
        Layout.announced(
            announced, bank -> RosterPage.count(announced.get(bank).header().vertices()));
    int vertices = Layout.ranges("accounts", IntStream.of(layout.rows())).total();
    progress.expect(HubMemory.bytes(spec, vertices, layout.ghosts().total(), team.size()));
    try (Aside<List<Upload>> indexes = new Aside<>("indexes", () -> admit(courier, layout))) {
      Delivery delivery = new Delivery(spec.round(), courier, layout, indexes::await);
      Ready ready = merge(delivery, indexes::await, progress);
      Merged merged = ready.merged;
      try (Aside<History> history = new Aside<>("history", () -> new History(merged, courier))) {
        Fresh fresh = keptSolution.get(team, null, () -> cluster(ready, progress));
        progress.stage("lasting ids");
        return new Solved(indexes.await(), merged, fresh, history.await());
      }
    }
  }

  private Fresh cluster(Ready ready, Progress progress) {
    Groundwork groundwork = ready.groundwork;
    return new Fresh(
        Solver.solveSample(groundwork, ready.merged.tiles(), spec.method(), spec.seed(), progress),
        groundwork.survey());
  }

  private List<Upload> admit(Courier courier, Layout layout) {
    List<byte[]> indexes = Banks.hear(courier, spec.hub(), Upload.TOPIC);
    List<Upload> uploads =
        IntStream.range(0, spec.hub())
            .mapToObj(
                bank -> passed(courier, layout, layout.open(indexes.get(bank), spec.round(), bank)))
            .toList();
    Promises.checkUploads(spec, uploads, IntStream.of(layout.rows()).sum());
    return uploads;
  }

  /** Waits for the index that follows a provisional one. */
  private Upload passed(Courier courier, Layout layout, Upload first) {
    if (!first.terms().isProvisional()) return first;
    int bank = first.stamp().bank();
    Upload last = layout.open(courier.receive(bank, Upload.FINAL_TOPIC), spec.round(), bank);
    if (last.terms().isProvisional()) {
      throw new FormatException(
          "expected bank %d's final index, found a provisional one".formatted(bank));
    }
    return last;
  }

  /**
   * The first try may give the graph of an earlier attempt's uploads, or of a sample that was then
   * drawn again.
   */
  private Ready merge(Delivery first, Supplier<List<Upload>> indexes, Progress progress) {
    for (int tries = 0; tries < 2; tries++) {
      Delivery delivery = tries == 0 ? first : first.asNamedBy(indexes.get());
      Ready ready =
          keptMerged.get(
              team,
              delivery.layout().headers(),
              () -> {
                keptSolution.drop();
                return prepare(delivery, indexes, progress);
              });
      if (ready.merged.isOf(indexes.get())) {
        return ready;
      }
      keptMerged.drop();
      ready.merged.discard();
    }
    throw new FormatException(
        "expected the parts that the uploads' indexes name, found another hash");
  }

  private Ready prepare(Delivery delivery, Supplier<List<Upload>> indexes, Progress progress) {
    Merged merged = Merged.of(spec, team, delivery, progress);
    progress.stage("components");
    // The heap would grow, and never shrink, sooner than give up the uploads' edges.
    if (merged.graph().owned() >= LARGE_ROWS) {
      long bytes =
          HubMemory.fileBytes(merged.graph().partition().total(), merged.layout().ghosts().total());
      SpareMemory.OF_PROCESS.collectBeside(bytes / team.size());
    }
    Groundwork ahead = Groundwork.of(merged.graph(), spec.k(), merged.survey(), merged.flood());
    progress.stage("measure at banks");
    List<Upload> passed = indexes.get();
    progress.stage("patch");
    Groundwork patched = Patches.of(merged, passed, delivery).map(ahead::patched).orElse(ahead);
    return new Ready(merged.patched(patched.graph(), passed, delivery), patched);
  }
}
