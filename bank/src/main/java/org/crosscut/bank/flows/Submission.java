package org.crosscut.bank.flows;

import it.unimi.dsi.fastutil.ints.IntArrayList;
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
import org.crosscut.base.KeyOrder;
import org.crosscut.base.Parallel;
import org.crosscut.graph.Tables;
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

  /** The key of an end at another bank. No account's is as high. */
  private static final long ELSEWHERE = Long.MAX_VALUE;

  static final int CHECK_MASK = (1 << 24) - 1;

  private final Pool pool;
  private final Directory directory;
  private final List<Relay> lists;
  private final LongUnaryOperator scrambler;

  /**
   * By list and then by {@link FlowLinks#lane}, live links. One is inverted if this bank lacks the
   * payment that its payer's bank means.
   */
  private final List<List<IntArrayList>> lanes;

  private int[] links = {};

  Submission(int banks, Directory directory, List<Relay> lists, LongUnaryOperator scrambler) {
    this.pool = lists.getFirst().live().pool();
    this.directory = directory;
    this.lists = lists;
    this.scrambler = scrambler;
    this.lanes =
        lists.stream()
            .map(_ -> Stream.generate(IntArrayList::new).limit(2L * banks).toList())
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
    List<int[]> entries =
        lanes.stream()
            .map(ofList -> Tables.join(ofList.stream().map(IntArrayList::toIntArray).toList()))
            .toList();
    links = Tables.join(Parallel.map(lists.size(), list -> linksOf(list, entries.get(list))));
    int[] pseudonyms = pseudonyms();
    List<FlowLinks> upload =
        Parallel.map(
            lists.size(),
            list -> {
              int first = entries.stream().limit(list).mapToInt(some -> some.length).sum();
              return upload(list, entries.get(list), first, pseudonyms);
            });
    return FlowLinks.encode(upload, directory.bank());
  }

  private int[] linksOf(int list, int[] entries) {
    LiveLinks live = lists.get(list).live();
    int[] found = new int[entries.length];
    for (int i = 0; i < found.length; i++) found[i] = live.link(entries[i] ^ entries[i] >> 31);
    return found;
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
      IntArrayList lane = lanes.get(list).get(FlowLinks.lane(peer, false));
      for (int check : checks(list, shared, places)) out.put(CHECK, check);
      for (int place : places) lane.add(shared[place]);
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
      IntArrayList lane = lanes.get(list).get(FlowLinks.lane(peer, true));
      int[] places = in.getSet(0, shared.length);
      int[] checks = checks(list, shared, places);
      for (int i = 0; i < places.length; i++) {
        lane.add(in.get(CHECK) == checks[i] ? shared[places[i]] : ~shared[places[i]]);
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

  /**
   * Numbers the accounts at this bank's ends, in the order of the round's key. For each link it has
   * the near end's, and then the far end's if that is here too.
   */
  private int[] pseudonyms() {
    long[] keys = new long[2 * links.length];
    Parallel.forRange(
        links.length,
        GRAIN,
        (from, to) -> {
          for (int i = from; i < to; i++) {
            keys[2 * i] = pool.account(links[i]);
            keys[2 * i + 1] = pool.other(links[i]) | -pool.way(links[i]) >> 31;
          }
          for (int i = 2 * from; i < 2 * to; i++) {
            keys[i] =
                keys[i] < 0 ? ELSEWHERE : keys[i] | scrambler.applyAsLong(keys[i]) << Integer.SIZE;
          }
        });
    int[] order = KeyOrder.sortInPlace(keys);
    int[] pseudonyms = new int[keys.length];
    for (int i = 0, next = 0; i < keys.length; i++) {
      if (i > 0 && keys[i] != keys[i - 1]) next++;
      pseudonyms[order[i]] = keys[i] == ELSEWHERE ? FlowLinks.NOBODY : next;
    }
    return pseudonyms;
  }

  /** {@code first} is where the list's entries begin among the {@link #links}. */
  private FlowLinks upload(int list, int[] entries, int first, int[] pseudonyms) {
    Relay relay = lists.get(list);
    FlowLinks upload = FlowLinks.blank(entries.length);
    int[] placeOfLive = new int[relay.live().size()];
    BitSet included = new BitSet(placeOfLive.length);
    for (int lane = 0, place = 0; lane < lanes.get(list).size(); lane++) {
      boolean isIncoming = lane == FlowLinks.lane(lane / 2, true);
      for (int end = place + lanes.get(list).get(lane).size(); place < end; place++) {
        int entry = entries[place];
        int near = entry < 0 ? FlowLinks.NOBODY : pseudonyms[2 * (first + place)];
        int far = pseudonyms[2 * (first + place) + 1];
        upload.lanes()[place] = lane;
        upload.weights()[place] = relay.live().weight(entry ^ entry >> 31);
        upload.payers()[place] = isIncoming ? far : near;
        upload.payees()[place] = isIncoming ? near : far;
        if (entry < 0) continue;
        placeOfLive[entry] = place;
        included.set(entry);
      }
    }
    upload
        .joints()
        .addAll(forest(relay.joints().forHub(included), relay.live(), placeOfLive, entries.length));
    return upload;
  }

  /**
   * At each account, the strongest joints that connect its ends. Their ends' order says nothing.
   */
  private static List<FlowLinks.Joint> forest(
      Joints joints, LiveLinks live, int[] placeOfLive, int links) {
    DisjointSets trees = new DisjointSets(2 * links);
    List<FlowLinks.Joint> all =
        Parallel.map(Joints.PARTS, part -> forest(joints, part, live, placeOfLive, trees)).stream()
            .flatMap(List::stream)
            .toList();
    long[] keys =
        all.stream()
            .mapToLong(joint -> (long) joint.first() << Integer.SIZE | joint.second())
            .toArray();
    return Arrays.stream(KeyOrder.sortInPlace(keys)).mapToObj(all::get).toList();
  }

  /** No end is in two parts, so their trees do not meet. */
  private static List<FlowLinks.Joint> forest(
      Joints joints, int part, LiveLinks live, int[] placeOfLive, DisjointSets trees) {
    record Ranked(int strength, int oneEnd, int otherEnd, int score, boolean isPassedOn) {}
    List<FlowLinks.Joint> kept = new ArrayList<>();
    List<Ranked> all = new ArrayList<>();
    joints.forEach(
        part,
        (one, other, score, isPassedOn) ->
            all.add(
                new Ranked(
                    FlowLinks.strength(score, live.weight(one / 2), live.weight(other / 2)),
                    2 * placeOfLive[one / 2] + one % 2,
                    2 * placeOfLive[other / 2] + other % 2,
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
    return links;
  }
}
