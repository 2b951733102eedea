package org.crosscut.bank.align;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.crosscut.graph.codec.ByteReader;
import org.crosscut.graph.codec.ByteWriter;
import org.crosscut.graph.codec.Envelope;
import org.crosscut.ledger.Accounts;
import org.crosscut.ledger.Snapshot;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;

/**
 * Aligns in one trip, by sending each payee's id to the payee's own bank.
 *
 * <pre>
 * Payees = Envelope("payees", 1, orderKey:bytes name:bytes*)
 * </pre>
 */
public final class Aligner {
  private static final String TOPIC = "payees";

  private Aligner() {}

  /** {@code live} holds the dictionary ids at either end of a pair that this bank owns. */
  public static Alignment run(
      Courier courier, RoundSpec spec, int bank, Snapshot snapshot, BitSet live, byte[] secret) {
    Accounts accounts = snapshot.accounts();
    OrderKey key = OrderKey.derive(secret, "pseudonyms", spec.round());
    int[] peers = IntStream.range(0, spec.hub()).filter(peer -> peer != bank).toArray();
    int[][] ghosts = new int[spec.hub()][0];
    for (int peer : peers) {
      ghosts[peer] = live.stream().filter(id -> accounts.bank(id) == peer).toArray();
      ByteWriter out = new ByteWriter().writeBytes(key.bytes());
      // The dictionary's order is the order of arrival, which a peer must not learn.
      Arrays.stream(key.sort(ghosts[peer], accounts::name))
          .forEach(id -> out.writeBytes(accounts.name(id)));
      courier.send(peer, TOPIC, Envelope.seal(TOPIC, 1, out.toArray()));
    }
    List<byte[]> adopted = new ArrayList<>();
    Map<ByteBuffer, Integer> adoptedIds = new HashMap<>();
    BitSet[] paid = new BitSet[spec.hub()];
    Arrays.setAll(paid, _ -> new BitSet());
    BitSet own = new BitSet();
    live.stream().filter(id -> accounts.bank(id) == bank).forEach(own::set);
    for (int peer : peers) {
      ByteReader in = Envelope.read(TOPIC, 1, courier.receive(peer, TOPIC));
      ghosts[peer] = new OrderKey(in.readBytes()).sort(ghosts[peer], accounts::name);
      while (in.remaining() > 0) {
        byte[] name = in.readBytes();
        int id = accounts.find(bank, name);
        if (id < 0) {
          id =
              adoptedIds.computeIfAbsent(
                  ByteBuffer.wrap(name), _ -> accounts.size() + adopted.size());
          if (id == accounts.size() + adopted.size()) {
            adopted.add(name);
          }
        }
        paid[peer].set(id);
      }
      own.or(paid[peer]);
    }
    int known = accounts.size();
    IntFunction<byte[]> name = id -> id < known ? accounts.name(id) : adopted.get(id - known);
    int[] order = key.sort(own.stream().toArray(), name);
    int[][] paidBy = new int[spec.hub()][];
    Arrays.setAll(
        paidBy,
        peer -> IntStream.range(0, order.length).filter(p -> paid[peer].get(order[p])).toArray());
    int[] ids = Arrays.stream(order).map(id -> id < known ? id : ~(id - known)).toArray();
    return new Alignment(ids, adopted, ghosts, paidBy);
  }
}
