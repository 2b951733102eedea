package org.crosscut.client.http;

import java.util.Optional;
import org.crosscut.site.http.NodeStatus;

/**
 * What came of asking a voter for its health.
 *
 * @param obstacle why there is no status, if the node did more than stay silent
 */
public record Probe(Optional<NodeStatus> status, Optional<String> obstacle) {}
