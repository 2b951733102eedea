package org.crosscut.site.team;

/**
 * An engine's running totals, in milliseconds of one core.
 *
 * @param wantedMillis what its threads would have used on a machine that kept none waiting, whether
 *     for a core or for the disk
 * @param gotMillis the CPU time that they had
 */
public record Demand(long wantedMillis, long gotMillis) {
  public static final Demand NONE = new Demand(0, 0);
}
