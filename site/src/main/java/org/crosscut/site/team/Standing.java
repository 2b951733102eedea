package org.crosscut.site.team;

import org.crosscut.net.mesh.Headway;
import org.jspecify.annotations.Nullable;

/**
 * What a node says of its seat whenever its leader asks.
 *
 * @param awaitsSite whether it is waiting for a message from another site
 * @param atWork false only if nothing but a message can move it on
 * @param absentMillis its {@link Absence}
 * @param tight whether the last collection left its heap mostly full
 * @param demand of its engine; absent from release 0.6
 * @param stage the last that its program has begun; likewise
 * @param settledAt its present desk, once that has taken over all that earlier ones had; likewise
 */
public record Standing(
    int seat,
    Headway headway,
    boolean awaitsSite,
    boolean atWork,
    long absentMillis,
    boolean tight,
    Motion motion,
    @Nullable Demand demand,
    @Nullable String stage,
    @Nullable String settledAt) {}
