package org.crosscut.bank.align;

import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;

/**
 * A bank's first message to a peer, and with whole mirrors the only one that is waited for.
 *
 * <pre>
 * Offer = Envelope("offer", 1, orderKey:u8{32} pairKey:u8{32} sum:u64 count:varint{128})
 * </pre>
 *
 * @param orderKey orders the sender's own accounts
 * @param pairKey known to these two banks alone, and unrelated to the order key, so that a
 *     collision of tokens cannot also fool the tally
 * @param ghosts the {@link Tally} of the accounts that the sender pays at the receiver
 */
record Offer(OrderKey orderKey, byte[] pairKey, Tally ghosts) {
  static final String TOPIC = "align/offer";

  private static final String FORMAT = "offer";
  private static final int KEY_BYTES = 32;

  /** The seed of {@link Tokens}: the part of the pair's key that follows the tally's. */
  static long pairSeed(byte[] pairKey) {
    return new ByteReader(pairKey, KeyedHash.KEY_BYTES, KEY_BYTES).readLong();
  }

  byte[] encode() {
    ByteWriter out = new ByteWriter().writeRaw(orderKey.bytes(), 0, KEY_BYTES);
    out.writeRaw(pairKey, 0, KEY_BYTES).writeLong(ghosts.sum());
    for (int count : ghosts.counts()) out.writeVarInt(count);
    return Envelope.seal(FORMAT, 1, out.toArray());
  }

  static Offer decode(byte[] sealed) {
    ByteReader in = Envelope.read(FORMAT, 1, sealed);
    OrderKey orderKey = new OrderKey(in.readRaw(KEY_BYTES));
    byte[] pairKey = in.readRaw(KEY_BYTES);
    Tally ghosts = new Tally(in.readLong(), new int[Tally.BUCKETS]);
    for (int bucket = 0; bucket < Tally.BUCKETS; bucket++)
      ghosts.counts()[bucket] = in.readVarInt();
    in.expectEnd();
    return new Offer(orderKey, pairKey, ghosts);
  }
}
