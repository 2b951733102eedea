package org.crosscut.client.input;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;

/** Adds up a file's amounts, so that its user can hold them against the source's own totals. */
final class Worth implements AutoCloseable {
  /** A line and a scale, and then an unscaled amount. */
  private final Piles piles = new Piles(2);

  private final Map<Integer, BigDecimal> wide = new HashMap<>();
  private BigDecimal all = BigDecimal.ZERO;

  /**
   * @param mayGo whether another row may yet leave it out
   */
  void add(Posting row, boolean mayGo) {
    BigDecimal amount = new BigDecimal(row.transfer().amount());
    all = all.add(amount);
    if (!mayGo) return;
    BigInteger unscaled = amount.unscaledValue();
    if (unscaled.bitLength() < Long.SIZE) {
      long scale = amount.scale() & 0xffffL;
      piles.add((long) row.line() << 56 | scale << 32 | row.line()).add(unscaled.longValue());
    } else {
      wide.put(row.line(), amount);
    }
  }

  /** By the reason, the rows that were not read and those that the notes leave out. */
  Map<String, Sum> leftOut(InputFile.Summary read, Notes notes) {
    Map<String, Sum> gone = new ConcurrentHashMap<>(read.leftOut());
    BiConsumer<Integer, BigDecimal> count =
        (line, amount) -> {
          if (notes.isLeftOut(line))
            gone.merge(notes.reason(line).words, new Sum(1, amount), Sum::plus);
        };
    if (notes.leavesAnyOut()) {
      wide.forEach(count);
      piles.forEach(pile ->
          pile.forEach((row, at) ->
              count.accept(
                  (int) row[at], BigDecimal.valueOf(row[at + 1], (short) (row[at] >> 32)))));
    }
    return new TreeMap<>(gone);
  }

  String describe(InputFile.Summary read, Sum skipped) {
    Sum whole = new Sum(read.rows(), all).plus(Sum.of(read.leftOut().values()));
    return "its rows are %s: %s taken, and %s skipped."
        .formatted(whole, whole.minus(skipped), skipped);
  }

  @Override
  public void close() {
    piles.close();
  }
}
