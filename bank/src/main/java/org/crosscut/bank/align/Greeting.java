package org.crosscut.bank.align;

import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;

/**
 * A bank's first message to a peer. It follows from the cut alone, and so arrives during the build.
 *
 * <pre>
 * Greeting = Envelope("greeting", 1, cut:varint slices:varint orderKey:u8{32} pairKey:u8{32})
 * </pre>
 *
 * @param cut the sender's log position, which the peer's upload repeats to the hub
 * @param slices how many {@link Slice}s the sender's names need
 * @param order orders the sender's accounts
 * @param pairKey for the accounts that the sender pays at the receiver. It is known to these two
 *     banks alone, and unrelated to the order key, so that a collision of tokens cannot also fool
 *     the tally.
 */
public record Greeting(long cut, int slices, OrderKey order, byte[] pairKey) {
  private static final String TOPIC = "align/greeting";
  private static final String FORMAT = "greeting";
  private static final int KEY_BYTES = 32;

  /** A bank's greetings for one round, by receiver. */
  public static List<Greeting> toEachBank(RoundSpec spec, long cut, int slices, byte[] secret) {
    OrderKey order = OrderKey.ofPseudonyms(secret, spec.round());
    return IntStream.range(0, spec.hub())
        .mapToObj(peer -> OrderKey.derive(secret, "ghosts at " + peer, spec.round()).bytes())
        .map(pairKey -> new Greeting(cut, slices, order, pairKey))
        .toList();
  }

  public void send(Courier courier, int peer) {
    ByteWriter out = new ByteWriter().writeVarLong(cut).writeVarInt(slices);
    out.writeRaw(order.bytes(), 0, KEY_BYTES).writeRaw(pairKey, 0, KEY_BYTES);
    courier.send(peer, TOPIC, Envelope.seal(FORMAT, 1, out.toArray()));
  }

  /**
   * Each bank's greeting to this one, and its own, all with the most slices that any asks for. A
   * bank with no mirrors cannot tell how many of its accounts are paid, but its payers can.
   */
  public static List<Greeting> receiveAll(Courier courier, int bank, List<Greeting> sent) {
    List<Greeting> heard =
        IntStream.range(0, sent.size())
            .mapToObj(peer -> peer == bank ? sent.get(bank) : receive(courier, peer))
            .toList();
    int most = heard.stream().mapToInt(Greeting::slices).max().orElseThrow();
    return heard.stream().map(one -> new Greeting(one.cut, most, one.order, one.pairKey)).toList();
  }

  private static Greeting receive(Courier courier, int peer) {
    ByteReader in = Envelope.read(FORMAT, 1, courier.receive(peer, TOPIC));
    long cut = in.readVarLong();
    int slices = in.readVarInt();
    if (slices < 1 || slices > Slice.MOST) {
      throw new FormatException("expected 1 to " + Slice.MOST + " slices, found " + slices);
    }
    Greeting greeting =
        new Greeting(cut, slices, new OrderKey(in.readRaw(KEY_BYTES)), in.readRaw(KEY_BYTES));
    in.expectEnd();
    return greeting;
  }
}
