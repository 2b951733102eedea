package org.crosscut.protocol.outcome;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosscut.base.Indices;
import org.crosscut.protocol.outcome.Flow.Shape;

/** Names a flow's shape. A listed flow often has a stray payment or two, which change no name. */
public final class Shapes {
  /** A directed pair, by its ends' places among the accounts. */
  public record Pair(int from, int to) {}

  private final int accounts;
  private final Collection<Pair> pairs;
  private final int[] paying;
  private final int[] paid;

  private Shapes(int accounts, Collection<Pair> pairs) {
    this.accounts = accounts;
    this.pairs = pairs;
    this.paying = new int[accounts];
    this.paid = new int[accounts];
    for (Pair pair : pairs) {
      paying[pair.from()]++;
      paid[pair.to()]++;
    }
  }

  /** The pairs connect all the accounts. */
  public static Shape of(int accounts, Set<Pair> pairs) {
    return new Shapes(accounts, oneWay(pairs)).name();
  }

  /** Money that goes straight back is a refund, and makes no loop. One pair stands for both. */
  public static List<Pair> oneWay(Set<Pair> pairs) {
    return pairs.stream()
        .filter(p -> p.from < p.to || !pairs.contains(new Pair(p.to, p.from)))
        .toList();
  }

  private Shape name() {
    int source = busiest(account -> paying[account]);
    int sink = busiest(account -> paid[account]);
    int centre = busiest(account -> paying[account] + paid[account]);
    int loops = pairs.size() - accounts + 1;
    if (loops > 0 && hasCycle()) return Shape.CYCLE;
    if (loops > 0 && isMost(2 * between(source, sink))) return Shape.SCATTER_GATHER;
    if (loops > 0
        && isMost(
            count(pair ->
                paid[pair.from()] < 2
                    && paying[pair.to()] < 2
                    && paying[pair.from()] > 1
                    && paid[pair.to()] > 1))) {
      return Shape.BIPARTITE;
    }
    if (loops > 1 && 3 * loops >= accounts) return Shape.STACK;
    int most = Math.max(paying[centre], paid[centre]);
    if (most > 1 && isMost(paying[centre] + paid[centre])) {
      if (Math.min(paying[centre], paid[centre]) > 1) return Shape.GATHER_SCATTER;
      return paid[centre] == most ? Shape.FAN_IN : Shape.FAN_OUT;
    }
    long passing = IntStream.range(0, accounts).filter(a -> paying[a] > 0 && paid[a] > 0).count();
    return isMost(passing + 1) ? Shape.CHAIN : Shape.MIXED;
  }

  private boolean isMost(long somePairs) {
    return 10 * somePairs >= 7L * pairs.size();
  }

  private long count(Predicate<Pair> test) {
    return pairs.stream().filter(test).count();
  }

  private int busiest(ToIntFunction<Integer> pairsOf) {
    return IntStream.range(0, accounts).boxed().max(Comparator.comparingInt(pairsOf)).orElseThrow();
  }

  /** The accounts that the one pays, and that pay the other. */
  private long between(int source, int sink) {
    BitSet fed = new BitSet();
    pairs.stream().filter(pair -> pair.from() == source).forEach(pair -> fed.set(pair.to()));
    return count(pair -> pair.to() == sink && fed.get(pair.from()));
  }

  /** Takes away accounts that nobody pays, until none is left or only cycles feed the rest. */
  private boolean hasCycle() {
    Map<Integer, List<Pair>> byPayer = pairs.stream().collect(Collectors.groupingBy(Pair::from));
    int[] left = paid.clone();
    IntArrayList gone = IntArrayList.wrap(Indices.where(accounts, account -> paid[account] == 0));
    for (int next = 0; next < gone.size(); next++) {
      for (Pair pair : byPayer.getOrDefault(gone.getInt(next), List.of())) {
        if (--left[pair.to()] == 0) gone.add(pair.to());
      }
    }
    return gone.size() < accounts;
  }
}
