package org.crosscut.spectral.sparsify;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.LastingTeam;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;

/** Deals a graph to banks, runs each bank's sparsifier, passes the classes on, and merges. */
public final class Banks {
  /** The errors and counts are the largest, or the sum, over the banks. Early pairs weigh one. */
  public record Merged(Graph graph, Graph early, double error, long boundedEdges, int repairs) {}

  /** One rank's part of a share. */
  private record Part(Graph graph, Prepared prepared, List<EdgeList> early) {}

  /** One bank's pairs, and the account that each of its vertices is. */
  private record Share(EdgeList edges, int[] account, int[] ghostStarts) {
    Part prepare(Team team, double epsilon, long seed, boolean withEarlyPairs) {
      Partition partition = Partition.even(account.length, team.size());
      Graph graph = Graph.build(team, partition, team.rank() == 0 ? List.of(edges) : List.of());
      byte[] ghostBank = new byte[graph.slots()];
      for (int slot = 0; slot < ghostBank.length; slot++) {
        int id = graph.globalId(slot);
        ghostBank[slot] =
            (byte) (Arrays.stream(ghostStarts).filter(first -> first <= id).count() - 1);
      }
      List<EdgeList> early = new ArrayList<>();
      int banks = ghostStarts.length - 1;
      Prepared prepared =
          Sparsifier.prepare(
              graph, ghostBank, banks, epsilon, seed, withEarlyPairs ? early::addAll : null);
      return new Part(graph, prepared, early);
    }

    /** Turns slots into accounts. */
    List<EdgeList> namedInPlace(Graph graph, List<EdgeList> lists) {
      for (EdgeList edges : lists) {
        for (int i = 0; i < edges.size(); i++) {
          edges.from()[i] = account[graph.globalId(edges.from()[i])];
          edges.to()[i] = account[graph.globalId(edges.to()[i])];
        }
      }
      return lists;
    }

    byte[] owned(Team team, byte[] byAccount) {
      Partition partition = Partition.even(account.length, team.size());
      byte[] owned = new byte[partition.count(team.rank())];
      for (int v = 0; v < owned.length; v++) {
        owned[v] = byAccount[account[partition.first(team.rank()) + v]];
      }
      return owned;
    }
  }

  private final int accounts;
  private final EdgeList payments;
  private final List<Share> shares = new ArrayList<>();
  private boolean withEarlyPairs;

  /** Each payment belongs to the bank of its first end. */
  public Banks(int accounts, EdgeList payments, IntUnaryOperator bankOf) {
    this.accounts = accounts;
    this.payments = payments;
    int[] bank = IntStream.range(0, accounts).map(bankOf).toArray();
    int banks = Arrays.stream(bank).max().orElse(0) + 1;
    for (int self = 0; self < banks; self++) {
      shares.add(share(bank, banks, self));
    }
  }

  private Share share(int[] bank, int banks, int self) {
    int[] owned =
        IntStream.range(0, payments.size()).filter(i -> bank[payments.from()[i]] == self).toArray();
    BitSet ends = new BitSet();
    for (int i : owned) {
      ends.set(payments.from()[i]);
      ends.set(payments.to()[i]);
    }
    List<Integer> order = new ArrayList<>();
    ends.stream().filter(v -> bank[v] == self).forEach(order::add);
    int[] ghostStarts = new int[banks + 1];
    for (int peer = 0; peer <= banks; peer++) {
      int wanted = peer;
      ghostStarts[peer] = order.size();
      ends.stream().filter(v -> bank[v] == wanted && wanted != self).forEach(order::add);
    }
    int[] vertex = new int[accounts];
    IntStream.range(0, order.size()).forEach(v -> vertex[order.get(v)] = v);
    EdgeList edges = new EdgeList();
    for (int i : owned) {
      edges.add(vertex[payments.from()[i]], vertex[payments.to()[i]], payments.weight()[i]);
    }
    return new Share(edges, order.stream().mapToInt(v -> v).toArray(), ghostStarts);
  }

  /** From now on every bank gives out early pairs. */
  public Banks withEarlyPairs() {
    withEarlyPairs = true;
    return this;
  }

  public Graph whole() {
    return merge(List.of(payments));
  }

  public Merged sparsify(double epsilon, long seed, int ranks) {
    byte[] classes = new byte[accounts];
    List<List<Part>> prepared = new ArrayList<>();
    List<LastingTeam> lasting = Stream.generate(LastingTeam::new).limit(ranks).toList();
    UnaryOperator<Team> renewed =
        team -> {
          lasting.get(team.rank()).renew(team);
          return lasting.get(team.rank());
        };
    for (Share share : shares) {
      long bankSeed = seed * shares.size() + prepared.size();
      prepared.add(
          LocalTeams.run(
              ranks, team -> vouch(renewed.apply(team), share, epsilon, bankSeed, classes)));
    }
    List<Sample> samples = new ArrayList<>();
    List<EdgeList> kept = new ArrayList<>();
    List<EdgeList> early = new ArrayList<>();
    for (int bank = 0; bank < shares.size(); bank++) {
      Share share = shares.get(bank);
      List<Part> parts = prepared.get(bank);
      List<Sample> byRank =
          LocalTeams.run(
              ranks,
              team -> {
                byte[] ghostClasses = share.owned(renewed.apply(team), classes);
                return parts
                    .get(team.rank())
                    .prepared
                    .begin()
                    .finish(ghostClasses, _ -> {}, _ -> {});
              });
      samples.add(byRank.getFirst());
      for (int rank = 0; rank < ranks; rank++) {
        Graph graph = parts.get(rank).graph;
        kept.addAll(share.namedInPlace(graph, byRank.get(rank).kept()));
        early.addAll(share.namedInPlace(graph, parts.get(rank).early));
      }
    }
    return new Merged(
        merge(kept),
        merge(early),
        samples.stream().mapToDouble(Sample::error).max().orElse(0),
        samples.stream().mapToLong(Sample::boundedEdges).sum(),
        samples.stream().mapToInt(Sample::repairs).sum());
  }

  private Part vouch(Team team, Share share, double epsilon, long seed, byte[] classes) {
    Part here = share.prepare(team, epsilon, seed, withEarlyPairs);
    byte[][] byRank = Collectives.gather(team, here.prepared.classes());
    int v = 0;
    for (byte[] part : byRank) {
      for (int i = 0; i < part.length && v < share.ghostStarts[0]; i++) {
        classes[share.account[v++]] = part[i];
      }
    }
    return here;
  }

  private Graph merge(List<EdgeList> edges) {
    return Graph.build(Team.SOLO, Partition.even(accounts, 1), edges);
  }
}
