package org.crosscut.spectral.sparsify.draw;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Stream;
import org.crosscut.base.Hashing;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.pairs.Graphs;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.PairsBuilder;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.graph.pairs.TileWriter;
import org.crosscut.graph.pairs.Tiles;
import org.crosscut.spectral.sparsify.Previews;
import org.crosscut.spectral.sparsify.rows.Union;
import org.crosscut.spectral.sparsify.slow.Bridges;

/**
 * One sample of a share's edges, at their {@link ChunkRates}.
 *
 * <p>One end of each edge {@linkplain Decider decides} it, so that end's count is right to within
 * one. The other end is left to chance, and among millions some lose most of their edges. Those are
 * {@linkplain TopUp topped up}. A sample only grows: bridges and repairs add to it.
 */
public final class Draw implements AutoCloseable {
  private final Pairs share;
  private final Ends ends;
  private final long seed;

  /**
   * By tile of this rank and by vertex there, the weight of the edges that {@linkplain Drawn
   * count}.
   */
  private float[][] due = {};

  // Files of Drawn edges, no two of which have the same pair.
  private final List<Pairs> sampled = new ArrayList<>();
  private final List<Pairs> bridges = new ArrayList<>();
  private final List<Pairs> toppedUp = new ArrayList<>();

  private Caution caution = Caution.NONE;

  public Draw(Pairs share, Ends ends, long seed) {
    this.share = share;
    this.ends = ends;
    this.seed = seed;
  }

  /**
   * Draws, and returns the number of pairs that were sampled by a peer's class. Collective.
   *
   * @param previews is shown the edges between tiles, which are drawn first
   */
  public long begin(Previews previews) {
    LongAdder bounded = new LongAdder();
    decide(
        (_, decider) -> bounded.add(decider.draw()),
        () -> previews.drawn(List.copyOf(sampled), expectedEdges()));
    topUp();
    return Collectives.sum(share.team(), bounded.sum());
  }

  private long expectedEdges() {
    double inside = share.sums(1, (tile, into) -> into[0] = Decider.expectedInside(ends, tile))[0];
    return sampled.stream().mapToLong(Pairs::count).sum() + (long) inside;
  }

  /** Adds the dropped edges that keep the components whole, at their own weights. Collective. */
  public void bridge() {
    keepWhole(Bridges.find(share, files()));
  }

  /**
   * Adds dropped edges at their own weights, which no repair raises. All ranks give them all.
   * Collective.
   */
  public void keepWhole(EdgeList edges) {
    if (edges.size() == 0) {
      return;
    }
    EdgeList drawn = new EdgeList();
    for (int i = 0; share.team().rank() == 0 && i < edges.size(); i++) {
      float weight = edges.weight()[i];
      drawn.add(edges.from()[i], edges.to()[i], Drawn.of(weight, weight));
    }
    bridges.add(Graphs.pairsOf(share.tiles(), List.of(drawn)));
  }

  /**
   * Multiplies the rates at each vertex, and adds the edges that this brings in. Collective.
   *
   * @param fitted what {@link #fit} last returned
   */
  public void repair(Pairs fitted, IntToDoubleFunction factor) {
    toppedUp.forEach(Pairs::close);
    toppedUp.clear();
    Caution before = caution;
    caution = before.and(factor);
    int[] factors = caution.since(before, share.vertices());
    decide(
        (tile, decider) -> {
          try (Union kept = new Union(List.of(fitted), tile);
              Union bridging = new Union(bridges, tile)) {
            decider.repair(factors, kept, bridging);
          }
        },
        () -> {});
    topUp();
  }

  /**
   * The sample, fitted to the degrees and rounded. It takes the place of the drawn files.
   * Collective.
   */
  public Pairs fit() {
    Pairs fitted = Fit.of(files(), ends, due);
    sampled.stream().skip(1).forEach(Pairs::close);
    sampled.clear();
    due = new float[0][];
    return fitted;
  }

  /** The pairs between tiles come first, and each row's walk then goes on inside its tile. */
  private void decide(BiConsumer<Integer, Decider> body, Runnable between) {
    Tiles tiles = share.tiles();
    due = new float[tiles.count()][];
    Walks[] walks = new Walks[tiles.count()];
    try (PairsBuilder builder = new PairsBuilder(tiles)) {
      sampled.add(
          Pairs.write(
              tiles,
              (index, inOrder) -> {
                due[index] = new float[tiles.to(index) - tiles.from(index)];
                Walks its = new Walks(tiles.from(index), tiles.to(index), seedOf(0, index));
                try (PairsBuilder.Writer toSort = builder.writer()) {
                  decide(
                      index,
                      Tile.EARLIER | Tile.LATER,
                      its,
                      body,
                      kept -> fileAcross(kept, inOrder, toSort));
                }
                if (tiles.from(index) < tiles.own()) walks[index] = its;
              }));
      sampled.add(builder.build());
    }
    between.run();
    sampled.set(
        0,
        sampled
            .getFirst()
            .replace(
                index -> tiles.from(index) < tiles.own(),
                (index, out) ->
                    decide(
                        index,
                        Tile.INSIDE | Tile.GHOSTS,
                        walks[index],
                        body,
                        kept -> file(kept, out))));
  }

  private void decide(
      int index, int kinds, Walks walks, BiConsumer<Integer, Decider> body, Consumer<Tile> kept) {
    try (Tile tile = share.open(index)) {
      Decider decider = new Decider(ends, tile, kinds, walks, kept);
      body.accept(index, decider);
      decider.addDue(due[index]);
    }
  }

  /** Entries that other tiles need, or may add to, must be sorted. */
  private static void fileAcross(Tile kept, TileWriter inOrder, PairsBuilder.Writer toSort) {
    if (kept.isOfGhosts()) {
      file(kept, inOrder);
    } else {
      toSort.addAtFarEnds(kept.size(), kept.far, kept.near, kept.weight);
    }
    toSort.addAtFarEnds(kept.size(), kept.near, kept.far, kept.weight);
  }

  private static void file(Tile kept, TileWriter out) {
    out.add(kept.kind(), kept.size(), kept.near, kept.far, kept.weight);
  }

  private void topUp() {
    TopUp topUp = new TopUp(files(), ends, due, caution);
    toppedUp.add(share.derive((tile, out) -> topUp.run(tile, seedOf(1, tile.index()), out)));
  }

  List<Pairs> files() {
    return Stream.of(sampled, toppedUp, bridges).flatMap(List::stream).toList();
  }

  private long seedOf(int step, int tile) {
    return Hashing.mix(seed, 2L * caution.raises().size() + step, tile);
  }

  @Override
  public void close() {
    files().forEach(Pairs::close);
  }
}
