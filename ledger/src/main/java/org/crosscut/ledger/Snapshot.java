package org.crosscut.ledger;

import java.math.BigDecimal;
import java.util.BitSet;
import java.util.List;

/**
 * A bank's ledger at one cut. It is the same on every voter and safe for any thread. Once the cut
 * is released, or the ledger restored or closed, reading its sums throws {@link
 * org.crosscut.base.Aborted}.
 */
public interface Snapshot extends ShardSource {
  int SHARDS = 256;

  /** The cut's place in the log. */
  long position();

  /** The lowest position whose undated rows are still in the graph; 0 until some have expired. */
  long windowStart();

  /**
   * The first booking day in the graph, since 1970, or {@link Bins#UNDATED} if there is no limit.
   */
  int firstDay();

  /** The newest booking day with more than stray rows, or {@link Bins#UNDATED} if none has any. */
  int newestDay();

  /** The rows that this bank owns in the window, up to the cut. */
  long transfers();

  /** Their exact sum. */
  BigDecimal amount();

  Accounts accounts();

  /** About how many owned pairs have a positive sum, judged by a few shards. */
  long pairs();

  /** The accounts at the ends of the first few pairs with a positive sum, or of all, if few. */
  BitSet someVertices();

  /** The list for {@link CutFiles} on this machine, or nothing if the disk lacks some sums. */
  byte[] files();

  /**
   * The list for a {@link Tail} on this machine, from an earlier {@link Pin#mark} up to this cut.
   * It is empty if this voter lacks any of it, or the window has not gone as the pin expected.
   */
  byte[] tailSince(byte[] mark);

  /** One {@link NamePage} of the accounts. This too costs the voter only a copy. */
  byte[] namePage(int page);

  /** One for each bank, in order. */
  List<PeerTotals> totals();
}
