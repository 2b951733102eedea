package org.crosscut.bank.round.names;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.crosscut.bank.align.Greeting;
import org.crosscut.bank.align.Slice;
import org.crosscut.bank.align.SortedNames;
import org.crosscut.bank.round.build.Places;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.ledger.Names;
import org.crosscut.ledger.Shards;
import org.crosscut.ledger.Snapshot;

/**
 * All the accounts of a bank's dictionary, sorted into slices. That needs no pair, and so is done
 * while the voters send those. Every bank's slices are dealt to the ranks in the same ranges.
 */
public final class SlicedAccounts {
  private final Team team;
  private final int bank;
  private final int banks;
  private final Places places;
  private final NameShuffle shuffle;

  /** By own bin. */
  private final List<SortedNames> sorted;

  /** {@code heard} is each bank's greeting. Collective. */
  public SlicedAccounts(
      Team team, int bank, Places places, List<Greeting> heard, HashedPages read) {
    this.team = team;
    this.bank = bank;
    this.banks = heard.size();
    this.places = places;
    Partition slices = Partition.even(heard.get(bank).slices(), team.size());
    Partition bins = new Partition(Arrays.stream(slices.starts()).map(s -> s * banks).toArray());
    this.shuffle = new NameShuffle(team, bins, read.bin());
    List<Names> names = shuffle.names(read.pages());
    int first = slices.first(team.rank());
    this.sorted =
        Parallel.map(
            names.size(),
            i -> SortedNames.of(i % banks, first + i / banks, heard.get(i % banks), names.get(i)));
  }

  /**
   * Tells the slices what the cut says of their accounts. Collective.
   *
   * @param vertex by owned place, or -1
   * @param mirrors gives a shard's, on several threads
   * @return needs no other rank, and gives this rank's slices by bank and then number. They have
   *     all of the bank's own accounts, and its ghosts.
   */
  public Supplier<List<Slice>> toSlices(int[] vertex, IntFunction<byte[]> mirrors) {
    List<int[]> vertices = shuffle.values(places.toIds(vertex));
    List<List<int[]>> halves = new ArrayList<>();
    for (int[] half : mirroredPayers(mirrors)) {
      halves.add(shuffle.values(places.toIds(half)));
    }
    List<SortedNames> all = sorted;
    int own = bank;
    return () ->
        Parallel.map(
                all.size(), bin -> all.get(bin).toSlice(vertices.get(bin), join(halves, bin), own))
            .stream()
            .sorted(Comparator.comparingInt(Slice::bank))
            .toList();
  }

  /** By owned place, a bit for each bank whose mirrors to that account have a positive sum. */
  private int[][] mirroredPayers(IntFunction<byte[]> mirrors) {
    int first = places.readers().first(team.rank());
    int shards = places.readers().count(team.rank());
    int[][] halves = new int[Math.ceilDiv(banks, Integer.SIZE)][shards * places.perShard()];
    Parallel.forEach(
        shards,
        shard ->
            Shards.decodeMirrors(
                mirrors.apply(first + shard),
                (payer, payee) ->
                    halves[payer / Integer.SIZE][
                            shard * places.perShard() + payee / Snapshot.SHARDS] |=
                        1 << payer));
    return halves;
  }

  private static long[] join(List<List<int[]>> halves, int bin) {
    long[] payers = new long[halves.getFirst().get(bin).length];
    for (int half = 0; half < halves.size(); half++) {
      int[] bits = halves.get(half).get(bin);
      for (int i = 0; i < bits.length; i++) {
        payers[i] |= Integer.toUnsignedLong(bits[i]) << half * Integer.SIZE;
      }
    }
    return payers;
  }
}
