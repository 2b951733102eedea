package org.crosscut.net.mesh;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.crosscut.base.Aborted;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.net.rpc.Rpc;

/**
 * Seats this node in teams of its site's nodes. Make one for each {@link Rpc}, as soon as it
 * listens.
 *
 * <pre>
 * call mesh.resume    Address, space, sender's rank    replies with the first number lacking, varint
 * post mesh.message   tag: Address, space, Label       body: the message
 * Address = team '#' seat
 * </pre>
 */
public final class Mesh {
  static final String RESUME = "mesh.resume";
  static final String MESSAGE = "mesh.message";

  /** Seats hear of their team at different moments, so the first to send waits for the last. */
  private static final long JOIN_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(5);

  /**
   * Such a team's nodes may hold a log. Their collectors would copy all that waits, in one pause.
   */
  private static final long ONCE_UNREAD_BYTES = 16 << 20;

  private final Rpc rpc;
  private final Path folder;
  private final long floorBytes;
  private final long unreadBytes;
  private final Map<String, Mailbox> mailboxes = new ConcurrentHashMap<>();

  /**
   * Begins to listen.
   *
   * @param folder where sent messages are logged, while {@code floorBytes} of its disk stay free
   * @param unreadBytes about the most that a seat holds of messages that it has not asked for yet
   */
  public Mesh(Rpc rpc, Path folder, long floorBytes, long unreadBytes) {
    this.rpc = rpc;
    this.folder = folder;
    this.floorBytes = floorBytes;
    this.unreadBytes = unreadBytes;
    rpc.handle(RESUME, (_, body) -> resume(new String(body, UTF_8).split(" ", 2)));
    rpc.handlePosts(MESSAGE, (_, tag, body) -> deliver(tag.split(" ", 2), body));
  }

  static String address(String team, Seat seat) {
    return team + '#' + seat.id();
  }

  /**
   * Takes a seat, without waiting for the others. {@link MeshWires#reseat} says where they are.
   *
   * @param team has no space, is the same at every seat, and was never used before
   */
  public MeshWires join(String team, int ranks, Seat seat) {
    return join(team, ranks, seat, true);
  }

  /**
   * The same for a team whose seats are never replayed. The log is only a buffer, which is used
   * again before the system would write it out.
   */
  public MeshWires joinOnce(String team, int ranks, Seat seat) {
    return join(team, ranks, seat, false);
  }

  private synchronized MeshWires join(String team, int ranks, Seat seat, boolean replays) {
    String address = address(team, seat);
    Mailbox mailbox =
        new Mailbox(ranks, replays ? unreadBytes : Math.min(unreadBytes, ONCE_UNREAD_BYTES));
    if (mailboxes.putIfAbsent(address, mailbox) != null) {
      throw new Aborted(rpc.self() + " has already taken seat " + address);
    }
    notifyAll();
    SentLog log = new SentLog(seat.rank(), ranks, folder, floorBytes, replays);
    return new MeshWires(
        rpc, team, seat, ranks, log, mailbox, () -> mailboxes.remove(address, mailbox));
  }

  private byte[] resume(String[] addressAndSender) throws InterruptedException {
    int lacking = await(addressAndSender[0]).lacks(Integer.parseInt(addressAndSender[1]));
    return new ByteWriter().writeVarInt(lacking).toArray();
  }

  private synchronized Mailbox await(String address) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + JOIN_PATIENCE_NANOS;
    while (true) {
      Mailbox mailbox = mailboxes.get(address);
      if (mailbox != null) return mailbox;
      long leftNanos = deadlineNanos - System.nanoTime();
      if (leftNanos <= 0) throw new Aborted(rpc.self() + " has no seat " + address);
      TimeUnit.NANOSECONDS.timedWait(this, leftNanos);
    }
  }

  /** A seat that has been closed needs nothing more. */
  private void deliver(String[] addressAndLabel, byte[] body) throws InterruptedException {
    Mailbox mailbox = mailboxes.get(addressAndLabel[0]);
    if (mailbox != null) mailbox.deliver(Label.decode(addressAndLabel[1]), body);
  }
}
