package org.crosscut.site.engine;

import java.time.Duration;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;

/**
 * How an engine with a rank stands.
 *
 * @param exertions grows for as long as it computes
 * @param atWork false only if nothing but a message can move it on
 * @param absentMillis its {@link org.crosscut.site.team.Absence}
 * @param tight whether its heap is mostly full
 */
public record Condition(long exertions, boolean atWork, long absentMillis, boolean tight) {
  static final Condition IDLE = new Condition(0, false, 0, false);

  /** How often it is told. */
  static final Duration EVERY = Duration.ofMillis(100);

  byte[] encode() {
    return new ByteWriter()
        .writeVarLong(exertions)
        .writeByte(atWork ? 1 : 0)
        .writeVarLong(absentMillis)
        .writeByte(tight ? 1 : 0)
        .toArray();
  }

  static Condition decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new Condition(in.readVarLong(), in.readByte() > 0, in.readVarLong(), in.readByte() > 0);
  }
}
