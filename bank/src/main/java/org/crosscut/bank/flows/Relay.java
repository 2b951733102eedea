package org.crosscut.bank.flows;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.protocol.flows.FlowList;
import org.crosscut.protocol.wire.SymbolReader;
import org.crosscut.protocol.wire.SymbolWriter;

/**
 * Passes scores along live links, so that each is judged with those up to two joints away, at
 * whichever banks. An end's <em>support</em> is what its two best joints add: each one's score, the
 * other link's weight, and the support at that link's far end.
 *
 * <pre>
 * Pass = Envelope("flow-pass-N", 1, Symbols(List* 0))      the 0 stands for a list that is always empty
 * List = hasAny [points*]      one for each link with the peer
 * </pre>
 */
final class Relay {
  /** With more, scores come back round loops, and flows grow into honest traffic. */
  private static final int PASSES = 2;

  private static final int MOST_POINTS = 255;
  private static final int HAS_ANY = FlowList.values().length;

  private final LiveLinks live;
  private final Joints joints;

  /** By end, unsigned. */
  private byte[] points;

  private Relay(LiveLinks live, Joints joints) {
    this.live = live;
    this.joints = joints;

    this.points = new byte[2 * live.size()];
  }

  /** Returns them by {@link FlowList}. */
  static List<Relay> run(List<LiveLinks> lists, Directory directory, Peers peers) {
    List<Relay> relays =
        Parallel.map(
            lists.size(),
            list ->
                new Relay(
                    lists.get(list),
                    new Joints(lists.get(list), directory, Scoring.LISTS.get(list))));
    for (int pass = 1; pass <= PASSES; pass++) {
      relays.forEach(Relay::pass);
      peers.swap(
          "flow-pass-" + pass,
          (out, peer) -> {
            relays.forEach(relay -> relay.write(out, relays.indexOf(relay), peer));
            out.put(HAS_ANY, 0);
          },
          (in, peer) -> {
            relays.forEach(relay -> relay.read(in, relays.indexOf(relay), peer));
            var _ = in.getBelow(HAS_ANY, 1);
          });
    }
    return relays;
  }

  private void pass() {
    byte[] best = new byte[points.length];

    byte[] second = new byte[points.length];
    Joints.Visitor visitor =
        (one, other, score, _) -> {
          offer(one, other, score, best, second);
          offer(other, one, score, best, second);
        };
    Parallel.forEach(Joints.PARTS, part -> joints.forEach(part, visitor));
    for (int end = 0; end < best.length; end++) {
      best[end] = (byte) Math.min(MOST_POINTS, (best[end] & 0xff) + (second[end] & 0xff));
    }
    points = best;
  }

  private void offer(int end, int neighbour, int score, byte[] best, byte[] second) {
    int beyond = at(neighbour ^ 1);
    int gain = Math.min(MOST_POINTS, score + live.weight(neighbour / 2) + beyond);
    if (gain <= (second[end] & 0xff)) return;
    second[end] = (byte) Math.min(gain, best[end] & 0xff);
    best[end] = (byte) Math.max(gain, best[end] & 0xff);
  }

  private int at(int end) {
    return points[end] & 0xff;
  }

  private void write(SymbolWriter out, int context, int peer) {
    int[] ends = nearEnds(peer);
    int[] told = new int[ends.length];
    for (int i = 0; i < ends.length; i++) told[i] = at(ends[i]);
    boolean hasAny = Arrays.stream(told).anyMatch(some -> some > 0);
    out.put(HAS_ANY, hasAny ? 1 : 0);
    if (hasAny) for (int some : told) out.put(context, some);
  }

  private void read(SymbolReader in, int context, int peer) {
    if (in.get(HAS_ANY) == 0) return;
    int[] ends = nearEnds(peer);
    byte[] heard = new byte[ends.length];
    for (int i = 0; i < ends.length; i++) heard[i] = (byte) in.get(context);
    for (int i = 0; i < ends.length; i++) points[ends[i] ^ 1] = heard[i];
  }

  /** In short loops, here and in the callers, the cache's misses overlap. */
  private int[] nearEnds(int peer) {
    int[] links = live.with(peer);
    int[] ends = new int[links.length];
    for (int i = 0; i < ends.length; i++) ends[i] = live.nearEnd(links[i]);
    return ends;
  }

  Joints joints() {
    return joints;
  }

  LiveLinks live() {
    return live;
  }

  /** The best of the live links that this bank pays. */
  BitSet choose(int quota) {
    int[] offered = Indices.where(live.size(), link -> live.nearEnd(link) % 2 == 1);
    Bar bar = new Bar(Byte.MIN_VALUE, Byte.MAX_VALUE + 2 * MOST_POINTS);
    for (int link : offered) bar.count(total(link));
    bar.set(quota);
    BitSet chosen = new BitSet();
    for (int link : offered) {
      if (bar.passes(total(link))) chosen.set(link);
    }
    return chosen;
  }

  private int total(int link) {
    return live.weight(link) + at(2 * link) + at(2 * link + 1);
  }
}
