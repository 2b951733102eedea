package org.crosscut.ledger.store;

import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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

  /** The keys from {@code from} up to {@code to}, or as many as have at most so many sums. */
  public Found read(long from, long to, int most) {
    TreeMap<Place, BigDecimal> sums = new TreeMap<>(ORDER);
    long end = to;
    for (Supplier<Run.Reader> run : runs) {
      Run.Reader reader = run.get();
      for (boolean more = reader.skipTo(from); more && reader.key < end; more = reader.next()) {
        sums.merge(
            new Place(reader.key, reader.number), reader.amount.toBigDecimal(), BigDecimal::add);
        if (sums.size() > most) {
          end = sums.lastKey().key();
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
