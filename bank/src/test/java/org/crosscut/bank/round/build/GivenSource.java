package org.crosscut.bank.round.build;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.crosscut.base.Progress;
import org.crosscut.base.Weighting;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.pairs.Graphs;
import org.crosscut.ledger.ShardReader;
import org.jspecify.annotations.Nullable;

/** The cut of bank 0, as a test has made it up. */
interface GivenSource extends ShareSource, ShareSource.Names {
  record Pair(int low, int high) {}

  /** What a whole team has built. */
  final class Result {
    final Map<Pair, Float> pairs = new HashMap<>();
    int[] vertexOfId = {};
    int[] blockStarts = {};
    byte[] ghostBank = {};

    int own() {
      return blockStarts[blockStarts.length - 1];
    }

    int blockOf(int vertex) {
      return new Partition(blockStarts).owner(vertex);
    }
  }

  EdgeList shard(int shard);

  @Override
  default int bank() {
    return 0;
  }

  @Override
  default List<Integer> members() {
    return IntStream.range(0, SyntheticBank.BANKS).boxed().toList();
  }

  @Override
  default long numbering() {
    return 0;
  }

  @Override
  default Weighting weights() {
    return Weighting.AMOUNT;
  }

  @Override
  default Names names(int page) {
    return this;
  }

  /** The ids that have a holder, in order of that and then of their hashes. */
  default int[] order() {
    return IntStream.range(0, accounts())
        .filter(id -> holder(id) >= 0)
        .boxed()
        .sorted(
            Comparator.comparingInt(this::holder).thenComparing(this::hash, Long::compareUnsigned))
        .mapToInt(id -> id)
        .toArray();
  }

  @Override
  default void read(int shard, ShardReader.PairVisitor visitor) {
    visitor.paid(shard(shard).trimmed());
  }

  default Result build(int ranks, @Nullable Layout layout) {
    List<Result> parts = LocalTeams.run(ranks, team -> part(team, layout));
    parts.subList(1, ranks).forEach(other -> parts.getFirst().pairs.putAll(other.pairs));
    return parts.getFirst();
  }

  private Result part(Team team, @Nullable Layout layout) {
    Result part = new Result();
    try (Share share =
        Shares.build(team, this, layout, null, Shares.Listener.NONE, Progress.NONE)) {
      part.vertexOfId = share.vertexOfId();
      part.blockStarts = share.pieceStarts();
      part.ghostBank = share.ghostBank();
      for (EdgeList edges : Graphs.edgesOf(share.pairs())) {
        for (int i = 0; i < edges.size(); i++) {
          part.pairs.put(new Pair(edges.from()[i], edges.to()[i]), edges.weight()[i]);
        }
      }
    }
    return part;
  }
}
