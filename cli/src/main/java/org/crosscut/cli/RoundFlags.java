package org.crosscut.cli;

import java.util.List;
import org.crosscut.base.Method;
import org.crosscut.base.Weighting;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.protocol.RoundSpec;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What a round is asked to do. */
final class RoundFlags {
  @Option(names = "--k", required = true, paramLabel = "K", description = "How many clusters.")
  private int k;

  @Option(
      names = "--epsilon",
      paramLabel = "E",
      description = "The sparsifier's allowed error. Default: 0.5.")
  private double epsilon = RoundSpec.DEFAULT_EPSILON;

  @Option(names = "--seed", paramLabel = "S", description = "Default: 1.")
  private @Nullable Long seed;

  @Option(
      names = "--method",
      paramLabel = "METHOD",
      description = "multilevel (the default), or textbook, which needs n x k numbers.")
  private Method method = Method.MULTILEVEL;

  /** Known only so that it is refused with the upgrade step. */
  @Option(names = "--group-size", hidden = true)
  private int groupSize = 1;

  /** The request, checked by the hub's own rules so that a mistake shows before any work. */
  RoundRequest request() {
    RoundSpec.checkNoGroups(groupSize);
    RoundSpec checked = new RoundSpec(0, k, epsilon, 0, method, List.of(), false, Weighting.AMOUNT);
    return new RoundRequest(checked.k(), epsilon, seed, method.toString());
  }
}
