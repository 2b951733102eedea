package org.crosscut.bank.flows;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.crosscut.base.Indices;
import org.crosscut.ledger.Snapshot;

/**
 * The links that are picked whatever they score: a watched account's largest, which are the
 * <em>seeds</em>, and those that best continue a seed at its other end. Only a round below {@link
 * org.crosscut.base.Levels#GUARDS} has any; later ones use {@link Tracing}.
 */
final class Watch {
  private static final int SEEDS_AN_ACCOUNT = 16;
  private static final int SEQUELS_AN_ACCOUNT = 16;

  /** A link at an account, with its claim to be picked there. */
  private record Claim(int account, int link, int points) {}

  private Watch() {}

  static BitSet seeds(Pool pool, Directory directory, int quota) {
    List<Claim> claims = new ArrayList<>();
    for (int link : Indices.where(directory.watchesAny() ? pool.limit() : 0, pool::isWatched)) {
      int account = directory.isWatched(pool.account(link)) ? pool.account(link) : pool.other(link);
      claims.add(new Claim(account, link, pool.size(link)));
    }
    return best(claims, SEEDS_AN_ACCOUNT, quota);
  }

  /** {@code seeds} are this bank's and its peers'. */
  static BitSet sequels(Pool pool, BitSet seeds, int quota) {
    Int2ObjectMap<IntList> seedsAt = new Int2ObjectOpenHashMap<>();
    seeds.stream()
        .forEach(seed -> {
          seedsAt.computeIfAbsent(pool.account(seed), _ -> new IntArrayList()).add(seed);
          if (pool.isInner(seed))
            seedsAt.computeIfAbsent(pool.other(seed), _ -> new IntArrayList()).add(seed);
        });
    List<Claim> claims = new ArrayList<>();
    for (int shard = 0; shard < Snapshot.SHARDS && !seeds.isEmpty(); shard++) {
      for (int link = pool.first(shard); link < pool.end(shard); link++) {
        claim(pool, link, pool.account(link), seedsAt, claims);
        if (pool.isInner(link)) claim(pool, link, pool.other(link), seedsAt, claims);
      }
    }
    return best(claims, SEQUELS_AN_ACCOUNT, quota);
  }

  private static void claim(
      Pool pool, int link, int account, Int2ObjectMap<IntList> seedsAt, List<Claim> claims) {
    IntList seeds = seedsAt.get(account);
    if (seeds == null) return;
    seeds
        .intStream()
        .filter(seed ->
            seed != link && Math.abs(pool.day(seed) - pool.day(link)) <= Scoring.MOST_DAYS_APART)
        .map(seed -> -Math.abs(pool.size(seed) - pool.size(link)))
        .max()
        .ifPresent(likeness -> claims.add(new Claim(account, link, likeness)));
  }

  /** Each account's best, then each one's second best, and so on. */
  private static BitSet best(List<Claim> claims, int mostAnAccount, int quota) {
    claims.sort(Comparator.comparingInt(claim -> -claim.points));
    Int2IntOpenHashMap taken = new Int2IntOpenHashMap();
    List<IntArrayList> turns = Stream.generate(IntArrayList::new).limit(mostAnAccount).toList();
    for (Claim claim : claims) {
      int turn = taken.addTo(claim.account, 1);
      if (turn < mostAnAccount) turns.get(turn).add(claim.link);
    }
    BitSet best = new BitSet();
    turns.stream().flatMapToInt(IntArrayList::intStream).limit(quota).forEach(best::set);
    return best;
  }
}
