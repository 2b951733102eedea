package org.crosscut.bank.flows;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.base.Parallel;
import org.crosscut.ledger.Snapshot;
import org.crosscut.protocol.wire.SymbolReader;
import org.crosscut.protocol.wire.SymbolWriter;

/**
 * Gets the other half of each link that either of its banks has picked. A link that the peer lacks,
 * as for want of a mirror, is dropped.
 *
 * <pre>
 * Names   = Envelope("flow-names", 1, Symbols({@link LinkNames} Half{lists}{names}))
 * Answers = Envelope("flow-halves", 1, Symbols(Half*))     one for each Half given in the Names
 * Half    = isGiven [points:signed]
 * </pre>
 */
final class Swap {
  private static final int GIVEN = LinkNames.CONTEXTS;
  private static final int POINTS = GIVEN + Scoring.LISTS.size();
  private static final int GRAIN = 1 << 18;
  private static final int NO_HALF = Integer.MIN_VALUE;

  private final Pool pool;
  private final Directory directory;
  private final Halves halves;
  private final List<BitSet> picked;
  private final List<Talk> talks;

  /** Does all that needs no peer. {@code picked} is by list. */
  Swap(int banks, Pool pool, Directory directory, Halves halves, List<BitSet> picked) {
    this.pool = pool;
    this.directory = directory;
    this.halves = halves;
    this.picked = picked;
    this.talks = IntStream.range(0, banks).mapToObj(Talk::new).toList();
    for (int shard = 0; shard < Snapshot.SHARDS; shard++) {
      for (int link = pool.first(shard); link < pool.end(shard); link++) {
        if (!pool.isInner(link)) talks.get(pool.peer(link)).links.add(link);
      }
    }
    BitSet onAnyList = new BitSet();
    picked.forEach(onAnyList::or);
    Parallel.forEach(banks, peer -> talks.get(peer).choose(onAnyList));
  }

  /** The peers of the picked links or, if those are too many, of the best. */
  BitSet wanted(int most) {
    double[] worth = new double[talks.size()];
    for (int list = 0; list < picked.size(); list++) {
      BitSet links = picked.get(list);
      for (int link = links.nextSetBit(0); link >= 0; link = links.nextSetBit(link + 1)) {
        if (pool.isInner(link)) continue;
        worth[pool.peer(link)] +=
            most >= talks.size() - 1
                ? Double.POSITIVE_INFINITY
                : Math.scalb(1.0, halves.points(list, link) / 2);
      }
    }
    BitSet wanted = new BitSet();
    IntStream.range(0, worth.length)
        .filter(peer -> worth[peer] > 0)
        .boxed()
        .sorted(Comparator.comparingDouble(peer -> -worth[peer]))
        .limit(most)
        .forEach(wanted::set);
    return wanted;
  }

  /** By list. */
  List<LiveLinks> run(Peers peers) {
    peers.swap(
        "flow-names",
        (out, peer) -> talks.get(peer).name(out),
        (in, peer) -> talks.get(peer).match(in));
    peers.swap(
        "flow-halves",
        (out, peer) -> talks.get(peer).answer(out),
        (in, peer) -> talks.get(peer).hear(in));
    return Parallel.map(picked.size(), this::live);
  }

  private LiveLinks live(int list) {
    List<long[]> agreed = new ArrayList<>(talks.stream().map(talk -> talk.agreed(list)).toList());
    Fans fans =
        new Fans(
            pool,
            Scoring.LISTS.get(list),
            agreed.stream().flatMapToLong(Arrays::stream).mapToInt(entry -> (int) entry));
    Talk own = talks.get(directory.bank());
    Parallel.mapRanges(pool.limit(), GRAIN, (from, to) -> inner(list, fans, from, to))
        .forEach(own.askedHere.get(list)::addAll);
    agreed.set(directory.bank(), own.agreed(list));
    return new LiveLinks(pool, agreed);
  }

  /** The entries of the live ones among some inner links. */
  private LongArrayList inner(int list, Fans fans, int from, int to) {
    LongArrayList entries = new LongArrayList();
    for (int link = from; link < to; link++) {
      if (!halves.admits(list, link) || !pool.isInner(link)) continue;
      int points = halves.points(list, link);
      if (fans.include(link)) entries.add(entry(list, link, points + halves.inside()[list]));
      else if (picked.get(list).get(link)) entries.add(entry(list, link, points));
    }
    return entries;
  }

  private static long entry(int list, int link, int bothHalves) {
    int cost = Scoring.points(Scoring.LISTS.get(list).cost());
    return LiveLinks.entry(link, bothHalves - cost);
  }

