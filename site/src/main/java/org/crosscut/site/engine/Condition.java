package org.crosscut.site.engine;

import java.time.Duration;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.site.team.Demand;

/**
 * How an engine with a rank stands.
 *
 * @param exertions grows for as long as it computes
 * @param atWork false only if nothing but a message can move it on
 * @param tight whether its heap is mostly full
 */
public record Condition(long exertions, boolean atWork, Demand demand, boolean tight) {
  static final Condition IDLE = new Condition(0, false, Demand.NONE, false);

  /** How often it is told. */
  static final Duration EVERY = Duration.ofMillis(100);

  byte[] encode() {
    return new ByteWriter()
        .writeVarLong(exertions)
        .writeByte(atWork ? 1 : 0)
        .writeVarLong(demand.wantedMillis())
        .writeVarLong(demand.gotMillis())
        .writeByte(tight ? 1 : 0)
        .toArray();
  }

  static Condition decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new Condition(
        in.readVarLong(),
        in.readByte() > 0,
        new Demand(in.readVarLong(), in.readVarLong()),
        in.readByte() > 0);
  }
}
