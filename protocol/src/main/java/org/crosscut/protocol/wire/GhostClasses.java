package org.crosscut.protocol.wire;

import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;

/**
 * From a bank to a peer: the resistance class of each account that the peer pays. Each {@link
 * GhostLabels#SEGMENT} of its list of ghosts is one of the topic's {@linkplain Topics#piece
 * pieces}. Before that, the support that the payer gives each of them travels the other way, in the
 * same form.
 *
 * <pre>
 * Classes = Envelope("ghost-classes", 2, cut:varint usual:u8 Symbols((class - usual){ghosts}))
 * </pre>
 *
 * @param cut the sender's log position, which the peer's upload repeats to the hub
 * @param classes unsigned, in the order of the peer's list of ghosts
 */
public record GhostClasses(long cut, byte[] classes) {
  public static final String TOPIC = "ghost-classes";
  public static final String SUPPORT_TOPIC = "ghost-support";

  public byte[] encode() {
    int[] counts = new int[1 << Byte.SIZE];
    int usual = 0;
    for (byte signed : classes) {
      int value = signed & 0xff;
      usual = ++counts[value] > counts[usual] ? value : usual;
    }
    SymbolWriter out = new SymbolWriter(classes.length);

    for (byte value : classes) {
      out.putSigned(1, (value & 0xff) - usual);
    }
    return Envelope.seal(
        TOPIC, 2, out.writeTo(new ByteWriter().writeVarLong(cut).writeByte(usual)).toArray());
  }

  public static GhostClasses decode(byte[] bytes, int ghosts) {
    ByteReader fields = Envelope.read(TOPIC, 2, bytes);
    long cut = fields.readVarLong();
    int usual = fields.readByte();
    SymbolReader in = new SymbolReader(fields);

    byte[] classes = new byte[ghosts];
    for (int i = 0; i < ghosts; i++) {
      classes[i] = (byte) (usual + in.getSigned(1));
    }
    in.expectEnd();
    return new GhostClasses(cut, classes);
  }
}
