package org.crosscut.bank.flows;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.crosscut.bank.rings.RingMemory;
import org.crosscut.bank.round.Voters;
import org.crosscut.base.Aside;
import org.crosscut.base.Parallel;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.flows.FlowLinks;
import org.crosscut.protocol.flows.FlowPeers;
import org.crosscut.protocol.flows.FlowPictures;
import org.crosscut.protocol.flows.Parcels;
import org.crosscut.protocol.wire.RingOverlaps;
import org.jspecify.annotations.Nullable;

/**
 * A bank's search for flows in one attempt at a round. It runs at rank 0, beside the rest of the
 * round, with which it shares nothing but the cut.
 */
public final class FlowSearch implements AutoCloseable {
  private final Aside<Optional<String>> work;

  /**
   * Starts it. Every rank may call this.
   *
   * @param brief null if the bank takes no part, which the hub is then told
   */
  public FlowSearch(
      RoundSpec spec,
      int bank,
      int rank,
      @Nullable FlowBrief brief,
      Courier courier,
      Voters voters) {
    if (rank == 0 && brief == null) {
      courier.send(spec.hub(), FlowPeers.TOPIC, new FlowPeers(false, new BitSet()).encode());
    }
    work =
        new Aside<>(
            "flows",
            () ->
                rank > 0 || brief == null
                    ? Optional.empty()
                    : Optional.of(new Steps(spec, bank, brief, courier, voters).run()));
  }

  /** The name of the {@link FlowFile} that the voters now have, if this rank searched. */
  public @Nullable String await() {
    return work.await().orElse(null);
  }

  @Override
  public void close() {
    work.close();
  }

  private record Steps(RoundSpec spec, int bank, FlowBrief brief, Courier courier, Voters voters) {
    String run() {
      Directory directory = new Directory(spec, bank, brief, voters);
      PairDays days = new PairDays(brief.newestDay());
      try (Pool pool = new Pool(bank, directory.own(), days.firstDay())) {
        int[] submitted = submit(directory, pool);
        byte[] reply =
            Parcels.receive(courier, new int[] {spec.hub()}, FlowPictures.TOPIC).getFirst();
        FlowFile file =
            new Evidence(spec.banks(), directory, pool, days, submitted)
                .of(FlowPictures.decode(reply).pictures(), brief.memory());
        Parcels.send(courier, spec.hub(), FlowPictures.OVERLAPS_TOPIC, overlaps(file).encode());
        return voters.store(0, file.encode());
      }
    }

    private int[] submit(Directory directory, Pool pool) {
      int banks = spec.banks().size();
      Halves halves = new Scan(brief, voters, directory, pool).run();
      Quotas quotas = Quotas.of(spec, halves.active());
      BitSet seeds = Watch.seeds(pool, directory, quotas.watched());
      List<BitSet> picked =
          Parallel.map(Scoring.LISTS.size(), list -> Picks.of(list, pool, halves, quotas));
      picked.getFirst().or(seeds);
      Swap swap = new Swap(banks, pool, directory, halves, picked);
      Peers peers = Peers.meet(courier, spec.hub(), swap.wanted(quotas.peers(), seeds));
      picked.getFirst().or(Watch.sequels(pool, swap.withSeedsOf(peers, seeds), quotas.sequels()));
      List<Relay> relays = Relay.run(swap.run(peers), seeds, directory, peers);
      Submission submission = new Submission(banks, directory, relays, brief.scrambler());
      Parcels.send(courier, spec.hub(), FlowLinks.TOPIC, submission.agree(quotas, peers));
      return submission.links();
    }

    /** An account may be in several flows, tonight's and earlier ones. */
    private RingOverlaps overlaps(FlowFile file) {
      RingMemory memory = RingMemory.decode(brief.memory());
      Map<Long, List<Integer>> places = new HashMap<>();
      for (int rank : file.ranks().toArray()) {
        for (String account : file.accounts(rank)) {
          places.computeIfAbsent(RingMemory.hash(account), _ -> new ArrayList<>()).add(rank - 1);
        }
      }
      IntArrayList sightings = new IntArrayList();
      for (int known = 0; known < memory.rings().size(); known++) {
        for (long hash : memory.rings().get(known).hashes()) {
          for (int place : places.getOrDefault(hash, List.of())) {
            sightings.add(place);
            sightings.add(known);
          }
        }
      }
      return RingOverlaps.count(
          memory.round(), memory.forgotten(), sightings.toIntArray(), new int[0]);
    }
  }
}
