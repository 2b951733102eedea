package org.crosscut.spectral.multilevel;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.crosscut.base.Hashing;
import org.crosscut.base.Progress;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.Solution;
import org.crosscut.spectral.components.Islands;
import org.crosscut.spectral.eigen.IndependentRuns;
import org.crosscut.spectral.pass.Survey;
import org.crosscut.spectral.refine.Bar;
import org.crosscut.spectral.refine.Standing;
import org.crosscut.spectral.tuning.Effort;
import org.crosscut.spectral.tuning.Tuning;

/**
 * The default method on a sample of a graph.
 *
 * <p>The method has choices that a small change tips, and sampling moves what they rest on. So the
 * centralized run may have taken the other side of one, and have far lower conductances at some
 * rank. The hub cannot tell which side that is. If its first run was in doubt, it runs again with
 * other seeds and with its choices {@linkplain Tuning#leaning tipped}, and takes the run that is
 * nearest to the {@link Bar} of them all. A large graph gets one run: more kept no further bound
 * there, and lost communities.
 *
 * <p>If no run finds k communities, the promise also holds the result against two {@link
 * IndependentRuns}. Where those are cheap the hub makes them too, and takes one if none of its own
 * comes near them. A textbook run that fuses the communities is no reference, and is never taken.
 */
public final class Runs {
  /** The runs that lean in neither way, in each, and in both. */
  private static final int CORNERS = 4;

  private static final int MOST_RUNS = 2 * CORNERS;

  /** Runs end after the corners, once none uses more than this share of the promise's allowance. */
  private static final double AGREED_STRAIN = 0.1;

  /** Up to this share the first run stays, since its choices are the method's own. */
  private static final double EASY_STRAIN = 0.25;

  /** Beyond this share of the allowance on a sample, a bound may break on the whole graph. */
  private static final double SAFE_STRAIN = 0.5;

  /** Against a run that has fused communities, which the centralized one seldom does. */
  private static final double BEARABLE_STRAIN = 0.8;

  private static final double LOST_PLANTED_GRAIN = 0.05;

  private final Graph graph;
  private final List<Run> runs = new ArrayList<>();

  /** An independent run is taken to have k communities. */
  private record Run(Solution solution, Standing standing, int communities) {}

  private Runs(Graph graph) {
    this.graph = graph;
  }

  /** As {@link Multilevel#cluster}. Collective. */
  public static Solution cluster(
      Graph graph,
      Survey survey,
      Islands islands,
      int k,
      HeadStart tiles,
      long seed,
      Progress progress) {
    if (Effort.isLarge(graph)) {
      return Multilevel.cluster(graph, survey, islands, k, tiles, seed, progress);
    }
    Runs all = new Runs(graph);
    boolean fitsK = false;
    for (int run = 0; run < MOST_RUNS && (run < CORNERS || !all.agree()); run++) {
      long own = run == 0 ? seed : Hashing.mix(seed, ~run);
      Multilevel.Outcome outcome =
          Multilevel.run(graph, survey, islands, k, tiles, own, tuning(run), progress);
      if (run == 0 && !outcome.wasInDoubt()) {
        return outcome.solution();
      }
      all.add(outcome.solution(), k, outcome.communities());
      fitsK |= outcome.fitsK();
    }
    Run safest = all.safest();
    Optional<IndependentRuns> others =
        fitsK ? Optional.empty() : IndependentRuns.ifCheap(graph, islands, k, seed);
    if (others.isEmpty()) {
      return all.unfused(safest, all.runs).solution;
    }
    int own = all.runs.size();
    all.add(Multilevel.tested(graph, survey, islands, k, others.get().regularized()), k, k);
    int[] textbook = others.get().textbook();
    if (!Standing.fusesCommunities(graph, textbook, k)
        && !Standing.measure(graph, textbook, k).isScraps(all.runs.get(own).standing.grain())) {
      all.add(Multilevel.tested(graph, survey, islands, k, textbook), k, k);
    }
    return all.unfused(all.heldAgainstIndependent(safest, own), all.runs.subList(0, own)).solution;
  }

  /** The corners show whether a choice is close, and later runs may find a way between. */
  private static Tuning tuning(int run) {
    double lean = run < CORNERS ? 1 : 0.5;
    return Tuning.leaning(lean * (run & 1), lean * (run >> 1 & 1));
  }

  private void add(Solution solution, int k, int communities) {
    runs.add(new Run(solution, Standing.measure(graph, solution.label(), k), communities));
  }

  private static Bar bar(List<Run> runs) {
    return Bar.of(runs.stream().map(Run::standing).toList());
  }

  private boolean agree() {
    Bar bar = bar(runs);
    return runs.stream().allMatch(run -> bar.strain(run.standing) <= AGREED_STRAIN);
  }

  private Run safest() {
    Bar bar = bar(runs);
    if (bar.strain(runs.getFirst().standing) <= EASY_STRAIN) {
      return runs.getFirst();
    }
    return nearest(runs, bar);
  }

  /**
   * After so many of the method's own runs come the regularized one, and the textbook's if that is
   * a reference. The choice gives way only to a run that is safe against every bound, and to one of
   * the method's own if any is.
   */
  private Run heldAgainstIndependent(Run chosen, int own) {
    Bar bar = new Bar(bar(runs).ranks(), runs.get(own).standing.grain());
    return Stream.of(chosen, nearest(runs.subList(0, own), bar), nearest(runs, bar))
        .filter(run -> bar.strain(run.standing) <= SAFE_STRAIN)
        .findFirst()
        .orElse(chosen);
  }

  /**
   * Runs that fuse faint communities have the lowest conductances, and so set the bar. But where k
   * communities are there, the promise allows far less of their grain to be lost. So the choice is
   * held by that against the rivals that have found more, and are well within the bounds.
   */
  private Run unfused(Run chosen, List<Run> rivals) {
    Bar bar = bar(runs);
    List<Run> field =
        Stream.concat(
                Stream.of(chosen),
                rivals.stream()
                    .filter(run -> run.communities > chosen.communities)
                    .filter(run -> bar.strain(run.standing) <= BEARABLE_STRAIN))
            .toList();
    double grain = bar(field).grain();
    ToDoubleFunction<Run> loss = run -> (1 - run.standing.grain() / grain) / LOST_PLANTED_GRAIN;
    return loss.applyAsDouble(chosen) <= SAFE_STRAIN
        ? chosen
        : Collections.min(
            field,
            Comparator.comparingDouble(
                run -> Math.max(bar.strain(run.standing), loss.applyAsDouble(run))));
  }

  private static Run nearest(List<Run> runs, Bar bar) {
    return Collections.min(runs, Comparator.comparingDouble(run -> bar.strain(run.standing)));
  }
}
