package org.crosscut.spectral.search;

import static org.crosscut.spectral.search.Dendrogram.NONE;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.graph.Graph;

/**
 * Raises the {@link Objective} over partitions of a graph of aggregates into at most k clusters.
 *
 * <p>A pass builds a {@link Dendrogram} that has today's clusters among its sets, and takes the
 * best disjoint sets from it. That splits, merges and dissolves clusters in one step. Single nodes
 * then move. A pass is kept only if it gains, and nothing is random.
 */
public final class Search {
  private static final int MOST_PASSES = 4;
  private static final int MOST_SWEEPS = 8;
  private static final double LAST_PASS_GAIN = 1e-3;
  private static final double LEAST_GAIN = 1e-9;

  /** Clusters that only stray payments link are not worth a place in the tree. */
  private static final double LEAST_SHARE_TO_JOIN = 0.02;

  /**
   * Votes can leave a piece none of its community's large payments. Money alone fits a sample's
   * chance more, so its pieces win only if the worst by votes loses this many times as much.
   */
  private static final double MOST_EXCESS_LOSS = 1.25;

  /** Two clusters are well apart with this share of the link that chance halves of them have. */
  private static final double MOST_OF_CHANCE = 0.3;

  /** A link within a family has so many times what stray payments would give it. */
  private static final double KIN_IN_STRAYS = 20;

  private static final double LEAST_CUT_IN_FAMILY = 0.1;

  private final Nodes nodes;
  private final Goal goal;
  private final State start;
  private final Objective objective;
  private final double firstWorth;

  /**
   * One weighting of the aggregates.
   *
   * @param size by node, its accounts, as this weighting counts them
   * @param cut by node, all the weight that leaves it, on links or not
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Layer(Graph links, double[] size, double[] volume, double[] cut) {}

  /**
   * How good a search's clusters are.
   *
   * @param weak those that keep no more of their votes than a cut through noise would
   * @param chance those of them that a partition of noise could have, whatever their size
   * @param faint those that keep no more than a part of noise of their own size may, and the spare
   *     labels if the clusters are under a quarter of the way from noise to perfect
   * @param suspect the same, up to half of the way: the clusters may then be communities that the
   *     votes could not tell apart, though halving can
   * @param unclear the labels that are spare, or whose cluster is weak or blurs into a neighbour
   * @param neighbours those that would count as blurred, were they not clearly one of a family
   * @param gain over the first labels, as a share
   */
  public record Verdict(
      int clusters,
      int weak,
      int chance,
      int faint,
      int suspect,
      int unclear,
      int neighbours,
      double gain) {
    public double[] fields() {
      return new double[] {clusters, weak, chance, faint, suspect, unclear, neighbours, gain};
    }

    public static Verdict of(double[] fields) {
      return new Verdict(
          (int) fields[0],
          (int) fields[1],
          (int) fields[2],
          (int) fields[3],
          (int) fields[4],
          (int) fields[5],
          (int) fields[6],
          fields[7]);
    }
  }

  /** The label is by node. All below the verdict's number of clusters are in use. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Found(int[] label, Verdict verdict) {
    /** What the ranks have that do not search. */
    public static final Found ELSEWHERE =
        new Found(new int[0], new Verdict(0, 0, 0, 0, 0, 0, 0, 0));
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record State(int[] label, Body[] clusters) {}

  private Search(Nodes nodes, int[] first, Goal goal) {
    this.nodes = nodes;
    this.goal = goal;
    this.start = numbered(first);
    this.objective = new Objective(start.clusters, goal);
    this.firstWorth = worth(start);
  }

  /**
   * Improves on a first label for each node. More than k labels are merged first.
   *
   * @param rings this many first nodes are rings
   */
  public static Found run(Layer votes, Layer money, int rings, int[] first, Goal goal) {
    Nodes nodes = Nodes.of(votes, money, rings);
    Search search = from(nodes, first, goal);
    State best = search.run();
    if (goal.cut() == Goal.Cut.SPARE) {
      Search usual =
          from(
              nodes,
              first,
              new Goal(goal.k(), goal.noiseRetention(), Goal.Cut.PIECES, goal.tuning()));
      State byVotes = usual.run();
      if (byVotes.clusters.length > best.clusters.length
          || worstLoss(byVotes) <= MOST_EXCESS_LOSS * worstLoss(best)) {
        return usual.found(byVotes);
      }
    }
    return search.found(best);
  }

  private static Search from(Nodes nodes, int[] first, Goal goal) {
    Search search = new Search(nodes, first, goal);
    // The objective takes its scale from the start, which must be like the clusters sought.
    return search.start.clusters.length > goal.k()
        ? new Search(nodes, search.mergedToK(search.start).label, goal)
        : search;
  }

