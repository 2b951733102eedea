package org.crosscut.hub.round;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.crosscut.base.Aside;
import org.crosscut.base.Progress;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.components.Islands;
import org.jspecify.annotations.Nullable;

/**
 * Makes the {@link Merged} graph, and does all that it can while the uploads still travel. The
 * weights come last, and in a large round take seconds. Rows, halo and islands need only the pairs.
 */
final class Merging {
  private final Team team;
  private final Delivery delivery;
  private final Tiling tiling;
  private final Decoded decoded;
  private final Progress progress;

  Merging(Team team, Delivery delivery, Progress progress) {
    this.team = team;
    this.delivery = delivery;
    this.tiling = delivery.tiling();
    this.decoded = new Decoded(team, delivery.layout(), tiling);
    this.progress = progress;
  }

  /** Collective, and so is {@code split}, which must not depend on the weights. */
  Merged run(Function<Graph, Islands> split) {
    delivery.rosters(decoded::read);
    GhostVertices tickets = decoded.tickets();
    delivery.pairs(decoded::read);
    Optional<Merged> ahead =
        Collectives.sum(team, delivery.unfinished()) > 0
            ? pairsFirst(tickets, split)
            : Optional.empty();
    return ahead.orElseGet(() -> {
      progress.stage("merge");
      MergedRows rows = MergedRows.of(team, tiling, decoded.edges(tickets));
      return merged(rows.toGraph(team, tiling), null, tickets, rows);
    });
  }

  /** Reads the weights. Empty if they, or a repair, bring further pairs. */
  private Optional<Merged> pairsFirst(GhostVertices tickets, Function<Graph, Islands> split) {
    long pairs = decoded.pairs();
    Plan plan = plan(decoded.edges(tickets));
    Graph graph;
    Islands islands;
    try (Aside<Long> reading = new Aside<>("weights", this::readWeights)) {
      graph = plan.rows.toGraph(team, tiling);
      islands = split.apply(graph);
      if (Collectives.sum(team, reading.await() - pairs) > 0) {
        return Optional.empty();
      }
    }
    progress.stage("merge");
    plan.weights.fill(decoded.steps());
    return Optional.of(merged(graph, islands, tickets, plan.rows));
  }

  private record Plan(MergedRows rows, LateWeights weights) {}

  /** A method of its own, so that the pages without weights are let go. */
  private Plan plan(List<StripEdges> edges) {
    MergedRows rows = MergedRows.of(team, tiling, edges);
    return new Plan(rows, new LateWeights(team, tiling, edges, rows));
  }

  private long readWeights() {
    delivery.weights(decoded::read);
    return decoded.pairs();
  }

  private Merged merged(
      Graph graph, @Nullable Islands islands, GhostVertices tickets, MergedRows rows) {
    return new Merged(
        delivery.layout(),
        tiling,
        delivery.entries(),
        graph,
        islands,
        tickets,
        decoded.blockStarts(),
        rows.paid());
  }
}
