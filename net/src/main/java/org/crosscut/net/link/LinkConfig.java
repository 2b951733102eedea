package org.crosscut.net.link;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * What the link process serves.
 *
 * @param port on loopback; 0 for any
 * @param token the secret that {@link LinkControl} must show
 * @param sites gives them by number. It is asked again when an unknown one is named, or an unknown
 *     port, since a bank or a voter may have joined. The process connects nowhere else.
 * @param megabitsPerSecond of each link, each way; 0 for no limit and no delay
 * @param timelineFile keeps the count of bytes across restarts
 */
public record LinkConfig(
    int port,
    String token,
    Supplier<Map<Integer, Site>> sites,
    double megabitsPerSecond,
    Path timelineFile) {
  /**
   * One site.
   *
   * @param turn its place in the order in which sites are dealt to continents
   * @param gateways the address of each of its voters
   */
  public record Site(int turn, List<InetSocketAddress> gateways) {}

  public LinkConfig {
    if (!Double.isFinite(megabitsPerSecond) || megabitsPerSecond < 0) {
      throw new IllegalArgumentException("a link's rate must be >= 0, got " + megabitsPerSecond);
    }
  }
}
