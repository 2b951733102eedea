package org.crosscut.client.input;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;

/** Adds up a file's amounts, so that its user can hold them against the source's own totals. */
final class Worth implements AutoCloseable {
  /** A line and a scale, and then an unscaled amount. */
  private final Piles piles = new Piles(2);

  private final Map<Integer, BigDecimal> wide = new HashMap<>();
  private BigDecimal all = BigDecimal.ZERO;

  private record Sum(long rows, BigDecimal amount) {
    Sum plus(Sum more) {
      return new Sum(rows + more.rows, amount.add(more.amount));
    }

    @Override
    public String toString() {
      return "%,d worth %s".formatted(rows, amount.stripTrailingZeros().toPlainString());
    }
  }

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

  /** A sentence, once the notes say which rows are left out beside those that were not read. */
  String describe(InputFile.Summary read, Notes notes) {
    long unread = read.skipped().values().stream().mapToLong(Long::longValue).sum();
    Sum whole = new Sum(read.rows() + unread, all.add(read.unread()));
    AtomicReference<Sum> gone = new AtomicReference<>(new Sum(unread, read.unread()));
    BiConsumer<Integer, BigDecimal> count =
        (line, amount) -> {
          if (notes.isLeftOut(line)) gone.accumulateAndGet(new Sum(1, amount), Sum::plus);
        };
    wide.forEach(count);
    piles.forEach(pile ->
        pile.forEach((row, at) ->
            count.accept((int) row[at], BigDecimal.valueOf(row[at + 1], (short) (row[at] >> 32)))));
    Sum skipped = Objects.requireNonNull(gone.get());
    return "its rows are %s: %s taken, and %s skipped."
        .formatted(whole, whole.plus(new Sum(-skipped.rows, skipped.amount.negate())), skipped);
  }

  @Override
  public void close() {
    piles.close();
  }
}
