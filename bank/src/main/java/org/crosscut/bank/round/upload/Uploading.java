package org.crosscut.bank.round.upload;

import static org.crosscut.protocol.wire.UploadTerms.Pages.RESENT;
import static org.crosscut.protocol.wire.UploadTerms.Pages.RESENT_AFTER_EARLY;
import static org.crosscut.protocol.wire.UploadTerms.Pages.SPLIT;
import static org.crosscut.protocol.wire.UploadTerms.Pages.SPLIT_EARLY;
import static org.crosscut.protocol.wire.UploadTerms.Pages.WHOLE;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.crosscut.base.Hoist;
import org.crosscut.base.Levels;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Packed;
import org.crosscut.base.codec.WeightCode;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Owners;
import org.crosscut.bsp.Partition;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Tables;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.graph.pairs.Tiles;
import org.crosscut.protocol.wire.Announcement;
import org.crosscut.protocol.wire.EdgePage;
import org.crosscut.protocol.wire.Patch;
import org.crosscut.protocol.wire.RosterPage;
import org.crosscut.protocol.wire.SplitPage;
import org.crosscut.protocol.wire.Upload;
import org.crosscut.protocol.wire.UploadHeader;
import org.crosscut.protocol.wire.UploadTerms;
import org.crosscut.spectral.sparsify.Previews;
import org.crosscut.spectral.sparsify.Sample;
import org.jspecify.annotations.Nullable;

/**
 * Sends an upload: the header and roster, the pages of a sample, and once that has passed its
 * measurement the index. Each part is sent by one rank.
 *
 * <p>A long upload leaves as its {@link Previews} are made. Far pairs fill the link while the
 * sample is completed and fitted, and the rest of each {@link SplitPage} does while it is measured.
 * A repair then follows as a {@link Patch}.
 */
final class Uploading implements Previews {
  private final Post post;
  private final LongPredicate leavesEarly;

  /** How the first sample has left, if it has. */
  private UploadTerms.@Nullable Pages left;

  /** By page, until the fit. */
  private final Map<Integer, byte[]> early = new ConcurrentHashMap<>();

  private boolean hasLeftEarly;
  private EdgeList patch = new EdgeList();

  /** The numbers and entries of the parts that this rank has sent of the latest sample. */
  private final List<byte[]> sent = new ArrayList<>();

  /** {@code leavesEarly} is asked with a sample's number of edges. */
  Uploading(Post post, LongPredicate leavesEarly) {
    this.post = post;
    this.leavesEarly = leavesEarly;
  }

  /** Sends what no sample changes. */
  static void sendRoster(Post post, Tiles tiles) {
    // The second district's pages leave beside the first's. A hub at level 3 knows nothing of that.
    int second =
        tiles.districts() > 1 && splits(post)
            ? EdgePage.count(post.map().rowsBefore(tiles.firstAccount(1)))
            : 0;
    post.tellHub(Announcement.TOPIC, new Announcement(post.map().header(Map.of()), second)::encode);
    int[] pages = rosterPages(post);
    Parallel.forEach(
        pages.length,
        i -> sendPart(post, Upload.partTopic(pages[i]), pages[i], post.map().rosterPage(pages[i])));
  }

  /** The ranks take turns. */
  private static int[] rosterPages(Post post) {
    return IntStream.range(0, RosterPage.count(post.map().rows()))
        .filter(page -> page % post.team().size() == post.team().rank())
        .toArray();
  }

  @Override
  public void drawn(List<Pairs> files, long edges) {
    hasLeftEarly = splits(post) && leavesEarly.test(edges);
    if (!hasLeftEarly) return;
    send(
        files.stream().map(file -> new Pages.Source(file, Tile.LATER | Tile.GHOSTS)).toList(),
        0,
        Upload::partTopic,
        page -> {
          byte[] part = SplitPage.early(page, post.map().blockStarts(), post.map().seats());
          early.put(numberOf(page), part);
          return part;
        });
  }

  @Override
  public void fitted(Pairs kept) {
    if (leavesEarly.test(kept.count()) || hasLeftEarly) left = sendFirst(kept);
  }

  private static boolean splits(Post post) {
    return post.spec().level() >= Levels.FOURTH;
  }

  private static int numberOf(EdgePage page) {
    return page.firstRow() / EdgePage.ROWS;
  }

  /** Sends the first sample to leave, and returns how. */
  private UploadTerms.Pages sendFirst(Pairs kept) {
    if (!splits(post) || (!hasLeftEarly && post.map().rows() <= EdgePage.ROWS)) {
      sendWhole(kept, Upload::partTopic);
      return WHOLE;
    }
    UploadTerms.Pages form = hasLeftEarly ? SPLIT_EARLY : SPLIT;
    send(
        List.of(
            new Pages.Source(kept, Tile.LATER | Tile.GHOSTS),
            new Pages.Source(kept, Tile.INSIDE, only(false))),
        form.parts() - 2,
        Upload::partTopic,
        page -> split(page, 0).far());
    // No near part may overtake another range's far ones, without which the hub writes no row.
    var _ = Collectives.sum(post.team(), 0L);
    send(
        List.of(new Pages.Source(kept, Tile.INSIDE, only(true))),
        form.parts() - 1,
        Upload::partTopic,
        page -> split(page, page.target().length).near());
    return form;
  }

