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

  /** The merged rows, which are mapped and so never kept in memory alone. */
  private static final long FILE_BYTES_AN_ACCOUNT = 12;

  private HubNeeds() {}

  /** For the accounts that the banks know, each counted at every bank that does. */
  public static Needs of(long known) {
    return new Needs(
        Math.toIntExact(Math.ceilDiv(known, ACCOUNTS_A_WORKER)),
        Integer.MAX_VALUE,
        ranks -> HubMemory.expectedBytes(known, ranks),
        false,
        (ranks, _) -> FILE_BYTES_AN_ACCOUNT * known / ranks);
  }
}
