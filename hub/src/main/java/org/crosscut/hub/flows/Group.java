package org.crosscut.hub.flows;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.crosscut.protocol.flows.FlowList;
import org.crosscut.protocol.flows.FlowPictures;
import org.crosscut.protocol.outcome.Flow;
import org.crosscut.protocol.outcome.Shapes;
import org.crosscut.protocol.outcome.Shapes.Pair;

/** Links that hang together, as a graph of their accounts. It may be listed as a flow. */
final class Group {
  // What a group's score adds to its links' and joints', in points (journal/flows.md).
  private static final int POINTS_A_LOOP = 24;
  private static final int MOST_LOOPS = 3;
  private static final int POINTS_A_BANK = 8;
  private static final int MOST_BANKS = 4;

  private final LinkGraph graph;
  private final Long2IntMap accounts = new Long2IntLinkedOpenHashMap();

  /** Each with its first link. */
  private final Map<Pair, Integer> pairs = new LinkedHashMap<>();

  private final BitSet banks = new BitSet();

  private final int passing;
  private final int points;

  /** {@code sum} is that of the links and their joints. */
  Group(LinkGraph graph, IntList links, int sum, int passing) {
    this.graph = graph;
    this.passing = passing;

    for (int link : links) {
      pairs.putIfAbsent(new Pair(add(graph.payers[link]), add(graph.payees[link])), link);
    }
    this.points =
        sum
            + POINTS_A_LOOP
                * Math.min(MOST_LOOPS, Shapes.oneWay(pairs.keySet()).size() - accounts.size() + 1)
            + POINTS_A_BANK * (Math.min(MOST_BANKS, banks.cardinality()) - 2);
  }

  private int add(long account) {
    banks.set(LinkGraph.bankOf(account));
    accounts.putIfAbsent(account, accounts.size());
    return accounts.get(account);
  }

  int points() {
    return points;
  }

  Set<Long> accounts() {
    return accounts.keySet();
  }

  IntStream banks() {
    return banks.stream();
  }

  boolean qualifies() {
    return points > 0
        && accounts.size() >= 3
        && accounts.size() <= Flow.MOST_ACCOUNTS
        && banks.cardinality() > 1;
  }

  Flow asFlow(FlowList list, int allBanks) {
    long[] byBank = new long[allBanks];
    accounts().forEach(account -> byBank[LinkGraph.bankOf(account)]++);
    List<Integer> bankOf = banksOfAccounts();
    long crossing =
        pairs.keySet().stream()
            .filter(p -> !bankOf.get(p.from()).equals(bankOf.get(p.to())))
            .count();
    return new Flow(
        list,
        Shapes.of(accounts.size(), pairs.keySet()),
        Arrays.stream(byBank).boxed().toList(),
        pairs.size(),
        (int) crossing,
        passing,
        points);
  }

  FlowPictures.Picture pictureFor(int bank, int rank) {
    List<FlowPictures.Arrow> arrows = new ArrayList<>();
    pairs.forEach((pair, link) ->
        arrows.add(new FlowPictures.Arrow(pair.from(), pair.to(), placeAt(bank, link))));
    return new FlowPictures.Picture(rank, banksOfAccounts(), arrows);
  }

  private List<Integer> banksOfAccounts() {
    return accounts().stream().map(LinkGraph::bankOf).toList();
  }

  private int placeAt(int bank, int link) {
    if (LinkGraph.bankOf(graph.payers[link]) == bank) return graph.placesAtPayer[link];
    return LinkGraph.bankOf(graph.payees[link]) == bank
        ? graph.placesAtPayee[link]
        : FlowPictures.FOREIGN;
  }
}