  /** No block is in two tiles, so only edges inside one can be near. */
  private Pages.Filter only(boolean near) {
    int[] starts = post.map().blockStarts();
    Owners blockOf = new Owners(new Partition(starts));
    int ifFar = near ? 0 : 1;
    return (size, one, other, weight) -> {
      Hoist.arrays(one, other, weight, starts, blockOf);
      int kept = 0;
      for (int i = 0; i < size; i++) {
        int row = Math.min(one[i], other[i]);
        int target = one[i] ^ other[i] ^ row;
        one[kept] = row;
        other[kept] = target;
        weight[kept] = weight[i];
        kept += target - SplitPage.nearEnd(row, starts[blockOf.of(row) + 1]) >>> 31 ^ ifFar;
      }
      return kept;
    };
  }

  /** Of a page with only near edges, or none. */
  private SplitPage split(EdgePage page, int nearEdges) {
    byte[] before = early.remove(numberOf(page));
    SplitPage split =
        before == null
            ? SplitPage.of(page, post.map().blockStarts(), post.map().seats())
            : SplitPage.after(before, page, post.map().blockStarts(), post.map().seats());
    if (split.nearEdges() != nearEdges)
      throw new IllegalStateException("an edge is in the wrong part of its page");
    return split;
  }

  private void sendWhole(Pairs kept, IntFunction<String> topic) {
    send(whole(kept), 0, topic, page -> page.encode(post.map().blockStarts(), post.map().seats()));
  }

  @Override
  public void patched(EdgeList edges) {
    patch = edges;
  }

  /** Sends what the hub still lacks of a sample that has passed. Collective. */
  void finish(Sample sample) {
    if (left == null) {
      sendIndex(errors(sample), new UploadTerms(sendFirst(sample.kept()), 0));
    } else if (!sample.redrawn() && (splits(post) || patch.size() == 0)) {
      sendIndex(errors(sample), new UploadTerms(left, sendPatch(parts(left.parts()))));
    } else {
      sent.clear();
      UploadTerms.Pages form = hasLeftEarly ? RESENT_AFTER_EARLY : RESENT;
      sendWhole(sample.kept(), number -> Upload.pageTopic(form, number, parts(1)));
      sendIndex(errors(sample), new UploadTerms(form, 0));
    }
  }

  /** The ranks take turns. Returns the number of parts. */
  private int sendPatch(int first) {
    int count = Math.ceilDiv(patch.size(), Patch.MOST_PAIRS);
    Patch seated = seatedPatch();
    for (int i = post.team().rank(); i < count; i += post.team().size()) {
      int from = i * Patch.MOST_PAIRS;
      Patch part = seated.slice(from, Math.min(seated.size(), from + Patch.MOST_PAIRS));
      sent.add(send(Upload::partTopic, first + i, part.encode()));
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

  private static List<Pages.Source> whole(Pairs file) {
    return List.of(new Pages.Source(file, Tile.ONCE));
  }

  /** Those of the roster, and of so many layers of pages. */
  private int parts(int layers) {
    return RosterPage.count(post.map().rows()) + layers * EdgePage.count(post.map().rows());
  }

  /** Sends a part for each page, which is coded from what the sources have on it. */
  private void send(
      List<Pages.Source> sources,
      int layer,
      IntFunction<String> topic,
      Function<EdgePage, byte[]> coder) {
    Pages pages =
        new Pages(
            sources,
            new Pages.Seats(post.map().rows(), post.map().seatOfVertex(), post.map()::rowsBefore));
    sent.addAll(pages.map(page -> send(topic, parts(layer) + numberOf(page), coder.apply(page))));
  }

  /** Returns what {@link #sent} keeps of it. */
  private byte[] send(IntFunction<String> topic, int number, byte[] body) {
    sendPart(post, topic.apply(number), number, body);
    return numbered(number, Upload.entry(body));
  }

  private static byte[] numbered(int number, byte[] entry) {
    return new ByteWriter().writeVarInt(number).writeBytes(entry).toArray();
  }

  private void sendIndex(Map<String, Double> errors, UploadTerms terms) {
    int[] roster = rosterPages(post);
    sent.addAll(
        Parallel.map(roster.length, i -> numbered(roster[i], post.map().rosterEntry(roster[i]))));
    byte[][] sentByRank = Collectives.gather(post.team(), Packed.join(sent.toArray(byte[][]::new)));
    int parts = parts(terms.pages().parts()) + terms.patches();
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
    byte[][] entries = new byte[parts][];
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
