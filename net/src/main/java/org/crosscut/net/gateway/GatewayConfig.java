package org.crosscut.net.gateway;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where a gateway listens and whom it dials.
 *
 * @param sites at first, as for {@link Gateway#seat}
 * @param link the link process to dial through, on a local cluster
 * @param spool a folder for the messages of a round
 * @param capture a file for the decrypted traffic, under audit only
 */
public record GatewayConfig(
    InetSocketAddress bind,
    Map<Integer, List<InetSocketAddress>> sites,
    @Nullable InetSocketAddress link,
    Path spool,
    @Nullable Path capture) {}