  /** The largest share of its money that a cluster loses. */
  private static double worstLoss(State state) {
    return Arrays.stream(state.clusters)
        .filter(c -> c.money() > 0)
        .mapToDouble(c -> c.moneyCut() / c.money())
        .max()
        .orElse(0);
  }

  private Found found(State state) {
    return new Found(state.label, verdict(state));
  }

  private State run() {
    State best = moved(start);
    for (int pass = 0; pass < MOST_PASSES; pass++) {
      State next = moved(mergedToK(numbered(adopted(regrouped(best.label)))));
      double gain = worth(next) / worth(best) - 1;
      best = worth(next) > worth(best) ? next : best;
      if (Math.abs(gain) < LAST_PASS_GAIN || !best.equals(next)) {
        break;
      }
    }
    return best;
  }

  private Verdict verdict(State state) {
    Nodes clusters = nodes.merged(state.label, state.clusters);
    double allVotes = Arrays.stream(state.clusters).mapToDouble(Body::votes).sum();
    int weak = 0;
    int chance = 0;
    int faint = 0;
    int neighbours = 0;
    int unclear = goal.k() - clusters.count();
    for (int c = 0; c < clusters.count(); c++) {
      Body body = state.clusters[c];
      Links links = clusters.links()[c];
      if (!body.ring()) {
        int closest = links.heaviest();
        double share = closest < 0 ? 0 : links.votes(closest) / body.votesCut();
        boolean isWeak = objective.isWeak(body);
        boolean blurs = share > goal.tuning().blurredShare();
        boolean isNeighbour = blurs && !isWeak && isInFamily(clusters, c, allVotes);
        weak += isWeak ? 1 : 0;
        chance += objective.isChance(body) ? 1 : 0;
        faint += objective.mayBeNoise(body) ? 1 : 0;
        unclear += (isWeak || blurs) && !isNeighbour ? 1 : 0;
        neighbours += isNeighbour ? 1 : 0;
      }
    }
    double retention =
        Arrays.stream(state.clusters)
                .mapToDouble(c -> c.votes() * objective.votesRetention(c))
                .sum()
            / allVotes;
    double clarity = (retention - goal.noiseRetention()) / (1 - goal.noiseRetention());
    int spare = goal.k() - clusters.count();
    return new Verdict(
        clusters.count(),
        weak,
        chance,
        faint + (4 * clarity < 1 ? spare : 0),
        faint + (2 * clarity < 1 ? spare : 0),
        unclear,
        neighbours,
        worth(state) / firstWorth - 1);
  }

  /**
   * Whether a cluster's closest neighbour is only the largest of several, and well apart from it. A
   * border that is drawn wrongly leads to one neighbour alone. On a map all have several, but there
   * a small error is much of the cut.
   */
  private static boolean isInFamily(Nodes clusters, int cluster, double allVotes) {
    Body own = clusters.body()[cluster];
    Links links = clusters.links()[cluster];
    int closest = links.heaviest();
    Body other = clusters.body()[links.other(closest)];
    double between = links.votes(closest);
    double here = own.votes() - own.votesCut() + between;
    double there = other.votes() - other.votesCut() + between;
    double strays = own.votesCut() / allVotes;
    return own.votesCut() > LEAST_CUT_IN_FAMILY * own.votes()
        && between < MOST_OF_CHANCE * here * there / (here + there)
        && IntStream.range(0, links.size())
            .anyMatch(link ->
                link != closest
                    && links.votes(link)
                        > KIN_IN_STRAYS * strays * clusters.body()[links.other(link)].votes());
  }

  private double worth(State state) {
    return Arrays.stream(state.clusters).mapToDouble(objective::worth).sum()
        + objective.leastPrice() * (goal.k() - state.clusters.length);
  }

  /** The same partition, with labels from 0 in the order of their first nodes. */
  private State numbered(int[] label) {
    int[] number = new int[Arrays.stream(label).max().orElseThrow() + 1];
    int[] dense = new int[label.length];
    int count = 0;
    for (int node = 0; node < label.length; node++) {
      number[label[node]] = number[label[node]] == 0 ? ++count : number[label[node]];
      dense[node] = number[label[node]] - 1;
    }
    return new State(dense, nodes.bodies(dense, count));
  }

