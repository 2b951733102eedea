package org.crosscut.spectral.multilevel;

import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.crosscut.base.Indices;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.pass.Marks;
import org.crosscut.spectral.pass.Neighbours;
import org.crosscut.spectral.pass.Tally;
import org.crosscut.spectral.pass.Vertices;
import org.crosscut.spectral.refine.Pins;
import org.crosscut.spectral.tuning.Tuning;

/**
 * Decides where {@link Chains} are cut. Every place cuts the same money, so votes leave the cuts
 * wherever two regions met. A sample keeps chains whole, so a round and the centralized run cut
 * them alike. All methods are collective, and change labels that are by slot, below k, and negative
 * on islands.
 */
record ChainLabels(Chains chains, Votes votes, int k, Tuning tuning) {
  /** Another cluster is a close choice if it has this share of the votes of an account's own. */
  private static final double CLOSE_SHARE = 0.5;

  /** A cluster with less than this share of the mean size is no community, and draws no chain. */
  private static final double LEAST_SIZE = 0.25;

  /** A run of links with one label, to be cut in so many pieces. */
  private record Stretch(int head, int length, int pieces) {}

  /**
   * Moves the cut of a chain between two clusters to its middle, so that each account is with its
   * nearer end. A chain that passes through a cluster of chains stays as it is.
   */
  void halve(int[] label) {
    followEnds(label);
    if (tuning.evenness() > 0) {
      evenOut(label);
      followEnds(label);
    }
  }

  /**
   * Half a chain follows the account at its end, however narrowly that chose its cluster. So a
   * close choice goes to the smaller cluster, where all those accounts have more grain.
   */
  private void evenOut(int[] label) {
    Graph graph = chains.graph();
    double[] size = Vertices.sizes(graph, label, k);
    double fewest = LEAST_SIZE * Arrays.stream(size).sum() / k;
    long[] inChain = graph.withHalo(votes.inChain());
    long[] open = Marks.filter(graph.longerThan(2), v -> label[v] >= 0);
    Arrays.stream(Pins.of(graph, label, k, _ -> true)).forEach(v -> Marks.clear(open, v));
    Tally.Pool tallies = new Tally.Pool(k);
    int[] chosen = Arrays.copyOf(label, graph.owned());
    Neighbours.forEach(
        votes.graph(),
        open,
        rows -> {
          for (int i = 0; i < rows.count(); i++) {
            int from = rows.start()[i];
            int to = rows.start()[i + 1];
            if (Arrays.stream(rows.target(), from, to).anyMatch(u -> Marks.has(inChain, u))) {
              try (Tally tally = tallies.take()) {
                IntStream.range(from, to)
                    .filter(
                        e -> !Marks.has(inChain, rows.target()[e]) && label[rows.target()[e]] >= 0)
                    .forEach(e -> tally.add(label[rows.target()[e]], rows.weight()[e]));
                int v = rows.vertices()[i];
                chosen[v] = smallerRival(tally, label[v], size, fewest);
              }
            }
          }
        });
    System.arraycopy(chosen, 0, label, 0, chosen.length);
    graph.refresh(label);
  }

  private int smallerRival(Tally tally, int own, double[] size, double fewest) {
    int best = own;
    for (int place = 0; place < tally.size(); place++) {
      int other = tally.label(place);
      boolean isRival = tally.sum(other) >= CLOSE_SHARE * tally.sum(own);
      double smaller = StrictMath.pow(size[best] / size[other], tuning.evenness());
      if (isRival && size[other] >= fewest && smaller * tally.sum(other) > tally.sum(best)) {
        best = other;
      }
    }
    return best;
  }

  private void followEnds(int[] label) {
    int[] links = chains.links();
    int[] neighbour = chains.neighbour();
    IntPredicate ofChains = clustersOfChains(label);
    int[] end =
        Vertices.map(
            neighbour.length,
            gaze ->
                chains.onward()[gaze] < 0
                    ? ~Math.max(0, label[neighbour[gaze]])
                    : chains.onward()[gaze]);
    int[] edges = Vertices.map(end.length, _ -> 1);
    int[] cuts =
        Vertices.map(
            end.length,
            gaze -> {
              int own = label[links[gaze / 2]];
              int other = label[neighbour[gaze]];
              return own != other && (ofChains.test(own) || ofChains.test(other)) ? 1 : 0;
            });
    chains.followInPlace(end, edges, cuts);
    for (int one = 0, other = 1; one < end.length; one += 2, other += 2) {
      if (label[links[one / 2]] >= 0
          && Math.max(end[one], end[other]) < 0
          && cuts[one] + cuts[other] <= 1) {
        label[links[one / 2]] = ~end[edges[one] <= edges[other] ? one : other];
      }
    }
    chains.graph().refreshChanged(label, Arrays.stream(links)::forEach);
  }

