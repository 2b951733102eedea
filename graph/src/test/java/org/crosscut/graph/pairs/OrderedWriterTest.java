package org.crosscut.graph.pairs;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.crosscut.bsp.Team;
import org.junit.jupiter.api.Test;

class OrderedWriterTest {
  private static final int SPAN = 1 << Lane.SPAN_BITS;
  private static final int OWN = SPAN + 400_000;

  /** Pairs gather around the borders of strips, tiles, spans and ghosts, and so fill chunks. */
  private static final int[] SPOTS = {
    Tile.STRIP, 100_000, 300_000, SPAN, OWN, 2 * SPAN - 150_000, 2 * SPAN
  };

  private final Random random = new Random(1);

  @Test
  void itCutsTheChunksThatABuilderDoesWhichHasGrownMeanwhile() {
    try (PairsBuilder builder = PairsBuilder.shownAll(tiles(2 * SPAN - 100_000))) {
      add(builder, SPOTS.length - 1);
      builder.grow(tiles(2 * SPAN + 100_000));
      add(builder, SPOTS.length);
      try (Pairs built = builder.build();
          Pairs written = Pairs.write(built.tiles(), (tile, out) -> copy(built, tile, out))) {
        assertArrayEquals(chunks(built).toArray(), chunks(written).toArray());
      }
    }
  }

  private static Tiles tiles(int vertices) {
    IntStream inner = IntStream.iterate(0, v -> v < vertices, v -> v + 300_000);
    IntStream fixed = IntStream.of(OWN, 2 * SPAN - 100_000, vertices);
    return new Tiles(Team.SOLO, OWN, IntStream.concat(inner, fixed).sorted().distinct().toArray());
  }

  private void add(PairsBuilder builder, int spots) {
    try (PairsBuilder.Writer writer = builder.writer()) {
      for (int i = 0; i < 300_000; i++) {
        int u = SPOTS[random.nextInt(5)] + random.nextInt(-5000, 5000);
        int v = SPOTS[random.nextInt(spots)] + random.nextInt(-5000, 5000);
        if (u < OWN) writer.add(u, v, 1 + random.nextInt(100));
      }
    }
  }

  /** In stretches of any length. */
  private static void copy(Pairs pairs, int index, TileWriter chunks) {
    LongArrayList orders = new LongArrayList();
    try (Tile tile = pairs.open(index)) {
      float[] weights = new float[tile.entries(Tile.ALL)];
      while (tile.next()) {
        System.arraycopy(tile.weight, 0, weights, orders.size(), tile.size());
        for (int i = 0; i < tile.size(); i++) orders.add(Tile.order(tile.near[i], tile.far[i]));
      }
      OrderedWriter out = new OrderedWriter(pairs.tiles(), index, chunks, (_, _, _, _) -> {});
      Random lengths = new Random(index);
      for (int from = 0, to; from < weights.length; from = to) {
        to = Math.min(weights.length, from + lengths.nextInt(3 * Tile.CHUNK));
        out.add(
            to - from,
            Arrays.copyOfRange(orders.elements(), from, to),
            Arrays.copyOfRange(weights, from, to));
      }
      out.flush();
    }
  }

  private static List<int[]> chunks(Pairs pairs) {
    List<int[]> chunks = new ArrayList<>();
    for (int index = 0; index < pairs.tiles().count(); index++) {
      try (Tile tile = pairs.open(index)) {
        while (tile.next()) {
          chunks.add(new int[] {index, tile.kind()});
          for (int[] column : List.of(tile.near, tile.far, tile.weightBits)) {
            chunks.add(Arrays.copyOf(column, tile.size()));
          }
        }
      }
    }
    return chunks;
  }
}
