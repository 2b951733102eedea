package org.crosscut.protocol.groups;

import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;

/**
 * What every bank gets first. Groups are numbered from 0: those that span lots, and then lot by
 * lot.
 *
 * <pre>
 * Preface = Envelope("groups.preface", 1, k:varint firsts:ints list:bytes)
 * </pre>
 *
 * @param firsts each lot's first number, and then the number of groups
 */
@SuppressWarnings("ArrayRecordComponent")
public record Preface(int k, int[] firsts, GroupList list) {
  private static final String FORMAT = "groups.preface";

  public Lots lots() {
    return new Lots(k, firsts.length - 1);
  }

  public int groups() {
    return firsts[firsts.length - 1];
  }

  public byte[] encode() {
    ByteWriter out = new ByteWriter().writeVarInt(k).writeInts(firsts);
    return Envelope.seal(FORMAT, 1, list.write(out).toArray());
  }

  public static Preface decode(byte[] sealed) {
    ByteReader in = Envelope.read(FORMAT, 1, sealed);
    return new Preface(in.readVarInt(), in.readInts(), GroupList.read(in));
  }
}
