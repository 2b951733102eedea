package org.crosscut.bank.flows;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import org.crosscut.base.Parallel;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.flows.FlowPeers;
import org.crosscut.protocol.flows.Parcels;
import org.crosscut.protocol.wire.SymbolReader;
import org.crosscut.protocol.wire.SymbolWriter;

/** The banks with which this one swaps scores in this round. */
final class Peers {
  private final Courier courier;
  private final int[] banks;

  private Peers(Courier courier, int[] banks) {
    this.courier = courier;
    this.banks = banks;
  }

  /** Asks the hub for those that are wanted here and take part, and those that want this one. */
  static Peers meet(Courier courier, int hub, BitSet wanted) {
    courier.send(hub, FlowPeers.TOPIC, new FlowPeers(true, wanted).encode());
    BitSet peers = FlowPeers.decode(courier.receive(hub, FlowPeers.TOPIC)).peers();
    return new Peers(courier, peers.stream().toArray());
  }

  boolean has(int bank) {
    return Arrays.binarySearch(banks, bank) >= 0;
  }

  /** Asks all, and keeps those that are wanted here or want this one. */
  Peers narrowed(BitSet wanted) {
    Set<Integer> wanting = ConcurrentHashMap.newKeySet();
    swap(
        "flow-wanted",
        (out, peer) -> out.put(0, wanted.get(peer) ? 1 : 0),
        (in, peer) -> {
          if (in.get(0) == 1) wanting.add(peer);
        });
    return new Peers(courier, those(peer -> wanted.get(peer) || wanting.contains(peer)));
  }

  int[] those(IntPredicate test) {
    return Arrays.stream(banks).filter(test).toArray();
  }

  /** Sends each peer a message, and reads each one's. Several peers are served at once. */
  void swap(
      String topic, ObjIntConsumer<SymbolWriter> writer, ObjIntConsumer<SymbolReader> reader) {
    tell(topic, banks, writer);
    hear(topic, banks, reader);
  }

  void tell(String topic, int[] banks, ObjIntConsumer<SymbolWriter> writer) {
    List<byte[]> said =
        Parallel.map(
            banks.length,
            i -> {
              SymbolWriter out = new SymbolWriter();
              writer.accept(out, banks[i]);
              return out.seal(topic, 1);
            });
    for (int i = 0; i < banks.length; i++) Parcels.send(courier, banks[i], topic, said.get(i));
  }

  void hear(String topic, int[] banks, ObjIntConsumer<SymbolReader> reader) {
    List<byte[]> heard = Parcels.receive(courier, banks, topic);
    Parallel.forEach(
        banks.length,
        i -> {
          SymbolReader in = SymbolReader.open(topic, 1, heard.get(i));
          reader.accept(in, banks[i]);
          in.expectEnd();
        });
  }
}
