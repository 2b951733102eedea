package org.crosscut.hub.node;

import static java.util.Objects.requireNonNullElse;

import org.crosscut.base.Method;
import org.crosscut.base.Weighting;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.members.Membership;
import org.crosscut.site.NodeConfig;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/rounds}. Only {@code k} is required.
 *
 * @param groupSize read only to refuse any but 1
 */
record RoundRequest(
    @Nullable Integer k,
    @Nullable Double epsilon,
    @Nullable Long seed,
    @Nullable String method,
    @Nullable Integer groupSize,
    @Nullable String weights) {
  private static final long DEFAULT_SEED = 1;

  static RoundRequest withDefaults(int k) {
    return new RoundRequest(k, null, null, null, null, null);
  }

  /** Throws {@link IllegalArgumentException} with the cause if a field is missing or wrong. */
  RoundSpec spec(long round, NodeConfig config, Membership members) {
    if (k == null) {
      throw new IllegalArgumentException("k, the number of clusters, is required");
    }
    RoundSpec.checkNoGroups(requireNonNullElse(groupSize, 1));
    return new RoundSpec(
            round,
            k,
            requireNonNullElse(epsilon, RoundSpec.DEFAULT_EPSILON),
            requireNonNullElse(seed, DEFAULT_SEED),
            method == null ? Method.MULTILEVEL : Method.parse(method),
            members.names(),
            config.audit(),
            weights == null ? config.policy().weights() : Weighting.parse(weights))
        .among(members);
  }
}
