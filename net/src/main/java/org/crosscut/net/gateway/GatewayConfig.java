package org.crosscut.net.gateway;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a gateway listens and whom it dials.
 *
 * @param gateways for each site, hub last, the gateway address of each of its voters
 * @param link the link process to dial through, on a local cluster
 * @param spool a folder for the messages of a round
 * @param capture a file for the decrypted traffic, under audit only
 */
public record GatewayConfig(
    InetSocketAddress bind,
    List<List<InetSocketAddress>> gateways,
    @Nullable InetSocketAddress link,
    Path spool,
    @Nullable Path capture) {}
