package org.crosscut.bank.round.build;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.crosscut.base.Counts;
import org.crosscut.base.Progress;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Tables;
import org.crosscut.graph.pairs.Graphs;
import org.crosscut.ledger.ShardReader;

/** The cut of bank 0, as a test has made it up. */
interface GivenSource extends ShareSource {
  record Pair(int low, int high) {}

  /** What a whole team has built. */
  final class Result implements BuiltShare.Listener {
    final List<byte[]> files = new ArrayList<>();
    final Map<Pair, Float> pairs = new HashMap<>();
    int[] vertexOfId = {};
    int[] blockStarts = {};
    byte[] ghostBank = {};

    @Override
    public void foundBlocks(List<byte[]> found) {
      files.addAll(found);
    }

    @Override
    public void numbered(int[] vertices, int[] starts, ShareMemory memory) {
      vertexOfId = vertices;
      blockStarts = starts;
    }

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
  default boolean hasStrangers() {
    return IntStream.range(0, accounts()).anyMatch(id -> holder(id) < 0);
  }

  @Override
  default Order sort(int[] tagOfId) {
    int[] ids = IntStream.of(order()).filter(id -> holder(id) == 0 || tagOfId[id] >= 0).toArray();
    int[] starts = new int[SyntheticBank.BANKS + 1];
    for (int id : ids) starts[holder(id)]++;
    Counts.toStartsInPlace(starts);
    return new Order(ids, Tables.select(tagOfId, ids), starts);
  }

  /** The ids that have a holder, in order of that and then of their hashes. */
  default int[] order() {
    return IntStream.range(0, accounts())
        .filter(id -> holder(id) >= 0)
        .boxed()
        .sorted(Comparator.comparingInt(this::holder).thenComparingLong(this::hash))
        .mapToInt(id -> id)
        .toArray();
  }

  @Override
  default void read(int shard, ShardReader.PairVisitor visitor) {
    visitor.paid(shard(shard).trimmed());
  }

  /** {@code earlier} are the files of an earlier result. */
  default Result build(int ranks, long round, List<byte[]> earlier) {
    List<String> names = IntStream.range(0, earlier.size()).mapToObj(Integer::toString).toList();
    KeptBlocks kept = new KeptBlocks(round, names, name -> earlier.get(Integer.parseInt(name)));
    List<Result> parts = LocalTeams.run(ranks, team -> part(team, kept));
    for (Result other : parts.subList(1, ranks)) {
      parts.getFirst().files.addAll(other.files);
      parts.getFirst().pairs.putAll(other.pairs);
    }
    return parts.getFirst();
  }

  private Result part(Team team, KeptBlocks kept) {
    Result part = new Result();
    try (BuiltShare built = BuiltShare.of(team, this, kept, part, Progress.NONE)) {
      part.ghostBank = built.share().ghostBank();
      for (EdgeList edges : Graphs.edgesOf(built.share().pairs())) {
        for (int i = 0; i < edges.size(); i++) {
          part.pairs.put(new Pair(edges.from()[i], edges.to()[i]), edges.weight()[i]);
        }
      }
    }
    return part;
  }
}
