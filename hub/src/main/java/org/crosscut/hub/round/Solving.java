package org.crosscut.hub.round;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.crosscut.base.Aside;
import org.crosscut.base.Progress;
import org.crosscut.base.codec.FormatException;
import org.crosscut.bsp.Kept;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Graph;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.wire.RosterPage;
import org.crosscut.protocol.wire.Upload;
import org.crosscut.protocol.wire.UploadHeader;
import org.crosscut.spectral.Solution;
import org.crosscut.spectral.Solver;
import org.crosscut.spectral.components.Islands;

/**
 * From the banks' uploads to a first solution. The hub merges and solves while the banks still
 * measure their samples, and reads the indexes last. If one names a repair that has not been read,
 * it goes again.
 *
 * <p>A later attempt takes the last one's graph and solution for its first try, if the team and the
 * headers are the same. No step depends on when a message came, so a rank can be replayed.
 */
final class Solving {
  /** The graph of the uploads that passed, its solution, and what the banks said of both. */
  record Solved(List<Upload> uploads, Merged merged, Solution fresh, History history) {}

  private final RoundSpec spec;
  private final Team team;
  private final Kept<Merged> keptMerged = new Kept<>();
  private final Kept<Solution> keptSolution = new Kept<>();

  Solving(RoundSpec spec, Team team) {
    this.spec = spec;
    this.team = team;
  }

  /** Collective. */
  Solved run(Courier courier, Progress progress) {
    progress.stage("sparsify");
    List<UploadHeader> headers =
        IntStream.range(0, spec.hub())
            .mapToObj(bank -> UploadHeader.decode(courier.receive(bank, UploadHeader.TOPIC)))
            .toList();
    Layout layout = Layout.of(headers, bank -> RosterPage.count(headers.get(bank).vertices()));
    Tiling tiling = new Tiling(layout.rows(), team.size());
    try (Aside<List<Upload>> indexes =
        new Aside<>("indexes", () -> admit(courier, layout, tiling.banks().total()))) {
      for (boolean withRepairs : new boolean[] {false, true}) {
        Delivery delivery =
            new Delivery(
                spec.round(), team.rank(), courier, layout, tiling, indexes::await, withRepairs);
        Optional<Solved> solved = solve(merge(delivery, progress), indexes, courier, progress);
        if (solved.isPresent()) {
          return solved.get();
        }
        keptMerged.drop();
        progress.stage("sparsify");
      }
    }
    throw new FormatException(
        "expected the parts that the uploads' indexes name, found another hash");
  }

  private List<Upload> admit(Courier courier, Layout layout, int vertices) {
    List<Upload> uploads =
        IntStream.range(0, spec.hub())
            .mapToObj(bank -> layout.open(courier.receive(bank, Upload.TOPIC), spec.round(), bank))
            .toList();
    Promises.checkUploads(spec, uploads, vertices);
    return uploads;
  }

  private Merged merge(Delivery delivery, Progress progress) {
    return keptMerged.get(
        team,
        delivery.layout().headers(),
        () -> {
          keptSolution.drop();
          return new Merging(team, delivery, progress).run(graph -> Islands.split(graph, spec.k()));
        });
  }

  /**
   * Empty if the graph turns out not to be that of the indexes. A refusal for too few vertices need
   * not wait for them, since a repair changes no component.
   */
  private Optional<Solved> solve(
      Merged merged, Aside<List<Upload>> indexes, Courier courier, Progress progress) {
    try (Aside<History> history = new Aside<>("history", () -> new History(merged, courier))) {
      Solution fresh = keptSolution.get(team, null, () -> cluster(merged, progress));
      progress.stage("indexes");
      return merged.isOf(indexes.await())
          ? Optional.of(new Solved(indexes.await(), merged, fresh, history.await()))
          : Optional.empty();
    }
  }

  private Solution cluster(Merged merged, Progress progress) {
    Graph graph = merged.graph();
    Islands known = merged.islands();
    Islands islands = known == null ? Solver.islands(graph, spec.k(), progress) : known;
    return Solver.solve(graph, islands, spec.k(), spec.method(), spec.seed(), progress);
  }
}
