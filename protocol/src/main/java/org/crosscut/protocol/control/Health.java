package org.crosscut.protocol.control;

import java.util.List;

/**
 * What a site's leader knows beyond the log.
 *
 * @param refused whether a round is known to have been refused since the last publication
 * @param unreachable site numbers
 * @param stage of the running round, or empty
 */
public record Health(boolean stale, boolean refused, List<Integer> unreachable, String stage) {}
