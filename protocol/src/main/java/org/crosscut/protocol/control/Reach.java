package org.crosscut.protocol.control;

import java.util.List;

/**
 * Signs that a leader's own routes are broken, and not those of its whole site.
 *
 * @param parted the sites that are silent here, although third sites hear them
 * @param isolated whether every site is silent here
 */
public record Reach(List<Integer> parted, boolean isolated) {}
