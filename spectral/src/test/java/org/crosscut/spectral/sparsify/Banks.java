package org.crosscut.spectral.sparsify;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Phaser;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.graph.pairs.Graphs;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.spectral.sparsify.boundary.Peers;
import org.crosscut.spectral.sparsify.slow.Forework;
import org.crosscut.spectral.sparsify.slow.Shares;

/** Deals a graph to banks, runs each bank's sparsifier, passes their messages on, and merges. */
public final class Banks {
  private static final int TILES = 5;

  /** The errors and counts are the largest, or the sum, over the banks. */
  public record Merged(Graph graph, double error, long boundedEdges, int repairs) {}

  private interface Sampler {
    Sample sample(Pairs share, Peers peers, int bank);
  }

  /** One rank's kept edges, between accounts. */
  private record Part(List<EdgeList> kept, Sample sample) {}

  /** One bank's pairs, and the account that each of its vertices is. */
  private record Share(EdgeList edges, int own, int[] account, byte[] ghostBank) {
    Pairs pairs(Team team, int tiles, int districts) {
      if (districts > 1) {
        return Shares.divided(
            team, own, account.length, own / Math.max(districts, tiles - 1) + 1, districts, edges);
      }
      List<EdgeList> given = team.rank() == 0 ? List.of(edges) : List.of();
      return Graphs.pairsOf(team, own, account.length, account.length / tiles + 1, given);
    }

    List<EdgeList> named(Pairs kept) {
      List<EdgeList> lists = Graphs.edgesOf(kept);
      for (EdgeList some : lists) {
        for (int i = 0; i < some.size(); i++) {
          some.from()[i] = account[some.from()[i]];
          some.to()[i] = account[some.to()[i]];
        }
      }
      return lists;
    }
  }

  private final int accounts;
  private final EdgeList payments;
  private final List<Share> shares = new ArrayList<>();
  private int tiles = TILES;
  private int districts = 1;

  /** Each payment belongs to the bank of its first end. */
  public Banks(int accounts, EdgeList payments, IntUnaryOperator bankOf) {
    this.accounts = accounts;
    this.payments = payments;
    int[] bank = IntStream.range(0, accounts).map(bankOf).toArray();
    for (int self = 0, last = IntStream.of(bank).max().orElse(0); self <= last; self++) {
      shares.add(share(bank, self));
    }
  }

  private Share share(int[] bank, int self) {
    int[] owned =
        IntStream.range(0, payments.size()).filter(i -> bank[payments.from()[i]] == self).toArray();
    BitSet ends = new BitSet();
    for (int i : owned) {
      ends.set(payments.from()[i]);
      ends.set(payments.to()[i]);
    }
    int[] ghosts = ends.stream().filter(v -> bank[v] != self).toArray();
    int[] account =
        IntStream.concat(ends.stream().filter(v -> bank[v] == self), IntStream.of(ghosts))
            .toArray();
    byte[] ghostBank = new byte[ghosts.length];
    IntStream.range(0, ghosts.length).forEach(i -> ghostBank[i] = (byte) bank[ghosts[i]]);
    int[] vertex = new int[accounts];
    IntStream.range(0, account.length).forEach(v -> vertex[account[v]] = v);
    EdgeList edges = new EdgeList();
    for (int i : owned) {
      edges.add(vertex[payments.from()[i]], vertex[payments.to()[i]], payments.weight()[i]);
    }
    return new Share(edges, account.length - ghosts.length, account, ghostBank);
  }

  /** Puts each bank's own accounts in one tile, as a large bank's communities are. */
  Banks inWholeTiles() {
    tiles = 1;
    return this;
  }

  /** The borders cut each bank's own accounts evenly, whatever joins them. */
  public Banks inDistricts(int count) {
    districts = count;
    return this;
  }

  EdgeList payments() {
    return payments;
  }

  public Graph whole() {
    return merge(List.of(payments));
  }

  public Merged sparsify(double epsilon, long seed, int ranks) {
    return run(
        ranks,
        (share, peers, bank) ->
            Sparsifier.sample(share, peers, epsilon, seed * shares.size() + bank, _ -> {}));
  }

  Merged sparsify(Budget budget) {
    return run(
        1,
        (share, peers, bank) ->
            Sparsifier.sample(
                share,
                Sparsifier.rates(
                    share, Sparsifier.begin(share, 1 + bank), peers, budget, 1 + bank, _ -> {}),
                _ -> {},
                Previews.IGNORED));
  }

