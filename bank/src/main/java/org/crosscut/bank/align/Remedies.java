package org.crosscut.bank.align;

/** Picks the cheapest way to mend a wrong guess at a set, by the bytes that each would take. */
final class Remedies {
  /** A smaller list never comes by name, which would send ids that their bank has already. */
  static final int TOKEN_BONUS_BYTES = 4 << 10;

  /** What an account costs in a list, with a share of the further trip that a list may need. */
  private static final double LISTED_BYTES = 5;

  /** Over what is expected, since a table too small costs two trips. */
  static final double MARGIN = 1.4;

  private final long ghosts;
  private Request best;
  private double bestBytes;

  private Remedies(long ghosts, Request list) {
    best = list;
    this.ghosts = ghosts;
    bestBytes = LISTED_BYTES * ghosts;
  }

  /** For a guess that is {@code distance} accounts off. */
  static Request withoutFilter(long ghosts, double distance, Request list) {
    Remedies remedies = new Remedies(ghosts, list);
    remedies.consider(0, distance);
    return remedies.best;
  }

  /** The same, but also weighs guessing afresh, by a filter over the bank's {@code accounts}. */
  static Request any(long ghosts, double distance, int accounts, Request list) {
    if (accounts == 0) return list;
    Remedies remedies = new Remedies(ghosts, list);
    remedies.consider(0, distance);
    for (int bits = 1; bits <= Request.PREFIX_BITS; bits++) {
      double falsePositives = Math.max(0, accounts - ghosts) * remedies.fill(bits);
      remedies.consider(bits, MARGIN * (falsePositives + Math.max(0, ghosts - accounts)));
    }
    return remedies.best;
  }

  private void consider(int filterBits, double distance) {
    long cells = DifferenceTable.cellsFor(distance);
    double fill = fill(filterBits);
    double filterBytes = (1 << filterBits) * (entropyBits(fill) + entropyBits(1 - fill)) / 8;
    double bytes = filterBytes + (double) cells * Long.BYTES;
    if (bytes < bestBytes) {
      best = new Request.ForSketch(filterBits, Math.toIntExact(cells));
      bestBytes = bytes;
    }
  }

  /** The share of all prefixes that some ghost has. */
  private double fill(int bits) {
    return -Math.expm1(-(double) ghosts / (1 << bits));
  }

  private static double entropyBits(double probability) {
    return probability == 0 ? 0 : -probability * Math.log(probability) / Math.log(2);
  }
}
