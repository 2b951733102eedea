package org.crosscut.testing;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.stream.IntStream;

/**
 * Consecutive loopback ports that no other test takes, even while nothing listens on them.
 *
 * <p>They lie below those of local clusters and those that the kernel hands out. The claim is a
 * socket on the port before them, and is taken first, so that nobody probes another's ports.
 */
public final class Ports implements AutoCloseable {
  private static final int FIRST = 7400;
  private static final int END = 10_000;
  private static final int BLOCK = 32;

  private final ServerSocket claim;

  private Ports(ServerSocket claim) {
    this.claim = claim;
  }

  public static Ports claim() throws IOException {
    for (int base = FIRST; base < END; base += BLOCK) {
      ServerSocket claim;
      try {
        claim = bind(base);
      } catch (IOException taken) {
        continue;
      }
      if (IntStream.range(base + 1, base + BLOCK).allMatch(Ports::isFree)) {
        return new Ports(claim);
      }
      claim.close();
    }
    throw new IOException("no block of ports is free from " + FIRST + " to " + END);
  }

  public int first() {
    return claim.getLocalPort() + 1;
  }

  @Override
  public void close() {
    try {
      claim.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean isFree(int port) {
    try (var _ = bind(port)) {
      return true;
    } catch (IOException taken) {
      return false;
    }
  }

  private static ServerSocket bind(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }
}
