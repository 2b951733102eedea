package org.crosscut.protocol.control;

import java.util.List;

/**
 * What a site's leader knows beyond the log.
 *
 * @param unreachable site numbers
 * @param stage of the running round, or empty
 */
public record Health(boolean stale, List<Integer> unreachable, String stage) {}
