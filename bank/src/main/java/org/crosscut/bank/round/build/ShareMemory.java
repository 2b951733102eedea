package org.crosscut.bank.round.build;

import org.crosscut.base.Parallel;

/**
 * The heap that each rank of a bank needs for a round: the live bytes at its peak. It is an
 * estimate, which chooses a team and gives advice, and refuses nothing. journal/streamed-bank.md
 * has the measurements.
 *
 * @param ids the size of the bank's dictionary
 * @param own how many of those are its own accounts and have a pair
 * @param ghosts the same for other banks' accounts
 */
public record ShareMemory(long ids, long own, long ghosts, long pairs) {
  /** As in payments of which few repeat. */
  public static final int USUAL_PAIRS_AN_ID = 7;

  private static final double LEAST_BYTES = 4e6;

  /** While the accounts are sorted. */
  private static final double BUILDING_AN_ID = 40;

  // While the sample is measured, which is the usual peak.
  private static final double AN_OWN_ACCOUNT = 67;
  private static final double A_GHOST = 29;

  /** Searches for weak cuts take more for each own account, up to a budget. */
  private static final double SEARCHING_AN_ACCOUNT = 45;

  private static final double MOST_SEARCHING = 200e6;

  /** Each thread holds the rows of a tile, whose size follows the pairs up to a limit. */
  private static final double A_PAIR_AND_THREAD = 0.35;

  private static final double MOST_A_THREAD = 160e6;

  /** More are seldom at their peaks together, unless tiles have reached their limit. */
  private static final int MOST_THREADS_ON_SMALL_TILES = 16;

  private static final long WAITING_AN_ID = 30;

  // journal/flows.md has the measurements.
  private static final long FLOWS_AN_ID = 6;
  private static final long FLOWS_AN_OWN_ACCOUNT = 36;

  /** For an entry of a peer's list of ghosts here. */
  private static final double A_PAID_ENTRY = 4;

  /** While it is agreed, if no mirror has it. */
  private static final double AN_UNMIRRORED_ENTRY = 105;

  /** Before anything has been read. */
  public static ShareMemory guess(long ids, long pairs) {
    long half = Math.min(ids / 2, pairs);
    return new ShareMemory(ids, half, half, pairs);
  }

  /** What a rank holds while the hub solves, if it searches for flows meanwhile. */
  public long withFlowsBytes() {
    return (WAITING_AN_ID + FLOWS_AN_ID) * ids + FLOWS_AN_OWN_ACCOUNT * own;
  }

  /** Before the peers have been heard. */
  public long peakBytes() {
    return peakBytes(ghosts, 0);
  }

  /** The peers' lists have so many entries, and the mirrors lack some of those. */
  public long peakBytes(long paid, long unmirrored) {
    int threads = Parallel.threads();
    double tiles =
        Math.min(
            MOST_A_THREAD * threads,
            A_PAIR_AND_THREAD * pairs * Math.min(threads, MOST_THREADS_ON_SMALL_TILES));
    double opening = BUILDING_AN_ID * ids + AN_UNMIRRORED_ENTRY * unmirrored;
    double searching = Math.min(MOST_SEARCHING, SEARCHING_AN_ACCOUNT * own);
    double sampling = AN_OWN_ACCOUNT * own + A_GHOST * ghosts + searching + tiles;
    return (long) (LEAST_BYTES + A_PAID_ENTRY * paid + Math.max(opening, sampling));
  }
}
