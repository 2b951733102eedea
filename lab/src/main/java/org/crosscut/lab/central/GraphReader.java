package org.crosscut.lab.central;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.client.Failure;
import org.crosscut.client.input.InputFile;
import org.crosscut.client.input.Transfer;
import org.crosscut.client.input.TransferInput;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;

/**
 * Sums an input into a graph. Positive amounts cannot cancel, so floating point adds them safely.
 * Pairs that have a reversal are summed in exact decimals, on a second reading of their file.
 */
final class GraphReader {
  private final TransferInput input;

  /** For each bank, its accounts' numbers in the order that threads met them. */
  private final List<Map<String, Integer>> met = new ArrayList<>();

  private final AtomicInteger metCount = new AtomicInteger();

  GraphReader(TransferInput input) {
    if (input.banks().isEmpty()) {
      throw new Failure("the input holds no transfers.");
    }
    this.input = input;
    input.banks().forEach(_ -> met.add(new ConcurrentHashMap<>()));
  }

  WholeGraph read() {
    List<FileSums> files = input.files().stream().map(FileSums::new).toList();
    input.requireOneCurrency(
        Parallel.map(files.size(), file -> files.get(file).read().requireSomethingToReverse()));
    List<EdgeList> edges = Parallel.map(files.size(), file -> files.get(file).edges());
    Vertices vertices = renumberInPlace(edges);
    List<WholeGraph.Owned> owned =
        IntStream.range(0, met.size()).mapToObj(bank -> owned(files, bank)).toList();
    Graph graph = Graph.build(Team.SOLO, Partition.even(vertices.count(), 1), edges);
    return new WholeGraph(graph, vertices, owned);
  }

  private static WholeGraph.Owned owned(List<FileSums> files, int bank) {
    return new WholeGraph.Owned(
        files.stream().mapToLong(file -> file.transfers[bank]).sum(),
        files.stream().map(file -> file.amounts[bank]).reduce(BigDecimal.ZERO, BigDecimal::add));
  }

  /** Drops accounts with no edge, and gives the rest numbers that do not depend on timing. */
  private Vertices renumberInPlace(List<EdgeList> edges) {
    BitSet live = new BitSet();
    for (EdgeList list : edges) {
      for (int edge = 0; edge < list.size(); edge++) {
        live.set(list.from()[edge]);
        live.set(list.to()[edge]);
      }
    }
    List<String[]> names =
        Parallel.map(
            met.size(),
            bank ->
                met.get(bank).entrySet().stream()
                    .filter(account -> live.get(account.getValue()))
                    .map(Map.Entry::getKey)
                    .sorted()
                    .toArray(String[]::new));
    Vertices vertices = new Vertices(input.banks(), names);
    int[] vertexOf = new int[metCount.get()];
    Parallel.forEach(
        met.size(),
        bank -> met.get(bank).forEach((name, id) -> vertexOf[id] = vertices.find(bank, name)));
    Parallel.forEach(
        edges.size(),
        index -> {
          EdgeList list = edges.get(index);
          for (int edge = 0; edge < list.size(); edge++) {
            list.from()[edge] = vertexOf[list.from()[edge]];
            list.to()[edge] = vertexOf[list.to()[edge]];
          }
        });
    return vertices;
  }

  private long pair(Transfer transfer) {
    return pair(
        id(transfer.fromBank(), transfer.fromAccount()),
        id(transfer.toBank(), transfer.toAccount()));
  }

  private static long pair(int payer, int payee) {
    return (long) payer << 32 | payee;
  }

  private int id(int bank, String account) {
    return met.get(bank).computeIfAbsent(account, _ -> metCount.getAndIncrement());
  }

  private static void addIfEdge(EdgeList edges, long pair, BigDecimal amount) {
    int payer = (int) (pair >>> 32);
    if (amount.signum() > 0 && payer != (int) pair) {
      edges.add(payer, (int) pair, amount.floatValue());
    }
  }

  /** One file's owned rows. All of a payer's rows are in one file, so files do not interact. */
  private final class FileSums {
    private final InputFile file;
    private final long[] transfers = new long[met.size()];
    private final BigDecimal[] amounts = new BigDecimal[met.size()];
    private final EdgeList payments = new EdgeList();
    private final LongOpenHashSet reversed = new LongOpenHashSet();

    FileSums(InputFile file) {
      this.file = file;
      Arrays.fill(amounts, BigDecimal.ZERO);
    }

    InputFile.Summary read() {
      return file.read(transfer -> {
        if (file.owns(transfer)) {
          BigDecimal amount = new BigDecimal(transfer.amount());
          transfers[transfer.fromBank()]++;
          amounts[transfer.fromBank()] = amounts[transfer.fromBank()].add(amount);
          long pair = pair(transfer);
          addIfEdge(payments, pair, amount);
          if (amount.signum() < 0) {
            reversed.add(pair);
          }
        }
      });
    }

    EdgeList edges() {
      if (reversed.isEmpty()) {
        return payments;
      }
      EdgeList edges = new EdgeList(payments.size());
      for (int edge = 0; edge < payments.size(); edge++) {
        if (!reversed.contains(pair(payments.from()[edge], payments.to()[edge]))) {
          edges.add(payments.from()[edge], payments.to()[edge], payments.weight()[edge]);
        }
      }
      Long2ObjectOpenHashMap<BigDecimal> sums = new Long2ObjectOpenHashMap<>();
      file.read(transfer -> {
        if (file.owns(transfer) && reversed.contains(pair(transfer))) {
          sums.merge(pair(transfer), new BigDecimal(transfer.amount()), BigDecimal::add);
        }
      });
      sums.forEach((pair, sum) -> addIfEdge(edges, pair, sum));
      return edges;
    }
  }
}
