package org.crosscut.hub.round;

import java.util.List;
import java.util.Map;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.Manifest;
import org.jspecify.annotations.Nullable;

/**
 * A round that has passed the hub's checks, and whose outcome is on its way to the banks.
 *
 * @param outcome the encoded {@code Outcome}
 * @param auditGraph an encoded {@code AuditGraph}, if the round is audited
 */
public record HubResult(Figures figures, byte[] outcome, byte @Nullable [] auditGraph) {
  /**
   * What goes into the manifest.
   *
   * @param cutPositions by bank: the position stamped on every part of its upload
   * @param errors by bank: the sparsifier's errors, by name
   * @param sample names what the ranks have left for groups; absent from release 0.6
   */
  public record Figures(
      long vertices,
      List<Long> cutPositions,
      Map<String, Map<String, Double>> errors,
      Manifest.@Nullable Solver solver,
      Map<String, Double> stageSeconds,
      @Nullable String sample) {}

  /** As it goes from rank 0 to the leader: the figures as JSON, the outcome, and any audit. */
  public byte[] encode() {
    ByteWriter out = new ByteWriter().writeBytes(Json.write(figures)).writeBytes(outcome);
    return (auditGraph == null ? out : out.writeBytes(auditGraph)).toArray();
  }

  public static HubResult decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    Figures figures = Json.read(in.readBytes(), Figures.class);
    return new HubResult(figures, in.readBytes(), in.remaining() > 0 ? in.readBytes() : null);
  }
}
