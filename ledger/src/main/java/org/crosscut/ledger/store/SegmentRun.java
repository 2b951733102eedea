package org.crosscut.ledger.store;

import org.jspecify.annotations.Nullable;

/**
 * One segment's {@link Run} of a partition.
 *
 * @param segment drawn at random when a process makes or opens the segment, so that it stands for
 *     the same bytes wherever and whenever it is met
 * @param bytes absent if the reader has them already
 */
public record SegmentRun(long segment, byte @Nullable [] bytes) {}
