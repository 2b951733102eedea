package org.crosscut.hub.flows;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.base.Aside;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.hub.analysis.Succession;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.flows.FlowLinks;
import org.crosscut.protocol.flows.FlowList;
import org.crosscut.protocol.flows.FlowPeers;
import org.crosscut.protocol.flows.FlowPictures;
import org.crosscut.protocol.flows.Parcels;
import org.crosscut.protocol.outcome.Flow;
import org.crosscut.protocol.outcome.FlowTable;
import org.crosscut.protocol.outcome.Outcome;
import org.crosscut.protocol.outcome.Trail;
import org.crosscut.protocol.wire.RingOverlaps;
import org.jspecify.annotations.Nullable;

/**
 * The hub's search for flows in one attempt at a round. It runs at rank 0, beside the rest of the
 * round, and shares nothing with that.
 */
public final class FlowHub implements AutoCloseable {
  /** A list has a place for so many of the main list's links, which is for 2,000 accounts. */
  private static final int LINKS_A_PLACE = 25;

  private static final int FEWEST_PLACES = 200;
  private static final int MOST_PLACES = 1 << 15;

  private final Aside<FlowTable> work;

  /** Starts it. Every rank may call this. */
  public FlowHub(
      RoundSpec spec, int rank, Courier courier, @Nullable Outcome previous, Instant requestedAt) {
    Trail.Night tonight = new Trail.Night(spec.round(), requestedAt);
    work =
        new Aside<>(
            "flows",
            () -> rank > 0 ? FlowTable.NONE : new Steps(spec, courier).run(tonight, previous));
  }

  public FlowTable await() {
    return work.await();
  }

  @Override
  public void close() {
    work.close();
  }

  private static final class Steps {
    private final int banks;

    private final Courier courier;
    private final List<Group> listed = new ArrayList<>();
    private final List<Flow> flows = new ArrayList<>();

    /** By account, the first that is listed with it. */
    private final Map<Long, Group> earlier = new HashMap<>();

    Steps(RoundSpec spec, Courier courier) {
      this.banks = spec.banks().size();

      this.courier = courier;
    }

    FlowTable run(Trail.Night tonight, @Nullable Outcome previous) {
      int[] searching = introduce();
      List<LinkGraph> graphs = receiveLinks(searching);
      int places = Math.clamp(graphs.getFirst().size() / LINKS_A_PLACE, FEWEST_PLACES, MOST_PLACES);
      List<Trees> trees = Parallel.map(graphs.size(), list -> new Trees(graphs.get(list)));
      for (FlowList list : FlowList.SHARED) fill(list, trees.get(list.ordinal()), places);
      sendPictures(searching);
      Succession.Rings past =
          Succession.ofFlows(
              tonight,
              flows,
              previous,
              receiveOverlaps(searching),
              Math.max(flows.size(), 2 * places));
      return new FlowTable(
          Arrays.stream(searching).boxed().toList(), flows, past.trails(), past.unlisted());
    }

    /** Tells each bank that takes part its peers, and returns those banks. */
    private int[] introduce() {
      List<FlowPeers> told =
          courier
              .receiveAll(
                  IntStream.range(0, banks)
                      .mapToObj(bank -> new Courier.From(bank, FlowPeers.TOPIC))
                      .toList())
              .stream()
              .map(FlowPeers::decode)
              .toList();
      int[] searching = Indices.where(banks, bank -> told.get(bank).takesPart());
      for (int bank : searching) {
        BitSet peers = new BitSet();
        Arrays.stream(searching)
            .filter(peer -> told.get(bank).peers().get(peer) || told.get(peer).peers().get(bank))
            .forEach(peers::set);
        courier.send(bank, FlowPeers.TOPIC, new FlowPeers(true, peers).encode());
      }
      return searching;
    }

    private List<LinkGraph> receiveLinks(int[] searching) {
      List<byte[]> sent = Parcels.receive(courier, searching, FlowLinks.TOPIC);
      List<LinkGraph.Upload> uploads =
          Parallel.map(
              searching.length,
              i -> new LinkGraph.Upload(searching[i], FlowLinks.decode(sent.get(i), searching[i])));
      return Parallel.map(FlowList.SHARED.size(), list -> new LinkGraph(banks, uploads, list));
    }

    /** Lists the best groups that no earlier list has. Loops and banks lift a group only so far. */
    private void fill(FlowList list, Trees trees, int places) {
      List<Group> best =
          trees.best(places, 4 * places, group -> group.qualifies() && !isListed(group));
      for (Group group : best) {
        group.accounts().forEach(account -> earlier.putIfAbsent(account, group));
      }
      listed.addAll(best);
      flows.addAll(Parallel.map(best.size(), place -> best.get(place).asFlow(list, banks)));
    }

    /** Whether one flow has most of its accounts. */
    private boolean isListed(Group group) {
      int enough = Math.ceilDiv(3 * group.accounts().size(), 4);
      return group.accounts().stream()
          .flatMap(account -> Stream.ofNullable(earlier.get(account)))
          .collect(Collectors.groupingBy(flow -> flow, Collectors.counting()))
          .values()
          .stream()
          .anyMatch(shared -> shared >= enough);
    }

    private void sendPictures(int[] searching) {
      List<IntArrayList> ranks = Stream.generate(IntArrayList::new).limit(banks).toList();
      for (int rank = 1; rank <= listed.size(); rank++) {
        for (int bank : listed.get(rank - 1).banks().toArray()) ranks.get(bank).add(rank);
      }
      List<byte[]> messages =
          Parallel.map(searching.length, i -> pictures(searching[i], ranks.get(searching[i])));
      for (int i = 0; i < searching.length; i++) {
        Parcels.send(courier, searching[i], FlowPictures.TOPIC, messages.get(i));
      }
    }

    private byte[] pictures(int bank, IntArrayList ranks) {
      List<FlowPictures.Picture> pictures =
          ranks.intStream().mapToObj(rank -> listed.get(rank - 1).pictureFor(bank, rank)).toList();
      return new FlowPictures(pictures, listed.size()).encode();
    }

    /** By bank. One that takes no part knows no earlier flow. */
    private List<RingOverlaps> receiveOverlaps(int[] searching) {
      RingOverlaps none = new RingOverlaps(0, new int[0], List.of(), List.of());
      List<RingOverlaps> byBank = new ArrayList<>(Collections.nCopies(banks, none));
      List<byte[]> told = Parcels.receive(courier, searching, FlowPictures.OVERLAPS_TOPIC);
      for (int i = 0; i < searching.length; i++)
        byBank.set(searching[i], RingOverlaps.decode(told.get(i)));
      return byBank;
    }
  }
}
