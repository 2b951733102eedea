package org.crosscut.hub.groups;

import java.util.Arrays;
import org.crosscut.protocol.groups.ListedGroup;
import org.crosscut.protocol.groups.Shape;

/** What the sample shows of some accounts as a group. */
final class Portrait {
  /** An account with this share of the money inside on its edges is the centre of a fan. */
  private static final double CENTRAL = 0.7;

  /** A funnel's edge with this share of the money inside is its one source or exit: its trunk. */
  private static final double TRUNK = 0.35;

  final int[] members;
  final int banks;
  final int cluster;
  final int clusters;

  /** The mean share of an account's money that stays in the group. */
  final double kept;

  /** The mean share of its other money that leaves the group's cluster. */
  final double astray;

  // Shares of the money inside.
  final double crossing;
  final double passed;
  final double mutual;

  /** The effective number of edges that carry it, apart from a trunk. */
  final double links;

  /** From 0 to 1, how alike their amounts are, weighted by amount. */
  final double evenness;

  final Shape shape;

  /** One account's money with the others, by its {@linkplain Lot#way way}. */
  private record Books(double unknown, double out, double in, double both) {
    double all() {
      return unknown + out + in + both;
    }

    /** What goes an unknown way may well balance the rest. */
    double passed() {
      return 2 * Math.min(in, out) + Math.min(unknown, Math.abs(in - out));
    }
  }

  /** {@code group} is by vertex, and has one value for just the members. */
  Portrait(Lot lot, int[] group, int[] members) {
    this.members = members;
    banks = distinct(sorted(lot.bank));
    int[] homes = sorted(lot.cluster);
    cluster = commonest(homes);
    clusters = distinct(homes);
    Books[] books = new Books[members.length];
    double shares = 0;
    double strays = 0;
    double squares = 0;
    double cubes = 0;
    double largest = 0;
    double[] sums = new double[Lot.BOTH + 1];
    double through = 0;
    for (int i = 0; i < members.length; i++) {
      int v = members[i];
      double[] byWay = new double[sums.length];
      double nearby = 0;
      for (int e = lot.start[v]; e < lot.start[v + 1]; e++) {
        double money = lot.money[e];
        if (group[lot.target[e]] == group[v]) {
          byWay[lot.way[e]] += money;
          squares += money * money;
          cubes += money * money * money;
          largest = Math.max(largest, money);
        } else if (lot.cluster[lot.target[e]] == cluster) {
          nearby += money;
        }
      }
      books[i] = new Books(byWay[Lot.UNKNOWN], byWay[Lot.OUT], byWay[Lot.IN], byWay[Lot.BOTH]);
      for (int way = 0; way < sums.length; way++) sums[way] += byWay[way];
      through += books[i].passed();
      double share = Math.min(1, books[i].all() / lot.total[v]);
      shares += share;
      // The total is rounded, so a small rest means nothing.
      if (share < 0.98) strays += Math.max(0, 1 - nearby / (lot.total[v] - books[i].all()));
    }
    double inside = Math.max(Double.MIN_NORMAL, sums[0] + sums[1] + sums[2] + sums[3]);
    kept = shares / members.length;
    astray = strays / members.length;
    crossing = 1 - sums[Lot.UNKNOWN] / inside;
    passed = through / inside;
    mutual = sums[Lot.BOTH] / inside;
    shape = shapeOf(books, inside, links(inside, squares));
    double trunk = shape == Shape.FUNNEL && 2 * largest > TRUNK * inside ? largest : 0;
    inside -= 2 * trunk;
    squares -= 2 * trunk * trunk;
    cubes -= 2 * trunk * trunk * trunk;
    links = links(inside, squares);
    evenness = cubes == 0 ? 0 : squares * squares / inside / cubes;
  }

  private static double links(double inside, double squares) {
    return squares == 0 ? 0 : inside * inside / squares / 2;
  }

  private Shape shapeOf(Books[] books, double inside, double links) {
    Books top = books[0];
    boolean hasEnd = false;
    for (Books each : books) {
      if (each.all() > top.all()) top = each;
      hasEnd |=
          Math.abs(each.in - each.out) > 0.8 * each.all() && each.all() > inside / books.length / 4;
    }
    if (mutual > 0.3 || crossing < 0.3) return Shape.WEB;
    if (top.all() > CENTRAL * inside / 2 && links > 2) {
      return top.in > 3 * top.out
          ? Shape.FAN_IN
          : top.out > 3 * top.in ? Shape.FAN_OUT : Shape.FUNNEL;
    }
    if (passed < 0.4) return Shape.WEB;
    if (links > 1.2 * books.length) return hasEnd ? Shape.LAYERS : Shape.WEB;
    return hasEnd ? Shape.CHAIN : Shape.CYCLE;
  }

  private int[] sorted(int[] byVertex) {
    int[] values = new int[members.length];
    for (int i = 0; i < values.length; i++) values[i] = byVertex[members[i]];
    Arrays.sort(values);
    return values;
  }

  private static int distinct(int[] sorted) {
    int count = 1;
    for (int i = 1; i < sorted.length; i++) count += sorted[i] == sorted[i - 1] ? 0 : 1;
    return count;
  }

  private static int commonest(int[] sorted) {
    int best = 0;
    for (int i = 0, most = 0; i + most < sorted.length; i++) {
      for (; i + most < sorted.length && sorted[i + most] == sorted[i]; most++) best = sorted[i];
    }
    return best;
  }

  ListedGroup listed(int number, double score) {
    return new ListedGroup(
        number,
        cluster,
        clusters,
        members.length,
        banks,
        (int) Math.round(100 * kept),
        (int) Math.round(100 * passed),
        shape,
        score);
  }
}
