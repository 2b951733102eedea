package org.crosscut.spectral.sparsify.slow;

import java.util.List;
import java.util.function.Supplier;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.graph.pairs.Columns;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.PairsBuilder;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.graph.pairs.Tiles;
import org.crosscut.spectral.sparsify.rows.Magnitudes;

/**
 * The graph in which slow modes and weak cuts are searched for: a district with its {@link Cores}
 * contracted, and {@link Links} in place of its ghosts and its {@link Strays}.
 *
 * @param local by node, the brief of its local resistance
 */
record Quotient(Layers graph, Nodes nodes, List<Cores.Core> cores, char[] local)
    implements AutoCloseable {

  /** Those of a node. */
  private static final int USUAL_ENTRIES = 16;

  static Quotient of(Pairs share, Pairs strays, Supplier<Cores> search, char[] local, long seed) {
    if (Cores.areSoughtAmong(share.own())) {
      Cores cores = search.get();
      if (cores.areWorthContracting()) {
        return contract(share, strays, cores, local, seed);
      }
    }
    Nodes nodes = Nodes.alone(share.own());
    try (PairsBuilder links = new PairsBuilder(share.tiles())) {
      Links.addAll(List.of(share, strays), nodes, seed, links);
      return new Quotient(new Layers(share, links.build()), nodes, List.of(), local);
    }
  }

  private static Quotient contract(
      Pairs share, Pairs strays, Cores cores, char[] local, long seed) {
    Nodes nodes = cores.nodes();
    int count = cores.count();
    char[] ofNodes = localOfNodes(count, nodes, cores.all(), local);
    Tiles tiles = Tiles.cut(share.team(), count, count, _ -> USUAL_ENTRIES, _ -> true);
    try (PairsBuilder builder = new PairsBuilder(tiles)) {
      Links.addAll(List.of(share, strays), nodes, seed, builder);
      share.pass(tile -> {
        if (tile.isOfGhosts()) return;
        try (PairsBuilder.Writer out = builder.writer()) {
          cores.contraction(tile.from(), out).add(tile, nodes.codes());
        }
      });
      try (PairsBuilder.Writer out = builder.writer()) {
        cores.all().forEach(core -> out.add(core.node(), core.node() + 1, core.volume() / 2));
      }
      return new Quotient(new Layers(builder.build()), nodes, cores.all(), ofNodes);
    }
  }

  /** A core's pairs get into the skeleton as a member's would, and its noise is that of a set. */
  private static char[] localOfNodes(int count, Nodes nodes, List<Cores.Core> cores, char[] local) {
    char[] ofNodes = new char[count];
    Parallel.forRange(
        nodes.codes().length,
        1 << 16,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            ofNodes[nodes.of(v)] = local[v];
          }
        });
    for (Cores.Core core : cores) {
      ofNodes[core.node()] = Magnitudes.brief(1 / Skeleton.QUANTA_A_VERTEX / core.quantum());
      ofNodes[core.node() + 1] = Magnitudes.brief(2 / core.volume());
    }
    return ofNodes;
  }

  Tiles tiles() {
    return graph.tiles();
  }

  /** Gives the cores' nodes the number of their members' entries. */
  void countInsides(RowSums rows) {
    for (Cores.Core core : cores) {
      for (int node = core.node(); node < core.node() + 2; node++) {
        rows.set(node, rows.degree(node), core.entries() / 2);
      }
    }
  }

  /**
   * A loose account's current may go on through a core, and so meets some of the resistance that is
   * hidden there.
   */
  void passOnHidden() {
    if (cores.isEmpty()) {
      return;
    }
    char[] ofCores = new char[local.length];
    cores.forEach(core -> ofCores[core.node()] = Magnitudes.brief(core.resistance()));
    float[] met = new float[local.length];
    graph.forEachTile(index -> {
      int[] briefs = new int[Tile.CHUNK];
      graph.read(
          index,
          tile -> {
            for (int side = tile.isInside() ? 1 : 0; side >= 0; side--) {
              Columns.lookUp(tile.size(), ofCores, side == 0 ? tile.far : tile.near, briefs);
              meet(tile.size(), side == 0 ? tile.near : tile.far, tile.weight, briefs, met);
            }
          });
    });
    cores.forEach(core -> met[core.node()] = 0);
    char[] within = nodes.within();
    Parallel.forRange(
        within.length,
        1 << 16,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            within[v] |= Magnitudes.brief(met[nodes.of(v)]);
          }
        });
  }

  private void meet(int size, int[] node, float[] weight, int[] ofCore, float[] met) {
    Hoist.arrays(node, weight, ofCore, met, local);
    for (int i = 0; i < size; i++) {
      float current = Magnitudes.min(1, weight[i] * Magnitudes.value(local[node[i]]));
      met[node[i]] += current * current * Magnitudes.value(ofCore[i]);
    }
  }

  /** Frees the one file that is its own. */
  @Override
  public void close() {
    graph.files().getLast().close();
  }
}
