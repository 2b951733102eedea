package org.crosscut.net.gateway;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.crosscut.base.NoRoom;
import org.crosscut.base.Room;
import org.crosscut.base.codec.FormatException;
import org.crosscut.net.gateway.Packet.Fingerprint;
import org.crosscut.net.gateway.Packet.Holding;
import org.crosscut.net.gateway.Packet.Label;
import org.crosscut.net.gateway.Packet.Parcel;
import org.crosscut.net.socket.Connection;
import org.crosscut.net.socket.RawSocket;
import org.crosscut.net.socket.Threads;
import org.crosscut.protocol.control.AttemptId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A hub follower's share of one large round's uploads, so that they do not all pass through the
 * leader. It only stores bodies under their fingerprints, for ranks to fetch. The bank tells the
 * hub's leader where each went, and sends again any that cannot be had.
 *
 * <p>It calls every voter of every bank, and whichever leads answers. A bank that it cannot reach
 * simply sends all by the leader.
 */
final class Porter {
  /** As many as the leader has, so that one porter alone can fill a link. */
  static final int LANES = Connector.BULK_LANES_TO_HUB;

  private static final Logger LOG = LoggerFactory.getLogger(Porter.class);
  private static final int REDIAL_MILLIS = 1000;

  /** With less than this queued at full rate, an acknowledgment takes longer than the rest does. */
  private static final int LEAST_BACKLOG_BYTES = 3 << 20;

  /** In a small round it is less: under a tenth of what each of nine banks uploads. */
  private static final int ACCOUNTS_A_BACKLOG_BYTE = 6;

  private final long round;
  private final Packet.Terms terms;
  private final Spool spool;
  private final Connector connector;
  private final Capture capture;
  private final Map<Integer, Map<Fingerprint, Long>> offsetsByBank = new ConcurrentHashMap<>();
  private final Set<RawSocket> sockets = ConcurrentHashMap.newKeySet();
  private final Door working = new Door();
  private final List<Future<?>> callers = new CopyOnWriteArrayList<>();
  private volatile boolean taking;

  Porter(long round, long accounts, Path folder, Connector connector, Capture capture) {
    this.round = round;
    this.terms =
        new Packet.Terms(Math.clamp(accounts / ACCOUNTS_A_BACKLOG_BYTE, 0, LEAST_BACKLOG_BYTES));
    this.spool = new Spool(folder);
    this.connector = connector;
    this.capture = capture;
    for (Route route : connector.routesToBanks()) {
      long session = ThreadLocalRandom.current().nextLong();
      for (int lane = 0; lane < LANES; lane++) {
        boolean lists = lane == 0;
        callers.add(Threads.POOL.submit(() -> keepCalling(route, session, lists)));
      }
    }
  }

  long round() {
    return round;
  }

  /** Says whether to take more parcels. What it has can be fetched either way. */
  void take(boolean more) {
    taking = more;
    working.set(more);
    if (!more) sockets.forEach(RawSocket::close);
  }

  byte[] fetch(int bank, Fingerprint body) throws IOException {
    Long offset = offsets(bank).get(body);
    if (offset == null) throw new IOException("this node was not given that body");
    return spool.read(offset, body.length());
  }

  void discard() {
    callers.forEach(caller -> caller.cancel(true));
    take(false);
    spool.discard();
  }

  private Map<Fingerprint, Long> offsets(int bank) {
    return offsetsByBank.computeIfAbsent(bank, _ -> new ConcurrentHashMap<>());
  }

  private void keepCalling(Route route, long session, boolean lists) {
    try {
      while (true) {
        working.await();
        call(route, session, lists);
        Thread.sleep(REDIAL_MILLIS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void call(Route route, long session, boolean lists) {
    RawSocket socket = new RawSocket();
    sockets.add(socket);
    try (socket) {
      if (!taking) return;
      Connection connection = connector.dial(route, socket, session);
      new Packet.Hello(session, Packet.PORTER_LANE).writeTo(connection);
      terms.writeTo(connection);
      Stream<Fingerprint> held = offsets(route.to()).keySet().stream();
      new Holding(round, held.limit(lists ? Packet.MOST_HELD_BODIES : 0).toList())
          .writeTo(connection);
      try (Room.Tenant tenant = Room.enter(Room.Claim.SERVICE, (_, _) -> socket.close())) {
        for (boolean more = true; more; )
          more = tenant.run(() -> takeParcel(route.to(), connection));
      }
    } catch (IOException | FormatException | NoRoom e) {
      LOG.debug("a porter's lane to site {} ended: {}", route.to(), e.toString());
    } finally {
      sockets.remove(socket);
    }
  }

  private boolean takeParcel(int bank, Connection connection) throws IOException {
    if (!(Packet.readFrom(connection) instanceof Parcel parcel && store(bank, parcel)))
      return false;
    new Holding(round, List.of(parcel.label().body())).writeTo(connection);
    return true;
  }

  /** A porter whose disk fails takes no more, since each try would waste the link's bytes. */
  private boolean store(int bank, Parcel parcel) {
    Label label = parcel.label();
    AttemptId attempt = new AttemptId(parcel.round(), label.attempt());
    capture.message(false, bank, attempt, label.topic(), parcel::bytes);
    try {
      long offset = spool.reserve(parcel.bytes().length);
      spool.write(offset, parcel.bytes());
      offsets(bank).put(label.body(), offset);
      return true;
    } catch (IOException e) {
      LOG.warn("leaving round {}'s uploads to the other voters: {}", round, e.toString());
      callers.forEach(caller -> caller.cancel(true));
      sockets.forEach(RawSocket::close);
      return false;
    }
  }
}
