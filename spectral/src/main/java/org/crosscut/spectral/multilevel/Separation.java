package org.crosscut.spectral.multilevel;

import static org.crosscut.spectral.tuning.Tuning.TUNING;

import java.util.Arrays;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;

/**
 * Tells close communities from the halves of one. A half of a crisp community keeps as much of its
 * votes as a whole one does amid noise, so two clusters are judged as if nothing else were there:
 * by what they keep from each other, over what the best halves of a random graph would. A sample
 * raises both, so one threshold serves the hub and the centralized run.
 */
final class Separation {
  private Separation() {}

  /**
   * The least among linked clusters, scraps and chains apart. Infinite if there are none.
   * Collective.
   *
   * @param label by slot
   */
  static double least(Drafts drafts, int[] label) {
    Votes votes = drafts.votes();
    Aggregates clusters =
        Aggregates.of(votes.graph(), label, drafts.k(), v -> votes.inChain()[v] ? 0 : 1);
    double all = Arrays.stream(drafts.sizes(label, _ -> 1)).sum();
    double fewest = Math.min(TUNING.fewestAccounts(), all / drafts.k() / 4);
    double[] least = {least(clusters, fewest)};
    return Collectives.broadcast(votes.graph().team(), least)[0] / votes.noiseRetention();
  }

  private static double least(Aggregates clusters, double fewestAccounts) {
    Graph links = clusters.graph();
    double[] cut = clusters.cuts();
    double least = Double.POSITIVE_INFINITY;
    for (int one = 0; one < clusters.count(); one++) {
      for (int e = links.start()[one]; e < links.start()[one + 1]; e++) {
        int other = links.target()[e];
        double between = links.weight()[e];
        if (between > 0
            && Math.min(clusters.accounts()[one], clusters.accounts()[other]) >= fewestAccounts) {
          double ofOne = between + Math.max(0, clusters.volume()[one] - cut[one]);
          double ofOther = between + Math.max(0, clusters.volume()[other] - cut[other]);
          least = Math.min(least, 1 - between / ofOne - between / ofOther);
        }
      }
    }
    return least;
  }
}
