package org.crosscut.hub.node;

import org.crosscut.hub.round.HubMemory;
import org.crosscut.site.team.Needs;

/**
 * What a round asks of the hub, both when it is admitted and when the site is planned.
 * journal/the-month.md has the measurements of disk.
 */
public final class HubNeeds {
  /** With fewer accounts to a worker, supersteps cost more than the work that they share. */
  private static final int ACCOUNTS_A_WORKER = 400_000;

  private HubNeeds() {}

  /** Before the first clustering. Its disk is the least, since that can refuse a round. */
  static Needs ofFirst(long known, int banks) {
    return of(known, HubMemory.usualVertices(known)).with(of(known, known / banks).disk());
  }

  /**
   * @param known the accounts that the banks know, each counted at every bank that does
   * @param vertices about how many differ
   */
  public static Needs of(long known, long vertices) {
    double ghosts = (double) (known - vertices);
    return new Needs(
        Math.toIntExact(Math.ceilDiv(known, ACCOUNTS_A_WORKER)),
        Integer.MAX_VALUE,
        ranks -> HubMemory.expectedBytes((double) vertices, ghosts, ranks),
        false,
        (ranks, _) -> HubMemory.fileBytes((double) vertices, ghosts) / ranks);
  }
}
