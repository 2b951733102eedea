package org.crosscut.protocol.wire;

import org.crosscut.graph.codec.ByteReader;
import org.crosscut.graph.codec.ByteWriter;
import org.crosscut.graph.codec.Envelope;

/**
 * From a bank to a peer: the resistance class of each account that the peer pays.
 *
 * <pre>
 * Classes = Envelope("ghost-classes", 1, cut:varint Symbols(usual (class - usual){ghosts}))
 * </pre>
 *
 * @param cut the sender's log position, which the peer's upload repeats to the hub
 * @param classes from 0 to 255, in the order of the peer's list of ghosts
 */
public record GhostClasses(long cut, int[] classes) {
  public static final String TOPIC = "ghost-classes";

  public byte[] encode() {
    int[] counts = new int[1 << Byte.SIZE];
    int usual = 0;
    for (int value : classes) {
      usual = ++counts[value] > counts[usual] ? value : usual;
    }
    SymbolWriter out = new SymbolWriter();
    out.put(0, usual);
    for (int value : classes) {
      out.putSigned(1, value - usual);
    }
    return Envelope.seal(TOPIC, 1, out.writeTo(new ByteWriter().writeVarLong(cut)).toArray());
  }

  public static GhostClasses decode(byte[] bytes, int ghosts) {
    ByteReader fields = Envelope.read(TOPIC, 1, bytes);
    long cut = fields.readVarLong();
    SymbolReader in = new SymbolReader(fields);
    int usual = in.get(0);
    int[] classes = new int[ghosts];
    for (int i = 0; i < ghosts; i++) {
      classes[i] = usual + in.getSigned(1);
    }
    in.expectEnd();
    return new GhostClasses(cut, classes);
  }
}
