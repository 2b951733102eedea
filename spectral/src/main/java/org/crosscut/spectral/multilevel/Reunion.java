package org.crosscut.spectral.multilevel;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.components.DisjointSets;

/**
 * Finds the clusters that are only pieces of one community.
 *
 * <p>Pieces are known by their <em>cohesion</em>: the weight between them, over what it would be if
 * the weight inside their union fell at random. That is over a half for any cut through a community
 * without structure, and less between true communities, even those of one family.
 *
 * <p>Clusters are linked into groups, closest first. A group that is cohesive and {@linkplain
 * Aggregates#crisp crisp} is one community, and counts as one piece from then on.
 */
final class Reunion {
  private static final double LEAST_COHESION = 0.5;

  /**
   * Once this share of the clusters have proved pieces, a doubtful one is more likely a piece too.
   */
  private static final double SHATTERED_SHARE = 0.25;

  private static final double LEAST_COHESION_IF_SHATTERED = 0.45;

  /** A scrap is the best of very many small sets, and so looks more apart than a half does. */
  private static final double LEAST_COHESION_OF_SCRAPS = 0.42;

  /** Pieces are scraps of the largest if less than this share would fall between them at random. */
  private static final double SCRAPS_SHARE = 0.1;

  /** Two of many pieces are less cohesive than all of them together, so a link asks for less. */
  private static final double LEAST_COHESION_TO_LINK = 0.2;

  private static final double MOST_SHARE_OF_ACCOUNTS = 0.5;
  private static final int MOST_PASSES = 64;

  private final double leastCohesion;
  private final double capAccounts;
  private final DisjointSets communities;

  /** By cluster. */
  private final int[] groupOf;

  /** The arrays below are by its nodes. */
  private Aggregates groups;

  private double[] cut;
  private boolean[] standsAlone;

  /** The weight between a group's pieces, from both ends. */
  private double[] between;

  /** The sum of the squares of its pieces' volumes. */
  private double[] squares;

  private record Link(int group, int partner, double cohesion) {}

  private Reunion(Aggregates clusters, boolean[] standsAlone, double leastCohesion) {
    this.leastCohesion = leastCohesion;
    this.capAccounts = MOST_SHARE_OF_ACCOUNTS * clusters.allAccounts();
    this.communities = new DisjointSets(clusters.count());
    this.groupOf = Vertices.map(clusters.count(), cluster -> cluster);
    this.groups = clusters;
    this.cut = clusters.cuts();
    this.standsAlone = standsAlone;
    this.between = new double[clusters.count()];
    this.squares = Arrays.stream(clusters.volume()).map(volume -> volume * volume).toArray();
  }

  /**
   * The clusters' communities.
   *
   * @param standsAlone by cluster, whether it is no piece of anything larger
   */
  static Numbering of(Aggregates clusters, boolean[] standsAlone) {
    Numbering strict = of(clusters, standsAlone, LEAST_COHESION);
    return strict.count() < (1 - SHATTERED_SHARE) * clusters.count()
        ? of(clusters, standsAlone, LEAST_COHESION_IF_SHATTERED)
        : strict;
  }

  private static Numbering of(Aggregates clusters, boolean[] standsAlone, double leastCohesion) {
    Reunion reunion = new Reunion(clusters, standsAlone, leastCohesion);
    for (int pass = 0; pass < MOST_PASSES; pass++) {
      Numbering linked = reunion.link();
      if (linked.count() == reunion.groups.count()) {
        break;
      }
      reunion.regroup(linked);
      reunion.joinCohesive();
    }
    return Numbering.of(reunion.communities, clusters.count());
  }

  /**
   * Links the pairs that are each other's closest. A scrap need not wait its turn, since one
   * community may have hundreds.
   */
  private Numbering link() {
    List<Link> best = IntStream.range(0, groups.count()).mapToObj(this::closest).toList();
    DisjointSets sets = new DisjointSets(best.size());
    double[] accounts = groups.accounts().clone();
    boolean[] guest = new boolean[best.size()];
    boolean[] host = new boolean[best.size()];
    for (Link link :
        best.stream().sorted(Comparator.comparingDouble(Link::cohesion).reversed()).toList()) {
      int from = link.group;
      int to = link.partner;
      boolean due = best.get(to).partner == from || link.cohesion >= leastCohesion;
      boolean available = !host[from] && !guest[to] && accounts[from] + accounts[to] <= capAccounts;
      if (from != to && smaller(from, to) == from && due && available) {
        sets.union(from, to);
        accounts[to] += accounts[from];
        guest[from] = true;
        host[to] = true;
      }
    }
    return Numbering.of(sets, best.size());
  }

  /** A link from the group to itself if no neighbour is close enough. */
  private Link closest(int group) {
    Graph graph = groups.graph();
    Link best = new Link(group, group, LEAST_COHESION_TO_LINK);
    for (int e = graph.start()[group]; e < graph.start()[group + 1]; e++) {
      int other = graph.target()[e];
      double weight = graph.weight()[e];
      double cohesion = weight / (inside(group) + weight) + weight / (inside(other) + weight);
      boolean fits = groups.accounts()[group] + groups.accounts()[other] <= capAccounts;
      if (cohesion > best.cohesion && fits && !standsAlone[smaller(group, other)]) {
        best = new Link(group, other, cohesion);
      }
    }
    return best;
  }

  private int smaller(int one, int other) {
    return groups.volume()[one] <= groups.volume()[other] ? one : other;
  }

  private double inside(int group) {
    return Math.max(0, groups.volume()[group] - cut[group]);
  }

  private void regroup(Numbering linked) {
    double[] cutOfPieces = new double[linked.count()];
    double[] newSquares = new double[linked.count()];
    for (int group = 0; group < groups.count(); group++) {
      cutOfPieces[linked.number()[group]] += between[group] + cut[group];
      newSquares[linked.number()[group]] += squares[group];
    }
    groups = groups.merged(linked);
    cut = groups.cuts();
    standsAlone = linked.any(standsAlone);
    squares = newSquares;
    between = new double[linked.count()];
    Arrays.setAll(between, group -> cutOfPieces[group] - cut[group]);
    Arrays.setAll(groupOf, cluster -> linked.number()[groupOf[cluster]]);
  }

  private void joinCohesive() {
    boolean[] crisp = groups.crisp();
    int[] first = new int[groups.count()];
    Arrays.fill(first, -1);
    for (int cluster = 0; cluster < groupOf.length; cluster++) {
      int group = groupOf[cluster];
      if (first[group] >= 0) {
        communities.union(first[group], cluster);
      } else if (crisp[group] && isCohesive(group)) {
        first[group] = cluster;
        between[group] = 0;
        squares[group] = groups.volume()[group] * groups.volume()[group];
      }
    }
  }

  private boolean isCohesive(int group) {
    double volume = groups.volume()[group];
    double shareAtRandom = 1 - squares[group] / (volume * volume);
    double least = shareAtRandom < SCRAPS_SHARE ? LEAST_COHESION_OF_SCRAPS : leastCohesion;
    return between[group] >= least * shareAtRandom * inside(group);
  }
}
