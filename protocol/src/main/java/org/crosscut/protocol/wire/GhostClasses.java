package org.crosscut.protocol.wire;

import org.crosscut.base.Levels;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;

/**
 * From a bank to a peer: the resistance class of each account that the peer pays. Each {@link
 * GhostLabels#SEGMENT} of its list of ghosts is one of the topic's {@linkplain Topics#piece
 * pieces}. Before that, the support that the payer gives each of them travels the other way, in the
 * same form.
 *
 * <pre>
 * Classes = Envelope("ghost-classes", 3, cut:varint usual:u8 {@link SymbolColumn}((class - usual){ghosts}))
 *         | Envelope("ghost-classes", 2, cut:varint usual:u8 Symbols((class - usual){ghosts}))    below level 4
 * </pre>
 *
 * @param cut the sender's log position, which the peer's upload repeats to the hub
 * @param classes unsigned, in the order of the peer's list of ghosts
 */
public record GhostClasses(long cut, byte[] classes) {
  public static final String TOPIC = "ghost-classes";
  public static final String SUPPORT_TOPIC = "ghost-support";

  private static final int SAMPLED_ONE_IN = 16;

  public byte[] encode(int level) {
    int[] counts = new int[1 << Byte.SIZE];
    int usual = 0;

    for (int i = 0, step = level < Levels.FOURTH ? 1 : SAMPLED_ONE_IN;
        i < classes.length;
        i += step) {
      int value = classes[i] & 0xff;
      usual = ++counts[value] > counts[usual] ? value : usual;
    }
    ByteWriter fields = new ByteWriter().writeVarLong(cut).writeByte(usual);
    if (level < Levels.FOURTH) {
      SymbolWriter out = new SymbolWriter(classes.length);
      for (byte value : classes) out.putSigned(1, (value & 0xff) - usual);
      return Envelope.seal(TOPIC, 2, out.writeTo(fields).toArray());
    }
    long[] column = new long[classes.length];
    for (int i = 0; i < column.length; i++) {
      long change = (classes[i] & 0xffL) - usual;
      column[i] = change << 1 ^ change >> 63;
    }
    SymbolColumn.write(column, column.length, fields);
    return Envelope.seal(TOPIC, 3, fields.toArray());
  }

  public static GhostClasses decode(byte[] bytes, int ghosts) {
    int version = Envelope.version(TOPIC, 2, 3, bytes);
    ByteReader fields = Envelope.read(TOPIC, version, bytes);
    long cut = fields.readVarLong();
    int usual = fields.readByte();
    byte[] classes = new byte[ghosts];
    if (version == 2) {
      SymbolReader in = new SymbolReader(fields);
      for (int i = 0; i < ghosts; i++) classes[i] = (byte) (usual + in.getSigned(1));
      in.expectEnd();
    } else {
      SymbolColumn column = new SymbolColumn();
      if (column.read(fields, ghosts) != ghosts) {
        throw new FormatException("expected the classes of " + ghosts + " ghosts, found fewer");
      }
      long[] values = column.values;
      for (int i = 0; i < ghosts; i++) classes[i] = (byte) (usual + ByteReader.signed(values[i]));
    }
    return new GhostClasses(cut, classes);
  }
}
