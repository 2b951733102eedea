package org.crosscut.net.link;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;

/**
 * What the link process serves.
 *
 * @param port on loopback; 0 for any
 * @param token the secret that {@link LinkControl} must show
 * @param gateways for each site, banks first, the gateway address of each of its voters; the
 *     process connects nowhere else
 * @param megabitsPerSecond of each link, each way; 0 for no limit and no delay
 * @param timelineFile keeps the count of bytes across restarts
 */
public record LinkConfig(
    int port,
    String token,
    List<List<InetSocketAddress>> gateways,
    double megabitsPerSecond,
    Path timelineFile) {
  public LinkConfig {
    if (!Double.isFinite(megabitsPerSecond) || megabitsPerSecond < 0) {
      throw new IllegalArgumentException("a link's rate must be >= 0, got " + megabitsPerSecond);
    }
  }
}