  /**
   * The rates are made by two ranks, beside their forework. And each then samples alone as if it
   * had lost the other.
   */
  List<Graph> sparsifyAfterLoss(double epsilon, long seed) {
    Share only = shares.getFirst();
    return LocalTeams.run(
        2,
        team -> {
          Rates rates;
          try (Pairs half = only.pairs(team, tiles, districts)) {
            Forework begun = Sparsifier.begin(half, seed);
            IntStream.range(0, half.tiles().count())
                .filter(half.tiles()::isMine)
                .forEach(begun::hearOf);
            rates = Sparsifier.rates(half, begun, nobody(), epsilon, seed, _ -> {});
          }
          try (Pairs all = only.pairs(Team.SOLO, tiles, districts);
              Sample sample = Sparsifier.sample(all, rates, _ -> {}, Previews.IGNORED)) {
            return merge(only.named(sample.kept()));
          }
        });
  }

  private Merged run(int ranks, Sampler sampler) {
    Mail mail =
        new Mail(
            new Phaser(shares.size() * ranks),
            new byte[shares.size()][accounts],
            new byte[accounts]);
    List<List<Part>> byBank =
        LocalTeams.run(
            shares.size(),
            banks -> LocalTeams.run(ranks, team -> run(banks.rank(), team, mail, sampler)));
    List<Sample> samples = byBank.stream().map(parts -> parts.getFirst().sample).toList();
    return new Merged(
        merge(byBank.stream().flatMap(List::stream).flatMap(part -> part.kept.stream()).toList()),
        samples.stream().mapToDouble(Sample::error).max().orElse(0),
        samples.stream().mapToLong(Sample::boundedEdges).sum(),
        samples.stream().mapToInt(Sample::repairs).sum());
  }

  private Part run(int bank, Team team, Mail mail, Sampler sampler) {
    Share share = shares.get(bank);
    try (Pairs pairs = share.pairs(team, tiles, districts);
        Sample sample = sampler.sample(pairs, new Others(bank, mail), bank)) {
      return new Part(share.named(sample.kept()), sample);
    } catch (RuntimeException | Error e) {
      mail.allRanks.forceTermination();
      throw e;
    }
  }

  private Graph merge(List<EdgeList> edges) {
    return Graph.build(Team.SOLO, Partition.even(accounts, 1), edges);
  }

  private record Mail(Phaser allRanks, byte[][] supportByBank, byte[] classes) {}

  /** The peers of a bank that has every account. */
  public Peers nobody() {
    return new Others(0, new Mail(new Phaser(1), new byte[1][accounts], new byte[accounts]));
  }

  private final class Others implements Peers {
    private final int self;
    private final Share share;
    private final Mail mail;
    private final int[] accountOfRow;
    private final int[] rowOfAccount = new int[accounts];

    Others(int self, Mail mail) {
      this.self = self;
      this.share = shares.get(self);
      this.mail = mail;
      IntStream paid = IntStream.range(0, banks()).flatMap(this::paidBy);
      this.accountOfRow =
          IntStream.concat(IntStream.of(share.account).limit(share.own), paid).distinct().toArray();
      IntStream.range(0, rows()).forEach(row -> rowOfAccount[accountOfRow[row]] = row);
    }

    private IntStream paidBy(int peer) {
      Share other = shares.get(peer);
      return IntStream.range(0, other.ghostBank.length)
          .filter(i -> other.ghostBank[i] == (byte) self)
          .map(i -> other.account[other.own + i]);
    }

    @Override
    public int banks() {
      return shares.size();
    }

    @Override
    public int self() {
      return self;
    }

    @Override
    public byte[] ghostBank() {
      return share.ghostBank;
    }

    @Override
    public int rows() {
      return accountOfRow.length;
    }

    @Override
    public int[] paid(int peer) {
      return paidBy(peer).map(account -> rowOfAccount[account]).toArray();
    }

    @Override
    public byte[][] swapSupport(byte[] byVertex) {
      for (int v = share.own; v < byVertex.length; v++) {
        mail.supportByBank[self][share.account[v]] = byVertex[v];
      }
      mail.allRanks.arriveAndAwaitAdvance();
      return IntStream.range(0, banks())
          .mapToObj(peer -> select(mail.supportByBank[peer], paidBy(peer).toArray()))
          .toArray(byte[][]::new);
    }

    @Override
    public byte[] swapClasses(byte[] byRow) {
      for (int row = 0; row < byRow.length; row++) {
        mail.classes[accountOfRow[row]] = byRow[row];
      }
      mail.allRanks.arriveAndAwaitAdvance();
      return select(mail.classes, share.account);
    }

    private static byte[] select(byte[] byAccount, int[] some) {
      byte[] values = new byte[some.length];
      IntStream.range(0, some.length).forEach(i -> values[i] = byAccount[some[i]]);
      return values;
    }
  }
}
