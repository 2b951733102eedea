package org.crosscut.spectral.sparsify.error;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.crosscut.base.Hoist;
import org.crosscut.base.codec.Packed;
import org.crosscut.graph.pairs.Columns;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.graph.pairs.Tiles;
import org.crosscut.spectral.sparsify.rows.Magnitudes;
import org.jspecify.annotations.Nullable;

/**
 * The small communities among the most remote and the noisiest rows, where a fault can be spread so
 * that no star shows it. One pass picks their ghosts, and the next their own accounts.
 */
final class Communities implements Scan {
  // The parts of the entries that are searched in any case, as the most remote and the noisiest.
  private static final double LEAST_REMOTE_PART = 0.05;
  private static final double NOISIEST_PART = 0.03;

  // A row with fewer entries among the chosen rows belongs to no community of theirs.
  private static final int FEWEST_INSIDE = 3;
  private static final double LEAST_PART_INSIDE = 0.35;

  /** Any other row with this much among them does, and chance has only made it look less remote. */
  private static final double PART_TO_JOIN = 0.6;

  /** Bounds the heap of one region. More are searched one after the other. */
  private static final int MOST_INSIDE_A_REGION = 1 << 22;

  private final Tiles tiles;
  private final Diagonal diagonal;
  private final List<int[]> regions = new ArrayList<>();
  private Chosen candidates;
  private int @Nullable [] ghosts;

  /** {@code noise} is that of {@link Noise#around}. Collective. */
  Communities(Tiles tiles, Diagonal diagonal, Remoteness remoteness, char[] noise) {
    IntUnaryOperator cost = remoteness.slow()::neighbours;
    long entries = remoteness.entries();
    long remoteEntries =
        Math.clamp(
            remoteness.remoteEntries(),
            (long) (LEAST_REMOTE_PART * entries),
            (long) (Remoteness.MOST_REMOTE_PART * entries));
    float remote = Largest.threshold(tiles, remoteness::of, cost, remoteEntries);
    float noisy =
        Largest.threshold(
            tiles, v -> Magnitudes.value(noise[v]), cost, (long) (NOISIEST_PART * entries));
    this.tiles = tiles;
    this.diagonal = diagonal;
    IntPredicate isCandidate =
        v -> remoteness.of(v) >= remote || Magnitudes.value(noise[v]) >= noisy;
    List<byte[]> byTile =
        tiles.gather(tile ->
            Packed.of(
                IntStream.range(tiles.from(tile), Math.min(tiles.to(tile), tiles.own()))
                    .filter(isCandidate)
                    .toArray()));
    this.candidates = new Chosen(Scan.joined(byTile.stream().map(Packed::ints).toList()), tiles);
  }

  /** Finds each member, and then its entries among the candidates. */
  @Override
  public Reader open(int from, int to) {
    if ((from >= tiles.own()) != (ghosts == null)) {
      return SKIP;
    }
    int[] inside = new int[to - from];
    int[] ofGhosts = new int[ghosts == null ? to - from : 0];
    int[] places = new int[Tile.CHUNK];
    Chunks count =
        (tile, _) -> {
          count(tile.isOfGhosts() ? tile.size() : 0, tile.near, from, ofGhosts);
          for (int side = tile.isInside() ? 1 : 0; side >= 0; side--) {
            int found = candidates.list(tile.size(), side == 0 ? tile.far : tile.near, places);
            Columns.lookUp(found, side == 0 ? tile.near : tile.far, places, places);
            count(found, places, from, inside);
          }
        };
    return new Reader(false, count, () -> members(from, inside, ofGhosts));
  }

  private static void count(int size, int[] end, int from, int[] counts) {
    Hoist.arrays(end, counts);
    for (int i = 0; i < size; i++) {
      counts[end[i] - from]++;
    }
  }

  private int[] members(int from, int[] inside, int[] ofGhosts) {
    IntArrayList found = new IntArrayList();
    for (int i = 0; i < inside.length; i++) {
      if (inside[i] >= FEWEST_INSIDE) {
        boolean isCandidate = ghosts == null || candidates.oneIfHas(from + i) > 0;
        int pairs = ghosts == null ? ofGhosts[i] : diagonal.length(from + i);
        if (inside[i] >= (isCandidate ? LEAST_PART_INSIDE : PART_TO_JOIN) * pairs) {
          found.add(from + i);
          found.add(inside[i]);
        }
      }
    }
    return found.toIntArray();
  }

  @Override
  public void finish(List<int[]> byTile) {
    int[] found = Scan.joined(byTile);
    int[] members = IntStream.range(0, found.length / 2).map(i -> found[2 * i]).toArray();
    if (ghosts == null) {
      ghosts = members;
      candidates = new Chosen(Scan.joined(List.of(candidates.vertices(), members)), tiles);
      return;
    }
    for (int first = 0, end = 0; first < members.length; first = end) {
      for (long inside = 0; end < members.length && inside < MOST_INSIDE_A_REGION; end++) {
        inside += found[2 * end + 1];
      }
      regions.add(Scan.joined(List.of(Arrays.copyOfRange(members, first, end), ghosts)));
    }
  }

  /** The vertices of each region to search, after both passes. */
  List<int[]> regions() {
    return regions;
  }
}
