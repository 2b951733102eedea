package org.crosscut.hub.round;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.base.Parallel;
import org.crosscut.base.Refusal;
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

  /** It travels in one array with the outcome. */
  private static final long MOST_BYTES = 1800L << 20;

  private AuditGraph() {}

  static byte[] encode(RoundSpec spec, List<Upload> uploads, Courier courier) {
    ByteWriter out = new ByteWriter().writeVarLong(spec.round());
    out.writeVarInt(spec.banks().size());
    spec.banks().forEach(out::writeString);
    List<byte[]> pieces = new ArrayList<>(List.of(out.toArray()));
    long[] bytes = {0};
    Consumer<byte[]> add =
        body -> {
          pieces.add(new ByteWriter().writeVarInt(body.length).toArray());
          pieces.add(body);
          bytes[0] += body.length;
          if (bytes[0] > MOST_BYTES) {
            throw new Refusal(
                "the uploads are over the %d MiB that an audit can keep; turn the audit off"
                    .formatted(MOST_BYTES >> 20));
          }
        };
    uploads.forEach(upload -> add.accept(courier.receive(upload.stamp().bank(), Upload.TOPIC)));
    forEachPart(uploads, (upload, number) -> add.accept(upload.receive(courier, number)));
    return Envelope.seal(NAME, 1, pieces.toArray(byte[][]::new));
  }

  /**
   * Writes {@code from_bank,from_pseudonym,to_bank,to_pseudonym,weight}, with a header. A pair of
   * accounts that pay each other across banks has a line from each bank.
   */
  public static void writeCsv(byte[] encoded, OutputStream out) throws IOException {
    ByteReader in = Envelope.read(NAME, 1, encoded);
    long round = in.readVarLong();
    List<String> banks = Stream.generate(in::readString).limit(in.readVarInt()).toList();
    List<Upload> uploads =
        IntStream.range(0, banks.size())
            .mapToObj(b -> Upload.open(in.readBytes(), round, b))
            .toList();
    Layout layout =
        Layout.of(uploads.stream().map(Upload::header).toList(), b -> uploads.get(b).rosterPages());
    Tiling tiling = new Tiling(layout.rows(), 1);
    Decoded decoded = new Decoded(Team.SOLO, layout, tiling);
    List<Runnable> readings = new ArrayList<>();
    forEachPart(
        uploads,
        (upload, number) -> {
          Delivery.Part part = new Delivery.Part(upload.stamp().bank(), number);
          List<byte[]> layers = upload.layersOf(number, in.readBytes());
          readings.add(() -> layers.forEach(body -> decoded.read(new Delivery.Layer(part, body))));
        });
    Parallel.forEach(readings.size(), i -> readings.get(i).run());
    List<StripEdges> strips = decoded.edges(decoded.tickets());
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

  private static void forEachPart(List<Upload> uploads, ObjIntConsumer<Upload> action) {
    int most = uploads.stream().mapToInt(Upload::parts).max().orElse(0);
    for (int number = 0; number < most; number++) {
      for (Upload upload : uploads) {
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
