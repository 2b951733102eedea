package org.crosscut.bank.round.upload;

import java.util.List;
import java.util.Map;
import org.crosscut.bank.round.names.RowMap;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Packed;
import org.crosscut.base.codec.WeightCode;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.protocol.wire.EdgePage;
import org.crosscut.protocol.wire.Upload;
import org.crosscut.protocol.wire.UploadHeader;
import org.crosscut.spectral.sparsify.Sample;

/**
 * Sends an upload: the header and roster, the pages of a sample, and once that has passed its
 * measurement the index. Each part is sent by one rank.
 */
final class Uploading {
  private final Post post;

  /** How many samples have been sent. */
  private int samples;

  /** At rank 0, each rank's numbers and entries for the pages of the last. */
  private byte[][] sentByRank = {};

  Uploading(Post post) {
    this.post = post;
  }

  /** Sends what no sample changes. */
  static void sendRoster(Post post) {
    post.tellHub(UploadHeader.TOPIC, post.map().header(Map.of())::encode);
    List<byte[]> pages = post.map().rosterPages();
    for (int page = post.team().rank(); page < pages.size(); page += post.team().size()) {
      send(post, Upload.partTopic(page), page, pages.get(page));
    }
  }

  /** At most once before {@link #finish}, for the first sample. Collective. */
  void sendPages(Pairs kept) {
    RowMap map = post.map();
    int count = map.rosterPages().size() + EdgePage.count(map.rows());
    record Part(int number, byte[] body, byte[] entry) {}
    ByteWriter sent = new ByteWriter();
    Pages pages = new Pages(kept, map.rows(), map::seatOf);
    while (pages.hasMore()) {
      List<Part> parts =
          pages.mapNext(page -> {
            byte[] body = page.encode(map.blockStarts(), map.seats());
            int number = map.rosterPages().size() + page.firstRow() / EdgePage.ROWS;
            return new Part(number, body, Upload.entry(body));
          });
      for (Part part : parts) {
        send(
            post,
            samples == 0 ? Upload.partTopic(part.number) : Upload.resentTopic(part.number, count),
            part.number,
            part.body);
        sent.writeVarInt(part.number).writeBytes(part.entry);
      }
    }
    sentByRank = Collectives.gather(post.team(), sent.toArray());
    samples++;
  }

  /** Sends what the hub still lacks of a sample that has passed. Collective. */
  void finish(Sample sample) {
    if (samples == 0 || sample.repairs() > 0) {
      sendPages(sample.kept());
    }
    RowMap map = post.map();
    UploadHeader header = map.header(errors(sample));
    post.tellHub(
        Upload.TOPIC,
        () ->
            Upload.index(
                post.spec().round(), post.bank(), header, entries(map, sentByRank), samples > 1));
  }

  /** What the index says of all parts, in their order. */
  private static byte[] entries(RowMap map, byte[][] sentByRank) {
    List<byte[]> roster = map.rosterPages();
    byte[][] entries = new byte[roster.size() + EdgePage.count(map.rows())][];
    Parallel.forEach(roster.size(), page -> entries[page] = Upload.entry(roster.get(page)));
    for (byte[] sent : sentByRank) {
      for (ByteReader in = new ByteReader(sent); in.remaining() > 0; ) {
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

  private static void send(Post post, String topic, int number, byte[] body) {
    byte[] part = Upload.part(post.spec().round(), post.bank(), post.cut(), number, body);
    post.courier().send(post.spec().hub(), topic, part);
  }
}
