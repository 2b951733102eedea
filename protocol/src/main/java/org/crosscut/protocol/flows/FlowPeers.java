package org.crosscut.protocol.flows;

import java.util.BitSet;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;

/**
 * From each bank to the hub: whether it searches for flows in this round, and the peers to which it
 * has links to name. The hub answers those that do with the peers that they must talk to. So a bank
 * sends nothing to most of 255 others, nor to any that takes no part.
 *
 * <pre>
 * Peers = Envelope("flow-peers", 1, takesPart:u8 peers:bytes)       a bit for each bank
 * </pre>
 */
public record FlowPeers(boolean takesPart, BitSet peers) {
  public static final String TOPIC = "flow-peers";

  public byte[] encode() {
    ByteWriter out = new ByteWriter().writeBoolean(takesPart).writeBytes(peers.toByteArray());
    return Envelope.seal(TOPIC, 1, out.toArray());
  }

  public static FlowPeers decode(byte[] bytes) {
    ByteReader in = Envelope.read(TOPIC, 1, bytes);
    return new FlowPeers(in.readBoolean(), BitSet.valueOf(in.readBytes()));
  }
}
