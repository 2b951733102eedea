package org.crosscut.hub.analysis;

import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.crosscut.protocol.outcome.Lineage;
import org.crosscut.protocol.outcome.Lineage.Change;
import org.crosscut.spectral.lasting.Overlaps;

/**
 * Reads a {@link Lineage} off the overlaps of two clusterings. An earlier cluster is a
 * <em>source</em> of a new one if it gave a fifth of the new one's accounts, or most of its own.
 */
public final class Descent {
  private static final double SOURCE_SHARE = 0.2;

  /** A change of size up to this share is no news. */
  private static final double STEADY_SHARE = 0.1;

  private final Overlaps overlaps;
  private final int[] accounts;
  private final long[] sizeNow;
  private final long[] sizeBefore;

  /** By earlier id, how many clusters it is a source of. */
  private final int[] heirs;

  private Descent(Overlaps overlaps, int ids, IntToLongFunction earlierSize) {
    this.overlaps = overlaps;
    this.sizeNow = new long[ids];
    this.sizeBefore = new long[Arrays.stream(overlaps.before()).reduce(-1, Math::max) + 1];
    this.heirs = new int[sizeBefore.length];
    this.accounts = overlaps.accounts().clone();
    int[] unseen = new int[ids];
    for (int cell = 0; cell < overlaps.size(); cell++) {
      int before = overlaps.before()[cell];
      sizeNow[overlaps.now()[cell]] += accounts[cell];
      if (before >= 0) {
        sizeBefore[before] += accounts[cell];
      } else if (before == Overlaps.UNKNOWN) {
        unseen[overlaps.now()[cell]] = accounts[cell];
      }
    }
    Arrays.setAll(sizeBefore, id -> Math.max(sizeBefore[id], earlierSize.applyAsLong(id)));
    creditToMainSources(unseen);
  }

  /** Otherwise a few accounts at other banks would speak for a cluster whose own bank cannot. */
  private void creditToMainSources(int[] unseen) {
    for (int cell = 0; cell < overlaps.size(); cell++) {
      int now = overlaps.now()[cell];
      int before = overlaps.before()[cell];
      if (before >= 0) {
        accounts[cell] += unseen[now];
        sizeBefore[before] += unseen[now];
        unseen[now] = 0;
      }
    }
  }

  /**
   * @param ids the number of clusters and islands now
   * @param earlierSize an earlier cluster's accounts at the banks that have its labels, with those
   *     that have left the graph; 0 if that is not known
   */
  public static Lineage of(long since, Overlaps overlaps, int ids, IntToLongFunction earlierSize) {
    return new Descent(overlaps, ids, earlierSize).lineage(since);
  }

  private Lineage lineage(long since) {
    int[] cells = IntStream.range(0, overlaps.size()).filter(this::isSource).toArray();
    int[] start = new int[sizeNow.length + 1];
    for (int cell : cells) {
      start[overlaps.now()[cell] + 1]++;
      heirs[overlaps.before()[cell]]++;
    }
    Arrays.parallelPrefix(start, Integer::sum);
    int[] next = start.clone();
    int[] cellsById = new int[cells.length];
    for (int cell : cells) {
      cellsById[next[overlaps.now()[cell]]++] = cell;
    }
    Change[] change = new Change[sizeNow.length];
    Arrays.setAll(
        change,
        id ->
            switch (start[id + 1] - start[id]) {
              case 0 -> Change.NEW;
              case 1 -> fromOneSource(cellsById[start[id]]);
              default -> Change.MERGED;
            });
    int[] source = Arrays.stream(cellsById).map(cell -> overlaps.before()[cell]).toArray();
    return new Lineage(since, change, start, source);
  }

  private boolean isSource(int cell) {
    int before = overlaps.before()[cell];
    return before >= 0
        && (accounts[cell] >= SOURCE_SHARE * sizeNow[overlaps.now()[cell]]
            || 2L * accounts[cell] > sizeBefore[before]);
  }

  /** A large cluster that a ring has left is steady; only the ring has split. */
  private Change fromOneSource(int cell) {
    int before = overlaps.before()[cell];
    double least = (1 - STEADY_SHARE) * sizeBefore[before];
    long size = sizeNow[overlaps.now()[cell]];
    if (heirs[before] > 1 && accounts[cell] < least) {
      return Change.SPLIT;
    }
    if (size > (1 + STEADY_SHARE) * sizeBefore[before]) {
      return Change.GROWN;
    }
    return size < least ? Change.SHRUNK : Change.STEADY;
  }
}
