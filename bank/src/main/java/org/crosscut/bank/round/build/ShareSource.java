package org.crosscut.bank.round.build;

import java.util.Optional;
import org.crosscut.graph.EdgeList;

/** What one rank builds its part of a share from. */
public interface ShareSource {
  /** The round that is being built for. */
  long round();

  /** Called on several threads. */
  EdgeList shard(int shard);

  /** Says that the shards have come, so that the voters are free to send what is needed next. */
  void readAhead();

  /** The {@link AccountHashes} by owned place. Collective. */
  long[] hashes();

  /** An earlier round's, at all ranks or none. */
  Optional<KeptBlocks> keptBlocks();
}
