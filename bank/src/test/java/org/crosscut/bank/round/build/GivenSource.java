package org.crosscut.bank.round.build;

import java.util.Optional;
import java.util.function.IntFunction;
import org.crosscut.graph.EdgeList;

/** A rank's part of a cut that a test has made up. */
record GivenSource(
    long round, IntFunction<EdgeList> shards, long[] hashes, Optional<KeptBlocks> keptBlocks)
    implements ShareSource {
  @Override
  public EdgeList shard(int shard) {
    return shards.apply(shard);
  }

  @Override
  public void numbered(int[] vertexOfPlace, long spareBytes) {}
}