  /**
   * Gives the labels from {@code inUse} on to even pieces of the longest stretches, and returns how
   * many are then in use.
   *
   * @param keepsHalf whether a cluster of chains keeps half of each stretch. Its conductance is
   *     then within twice that of the whole chain, and the pieces' within twice that of even ones.
   */
  int takeSpare(int[] label, int inUse, boolean keepsHalf) {
    Graph graph = chains.graph();
    int[] links = chains.links();
    int[] end =
        Vertices.map(
            2 * links.length,
            gaze -> {
              boolean goesOn =
                  chains.onward()[gaze] >= 0
                      && label[chains.neighbour()[gaze]] == label[links[gaze / 2]];
              return goesOn ? chains.onward()[gaze] : ~(graph.first() + links[gaze / 2]);
            });
    int[] seen = Vertices.map(end.length, _ -> 1);
    chains.followInPlace(end, seen);
    // By link, its gaze to the head of its stretch, which is the end with the lower id.
    int[] back = Vertices.map(links.length, i -> end[2 * i] >= end[2 * i + 1] ? 2 * i : 2 * i + 1);
    // The first piece of a cluster of chains keeps the label.
    IntPredicate ofChains = clustersOfChains(label);
    IntUnaryOperator kept = i -> ofChains.test(label[links[i]]) ? 1 : 0;
    IntUnaryOperator length = i -> seen[2 * i] + seen[2 * i + 1] - 1;
    int[] heads =
        Indices.where(
            links.length,
            i ->
                end[back[i]] == ~(graph.first() + links[i])
                    && label[links[i]] >= 0
                    && length.applyAsInt(i) >= tuning.fewestInRing());
    int[] offers =
        Arrays.stream(heads)
            .boxed()
            .sorted(Comparator.comparingInt(i -> -length.applyAsInt(i) / (1 + kept.applyAsInt(i))))
            .limit(k - inUse)
            .flatMapToInt(i ->
                IntStream.of(graph.first() + links[i], length.applyAsInt(i), kept.applyAsInt(i)))
            .toArray();
    Int2ObjectMap<IntArrayList> dealt = deal(Collectives.allGather(graph.team(), offers), inUse);
    for (int i = 0; i < links.length; i++) {
      if (end[back[i]] < 0 && dealt.containsKey(~end[back[i]])) {
        IntArrayList labels = dealt.get(~end[back[i]]);
        int keeps = kept.applyAsInt(i) * (keepsHalf ? labels.size() : 1);
        int piece = (int) ((seen[back[i]] - 1L) * (keeps + labels.size()) / length.applyAsInt(i));
        label[links[i]] = piece < keeps ? label[links[i]] : labels.getInt(piece - keeps);
      }
    }
    graph.refreshChanged(label, Arrays.stream(links)::forEach);
    return inUse + dealt.values().stream().mapToInt(IntArrayList::size).sum();
  }

  /** By head, its stretch's new labels. Each goes where it leaves the longest pieces. */
  private Int2ObjectMap<IntArrayList> deal(int[] offers, int inUse) {
    PriorityQueue<Stretch> longest =
        new PriorityQueue<>(
            Comparator.comparingDouble((Stretch of) -> (of.pieces + 1.0) / of.length)
                .thenComparingInt(Stretch::head));
    for (int i = 0; i < offers.length; i += 3) {
      longest.add(new Stretch(offers[i], offers[i + 1], offers[i + 2]));
    }
    Int2ObjectMap<IntArrayList> dealt = new Int2ObjectAVLTreeMap<>();
    for (int spare = inUse; spare < k && !longest.isEmpty(); spare++) {
      Stretch next = longest.remove();
      if (next.length < (next.pieces + 1L) * tuning.fewestInRing()) {
        break;
      }
      dealt.computeIfAbsent(next.head, _ -> new IntArrayList()).add(spare);
      longest.add(new Stretch(next.head, next.length, next.pieces + 1));
    }
    return dealt;
  }

  private IntPredicate clustersOfChains(int[] label) {
    double[] others =
        Vertices.sizes(chains.graph(), label, k, v -> Marks.has(votes.inChain(), v) ? 0 : 1);
    return c -> others[c] < tuning.fewestAccounts();
  }
}
