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

  @Option(
      names = "--group-size",
      paramLabel = "G",
      description = "Banks send the hub groups of about G accounts, from 1 to 8. Default: 1.")
  private int groupSize = 1;

  /** The request, checked by the hub's own rules so that a mistake shows before any work. */
  RoundRequest request() {
    RoundSpec checked =
        new RoundSpec(0, k, epsilon, 0, method, groupSize, List.of(), false, Weighting.AMOUNT);
    return new RoundRequest(checked.k(), epsilon, seed, method.toString(), groupSize);
  }
}
