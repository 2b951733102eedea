package org.crosscut.spectral;

import java.util.Arrays;
import org.crosscut.base.Refusal;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.graph.GraphPatch;
import org.crosscut.spectral.components.Flood;
import org.crosscut.spectral.components.Islands;
import org.crosscut.spectral.pass.Marks;
import org.crosscut.spectral.pass.Survey;
import org.jspecify.annotations.Nullable;

/**
 * What the {@link Solver} finds first: a graph's survey and islands. A patch changes little of
 * them, so the hub need not wait for it.
 *
 * @param survey has the halo's degrees
 */
public record Groundwork(Graph graph, int k, Survey survey, Islands islands) {
  /** Throws {@link Refusal} on every rank if the graph is empty. Collective. */
  public static Groundwork of(Graph graph, int k) {
    Survey survey = Survey.begin(graph);
    return of(graph, k, survey, null, () -> survey.share(graph));
  }

  /** The same, given what has been found while the rows were written. */
  public static Groundwork of(Graph graph, int k, Survey survey, Flood flood) {
    return of(graph, k, survey, flood, () -> {});
  }

  private static Groundwork of(
      Graph graph, int k, Survey survey, @Nullable Flood ahead, Runnable meanwhile) {
    if (k < 1) {
      throw new IllegalArgumentException("k must be at least 1, got " + k);
    }
    if (graph.partition().total() == 0) {
      throw new Refusal("there is nothing to cluster: no pair of accounts has a positive weight");
    }
    return new Groundwork(graph, k, survey, Islands.split(graph, survey, k, ahead, meanwhile));
  }

  /** Just what {@link #of} gives for the patched graph. It takes this one's place. Collective. */
  public Groundwork patched(GraphPatch patch) {
    long[] touched = patch.touched();
    survey.forget(graph, touched);
    Graph patched = patch.apply();
    survey.renew(patched, touched);
    long onIslands = Arrays.stream(islands.members()).filter(v -> Marks.has(touched, v)).count();
    boolean joinsNone =
        Collectives.sum(graph.team(), onIslands) == 0 && islands.clusteredComponents() == 1;
    return new Groundwork(
        patched,
        k,
        survey,
        joinsNone ? islands : Islands.split(patched, survey, k, null, () -> {}));
  }
}
