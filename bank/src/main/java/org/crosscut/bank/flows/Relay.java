package org.crosscut.bank.flows;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.protocol.flows.FlowList;
import org.crosscut.protocol.wire.SymbolReader;
import org.crosscut.protocol.wire.SymbolWriter;
import org.jspecify.annotations.Nullable;

/**
 * Passes scores along live links, so that each is judged with those up to two joints away, at
 * whichever banks. An end's <em>support</em> is what its two best joints add: each one's score, the
 * other link's weight, and the support at that link's far end.
 *
 * <p>Around watched accounts the same is done for <em>pull</em>. That begins at their links, and an
 * end has it only through one joint from a link that has.
 *
 * <pre>
 * Pass = Envelope("flow-pass-N", 1, Symbols(List*))
 * List = hasAny [points*]      one for each link with the peer
 * </pre>
 */
final class Relay {
  /** With more, scores come back round loops, and flows grow into honest traffic. */
  private static final int PASSES = 2;

  private static final int MOST_POINTS = 255;
  private static final int HAS_ANY = FlowList.values().length;

  /** The pull at a watched account. The links and joints of a path from it may cost this much. */
  private static final int PULL = Scoring.points(20);

  private final LiveLinks live;
  private final Joints joints;

  /** For pull, the ends at which it begins. */
  private final @Nullable BitSet sources;

  /** By end, unsigned. */
  private byte[] points;

  /** Whether the last pass began with no pull, as it does unless accounts are watched. */
  private boolean isSilent;

  private Relay(LiveLinks live, Joints joints, @Nullable BitSet sources) {
    this.live = live;
    this.joints = joints;
    this.sources = sources;
    this.points = withSources(new byte[2 * live.size()]);
  }

  /**
   * Returns them by {@link org.crosscut.protocol.flows.FlowList}. {@code seeds} are in the pool.
   */
  static List<Relay> run(List<LiveLinks> lists, BitSet seeds, Directory directory, Peers peers) {
    List<Relay> relays = new ArrayList<>();
    for (LiveLinks live : lists) {
      Scoring scoring = Scoring.LISTS.get(relays.size());
      Joints joints = new Joints(live, directory, scoring);
      relays.add(new Relay(live, joints, null));
    }
    relays.add(relays.getFirst().pulledBy(seeds, directory));
    for (int pass = 1; pass <= PASSES; pass++) {
      relays.forEach(Relay::pass);
      peers.swap(
          "flow-pass-" + pass,
          (out, peer) -> relays.forEach(relay -> relay.write(out, relays.indexOf(relay), peer)),
          (in, peer) -> relays.forEach(relay -> relay.read(in, relays.indexOf(relay), peer)));
    }
    return relays;
  }

  private Relay pulledBy(BitSet seeds, Directory directory) {
    BitSet ends = new BitSet();
    for (int link = 0; link < live.size(); link++) {
      if (!seeds.get(live.link(link))) continue;
      int near = live.nearEnd(link);
      ends.set(directory.isWatched(live.account(near)) ? near : near ^ 1);
    }
    return new Relay(live, joints, ends);
  }

  private byte[] withSources(byte[] byEnd) {
    if (sources != null)
      sources.stream().forEach(end -> byEnd[end] = (byte) Math.max(PULL, byEnd[end] & 0xff));
    return byEnd;
  }

  private void pass() {
    byte[] best = new byte[points.length];
    isSilent = sources != null && Arrays.equals(points, best);
    if (isSilent) return;
    byte[] second = new byte[points.length];
    Joints.Visitor visitor =
        (one, other, score, _) -> {
          offer(one, other, score, best, second);
          offer(other, one, score, best, second);
        };
    Parallel.forEach(Joints.PARTS, part -> joints.forEach(part, visitor));
    for (int end = 0; sources == null && end < best.length; end++) {
      best[end] = (byte) Math.min(MOST_POINTS, (best[end] & 0xff) + (second[end] & 0xff));
    }
    points = withSources(best);
  }

  private void offer(int end, int neighbour, int score, byte[] best, byte[] second) {
    int beyond = at(neighbour ^ 1);
    int gain = Math.min(MOST_POINTS, score + live.weight(neighbour / 2) + beyond);
    if (gain <= (second[end] & 0xff) || (sources != null && beyond == 0)) return;
    second[end] = (byte) Math.min(gain, best[end] & 0xff);
    best[end] = (byte) Math.max(gain, best[end] & 0xff);
  }

  private int at(int end) {
    return points[end] & 0xff;
  }

  private void write(SymbolWriter out, int context, int peer) {
    int[] links = live.with(peer);
    int first = isSilent ? links.length : 0;
    while (first < links.length && at(live.nearEnd(links[first])) == 0) first++;
    out.put(HAS_ANY, first < links.length ? 1 : 0);
    if (first == links.length) return;
    for (int link : links) out.put(context, at(live.nearEnd(link)));
  }

  private void read(SymbolReader in, int context, int peer) {
    if (in.get(HAS_ANY) == 0) return;
    for (int link : live.with(peer)) points[live.nearEnd(link) ^ 1] = (byte) in.get(context);
  }

  Joints joints() {
    return joints;
  }

  LiveLinks live() {
    return live;
  }

  /** 1 if pull begins at the payee of a live link, 2 if at its payer, and else 0. */
  int source(int link) {
    return sources == null ? 0 : sources.get(2 * link, 2 * link + 2).length();
  }

  /** The best of the live links that this bank pays. */
  BitSet choose(int quota) {
    int[] offered =
        Indices.where(
            live.size(),
            link ->
                live.nearEnd(link) % 2 == 1
                    && (sources == null || at(2 * link) + at(2 * link + 1) > 0));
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
