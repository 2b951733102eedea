package org.crosscut.bank.round.names;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.ledger.Names;
import org.junit.jupiter.api.Test;

class NameShuffleTest {
  private static final int BINS = 5;

  @Property(seed = "1", tries = 60)
  void eachBinHasItsNamesAndValuesInOrderOfRank(
      @ForAll @IntRange(max = 400) int count,
      @ForAll @IntRange(max = 70) int longest,
      @ForAll @IntRange(min = 1, max = 7) int ranks) {
    SplittableRandom random = new SplittableRandom(count);
    List<String> all = Stream.generate(() -> anyBytes(random, longest)).limit(count).toList();
    List<String> expected =
        IntStream.range(0, BINS)
            .flatMap(bin -> IntStream.range(0, count).filter(i -> bin(i) == bin))
            .mapToObj(i -> i + " " + all.get(i))
            .toList();
    assertEquals(
        expected,
        LocalTeams.run(ranks, team -> shuffle(team, all)).stream().flatMap(List::stream).toList());
  }

  @Test
  void anIbanOfOneBankTakesSixBytes() {
    SplittableRandom random = new SplittableRandom(1);
    List<String> ibans =
        random
            .longs(1000, 0, 10_000_000_000L)
            .mapToObj(number -> "DE%02d37040044%010d".formatted(2 + number % 97, number))
            .toList();
    List<byte[]> packed =
        PackedNames.encode(List.of(names(ibans)), new int[1000], new int[] {0, 1000});
    assertTrue(packed.getFirst().length < 6200, packed.getFirst().length + " bytes");
  }

  /** The last bin stays empty. */
  private static int bin(int account) {
    return account * 7 / 3 % (BINS - 1);
  }

  private static String anyBytes(SplittableRandom random, int longest) {
    byte[] bytes = new byte[random.nextInt(longest + 1)];
    random.nextBytes(bytes);
    return new String(bytes, ISO_8859_1);
  }

  private static List<String> shuffle(Team team, List<String> all) {
    Partition givers = Partition.even(all.size(), team.size());
    int from = givers.first(team.rank());
    int to = givers.first(team.rank() + 1);
    int middle = (from + to) / 2;
    NameShuffle shuffle =
        new NameShuffle(
            team,
            Partition.even(BINS, team.size()),
            IntStream.range(from, to).map(NameShuffleTest::bin).toArray());
    List<Names> bins =
        shuffle.names(List.of(names(all.subList(from, middle)), names(all.subList(middle, to))));
    List<int[]> values = shuffle.values(IntStream.range(from, to).toArray());
    List<String> found = new ArrayList<>();
    for (int bin = 0; bin < bins.size(); bin++) {
      for (int i = 0; i < bins.get(bin).size(); i++) {
        found.add(values.get(bin)[i] + " " + new String(bins.get(bin).get(i), ISO_8859_1));
      }
    }
    return found;
  }

  private static Names names(List<String> names) {
    ByteWriter out = new ByteWriter();
    names.forEach(name -> out.writeBytes(name.getBytes(ISO_8859_1)));
    return Names.read(out.toArray(), _ -> {});
  }
}
