package org.crosscut.net.gateway;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a gateway listens and whom it dials.
 *
 * @param gateways for each site, banks first, the gateway address of each of its voters
 * @param standby whether the last site is a second hub
 * @param link the link process to dial through, on a local cluster
 * @param spool a folder for the messages of a round
 * @param capture a file for the decrypted traffic, under audit only
 */
public record GatewayConfig(
    InetSocketAddress bind,
    List<List<InetSocketAddress>> gateways,
    boolean standby,
    @Nullable InetSocketAddress link,
    Path spool,
    @Nullable Path capture) {
  int banks() {
    return gateways.size() - (standby ? 2 : 1);
  }
}
