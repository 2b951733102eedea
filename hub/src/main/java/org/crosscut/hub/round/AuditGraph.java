package org.crosscut.hub.round;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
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
import org.crosscut.hub.round.Tiling.Page;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.wire.EdgePage;
import org.crosscut.protocol.wire.Patch;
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
    uploads.forEach(upload -> add.accept(upload.sealed()));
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
    Map<Parts.Part, byte[]> sealed = new HashMap<>();
    forEachPart(
        uploads,
        (upload, number) ->
            sealed.put(new Parts.Part(upload.stamp().bank(), number), in.readBytes()));
    Function<Parts.Part, List<byte[]>> layers =
        part -> uploads.get(part.bank()).layersOf(part.number(), requireNonNull(sealed.get(part)));
    Parts rosters =
        (parts, reader) ->
            Parallel.forEach(
                parts.size(), i -> reader.accept(layers.apply(parts.get(i)).getFirst(), i));
    int[][] ghosts = new Ghosts(Team.SOLO, layout, tiling, rosters).tables(tiling);
    List<List<Patch>> patches = uploads.stream().map(upload -> patches(upload, layers)).toList();
    Lines lines = new Lines(banks, uploads, patches, layout, tiling.banks(), ghosts, layers);
    out.write("from_bank,from_pseudonym,to_bank,to_pseudonym,weight\n".getBytes(UTF_8));
    List<Page> pages = tiling.pages(0);
    for (int from = 0; from < pages.size(); from += Parallel.threads()) {
      List<Page> batch = pages.subList(from, Math.min(pages.size(), from + Parallel.threads()));
      for (byte[] text : Parallel.map(batch.size(), i -> lines.of(batch.get(i)))) {
        out.write(text);
      }
    }
  }

  private static List<Patch> patches(Upload upload, Function<Parts.Part, List<byte[]>> layers) {
    return Stream.concat(
            Stream.of(upload.terms().mended()),
            IntStream.range(upload.firstPatch(), upload.parts())
                .mapToObj(number -> layers.apply(new Parts.Part(upload.stamp().bank(), number)))
                .map(body -> upload.header().patch(body.getFirst())))
        .toList();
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

  /** {@code ghosts} has the vertex of each, by payer. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Lines(
      List<String> banks,
      List<Upload> uploads,
      List<List<Patch>> patches,
      Layout layout,
      Partition ids,
      int[][] ghosts,
      Function<Parts.Part, List<byte[]>> layers) {
    byte[] of(Page page) {
      int bank = page.bank();
      List<byte[]> coded = new ArrayList<>();
      for (int later = 0; later < uploads.get(bank).partsAPage(); later++) {
        coded.addAll(layers.apply(layout.after(layout.part(page), later)));
      }
      EdgePage edges = layout.header(bank).page(page.index()).decode(coded, _ -> {});
      for (Patch patch : patches.get(bank)) edges = patch.applyTo(edges);
      StringBuilder text = new StringBuilder();
      for (int row = 0; row < page.rows(); row++) {
        for (int e = edges.start()[row]; e < edges.start()[row + 1]; e++) {
          name(page.firstVertex() + row, text);
          name(vertex(bank, edges.target()[e]), text);
          text.append(WeightCode.weight(edges.step()[e])).append('\n');
        }
      }
      return text.toString().getBytes(UTF_8);
    }

    private int vertex(int bank, int target) {
      int ghost = target - ids.count(bank);
      return ghost < 0 ? ids.first(bank) + target : ghosts[bank][ghost];
    }

    private void name(int vertex, StringBuilder text) {
      int bank = ids.owner(vertex);
      text.append(banks.get(bank)).append(',').append(vertex - ids.first(bank)).append(',');
    }
  }
}
