package org.crosscut.hub.round;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.stream.Stream;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Parallel;
import org.crosscut.graph.Team;
import org.crosscut.graph.codec.ByteReader;
import org.crosscut.graph.codec.ByteWriter;
import org.crosscut.graph.codec.Envelope;
import org.crosscut.protocol.RoundSpec;

/**
 * The merged sparsifier of an audited round, kept as the uploads themselves. It is read back by the
 * decoder that the round used, so an audit sees exactly what the hub saw.
 *
 * <pre>
 * Audit = Envelope("audit-graph", 1, round:varint banks:varint name:string{banks}
 *                  index:bytes{banks} part:bytes*)            parts in the order that Merge reads
 * </pre>
 */
public final class AuditGraph {
  private static final String NAME = "audit-graph";

  private AuditGraph() {}

  static byte[] encode(RoundSpec spec, List<byte[]> indexes, List<byte[]> parts) {
    ByteWriter out = new ByteWriter().writeVarLong(spec.round());
    out.writeVarInt(spec.banks().size());
    spec.banks().forEach(out::writeString);
    indexes.forEach(out::writeBytes);
    parts.forEach(out::writeBytes);
    return Envelope.seal(NAME, 1, out.toArray());
  }

  /**
   * Writes {@code from_bank,from_pseudonym,to_bank,to_pseudonym,weight}, with a header. A pair of
   * accounts that pay each other across banks has a line from each bank.
   */
  public static void writeCsv(byte[] encoded, OutputStream out) throws IOException {
    ByteReader in = Envelope.read(NAME, 1, encoded);
    long round = in.readVarLong();
    List<String> banks = Stream.generate(in::readString).limit(in.readVarInt()).toList();
    Layout layout = Layout.of(round, Stream.generate(in::readBytes).limit(banks.size()).toList());
    Merge merge = Merge.read(Team.SOLO, layout, (_, _) -> in.readBytes());
    List<EdgeList> lists =
        Stream.concat(merge.inner().stream(), merge.boundary().stream()).toList();
    out.write("from_bank,from_pseudonym,to_bank,to_pseudonym,weight\n".getBytes(UTF_8));
    for (int from = 0; from < lists.size(); from += Parallel.threads()) {
      List<EdgeList> batch = lists.subList(from, Math.min(lists.size(), from + Parallel.threads()));
      for (byte[] text : Parallel.map(batch.size(), i -> lines(batch.get(i), layout, banks))) {
        out.write(text);
      }
    }
  }

  private static byte[] lines(EdgeList edges, Layout layout, List<String> banks) {
    StringBuilder text = new StringBuilder();
    for (int i = 0; i < edges.size(); i++) {
      for (int vertex : new int[] {edges.from()[i], edges.to()[i]}) {
        int bank = layout.bankOf(vertex);
        text.append(banks.get(bank))
            .append(',')
            .append(vertex - layout.firstVertex(bank))
            .append(',');
      }
      text.append(edges.weight()[i]).append('\n');
    }
    return text.toString().getBytes(UTF_8);
  }
}
