package org.crosscut.net.mesh;

/**
 * One run of a rank's program, from its beginning, at one node. A rank may have two at once.
 *
 * @param id never used twice in a team. A rank's first seat has the rank's number.
 */
public record Seat(int id, int rank, String node) {}
