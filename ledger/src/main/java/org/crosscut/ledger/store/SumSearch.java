package org.crosscut.ledger.store;

import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * One partition of a {@link PairStore} at one moment, its newest rows included, for a reader that
 * wants a few keys. It is for any one thread, and no file is deleted until it is closed.
 *
 * <p>A run's marks are not stored. The first search that passes a place leaves one there.
 */
public final class SumSearch implements AutoCloseable {
  /** A key, and what a {@link BinMap} makes of a bin. */
  public record Place(long key, int number) {}

  /**
   * @param end the first key that was not read
   */
  public record Found(Map<Place, BigDecimal> sums, long end) {}

  private static final Comparator<Place> ORDER =
      Comparator.comparingLong(Place::key).thenComparingInt(Place::number);

  private final List<Supplier<Run.Reader>> runs;
  private final Runnable leave;

  SumSearch(List<Supplier<Run.Reader>> runs, Runnable leave) {
    this.runs = runs;
    this.leave = leave;
  }

  /**
   * The wanted keys from {@code from} up to {@code to}, or as many as have at most so many sums.
   *
   * @param mostLookedAt in each run
   */
  public Found read(long from, long to, LongPredicate wanted, int most, int mostLookedAt) {
    TreeMap<Place, BigDecimal> sums = new TreeMap<>(ORDER);
    long end = to;
    for (Supplier<Run.Reader> run : runs) {
      Run.Reader reader = run.get();
      int left = mostLookedAt;
      for (boolean more = reader.skipTo(from); more && reader.key < end; more = reader.next()) {
        if (wanted.test(reader.key)) {
          Place place = new Place(reader.key, reader.number);
          sums.merge(place, reader.amount.toBigDecimal(), BigDecimal::add);
        }
        if (--left < 0 || sums.size() > most) {
          end = sums.size() > most ? sums.lastKey().key() : reader.key;
          sums.tailMap(new Place(end, Integer.MIN_VALUE)).clear();
        }
      }
    }
    return new Found(sums, end);
  }

  @Override
  public void close() {
    leave.run();
  }
}
