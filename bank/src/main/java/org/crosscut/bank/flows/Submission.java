package org.crosscut.bank.flows;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.crosscut.base.Hashing;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.protocol.flows.FlowLinks;
import org.crosscut.protocol.flows.FlowList;
import org.crosscut.protocol.wire.SymbolReader;
import org.crosscut.protocol.wire.SymbolWriter;
import org.crosscut.spectral.components.DisjointSets;

/**
 * The links that go to the hub. A payer's bank chooses them and tells the payee's, with a check
 * that rules out a name matched by chance. Both then put them in an order that the hub cannot
 * foresee.
 *
 * <pre>
 * Chosen = Envelope("flow-chosen", 1, Symbols(salt salt (set(place) check{count}){lists}))
 * </pre>
 */
final class Submission {
  private static final int SALT = SymbolWriter.ASCENDING_CONTEXTS;
  private static final int CHECK = SALT + 1;
  private static final int GRAIN = 1 << 16;
  static final int CHECK_MASK = (1 << 24) - 1;

  /** A live link of a list, and whether this bank has the payment that its payer's bank means. */
  private record Entry(int live, boolean isSame) {}

  private final Pool pool;
  private final Directory directory;
  private final List<Relay> lists;
  private final LongUnaryOperator scrambler;

  /** By list and then by {@link FlowLinks#lane}. */
  private final List<List<List<Entry>>> lanes;

  Submission(int banks, Directory directory, List<Relay> lists, LongUnaryOperator scrambler) {
    this.pool = lists.getFirst().live().pool();
    this.directory = directory;
    this.lists = lists;
    this.scrambler = scrambler;
    this.lanes =
        lists.stream()
            .map(_ -> Stream.<List<Entry>>generate(ArrayList::new).limit(2L * banks).toList())
            .toList();
  }

  /** Agrees the links with the peers, and returns the upload. */
  byte[] agree(Quotas quotas, Peers peers) {
    int left = quotas.submitted() - quotas.main();
    List<BitSet> chosen =
        Parallel.map(
            lists.size(),
            list -> lists.get(list).choose(list == FlowList.MAIN.ordinal() ? quotas.main() : left));
    peers.swap("flow-chosen", (out, peer) -> tell(out, peer, chosen), this::hear);
    tell(new SymbolWriter(), directory.bank(), chosen);
    Int2IntMap pseudonyms = pseudonyms();
    List<FlowLinks> upload = Parallel.map(lists.size(), list -> upload(list, pseudonyms));
    return FlowLinks.encode(upload, directory.bank());
  }

  private void tell(SymbolWriter out, int peer, List<BitSet> chosen) {
    // No account has a negative number, so this says nothing of their pseudonyms.
    long salt = scrambler.applyAsLong(-1L - peer) >>> 2;
    out.put(SALT, (int) (salt >>> 31));
    out.put(SALT, (int) salt & Integer.MAX_VALUE);
    for (int list = 0; list < lists.size(); list++) {
      int[] shared = lists.get(list).live().with(peer);
      BitSet isChosen = chosen.get(list);
      int[] places = Indices.where(shared.length, place -> isChosen.get(shared[place]));
      out.putSet(0, places, shared.length);
      List<Entry> lane = lanes.get(list).get(FlowLinks.lane(peer, false));
      for (int check : checks(list, shared, places)) out.put(CHECK, check);
      for (int place : places) lane.add(new Entry(shared[place], true));
      Collections.shuffle(lane, new SplittableRandom(Hashing.mix(salt, list)));
    }
    out.putSet(0, new int[0], sharedOnMain(peer));
  }

  /** The message ends with a list that is always empty, drawn from these links. */
  private int sharedOnMain(int peer) {
    return lists.getFirst().live().with(peer).length;
  }

  private void hear(SymbolReader in, int peer) {
    long salt = (long) in.get(SALT) << 31 | in.get(SALT);
    for (int list = 0; list < lists.size(); list++) {
      int[] shared = lists.get(list).live().with(peer);
      List<Entry> lane = lanes.get(list).get(FlowLinks.lane(peer, true));
      int[] places = in.getSet(0, shared.length);
      int[] checks = checks(list, shared, places);
      for (int i = 0; i < places.length; i++) {
        lane.add(new Entry(shared[places[i]], in.get(CHECK) == checks[i]));
      }
      Collections.shuffle(lane, new SplittableRandom(Hashing.mix(salt, list)));
    }
    var _ = in.getSet(0, sharedOnMain(peer));
  }

