package org.crosscut.site.team;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosscut.net.mesh.Headway;

/**
 * Finds nodes that have lost each other while both answer their leader: one has sent a message, the
 * other waits for it, and no byte passes. Either could be at fault, so the blame goes to the one
 * that has been parted from more nodes.
 */
final class Partings {
  /** Longer than a few retransmissions, and than the age of any report. */
  static final long PARTED_MILLIS = 3000;

  /** A node's trouble with another. */
  record Blame(String other, long millis) {}

  private record Owed(Host sender, Host receiver, Headway.Wait awaited) {}

  private final Distrust distrust;
  private Map<Owed, Long> sinceMillis = Map.of();

  Partings(Distrust distrust) {
    this.distrust = distrust;
  }

  /** The hosts that are to blame now. {@code hosts} is by rank. */
  Map<Host, Blame> step(List<List<Host>> hosts, long nowMillis) {
    Map<Owed, Long> owed = new HashMap<>();
    hosts.stream()
        .flatMap(List::stream)
        .flatMap(receiver -> owedTo(receiver, hosts, nowMillis).stream())
        .forEach(debt -> owed.put(debt, sinceMillis.getOrDefault(debt, nowMillis)));
    sinceMillis = owed;
    List<Owed> parted =
        owed.keySet().stream()
            .filter(debt -> nowMillis - owed.getOrDefault(debt, nowMillis) >= PARTED_MILLIS)
            .sorted(
                Comparator.<Owed>comparingLong(debt -> owed.getOrDefault(debt, nowMillis))
                    .thenComparingInt(debt -> debt.sender.seat.id())
                    .thenComparingInt(debt -> debt.receiver.seat.id()))
            .toList();
    parted.forEach(debt -> distrust.parted(debt.sender.node(), debt.receiver.node()));
    Comparator<Host> guilt =
        Comparator.<Host>comparingInt(host -> distrust.partings(host.node()))
            .thenComparingInt(host -> host.seat.rank());
    Map<Host, Blame> blamed = new HashMap<>();
    for (Owed debt : parted) {
      boolean sender = guilt.compare(debt.sender, debt.receiver) > 0;
      long millis = nowMillis - owed.getOrDefault(debt, nowMillis);
      blamed.putIfAbsent(
          sender ? debt.sender : debt.receiver,
          new Blame((sender ? debt.receiver : debt.sender).node(), millis));
    }
    return blamed;
  }

  /** A node that is slow to answer explains the wait by itself. */
  private static List<Owed> owedTo(Host receiver, List<List<Host>> hosts, long nowMillis) {
    Headway.Wait wait = receiver.awaited();
    if (wait == null || !receiver.pulse.prompt(nowMillis)) return List.of();
    return hosts.get(wait.rank()).stream()
        .filter(sender -> sender.pulse.prompt(nowMillis) && sender.hasSent(receiver, wait))
        .map(sender -> new Owed(sender, receiver, wait))
        .toList();
  }
}
