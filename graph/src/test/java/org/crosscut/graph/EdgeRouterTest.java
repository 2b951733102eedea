package org.crosscut.graph;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.junit.jupiter.api.Test;

class EdgeRouterTest {
  private static final float[] ODD_WEIGHTS = {
    0, Float.MIN_VALUE, 0.01f, 167_772.15f, 167_772.16f, 2e38f, Float.MAX_VALUE
  };

  /** Ranks may be empty, and ids have any number of bits. */
  @Property(seed = "1", tries = 100)
  void eachEndsOwnerGetsTheEdgeWithEveryBitOfItsWeight(
      @ForAll @IntRange(min = 1, max = 31) int bits,
      @ForAll @IntRange(min = 2, max = 5) int ranks) {
    SplittableRandom random = new SplittableRandom(bits * 8L + ranks);
    int total = (int) ((1L << bits) - random.nextInt(bits == 31 ? 1 : 0, 2));
    int[] starts = random.ints(ranks + 1, 0, total).sorted().toArray();
    starts[0] = 0;
    starts[ranks] = total;
    Partition partition = new Partition(starts);
    EdgeList edges = new EdgeList();
    List<String> expected = new ArrayList<>();
    for (int i = 0, from = total - 1; i < 500; i++) {
      from = random.nextInt(3) == 0 ? random.nextInt(total) : from;
      int to = i % 50 == 0 ? total - 1 : random.nextInt(total);
      float weight = weight(random);
      edges.add(from, to, weight);
      expected.add(entry(partition.owner(from), from, to, weight));
      expected.add(entry(partition.owner(to), to, from, weight));
    }
    List<List<String>> found = LocalTeams.run(ranks, team -> entries(team, partition, edges));
    assertEquals(
        expected.stream().sorted().toList(),
        found.stream().flatMap(List::stream).sorted().toList());
  }

  @Test
  void aPaymentWithinARankOfAMillionTakesLittleOverFiveBytes() {
    SplittableRandom random = new SplittableRandom(1);
    EdgeList edges = new EdgeList();
    for (int i = 0; i < 30_000; i++) {
      long cents = Math.round(5000 * Math.exp(1.5 * random.nextGaussian()));
      edges.add(i / 15, random.nextInt(1_000_000), (float) (cents / 100.0));
    }
    Partition partition = Partition.even(2_000_000, 2);
    long bytes =
        LocalTeams.run(
                2,
                team -> {
                  EdgeRouter.route(team, partition, EdgeSlice.cut(List.of(edges)));
                  return team.effort().sentBytes();
                })
            .getLast();
    assertTrue(bytes < 5.3 * edges.size(), bytes + " bytes");
  }

  private static float weight(SplittableRandom random) {
    return switch (random.nextInt(3)) {
      case 0 -> ODD_WEIGHTS[random.nextInt(ODD_WEIGHTS.length)];
      case 1 -> (float) (random.nextInt(1 << random.nextInt(28)) / 100.0);
      default -> Float.intBitsToFloat(random.nextInt(Float.floatToIntBits(Float.MAX_VALUE)));
    };
  }

  /** Only rank 0 gives the edges. */
  private static List<String> entries(Team team, Partition partition, EdgeList edges) {
    List<EdgeSlice> own = EdgeSlice.cut(team.rank() == 0 ? List.of(edges) : List.of());
    List<String> entries = new ArrayList<>();
    for (EdgeSource source : EdgeRouter.route(team, partition, own)) {
      EdgeList read = source.read(new EdgeList()).edges();
      IntStream.range(0, source.size())
          .forEach(i -> {
            entries.add(entry(team.rank(), read.from()[i], read.to()[i], read.weight()[i]));
            if (source.isForBothEnds()) {
              entries.add(entry(team.rank(), read.to()[i], read.from()[i], read.weight()[i]));
            }
          });
    }
    return entries;
  }

  private static String entry(int rank, int row, int target, float weight) {
    return rank + ": " + row + " " + target + " " + Float.toHexString(weight);
  }
}
