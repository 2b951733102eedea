package org.crosscut.bank.node;

import java.util.function.BiFunction;
import java.util.function.IntFunction;
import org.crosscut.bank.round.BankRound;
import org.crosscut.graph.EdgeList;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.site.node.Computation;
import org.crosscut.site.node.Rank;

/**
 * One rank's computation in one round, with the source of its pairs.
 *
 * @param first runs rank 0, which is at a voter
 */
record BankWork(
    BankRound round, IntFunction<EdgeList> shards, BiFunction<BankWork, Rank, byte[]> first)
    implements Computation {
  BankWork(RoundSpec spec, int bank, ShardSource source, BiFunction<BankWork, Rank, byte[]> first) {
    this(new BankRound(spec, bank), shard -> source.pairs(spec, shard), first);
  }

  @Override
  public byte[] run(Rank rank) {
    if (rank.team().rank() == 0) {
      return first.apply(this, rank);
    }
    round.assist(rank.team(), shards);
    return new byte[0];
  }
}
