package org.crosscut.bank.flows;

import java.util.BitSet;
import java.util.List;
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

  /** Sends each peer a message, and reads each one's. Several peers are served at once. */
  void swap(
      String topic, ObjIntConsumer<SymbolWriter> writer, ObjIntConsumer<SymbolReader> reader) {
    List<byte[]> said =
        Parallel.map(
            banks.length,
            i -> {
              SymbolWriter out = new SymbolWriter();
              writer.accept(out, banks[i]);
              return out.seal(topic, 1);
            });
    for (int i = 0; i < banks.length; i++) Parcels.send(courier, banks[i], topic, said.get(i));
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
