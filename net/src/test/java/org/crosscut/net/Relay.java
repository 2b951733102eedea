package org.crosscut.net;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.crosscut.net.socket.Threads;
import org.jspecify.annotations.Nullable;

/**
 * A loopback hop that can hold bytes back in silence, and deliver them late, as a partition does.
 */
public final class Relay implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 128, InetAddress.getLoopbackAddress());
  private final Supplier<InetSocketAddress> target;
  private final BooleanSupplier blocked;
  private final List<AtomicLong> bytesOfConnections = new CopyOnWriteArrayList<>();
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private volatile @Nullable AtomicLong starved;
  private volatile Duration pause = Duration.ZERO;

  public Relay(Supplier<InetSocketAddress> target, BooleanSupplier blocked) throws IOException {
    this.target = target;
    this.blocked = blocked;
    var _ = Threads.POOL.submit(this::accept);
  }

  public InetSocketAddress address() {
    return (InetSocketAddress) listener.getLocalSocketAddress();
  }

  /** Holds back the connection that has carried most, in both directions. */
  public void starveBusiest() {
    starved = Collections.max(bytesOfConnections, Comparator.comparingLong(AtomicLong::get));
  }

  public void starveNone() {
    starved = null;
  }

  /** Has each connection pause after each read, as if it alone were slow. */
  public void pauseEach(Duration length) {
    pause = length;
  }

  public long openConnections() {
    return sockets.stream().filter(socket -> !socket.isClosed()).count();
  }

  /** Closes the newest connection if it has carried more than so many bytes, and says whether. */
  public boolean breakNewestBeyond(long bytes) {
    int newest = bytesOfConnections.size() - 1;
    if (bytesOfConnections.get(newest).get() <= bytes) return false;
    assertDoesNotThrow(sockets.get(newest)::close);
    return true;
  }

  /** Closes the connections that are open, with whatever is on its way in them. */
  public void breakAll() throws IOException {
    for (Socket socket : sockets) socket.close();
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private boolean accept() throws IOException {
    while (true) {
      Socket near = listener.accept();
      sockets.add(near);
      Socket far = new Socket();
      try {
        far.connect(target.get());
        AtomicLong bytes = new AtomicLong();
        bytesOfConnections.add(bytes);
        var _ = Threads.POOL.submit(() -> pump(near, far, bytes));
        var _ = Threads.POOL.submit(() -> pump(far, near, bytes));
      } catch (IOException refused) {
        near.close();
        far.close();
      }
    }
  }

  private boolean pump(Socket from, Socket to, AtomicLong bytes) throws IOException {
    try (from;
        to) {
      to.setTcpNoDelay(true);
      byte[] buffer = new byte[1 << 16];
      for (int count; (count = from.getInputStream().read(buffer)) >= 0; ) {
        bytes.addAndGet(count);
        while ((blocked.getAsBoolean() || bytes.equals(starved)) && !listener.isClosed()) {
          LockSupport.parkNanos(2_000_000);
        }
        to.getOutputStream().write(buffer, 0, count);
        LockSupport.parkNanos(pause.toNanos());
      }
      return true;
    }
  }
}
