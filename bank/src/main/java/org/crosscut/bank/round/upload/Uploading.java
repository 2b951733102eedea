package org.crosscut.bank.round.upload;

import static org.crosscut.protocol.wire.UploadTerms.Pages.LAYERED;
import static org.crosscut.protocol.wire.UploadTerms.Pages.RESENT;
import static org.crosscut.protocol.wire.UploadTerms.Pages.WHOLE;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.crosscut.base.Levels;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Packed;
import org.crosscut.base.codec.WeightCode;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Tables;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.protocol.wire.EdgeLayers;
import org.crosscut.protocol.wire.EdgePage;
import org.crosscut.protocol.wire.Patch;
import org.crosscut.protocol.wire.Upload;
import org.crosscut.protocol.wire.UploadHeader;
import org.crosscut.protocol.wire.UploadTerms;
import org.crosscut.spectral.sparsify.Previews;
import org.crosscut.spectral.sparsify.Sample;

/**
 * Sends an upload: the header and roster, the pages of a sample, and once that has passed its
 * measurement the index. Each part is sent by one rank.
 *
 * <p>A long upload leaves as its {@link Previews} are made. The pairs between own accounts fill the
 * link while the sample is completed and fitted, and the rest does while it is measured. A repair
 * then follows as a {@link Patch}.
 */
final class Uploading implements Previews {
  private final Post post;
  private final LongPredicate leavesEarly;

  private boolean hasLeft;
  private EdgeList patch = new EdgeList();

  /** The numbers and entries of the parts that this rank has sent of the latest sample. */
  private final List<byte[]> sent = new ArrayList<>();

  /** {@code leavesEarly} is asked with a sample's number of edges. */
  Uploading(Post post, LongPredicate leavesEarly) {
    this.post = post;
    this.leavesEarly = leavesEarly;
  }

  /** Sends what no sample changes. */
  static void sendRoster(Post post) {
    post.tellHub(UploadHeader.TOPIC, post.map().header(Map.of())::encode);
    List<byte[]> pages = post.map().rosterPages();
    for (int page = post.team().rank(); page < pages.size(); page += post.team().size()) {
      sendPart(post, Upload.partTopic(page), page, pages.get(page));
    }
  }

  @Override
  public void drawn(List<Pairs> files) {
    hasLeft = leavesEarly.test(files.stream().mapToLong(Pairs::count).sum());
    if (!hasLeft) return;
    send(List.of(inner(files)), 0, Upload::partTopic, page -> pairsOf(page.getFirst()));
  }

  @Override
  public void fitted(Pairs kept, List<Pairs> added) {
    if (!hasLeft) return;
    List<Pages.Source> unsent = new ArrayList<>(inner(added));
    unsent.add(new Pages.Source(kept, Tile.GHOSTS));
    send(
        List.of(unsent, whole(kept)),
        1,
        Upload::partTopic,
        page ->
            EdgeLayers.encodeRest(
                pairsOf(page.getFirst()),
                EdgeLayers.encodeWeights(page.getLast(), post.map().rows())));
  }

  @Override
  public void patched(EdgeList edges) {
    patch = edges;
  }

  /** Sends what the hub still lacks of a sample that has passed. Collective. */
  void finish(Sample sample) {
    boolean hubCanPatch = post.spec().level() >= Levels.FOURTH;
    if (hasLeft && !sample.redrawn() && (hubCanPatch || patch.size() == 0)) {
      sendIndex(errors(sample), new UploadTerms(LAYERED, sendPatch()));
      return;
    }
    sent.clear();
    IntFunction<String> topic =
        hasLeft ? number -> Upload.resentTopic(number, parts(1)) : Upload::partTopic;
    send(
        List.of(whole(sample.kept())),
        0,
        topic,
        page -> page.getFirst().encode(post.map().blockStarts(), post.map().seats()));
    sendIndex(errors(sample), new UploadTerms(hasLeft ? RESENT : WHOLE, 0));
  }

  /** The ranks take turns. Returns the number of parts. */
  private int sendPatch() {
    int count = Math.ceilDiv(patch.size(), Patch.MOST_PAIRS);
    Patch seated = seatedPatch();
    for (int i = post.team().rank(); i < count; i += post.team().size()) {
      int from = i * Patch.MOST_PAIRS;
      Patch part = seated.slice(from, Math.min(seated.size(), from + Patch.MOST_PAIRS));
      sent.add(send(Upload::partTopic, parts(2) + i, part.encode()));
    }
    return count;
  }