  /** By node, a set of a tree that joins inside the labels first, or {@link Dendrogram#NONE}. */
  private int[] regrouped(int[] label) {
    Dendrogram tree = new Dendrogram(nodes);
    // With the power 1/2 small communities cling to a large one, and with 1 scraps to each other.
    Dendrogram.Affinity closeness =
        (set, other, votes, _) -> {
          double root = Math.sqrt(tree.body(set).votes() * tree.body(other).votes());
          // Pieces must be even, and only the power 1 keeps the tree from growing as one trunk.
          return votes / (root * (goal.pieces() ? root : Math.sqrt(root)));
        };
    // Rings join last, so that a ring and the rest of its cluster are both among the sets.
    tree.join(
        (set, other, votes, money) ->
            label[tree.leaf(set)] == label[tree.leaf(other)]
                    && !tree.body(set).ring()
                    && !tree.body(other).ring()
                ? closeness.of(set, other, votes, money)
                : Double.NEGATIVE_INFINITY,
        1,
        0);
    tree.join(
        (set, other, votes, money) ->
            votes >= LEAST_SHARE_TO_JOIN * tree.body(set).votesCut()
                ? closeness.of(set, other, votes, money)
                : Double.NEGATIVE_INFINITY,
        1,
        0);
    return Arrays.copyOf(BestSets.of(tree, objective), label.length);
  }

  /** Each node without a label takes that to which it has most votes, or else one of its own. */
  private int[] adopted(int[] label) {
    Links.Summer summer = new Links.Summer(2 * nodes.count());
    for (boolean progress = true; progress; ) {
      int[] before = label.clone();
      for (int node = 0; node < label.length; node++) {
        if (before[node] == NONE) {
          Links around = summer.addAll(nodes.links()[node], other -> before[other]).take();
          label[node] = around.size() == 0 ? NONE : around.other(around.heaviest());
        }
      }
      progress = !Arrays.equals(before, label);
    }
    Arrays.setAll(label, node -> label[node] == NONE ? 2 * label.length + node : label[node]);
    return label;
  }

  /**
   * Merges the clusters that lose least by it, down to k and then while a label gains too little.
   */
  private State mergedToK(State state) {
    int[] label = state.label;
    Dendrogram tree = new Dendrogram(nodes.merged(label, state.clusters));
    tree.join(
        (set, other, votes, money) ->
            objective.worth(tree.body(set).plus(tree.body(other), votes, money))
                - objective.worth(tree.body(set))
                - objective.worth(tree.body(other)),
        goal.k(),
        -objective.leastPrice());
    tree.joinSmallest(goal.k());
    return numbered(Arrays.stream(label).map(tree::root).toArray());
  }

  /**
   * Moves one node at a time while that gains, and then looks at its neighbours again. No cluster
   * is emptied.
   */
  private State moved(State state) {
    boolean[] calm = new boolean[nodes.count()];
    int[] members = new int[state.clusters.length];
    Arrays.stream(state.label).forEach(cluster -> members[cluster]++);
    Links.Summer summer = new Links.Summer(members.length);
    boolean any = true;
    for (int sweep = 0; any && sweep < MOST_SWEEPS; sweep++) {
      any = false;
      for (int node = 0; node < nodes.count(); node++) {
        int own = state.label[node];
        boolean due = !calm[node] && members[own] > 1;
        calm[node] = true;
        if (due && move(node, state, summer)) {
          Links links = nodes.links()[node];
          IntStream.range(0, links.size()).forEach(link -> calm[links.other(link)] = false);
          members[own]--;
          members[state.label[node]]++;
          any = true;
        }
      }
    }
    return numbered(state.label);
  }

  private boolean move(int node, State state, Links.Summer summer) {
    int own = state.label[node];
    Body body = nodes.body()[node];
    int home = summer.addAll(nodes.links()[node], other -> state.label[other]).find(own);
    Links around = summer.take();
    Body left =
        state.clusters[own].minus(
            body, home < 0 ? 0 : around.votes(home), home < 0 ? 0 : around.money(home));
    double bestGain =
        (1 + LEAST_GAIN) * objective.worth(state.clusters[own]) - objective.worth(left);
    // Without this a small cluster would take tight scraps from anywhere, for their size.
    double welcome =
        around.size() == 0 ? 0 : goal.tuning().welcomeShare() * around.votes(around.heaviest());
    Body joined = left;
    for (int link = 0; link < around.size(); link++) {
      if (link != home && around.votes(link) >= welcome) {
        Body host = state.clusters[around.other(link)];
        Body union = host.plus(body, around.votes(link), around.money(link));
        double gain = objective.worth(union) - objective.worth(host);
        if (gain > bestGain) {
          bestGain = gain;
          joined = union;
          state.label[node] = around.other(link);
        }
      }
    }
    if (state.label[node] != own) {
      state.clusters[own] = left;
      state.clusters[state.label[node]] = joined;
    }
    return state.label[node] != own;
  }
}
