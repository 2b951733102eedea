package org.crosscut.bank.round.names;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.base.Counts;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Segments;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.ledger.Names;

/**
 * A standing plan that sorts every rank's accounts into numbered bins, each of which one rank
 * collects. Their names take that way, and then any numbers about them. A bin has its accounts in
 * order of rank, and then as they were given. All but the constructor are collective.
 */
public final class NameShuffle {
  private final Team team;
  private final Partition bins;

  private final int[] binOf;
  private final int[] binStart;

  /** By rank and then own bin, how many accounts came from there. Known once names have come. */
  private final int[][] arrived;

  /** {@code binOf} is by account. */
  public NameShuffle(Team team, Partition bins, int[] binOf) {
    this.team = team;
    this.bins = bins;
    this.binOf = binOf;
    this.binStart = new int[bins.total() + 1];
    this.arrived = new int[team.size()][bins.count(team.rank())];
    for (int bin : binOf) {
      binStart[bin]++;
    }
    Counts.toStartsInPlace(binStart);
  }

  /** By own bin, its names. The lists have this rank's accounts, end to end. */
  public List<Names> names(List<Names> lists) {
    List<byte[][]> byRank =
        Stream.of(team.exchange(messages(lists))).map(NameShuffle::split).toList();
    return Parallel.map(
        bins.count(team.rank()),
        bin -> {
          for (int rank = 0; rank < team.size(); rank++) {
            arrived[rank][bin] = new ByteReader(byRank.get(rank)[bin]).readVarInt();
          }
          return PackedNames.decode(byRank.stream().map(all -> new ByteReader(all[bin])).toList());
        });
  }

  /** By own bin, the values that are given by account. The names must have gone first. */
  public List<int[]> values(int[] byAccount) {
    int[] byBin = deal(byAccount);
    int[][] sent = new int[team.size()][];
    Arrays.setAll(
        sent,
        rank ->
            Arrays.copyOfRange(byBin, binStart[bins.first(rank)], binStart[bins.first(rank + 1)]));
    int[][] received = Collectives.exchange(team, sent);
    int[] next = new int[team.size()];
    int[][] values = new int[bins.count(team.rank())][];
    for (int bin = 0; bin < values.length; bin++) {
      int number = bin;
      values[bin] = new int[Stream.of(arrived).mapToInt(counts -> counts[number]).sum()];
      for (int rank = 0, at = 0; rank < team.size(); at += arrived[rank++][bin]) {
        System.arraycopy(received[rank], next[rank], values[bin], at, arrived[rank][bin]);
        next[rank] += arrived[rank][bin];
      }
    }
    return List.of(values);
  }

  /** A message has the {@link PackedNames} of each of its rank's bins, as segments. */
  private byte[][] messages(List<Names> lists) {
    List<byte[]> packed = PackedNames.encode(lists, binOf, binStart);
    return IntStream.range(0, team.size())
        .mapToObj(rank -> packed.subList(bins.first(rank), bins.first(rank + 1)))
        .map(its -> Segments.write(new ByteWriter(), its).toArray())
        .toArray(byte[][]::new);
  }

  private int[] deal(int[] byAccount) {
    int[] byBin = new int[binOf.length];
    int[] next = binStart.clone();
    for (int account = 0; account < binOf.length; account++) {
      byBin[next[binOf[account]]++] = byAccount[account];
    }
    return byBin;
  }

  private static byte[][] split(byte[] message) {
    return Segments.read(new ByteReader(message)).toArray(byte[][]::new);
  }
}
