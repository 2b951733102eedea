package org.crosscut.net.mesh;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.crosscut.base.Aborted;
import org.crosscut.base.Hashing;
import org.crosscut.bsp.Wires;
import org.crosscut.net.rpc.Rpc;
import org.crosscut.net.socket.Threads;

/**
 * One seat's end of its team. No trouble with a connection or another node ends it: it waits, and
 * its supervisor sees that in its {@link #headway}, seats the missing rank elsewhere or closes it.
 *
 * <p>It must stay open after its program has ended, since other seats may still need its log.
 */
public final class MeshWires implements Wires {
  private final Rpc rpc;
  private final String team;
  private final Seat self;
  private final int size;
  private final SentLog log;
  private final Mailbox mailbox;
  private final Runnable onClose;
  private Map<Seat, Feeder> feeders = Map.of();
  private volatile List<List<Feeder>> feedersByRank;
  private boolean closed;

  MeshWires(
      Rpc rpc, String team, Seat self, int size, SentLog log, Mailbox mailbox, Runnable onClose) {
    this.rpc = rpc;
    this.team = team;
    this.self = self;
    this.size = size;
    this.log = log;
    this.mailbox = mailbox;
    this.onClose = onClose;
    this.feedersByRank = emptyRanks();
  }

  @Override
  public long id() {
    return team.chars().asLongStream().reduce(0, Hashing::mix);
  }

  @Override
  public int rank() {
    return self.rank();
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public void send(int to, Message message) {
    mailbox.checkRunning();
    log.append(to, message);
    feedersByRank.get(to).forEach(Feeder::wake);
  }

  @Override
  public Message receive(int from) {
    try {
      return mailbox.take(from);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Aborted("interrupted while waiting for rank " + from, e);
    }
  }

  /** Says where the team's ranks run now. A new seat is sent all that its rank was ever sent. */
  public synchronized void reseat(List<Seat> seats) {
    Map<Seat, Feeder> gone = new HashMap<>(feeders);
    Map<Seat, Feeder> kept = new HashMap<>();
    List<List<Feeder>> byRank = emptyRanks();
    for (Seat seat : seats) {
      if (closed || seat.rank() == self.rank()) continue;
      Feeder known = gone.remove(seat);
      Feeder feeder =
          known != null ? known : new Feeder(rpc, log, team, self.rank(), seat, this::cannotResend);
      kept.put(seat, feeder);
      byRank.get(seat.rank()).add(feeder);
    }
    Map<Seat, Feeder> before = feeders;
    feeders = kept;
    feedersByRank = byRank;
    gone.values().forEach(Feeder::close);
    kept.forEach((seat, feeder) -> {
      if (!before.containsKey(seat)) feeder.wake();
    });
  }

  /**
   * How far this seat has come.
   *
   * @throws Aborted if it can no longer do its part
   */
  public Headway headway() {
    mailbox.checkRunning();
    return new Headway(mailbox.taken(), log.counts(), mailbox.awaited(this::heardBytes));
  }

  /** How long this seat has been waiting for its disk. */
  public long writingMillis() {
    return log.writingMillis();
  }

  /**
   * A hash of all that was sent here, less one of all that was received. Over one finished seat of
   * each rank these add up to zero just if every seat received what the others sent.
   */
  public long balance() {
    return log.hash() - mailbox.hash();
  }

  /** Makes every send and receive, present and future, throw {@link Aborted}. */
  public synchronized void close(String reason) {
    mailbox.end(reason);
    closed = true;
    reseat(List.of());
    Threads.POOL.execute(log::close);
    onClose.run();
  }

  private long heardBytes(int rank) {
    return feedersByRank.get(rank).stream()
        .mapToLong(feeder -> rpc.receivedBytes(feeder.receiver().node()))
        .sum();
  }

  private void cannotResend(IOException cause) {
    mailbox.end(rpc.self() + " cannot send a message again: " + cause.getMessage());
  }

  private List<List<Feeder>> emptyRanks() {
    return Stream.<List<Feeder>>generate(ArrayList::new).limit(size).toList();
  }
}
