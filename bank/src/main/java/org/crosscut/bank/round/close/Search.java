package org.crosscut.bank.round.close;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.bank.round.Voters;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.ledger.Shards;
import org.crosscut.ledger.Shards.Wanted;
import org.crosscut.ledger.Snapshot;

/** Looks a few own accounts up in the ledger. Each rank takes those in its own shards. */
final class Search {
  private Search() {}

  static int[] shardsOf(Team team) {
    Partition readers = Partition.even(Snapshot.SHARDS, team.size());
    return IntStream.range(readers.first(team.rank()), readers.first(team.rank() + 1)).toArray();
  }

  /**
   * Goes once through this range's shards of owned sums, unless the round has read them. A search
   * then fetches little more than it finds, and need not read them whole.
   */
  static void prepare(Team team, Voters voters, int accounts) {
    var _ =
        byShard(
            team,
            IntStream.range(accounts - Snapshot.SHARDS, accounts),
            (shard, last) -> Shards.paidBy(voters.shard(shard), last, (_, _) -> false));
  }

  /** What is found in each shard that has any of the ids, in order. Those below 0 are ignored. */
  static <T> List<T> byShard(Team team, IntStream ids, BiFunction<Integer, Wanted, List<T>> find) {
    List<IntArrayList> ofShard = Stream.generate(IntArrayList::new).limit(Snapshot.SHARDS).toList();
    ids.filter(id -> id >= 0)
        .sorted()
        .distinct()
        .forEach(id -> ofShard.get(id % Snapshot.SHARDS).add(id));
    int[] shards = Arrays.stream(shardsOf(team)).filter(s -> !ofShard.get(s).isEmpty()).toArray();
    return Parallel.mapWithWaits(
            shards.length,
            i -> find.apply(shards[i], Wanted.among(ofShard.get(shards[i]).toIntArray())))
        .stream()
        .flatMap(List::stream)
        .toList();
  }
}