  /**
   * By list, this bank's halves of some links; {@link Halves#LEFT_OUT} for a negative number. They
   * are looked up ahead, since a coder would wait for each miss of the cache in turn.
   */
  private byte[][] halvesOf(int[] links) {
    byte[][] found = new byte[picked.size()][links.length];
    for (int list = 0; list < found.length; list++) {
      byte[] all = halves.byList()[list];
      byte[] some = found[list];
      for (int i = 0; i < links.length; i++) some[i] = all[links[i] & ~(links[i] >> 31)];
      for (int i = 0; i < links.length; i++) if (links[i] < 0) some[i] = Halves.LEFT_OUT;
    }
    return found;
  }

  /** Leaves out the halves of the links that are picked, or else those of the others. */
  private byte[][] leaveOutInPlace(byte[][] halvesOfLinks, int[] links, boolean ofPicked) {
    for (int list = 0; list < halvesOfLinks.length; list++) {
      BitSet isPicked = picked.get(list);
      byte[] some = halvesOfLinks[list];
      for (int i = 0; i < links.length; i++) {
        some[i] = isPicked.get(Math.max(0, links[i])) == ofPicked ? Halves.LEFT_OUT : some[i];
      }
    }
    return halvesOfLinks;
  }

  private static void putHalf(SymbolWriter out, int list, int half) {
    out.put(GIVEN + list, half == NO_HALF ? 0 : 1);
    if (half != NO_HALF) out.putSigned(POINTS + list, half);
  }

  private static int getHalf(SymbolReader in, int list) {
    return in.get(GIVEN + list) == 0 ? NO_HALF : in.getSigned(POINTS + list);
  }

  /** The swap with one peer. */
  private final class Talk {
    private final int peer;
    private final LinkNames links = new LinkNames(pool, directory);

    /** The links that this bank has named, in order. */
    private int[] named = {};

    /** By list, its halves of those, where it has picked them. */
    private byte[][] given = {};

    /** For each half that the peer has given, its list and the answer. */
    private final IntArrayList answers = new IntArrayList();

    // By list, the links that have both halves, as LiveLinks takes them.
    private final List<LongArrayList> askedHere = byList();
    private final List<LongArrayList> askedThere = byList();

    Talk(int peer) {
      this.peer = peer;
    }

    private static List<LongArrayList> byList() {
      return Stream.generate(LongArrayList::new).limit(Scoring.LISTS.size()).toList();
    }

    void choose(BitSet onAnyList) {
      named = links.choose(onAnyList);
      given = leaveOutInPlace(halvesOf(named), named, false);
    }

    void name(SymbolWriter out) {
      links.write(out);
      for (int i = 0; i < named.length; i++) {
        for (int list = 0; list < given.length; list++) {
          putHalf(out, list, given[list][i] == Halves.LEFT_OUT ? NO_HALF : given[list][i]);
        }
      }
    }

    void match(SymbolReader in) {
      int[] found = links.read(in);
      byte[][] own = halvesOf(found);
      // If both have named a link, only the lower bank's name is answered.
      if (directory.bank() < peer) own = leaveOutInPlace(own, found, true);
      for (int i = 0; i < found.length; i++) {
        for (int list = 0; list < own.length; list++) {
          int half = getHalf(in, list);
          if (half == NO_HALF) continue;
          boolean isTaken = own[list][i] != Halves.LEFT_OUT;
          if (isTaken) askedThere.get(list).add(entry(list, found[i], own[list][i] + half));
          answers.add(list);
          answers.add(isTaken ? own[list][i] : NO_HALF);
        }
      }
      links.clear();
    }

    void answer(SymbolWriter out) {
      for (int i = 0; i < answers.size(); i += 2)
        putHalf(out, answers.getInt(i), answers.getInt(i + 1));
    }

    void hear(SymbolReader in) {
      for (int i = 0; i < named.length; i++) {
        for (int list = 0; list < given.length; list++) {
          int half = given[list][i] == Halves.LEFT_OUT ? NO_HALF : getHalf(in, list);
          if (half != NO_HALF)
            askedHere.get(list).add(entry(list, named[i], given[list][i] + half));
        }
      }
    }

    /** In the same order at both banks. */
    long[] agreed(int list) {
      boolean isLower = directory.bank() < peer;
      LongArrayList all = (isLower ? askedHere : askedThere).get(list);
      all.addAll((isLower ? askedThere : askedHere).get(list));
      return all.toLongArray();
    }
  }
}
