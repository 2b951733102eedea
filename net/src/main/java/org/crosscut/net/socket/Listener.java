package org.crosscut.net.socket;

import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A listening port that serves each socket on its own thread, and closes them all with itself. */
public final class Listener implements AutoCloseable {
  /** How many calls may wait in the kernel. */
  public static final int BACKLOG = 1024;

  private static final Logger LOG = LoggerFactory.getLogger(Listener.class);
  private static final int MAX_SOCKETS = 1 << 16;
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Serves one socket, which is closed when this returns or throws. */
  public interface Service {
    void serve(RawSocket socket) throws IOException, InterruptedException;
  }

  private final Port port = new Port();
  private final Set<RawSocket> sockets = ConcurrentHashMap.newKeySet();
  private volatile CompletableFuture<?> accepting = CompletableFuture.completedFuture(true);

  /** Binds the address. Sockets wait in the kernel until {@link #start}. */
  public Listener(InetSocketAddress address) throws IOException {
    try {
      port.setReuseAddress(true);
      port.bind(new InetSocketAddress(address.getHostString(), address.getPort()), BACKLOG);
    } catch (IOException e) {
      port.close();
      throw new BindException("cannot listen on " + address + ": " + e.getMessage());
    }
  }

  /** Begins to accept, running the service on the given threads. */
  public void start(Executor threads, Service service) {
    accepting = CompletableFuture.runAsync(() -> acceptAll(threads, service), Threads.POOL);
  }

  /** The bound address, with the port that the kernel chose if it was 0. */
  public InetSocketAddress address() {
    return new InetSocketAddress(port.getInetAddress(), port.getLocalPort());
  }

  /** Returns once the port is free to bind again. */
  @Override
  public void close() {
    try {
      port.close();
    } catch (IOException e) {
      LOG.debug("closing {}", port, e);
    }
    accepting.join();
    sockets.forEach(RawSocket::close);
  }

  private void acceptAll(Executor threads, Service service) {
    while (!port.isClosed()) {
      try {
        RawSocket socket = port.accept();
        if (sockets.size() >= MAX_SOCKETS) {
          socket.close();
        } else {
          sockets.add(socket);
          threads.execute(() -> serve(socket, service));
        }
      } catch (IOException e) {
        if (port.isClosed()) return;
        LOG.warn("cannot accept on {}: {}", address(), e.toString());
        LockSupport.parkNanos(RETRY_NANOS);
      }
    }
  }

  private void serve(RawSocket socket, Service service) {
    try (socket) {
      socket.tune();
      service.serve(socket);
    } catch (IOException | InterruptedException e) {
      LOG.debug("connection from {} ended: {}", socket.getRemoteSocketAddress(), e.toString());
    } catch (RuntimeException e) {
      LOG.warn("dropped the connection from {}", socket.getRemoteSocketAddress(), e);
    } finally {
      sockets.remove(socket);
    }
  }

  private static final class Port extends ServerSocket {
    Port() throws IOException {}

    @Override
    public RawSocket accept() throws IOException {
      RawSocket socket = new RawSocket();
      implAccept(socket);
      return socket;
    }
  }
}
