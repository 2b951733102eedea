package org.crosscut.bank.node;

import java.util.SplittableRandom;
import org.crosscut.bank.round.build.Layout;
import org.crosscut.bank.round.build.ShareMemory;
import org.crosscut.base.Levels;
import org.crosscut.ledger.Accounts;
import org.crosscut.site.team.Needs;

/**
 * What a round asks of a bank, both when it is admitted and when the site is planned.
 * journal/the-month.md has the measurements of disk.
 */
public final class BankNeeds {
  /** For each pair of a prepared district. */
  public static final long STANDING_BYTES = 12;

  /** For each pair in a round's temporary files. */
  static final long ROUND_BYTES = 11;

  /** The same for each id. */
  private static final long ROUND_BYTES_AN_ID = 25;

  private static final int SAMPLED_IDS = 256;

  private BankNeeds() {}

  /** About what share of the dictionary is this bank's own. */
  static double ownShare(Accounts accounts, int bank) {
    return new SplittableRandom(0)
        .ints(SAMPLED_IDS, 0, Math.max(1, accounts.size()))
        .filter(id -> id < accounts.size() && accounts.has(id))
        .map(id -> accounts.bank(id) == bank ? 1 : 0)
        .average()
        .orElse(1);
  }

  /**
   * @param ids the size of the bank's dictionary
   * @param ownShare of those
   * @param pairs that it owns
   * @param searches whether it looks for flows
   * @param districts of its layout, or 0 if it has none
   */
  public static Needs of(
      long ids, double ownShare, long pairs, boolean searches, int level, int districts) {
    long own = (long) (ownShare * ids);
    ShareMemory memory =
        new ShareMemory(ids, Math.min(own, 2 * pairs), Math.min(ids - own, pairs), pairs);
    long bytes = Math.max(memory.peakBytes(), searches ? memory.withFlowsBytes() : 0);
    // The files stay in memory as far as the heap leaves any.
    Needs.DiskNeed disk =
        (ranks, roomBytes) ->
            ROUND_BYTES * pairs / Math.max(1, ranks - 1)
                + ROUND_BYTES_AN_ID * ids
                - Math.max(0, roomBytes - bytes);
    // The ranks of release 0.6 would all run one program.
    if (level < Levels.FOURTH) return new Needs(1, 1, _ -> bytes, false, disk);
    int ranges = Math.max(districts, Layout.districtsFor(pairs, 0));
    int seats = 1 + Math.max(Layout.USUAL_DISTRICTS, ranges);
    return new Needs(ranges > 1 ? seats : 1, seats, _ -> bytes, true, disk);
  }
}
