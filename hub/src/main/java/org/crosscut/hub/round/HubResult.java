package org.crosscut.hub.round;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A round that has passed the hub's checks, and whose outcome is on its way to the banks.
 *
 * @param outcome the encoded {@code Outcome}
 * @param cutPositions by bank: the position stamped on every part of its upload
 * @param errors by bank: the sparsifier's errors, by name, as the manifest gives them
 * @param auditGraph an encoded {@code AuditGraph}, if the round is audited
 */
public record HubResult(
    byte[] outcome,
    long vertices,
    long[] cutPositions,
    List<Map<String, Double>> errors,
    byte @Nullable [] auditGraph) {}
