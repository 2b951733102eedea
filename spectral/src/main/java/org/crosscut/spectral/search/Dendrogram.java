package org.crosscut.spectral.search;

import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;

/**
 * Joins nodes two at a time, best pair first, and remembers every union. The leaves are the nodes,
 * and each union gets the next number, so a parent's number is above its children's.
 */
final class Dendrogram {
  static final int NONE = -1;

  /** How much two linked sets want to be one. Negative infinity forbids it. */
  interface Affinity {
    double of(int set, int other, double votes, double money);
  }

  private record Offer(int set, int link, double affinity) {}

  private final int leaves;
  private final Body[] body;
  private final Links[] links;
  private final int[] parent;

  /** By set, a leaf in it. */
  private final int[] leaf;

  /** By set, itself if it is a root, and otherwise some ancestor. */
  private final int[] above;

  private final Links.Summer summer;
  private int sets;

  Dendrogram(Nodes nodes) {
    this.leaves = nodes.count();
    this.sets = leaves;
    this.body = Arrays.copyOf(nodes.body(), 2 * leaves);
    this.links = Arrays.copyOf(nodes.links(), 2 * leaves);
    this.parent = new int[2 * leaves];
    this.leaf = new int[2 * leaves];
    this.above = new int[2 * leaves];
    this.summer = new Links.Summer(2 * leaves);
    Arrays.fill(parent, NONE);
    Arrays.setAll(leaf, set -> set);
    Arrays.setAll(above, set -> set);
  }

  int sets() {
    return sets;
  }

  int roots() {
    return 2 * leaves - sets;
  }

  Body body(int set) {
    return body[set];
  }

  int parent(int set) {
    return parent[set];
  }

  int leaf(int set) {
    return leaf[set];
  }

  int root(int set) {
    int at = set;
    while (above[at] != at) {
      above[at] = above[above[at]];
      at = above[at];
    }
    return at;
  }

  /**
   * Joins linked roots while there are over {@code most}, and then while a pair is above {@code
   * least}.
   */
  void join(Affinity affinity, int most, double least) {
    PriorityQueue<Offer> offers =
        new PriorityQueue<>(
            Comparator.comparingDouble((Offer offer) -> -offer.affinity)
                .thenComparingInt(Offer::set));
    for (int set = 0; set < sets; set++) {
      if (parent[set] == NONE) {
        offers.add(bestOffer(set, affinity));
      }
    }
    while (!offers.isEmpty()) {
      Offer offer = offers.remove();
      if (offer.link == NONE || (roots() <= most && offer.affinity <= least)) {
        return;
      }
      if (parent[offer.set] == NONE) {
        Links own = links[offer.set];
        boolean stale = parent[own.other(offer.link)] != NONE;
        int set =
            stale
                ? offer.set
                : union(
                    offer.set, own.other(offer.link), own.votes(offer.link), own.money(offer.link));
        offers.add(bestOffer(set, affinity));
      }
    }
  }

  /** Joins the smallest roots, linked or not, until there are at most so many. */
  void joinSmallest(int most) {
    PriorityQueue<Integer> roots =
        new PriorityQueue<>(
            Comparator.comparingDouble((Integer set) -> body[set].size())
                .thenComparing(set -> set));
    for (int set = 0; set < sets; set++) {
      if (parent[set] == NONE) {
        roots.add(set);
      }
    }
    while (roots.size() > most) {
      roots.add(union(roots.remove(), roots.remove(), 0, 0));
    }
  }

  /** Also brings the set's links up to date. */
  private Offer bestOffer(int set, Affinity affinity) {
    Links own = summer.addAll(links[set], other -> root(other) == set ? NONE : root(other)).take();
    links[set] = own;
    int best = NONE;
    double highest = Double.NEGATIVE_INFINITY;
    for (int link = 0; link < own.size(); link++) {
      double value = affinity.of(set, own.other(link), own.votes(link), own.money(link));
      if (value > highest) {
        highest = value;
        best = link;
      }
    }
    return new Offer(set, best, highest);
  }

  private int union(int one, int other, double votes, double money) {
    int set = sets++;
    body[set] = body[one].plus(body[other], votes, money);
    leaf[set] = leaf[one];
    parent[one] = parent[other] = above[one] = above[other] = set;
    links[set] = summer.addAll(links[one], this::root).addAll(links[other], this::root).take();
    links[one] = links[other] = Links.NONE;
    return set;
  }
}
