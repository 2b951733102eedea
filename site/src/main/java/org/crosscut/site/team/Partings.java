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

  private record Owed(Host sender, Host receiver, int number) {}

  /** Since when the receiver has heard just so much from the sender's rank. */
  private record Silence(long sinceMillis, long heardBytes) {
    boolean parts(long nowMillis) {
      return nowMillis - sinceMillis >= PARTED_MILLIS;
    }
  }

  private record Debt(Host sender, Host receiver, long millis) {}

  private final Distrust distrust;
  private Map<Owed, Silence> silences = Map.of();

  Partings(Distrust distrust) {
    this.distrust = distrust;
  }

  /** The hosts that are to blame now. {@code hosts} is by rank. */
  Map<Host, Blame> step(List<List<Host>> hosts, long nowMillis) {
    Map<Owed, Silence> owed = new HashMap<>();
    hosts.stream()
        .flatMap(List::stream)
        .forEach(receiver -> owed.putAll(owedTo(receiver, hosts, nowMillis)));
    silences = owed;
    List<Debt> parted =
        owed.entrySet().stream()
            .filter(debt -> debt.getValue().parts(nowMillis))
            .map(debt ->
                new Debt(
                    debt.getKey().sender,
                    debt.getKey().receiver,
                    nowMillis - debt.getValue().sinceMillis))
            .sorted(
                Comparator.comparingLong(Debt::millis)
                    .reversed()
                    .thenComparingInt(debt -> debt.sender.seat.id())
                    .thenComparingInt(debt -> debt.receiver.seat.id()))
            .toList();
    parted.forEach(debt -> distrust.parted(debt.sender.node(), debt.receiver.node()));
    Comparator<Host> guilt =
        Comparator.<Host>comparingInt(host -> distrust.partings(host.node()))
            .thenComparingInt(host -> host.seat.rank());
    Map<Host, Blame> blamed = new HashMap<>();
    for (Debt debt : parted) {
      boolean sender = guilt.compare(debt.sender, debt.receiver) > 0;
      blamed.putIfAbsent(
          sender ? debt.sender : debt.receiver,
          new Blame((sender ? debt.receiver : debt.sender).node(), debt.millis));
    }
    return blamed;
  }

  /**
   * A node that is slow to answer explains the wait by itself. Bytes are counted by rank, so once a
   * parted sender has a spare they may be the spare's, and only the message ends the parting.
   */
  private Map<Owed, Silence> owedTo(Host receiver, List<List<Host>> hosts, long nowMillis) {
    Headway.Wait wait = receiver.awaited();
    if (wait == null || !receiver.pulse.prompt(nowMillis)) return Map.of();
    List<Host> senders = hosts.get(wait.rank());
    Map<Owed, Silence> owed = new HashMap<>();
    for (Host sender : senders) {
      if (!sender.pulse.prompt(nowMillis) || !sender.hasSent(receiver, wait)) continue;
      Owed message = new Owed(sender, receiver, wait.number());
      Silence fresh = new Silence(nowMillis, wait.heardBytes());
      Silence last = silences.getOrDefault(message, fresh);
      boolean goesOn =
          last.heardBytes == wait.heardBytes() || (senders.size() > 1 && last.parts(nowMillis));
      owed.put(message, goesOn ? last : fresh);
    }
    return owed;
  }
}
