package org.crosscut.bank.round;

import java.util.Optional;
import org.crosscut.bank.round.build.KeptBlocks;
import org.crosscut.bank.round.build.Places;
import org.crosscut.bank.round.build.ShareSource;
import org.crosscut.bank.round.names.AccountPages;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.ledger.Shards;
import org.crosscut.protocol.RoundSpec;

/** Reads one rank's part of a cut from the voters. */
record CutReader(
    RoundSpec spec, Team team, Places places, Brief brief, Voters voters, AccountPages pages)
    implements ShareSource {
  @Override
  public long round() {
    return spec.round();
  }

  @Override
  public EdgeList shard(int shard) {
    return Shards.decode(voters.shard(shard), spec.weights());
  }

  @Override
  public void readAhead() {
    pages.readAhead();
  }

  @Override
  public long[] hashes() {
    return pages.hashes(brief.greetings().getFirst().order().hasher());
  }

  @Override
  public Optional<KeptBlocks> keptBlocks() {
    return team.size() == 1
        ? Optional.empty()
        : KeptBlocks.read(team, places, spec.round(), brief.blocks(), voters::file);
  }
}
