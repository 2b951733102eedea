package org.crosscut.client.ingest;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.crosscut.client.Failure;
import org.crosscut.ledger.Sightings;

/**
 * Tells a statement whose minus means money out from a file of reversals. A reversal has a payment
 * to reverse, in its file or at its bank.
 */
final class Signs {
  /** A few reversals may have come before their payments, or after those have left the window. */
  private static final int ROWS_THAT_SHOW = 5;

  private static final double SHARE_THAT_SHOWS = 0.25;

  private Signs() {}

  static void refuseIfNoReversals(Share share) {
    BitSet rows = share.unsaved();
    rows.and(share.prints().owned());
    BitSet negative = share.prints().negative();
    negative.and(rows);
    double tooMany = Math.max(ROWS_THAT_SHOW, SHARE_THAT_SHOWS * rows.cardinality());
    if (negative.cardinality() < tooMany || share.file().hasExplainedSigns()) {
      return;
    }
    List<Search.Row> drawn = Search.drawPairs(share, rows, new BitSet());
    long drawnNegative = drawn.stream().filter(row -> negative.get(row.number())).count();
    List<Search.Row> unpaid = unpaid(share, drawn, negative);
    if (!unpaid.isEmpty()
        && (long) unpaid.size() * negative.cardinality() >= tooMany * drawnNegative) {
      throw new Failure(
          ("%s has a minus in %,d of %,d new rows that %s pays, but many have no payment to reverse,"
                  + " in the file or at the bank. One is %s. If a minus means money out, export each"
                  + " transfer once, with its payer in from_account and no minus. If they are"
                  + " reversals, load this file by itself with --columns direction=.")
              .formatted(
                  share.source().path(),
                  negative.cardinality(),
                  rows.cardinality(),
                  share.name(),
                  share.spool().show(unpaid.getFirst().number())));
    }
  }

  private static List<Integer> refunds(Share share, Sightings seen) {
    List<Integer> refunds = seen.refunds();
    if (refunds == null) {
      throw new Failure(
          ("%s has many rows with a minus, and %s cannot say whether they reverse payments until it"
                  + " is upgraded. If they do, add --columns direction=.")
              .formatted(share.source().path(), share.name()));
    }
    return refunds;
  }

  /** The negative rows of pairs that sum to less than zero, and have no weight at the bank. */
  private static List<Search.Row> unpaid(Share share, List<Search.Row> drawn, BitSet negative) {
    Map<Integer, BigDecimal> sums = new HashMap<>();
    drawn.forEach(
        row -> sums.merge(row.pair(), new BigDecimal(row.transfer().amount()), BigDecimal::add));
    List<Search.Row> unpaid = new ArrayList<>();
    Search search =
        new Search(
            share,
            0,
            (asked, seen) -> {
              Set<Integer> refunds = new HashSet<>(refunds(share, seen));
              IntStream.range(0, asked.size())
                  .filter(at -> !refunds.contains(at))
                  .forEach(at -> unpaid.add(asked.get(at)));
            });
    for (Search.Row row : drawn) {
      if (negative.get(row.number())
          && sums.getOrDefault(row.pair(), BigDecimal.ZERO).signum() < 0) {
        search.add(row.transfer(), row.number());
      }
    }
    search.finish();
    return unpaid;
  }
}
