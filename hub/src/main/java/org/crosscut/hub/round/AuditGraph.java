package org.crosscut.hub.round;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.WeightCode;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.wire.Upload;

/**
 * The merged sparsifier of an audited round, kept as the uploads themselves. It is read back by the
 * decoder that the round used, so an audit sees exactly what the hub saw.
 *
 * <pre>
 * Audit = Envelope("audit-graph", 1, round:varint banks:varint name:string{banks}
 *                  index:bytes{banks} part:bytes*)            parts by number and then by bank
 * </pre>
 */
public final class AuditGraph {
  private static final String NAME = "audit-graph";

  private AuditGraph() {}

  static byte[] encode(RoundSpec spec, Layout layout, Courier courier) {
    ByteWriter out = new ByteWriter().writeVarLong(spec.round());
    out.writeVarInt(spec.banks().size());
    spec.banks().forEach(out::writeString);
    layout.indexes().forEach(out::writeBytes);
    forEachPart(layout, (upload, number) -> out.writeBytes(upload.receive(courier, number)));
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
    int[] rows = layout.uploads().stream().mapToInt(upload -> upload.header().vertices()).toArray();
    Tiling tiling = new Tiling(rows, 1);
    List<Delivery.Part> parts = new ArrayList<>();
    forEachPart(layout, (upload, n) -> parts.add(new Delivery.Part(upload, n, in.readBytes())));
    Decoded decoded = new Decoded(Team.SOLO, tiling, Long.MAX_VALUE);
    Parallel.forEach(parts.size(), i -> decoded.read(parts.get(i)));
    List<StripEdges> strips = decoded.edges(layout, decoded.tickets(layout));
    out.write("from_bank,from_pseudonym,to_bank,to_pseudonym,weight\n".getBytes(UTF_8));
    for (int from = 0; from < strips.size(); from += Parallel.threads()) {
      List<StripEdges> batch =
          strips.subList(from, Math.min(strips.size(), from + Parallel.threads()));
      for (byte[] text :
          Parallel.map(batch.size(), i -> lines(batch.get(i), tiling.banks(), banks))) {
        out.write(text);
      }
    }
  }

  private static void forEachPart(Layout layout, ObjIntConsumer<Upload> action) {
    int most = layout.uploads().stream().mapToInt(Upload::parts).max().orElse(0);
    for (int number = 0; number < most; number++) {
      for (Upload upload : layout.uploads()) {
        if (number < upload.parts()) {
          action.accept(upload, number);
        }
      }
    }
  }

  private static byte[] lines(StripEdges edges, Partition ids, List<String> banks) {
    StringBuilder text = new StringBuilder();
    edges.forEach((from, to, step) -> {
      for (int vertex : new int[] {from, to}) {
        int bank = ids.owner(vertex);
        text.append(banks.get(bank)).append(',').append(vertex - ids.first(bank)).append(',');
      }
      text.append(WeightCode.weight(step)).append('\n');
    });
    return text.toString().getBytes(UTF_8);
  }
}
