package org.crosscut.protocol.outcome;

import org.crosscut.protocol.wire.SymbolReader;
import org.crosscut.protocol.wire.SymbolWriter;

/**
 * What a round found, apart from the labels. Every site stores the same bytes.
 *
 * <pre>
 * Outcome = Envelope("outcome", 1, Symbols(k {@link ClusterTable Table}))
 * </pre>
 *
 * @param clusters the k clusters and then the islands, so that a row's place is its id
 */
public record Outcome(int k, ClusterTable clusters) {
  public static final String TOPIC = "outcome";

  public byte[] encode() {
    SymbolWriter out = new SymbolWriter();
    out.put(0, k);
    clusters.write(out);
    return out.seal(TOPIC, 1);
  }

  public static Outcome decode(byte[] bytes) {
    SymbolReader in = SymbolReader.open(TOPIC, 1, bytes);
    Outcome outcome = new Outcome(in.get(0), ClusterTable.read(in));
    in.expectEnd();
    return outcome;
  }
}
