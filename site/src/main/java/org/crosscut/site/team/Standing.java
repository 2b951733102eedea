package org.crosscut.site.team;

import org.crosscut.net.mesh.Headway;

/**
 * What a node says of its seat whenever its leader asks.
 *
 * @param awaitsSite whether it is waiting for a message from another site
 * @param absentMillis its {@link Absence}
 */
public record Standing(int seat, Headway headway, boolean awaitsSite, long absentMillis) {}
