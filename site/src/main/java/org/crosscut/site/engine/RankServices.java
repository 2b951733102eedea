package org.crosscut.site.engine;

import java.util.function.Consumer;
import org.crosscut.base.Progress;
import org.crosscut.protocol.Courier;

/**
 * What a node does for one rank in its engine.
 *
 * @param onFailure hears why a message could not be sent, since the rank has gone on
 */
public record RankServices(
    Mates mates,
    Courier courier,
    Rank.Voters voters,
    Progress progress,
    Marks marks,
    Consumer<Throwable> onFailure) {}