  private int[] checks(int list, int[] shared, int[] places) {
    LiveLinks live = lists.get(list).live();
    int[] links = Arrays.stream(places).map(place -> live.link(shared[place])).toArray();
    return Arrays.stream(LinkNames.identities(pool, directory, links))
        .mapToInt(identity -> (int) identity & CHECK_MASK)
        .toArray();
  }

  /** Numbers the accounts at this bank's ends, in the order of the round's key. */
  private Int2IntMap pseudonyms() {
    BitSet seen = new BitSet();
    for (int link : links()) {
      seen.set(pool.account(link));
      if (pool.isInner(link)) seen.set(pool.other(link));
    }
    long[] order = seen.stream().asLongStream().toArray();
    Parallel.forRange(
        order.length,
        GRAIN,
        (from, to) -> {
          for (int i = from; i < to; i++)
            order[i] |= scrambler.applyAsLong(order[i]) << Integer.SIZE;
        });
    LongArrays.radixSort(order);
    Int2IntMap pseudonyms = new Int2IntOpenHashMap(order.length);
    for (long keyed : order) pseudonyms.put((int) keyed, pseudonyms.size());
    return pseudonyms;
  }

  private FlowLinks upload(int list, Int2IntMap pseudonyms) {
    Relay relay = lists.get(list);
    List<FlowLinks.Link> links = new ArrayList<>();
    Int2IntMap placeOfLive = new Int2IntOpenHashMap();
    for (int lane = 0; lane < lanes.get(list).size(); lane++) {
      for (Entry entry : lanes.get(list).get(lane)) {
        int link = relay.live().link(entry.live);
        int near = entry.isSame ? pseudonyms.get(pool.account(link)) : FlowLinks.NOBODY;
        int far = pool.isInner(link) ? pseudonyms.get(pool.other(link)) : FlowLinks.NOBODY;
        boolean isIncoming = pool.isIncoming(link);
        if (entry.isSame) placeOfLive.put(entry.live, links.size());

        links.add(
            new FlowLinks.Link(
                lane,
                relay.live().weight(entry.live),
                isIncoming ? far : near,
                isIncoming ? near : far));
      }
    }
    return new FlowLinks(links, forest(relay, placeOfLive, links.size()));
  }

  /**
   * At each account, the strongest joints that connect its ends. Their ends' order says nothing.
   */
  private List<FlowLinks.Joint> forest(Relay relay, Int2IntMap placeOfLive, int links) {

    LiveLinks live = relay.live();
    BitSet included = new BitSet();
    placeOfLive.keySet().intStream().forEach(included::set);
    Joints joints = relay.joints().forHub(included);
    DisjointSets trees = new DisjointSets(2 * links);
    return Parallel.map(Joints.PARTS, part -> forest(joints, part, live, placeOfLive, trees))
        .stream()
        .flatMap(List::stream)
        .sorted(
            Comparator.comparingInt(FlowLinks.Joint::first)
                .thenComparingInt(FlowLinks.Joint::second))
        .toList();
  }

  /** No end is in two parts, so their trees do not meet. */
  private static List<FlowLinks.Joint> forest(
      Joints joints, int part, LiveLinks live, Int2IntMap placeOfLive, DisjointSets trees) {
    record Ranked(int strength, int oneEnd, int otherEnd, int score, boolean isPassedOn) {}
    List<FlowLinks.Joint> kept = new ArrayList<>();
    List<Ranked> all = new ArrayList<>();
    joints.forEach(
        part,
        (one, other, score, isPassedOn) ->
            all.add(
                new Ranked(
                    FlowLinks.strength(score, live.weight(one / 2), live.weight(other / 2)),
                    2 * placeOfLive.get(one / 2) + one % 2,
                    2 * placeOfLive.get(other / 2) + other % 2,
                    score,
                    isPassedOn)));
    all.sort(Comparator.comparingInt(ranked -> -ranked.strength));
    for (Ranked joint : all) {
      if (trees.find(joint.oneEnd) == trees.find(joint.otherEnd)) continue;
      trees.union(joint.oneEnd, joint.otherEnd);
      kept.add(
          new FlowLinks.Joint(
              Math.min(joint.oneEnd, joint.otherEnd) / 2,
              Math.max(joint.oneEnd, joint.otherEnd) / 2,
              joint.score,
              joint.isPassedOn));
    }
    return kept;
  }

  /** By their places in the upload, the links' numbers in the pool. */
  int[] links() {
    IntArrayList links = new IntArrayList();
    for (int list = 0; list < lists.size(); list++) {
      LiveLinks live = lists.get(list).live();
      lanes.get(list).forEach(lane -> lane.forEach(entry -> links.add(live.link(entry.live))));
    }
    return links.toIntArray();
  }
}
