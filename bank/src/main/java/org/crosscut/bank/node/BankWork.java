package org.crosscut.bank.node;

import java.util.function.IntFunction;
import org.crosscut.bank.round.BankRound;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.protocol.RoundSpec;

/** One round's computation at one node, with the source of its pairs. */
record BankWork(BankRound round, IntFunction<EdgeList> shards) {
  BankWork(RoundSpec spec, int bank, ShardSource source) {
    this(new BankRound(spec, bank), shard -> source.pairs(spec, shard));
  }

  void assist(Team team) {
    round.assist(team, shards);
  }
}
