package org.crosscut.bank.flows;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.crosscut.bank.rings.RingMemory;
import org.crosscut.bank.round.Voters;
import org.crosscut.base.Aside;
import org.crosscut.base.Levels;
import org.crosscut.base.Parallel;
import org.crosscut.base.Progress;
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
      Voters voters,
      Progress progress) {
    if (rank == 0 && brief == null) {
      courier.send(spec.hub(), FlowPeers.TOPIC, new FlowPeers(false, new BitSet()).encode());
    }
    work =
        new Aside<>(
            "flows",
            () -> {
              if (rank > 0 || brief == null) return Optional.empty();
              try (var _ = progress.span("flows")) {
                return Optional.of(new Steps(spec, bank, brief, courier, voters).run());
              }
            });
  }

  /** The name of the {@link FlowFile} that the voters now have, if this rank searched. */
  public @Nullable String await() {
    return work.await().orElse(null);
  }

  @Override
  public void close() {
    work.close();
  }

  /** {@code submitted} is as {@link Submission#links}. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Searched(int[] submitted, List<WatchedFlows.Found> watched) {}

  private record Steps(RoundSpec spec, int bank, FlowBrief brief, Courier courier, Voters voters) {
    String run() {
      Directory directory = new Directory(spec, bank, brief, voters);
      PairDays days = new PairDays(brief.newestDay());
      try (Pool pool = new Pool(bank, directory.own(), days.firstDay())) {
        Searched searched = search(directory, pool);
        FlowPictures reply =
            FlowPictures.decode(
                Parcels.receive(courier, new int[] {spec.hub()}, FlowPictures.TOPIC).getFirst());
        FlowFile file =
            new Evidence(spec.banks(), directory, pool, days, searched.submitted)
                .of(reply.pictures(), brief.memory());
        RingOverlaps overlaps = overlaps(file);
        Parcels.send(courier, spec.hub(), FlowPictures.OVERLAPS_TOPIC, overlaps.encode());
        int ranks = Objects.requireNonNull(reply.listed());
        WatchedFlows own =
            WatchedFlows.decode(brief.watchedBefore())
                .next(overlaps.since(), spec.round(), spec.numberOf(bank), ranks, searched.watched);
        file =
            file.followedBy(
                own, searched.watched.stream().map(WatchedFlows.Found::evidence).toList());
        return voters.store(0, file.encode());
      }
    }

    private Searched search(Directory directory, Pool pool) {
      int banks = spec.banks().size();
      Scan scan = new Scan(brief, voters, directory, pool);
      Halves halves = scan.run();
      Quotas quotas = Quotas.of(spec, halves.active());

      List<BitSet> picked =
          Parallel.map(Scoring.LISTS.size(), list -> Picks.of(list, pool, halves, quotas));

      Swap swap = new Swap(banks, pool, directory, halves, picked);
      BitSet wanted = swap.wanted(quotas.peers());

      Dealings dealings = new Dealings(scan, directory, brief.newestDay());
      WatchedAccounts watched = new WatchedAccounts(spec, dealings, brief.watched());
      Peers peers = Peers.meet(courier, spec.hub(), watched.withPeers(wanted, quotas));
      Tracing tracing = new Tracing(banks, dealings, peers, quotas, brief);
      WatchedFlows past = WatchedFlows.decode(brief.watchedBefore());
      try (var found = new Aside<>("watches", () -> watched.follow(tracing, quotas, past))) {
        // An earlier release goes no further until it has its answers, so a failure must show
        // first.
        if (spec.level() < Levels.FOURTH) {
          var _ = found.await();
        }
        // A peer that only a watch has brought in must not change the lists.
        Peers ofLists = banks - 1 > Quotas.FEWEST_PEERS ? peers.narrowed(wanted) : peers;
        List<Relay> relays = Relay.run(swap.run(ofLists), directory, ofLists);
        Submission submission = new Submission(banks, directory, relays, brief.scrambler());
        Parcels.send(courier, spec.hub(), FlowLinks.TOPIC, submission.agree(quotas, ofLists));
        return new Searched(submission.links(), found.await());
      }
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
      return memory.overlaps(spec, brief.revisions(), sightings.toIntArray(), new int[0]);
    }
  }
}
