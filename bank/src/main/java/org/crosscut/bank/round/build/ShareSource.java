package org.crosscut.bank.round.build;

import java.util.Optional;
import org.crosscut.graph.EdgeList;

/** What one rank builds its part of a share from. */
public interface ShareSource {
  /** An earlier round's, at all ranks or none. */
  Optional<KeptBlocks> keptBlocks();

  /** The {@link AccountHashes} by owned place. Collective. */
  long[] hashes();

  /** Called once for each of this rank's shards, on other threads, beside the two above. */
  EdgeList shard(int shard);

  /** The round that is being built for. */
  long round();

  /**
   * Hears each owned place's vertex, or -1, before the rows are sorted. Collective.
   *
   * @param spareBytes how much of this rank's room the round is expected to leave
   */
  void numbered(int[] vertexOfPlace, long spareBytes);
}
