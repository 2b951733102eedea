package org.crosscut.bank.flows;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.bank.rings.RingMemory;
import org.crosscut.base.Levels;
import org.crosscut.protocol.RoundSpec;

/** A round's work for the accounts that this bank watches. Each with a link gets one flow. */
final class WatchedAccounts {
  private static final int MOST_LINKS_SHOWN = 16;

  /** {@code shown} are the largest of its links, in that order. */
  private record Watched(String id, int links, List<Dealing> shown, Outside outside) {}

  private final RoundSpec spec;
  private final Dealings dealings;

  /** That with the largest link first. */
  private final List<Watched> accounts = new ArrayList<>();

  WatchedAccounts(RoundSpec spec, Dealings dealings, List<String> ids) {
    this.spec = spec;
    this.dealings = dealings;
    Map<Integer, String> found = dealings.directory().find(ids);
    Int2ObjectMap<List<Dealings.Side>> all = dealings.at(found.keySet().stream().mapToInt(a -> a));
    int firstDay = new PairDays(dealings.newestDay()).firstDay();
    Map<Integer, Outside> outside =
        spec.level() < Levels.FOURTH
            ? Map.of()
            : Outside.of(found.keySet(), dealings.cut(), firstDay);
    found.forEach((account, id) -> {
      List<Dealings.Side> sides = all.get((int) account);
      List<Dealing> shown =
          sides.stream()
              .flatMap(side -> side.largest().stream())
              .sorted(Dealing.LARGEST_FIRST)
              .limit(MOST_LINKS_SHOWN)
              .toList();
      int links = sides.stream().mapToInt(Dealings.Side::count).sum();
      if (links == 0) return;
      accounts.add(new Watched(id, links, shown, outside.getOrDefault(account, Outside.NONE)));
    });
    accounts.sort(Comparator.comparing(one -> one.shown.getFirst(), Dealing.LARGEST_FIRST));
  }

  /** Each account's largest link, then each one's second, and so on. */
  private Stream<Dealing> inTurn() {
    return IntStream.range(0, MOST_LINKS_SHOWN)
        .boxed()
        .flatMap(turn -> accounts.stream().flatMap(one -> one.shown.stream().skip(turn).limit(1)));
  }

  /** The peers that the lists want, and as many again as the quota allows for these links. */
  BitSet withPeers(BitSet ofLists, Quotas quotas) {
    BitSet all = (BitSet) ofLists.clone();
    inTurn()
        .mapToInt(Dealing::peer)
        .filter(peer -> peer != dealings.directory().bank() && !ofLists.get(peer))
        .distinct()
        .limit(quotas.peers())
        .forEach(all::set);
    return all;
  }

  List<WatchedFlows.Found> follow(Tracing tracing, Quotas quotas, WatchedFlows past) {
    List<Dealing> asked = inTurn().filter(tracing::canAsk).limit(quotas.watched()).toList();
    Map<Dealing, Tracing.Step> steps = tracing.follow(asked);
    List<Surroundings> around =
        accounts.stream()
            .map(one -> new Surroundings(spec, dealings.directory(), tracing, one.shown, steps))
            .toList();
    BitSet own = new BitSet();
    around.forEach(flow -> flow.ownAccounts().forEach(own::set));
    Map<Integer, String> ids = dealings.directory().ids(own);
    PairDays days = new PairDays(dealings.newestDay());
    List<WatchedFlows.Found> found = new ArrayList<>();
    for (Watched one : accounts) {
      Surroundings flow = around.get(found.size());
      int followed = (int) one.shown.stream().filter(steps::containsKey).count();
      int overQuota =
          (int)
              one.shown.stream()
                  .filter(link -> tracing.canAsk(link) && !asked.contains(link))
                  .count();
      Omissions omitted =
          new Omissions(
              one.links,
              one.shown.size(),
              overQuota,
              one.shown.size() - followed - overQuota,
              flow.gaps());
      long account = RingMemory.hash(one.id);
      found.add(
          new WatchedFlows.Found(
              flow.asFlow(),
              flow.asCase(ids, days),
              new WatchedFlows.Entry(
                  account, past.rosterAround(account).next(flow.names()), omitted, one.outside)));
    }
    return found;
  }
}
