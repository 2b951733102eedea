package org.crosscut.net.raft;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.crosscut.net.socket.Threads;

/**
 * A loopback hop that can hold bytes back in silence, and deliver them late, as a partition does.
 */
final class Relay implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 128, InetAddress.getLoopbackAddress());
  private final Supplier<InetSocketAddress> target;
  private final BooleanSupplier blocked;

  Relay(Supplier<InetSocketAddress> target, BooleanSupplier blocked) throws IOException {
    this.target = target;
    this.blocked = blocked;
    var _ = Threads.POOL.submit(this::accept);
  }

  InetSocketAddress address() {
    return (InetSocketAddress) listener.getLocalSocketAddress();
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private boolean accept() throws IOException {
    while (true) {
      Socket near = listener.accept();
      Socket far = new Socket();
      try {
        far.connect(target.get());
        var _ = Threads.POOL.submit(() -> pump(near, far));
        var _ = Threads.POOL.submit(() -> pump(far, near));
      } catch (IOException refused) {
        near.close();
        far.close();
      }
    }
  }

  private boolean pump(Socket from, Socket to) throws IOException {
    try (from;
        to) {
      to.setTcpNoDelay(true);
      byte[] buffer = new byte[1 << 16];
      for (int count; (count = from.getInputStream().read(buffer)) >= 0; ) {
        while (blocked.getAsBoolean() && !listener.isClosed()) LockSupport.parkNanos(2_000_000);
        to.getOutputStream().write(buffer, 0, count);
      }
      return true;
    }
  }
}
