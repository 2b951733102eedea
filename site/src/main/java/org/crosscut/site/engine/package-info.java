/**
 * The <em>engine</em>: the process in which a node computes, so that a round can neither fill nor
 * pause the heap that holds the log. It has no keys and no port, and reaches all else through its
 * node.
 *
 * <p>In the node, an {@link org.crosscut.site.engine.Engine} starts a {@code Child} when one is
 * needed, and serves each rank's calls from its {@link org.crosscut.site.engine.RankServices}. The
 * two exchange {@code Frame}s over one {@code Pipe}.
 *
 * <p>In the child, {@link org.crosscut.site.engine.Ranks} runs each {@link
 * org.crosscut.site.engine.Rank} of a {@link org.crosscut.site.engine.Computation}, with its {@code
 * NodeCalls}, its {@code Cohort} and a {@code StageLog}. It tells the node its {@link
 * org.crosscut.site.engine.Condition}, from {@link org.crosscut.site.engine.Vitals}, {@code
 * Exertion} and {@code Gauges}.
 */
package org.crosscut.site.engine;