  private Patch seatedPatch() {
    int[] row = Tables.select(post.map().seatOfVertex(), Arrays.copyOf(patch.from(), patch.size()));
    int[] seat = Tables.select(post.map().seatOfVertex(), Arrays.copyOf(patch.to(), patch.size()));
    for (int i = 0; i < row.length; i++) {
      int lower = Math.min(row[i], seat[i]);
      seat[i] ^= row[i] ^ lower;
      row[i] = lower;
    }
    int[] order = IntStream.range(0, row.length).toArray();
    IntArrays.radixSortIndirect(order, row, seat, false);
    return new Patch(
        Tables.select(row, order),
        Tables.select(seat, order),
        Arrays.stream(order).map(i -> WeightCode.step(patch.weight()[i])).toArray());
  }

  private static List<Pages.Source> inner(List<Pairs> files) {
    return files.stream().map(file -> new Pages.Source(file, Tile.INSIDE | Tile.LATER)).toList();
  }

  private static List<Pages.Source> whole(Pairs file) {
    return List.of(new Pages.Source(file, Tile.ONCE));
  }

  private byte[] pairsOf(EdgePage page) {
    return page.encodePairs(post.map().blockStarts(), post.map().seats());
  }

  /** Those of the roster, and of so many layers of pages. */
  private int parts(int layers) {
    return post.map().rosterPages().size() + layers * EdgePage.count(post.map().rows());
  }

  /** Sends a part for each page, which is coded from what each list of sources has on it. */
  private void send(
      List<List<Pages.Source>> sources,
      int layer,
      IntFunction<String> topic,
      Function<List<EdgePage>, byte[]> coder) {
    Pages pages =
        new Pages(
            sources,
            new Pages.Seats(post.map().rows(), post.map().seatOfVertex(), post.map()::rowsBefore));
    sent.addAll(
        pages.map(page ->
            send(
                topic,
                parts(layer) + page.getFirst().firstRow() / EdgePage.ROWS,
                coder.apply(page))));
  }

  /** Returns what {@link #sent} keeps of it. */
  private byte[] send(IntFunction<String> topic, int number, byte[] body) {
    sendPart(post, topic.apply(number), number, body);
    return new ByteWriter().writeVarInt(number).writeBytes(Upload.entry(body)).toArray();
  }

  private void sendIndex(Map<String, Double> errors, UploadTerms terms) {
    byte[][] sentByRank = Collectives.gather(post.team(), Packed.join(sent.toArray(byte[][]::new)));
    int parts = parts(terms.pages() == LAYERED ? 2 : 1) + terms.patches();
    post.tellHub(
        Upload.TOPIC,
        () ->
            Upload.index(
                post.spec().round(),
                post.bank(),
                post.map().header(errors),
                entries(parts, sentByRank),
                terms));
  }

  /** What the index says of all parts, in their order. */
  private byte[] entries(int parts, byte[][] sentByRank) {
    List<byte[]> roster = post.map().rosterPages();
    byte[][] entries = new byte[parts][];
    Parallel.forEach(roster.size(), page -> entries[page] = Upload.entry(roster.get(page)));
    for (byte[] ofRank : sentByRank) {
      for (ByteReader in = new ByteReader(ofRank); in.remaining() > 0; ) {
        entries[in.readVarInt()] = in.readBytes();
      }
    }
    return Packed.join(entries);
  }

  private static Map<String, Double> errors(Sample sample) {
    return Map.of(
        UploadHeader.MEASURED,
        // A smaller error is that of one weight's rounding, which it would undo.
        Math.max(sample.error(), WeightCode.MAX_ERROR),
        "bounded_pairs",
        (double) sample.boundedEdges(),
        "repairs",
        (double) sample.repairs());
  }

  private static void sendPart(Post post, String topic, int number, byte[] body) {
    byte[] part = Upload.part(post.spec().round(), post.bank(), post.cut(), number, body);
    post.courier().send(post.spec().hub(), topic, part);
  }
}
