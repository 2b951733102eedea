package org.crosscut.bank.round.upload;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.crosscut.bank.round.build.Workers;
import org.crosscut.bank.round.names.CodedRoster;
import org.crosscut.bank.round.names.RowMap;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.Packed;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.wire.EdgePage;
import org.crosscut.protocol.wire.RowCount;
import org.crosscut.protocol.wire.Upload;
import org.crosscut.protocol.wire.UploadFlow;
import org.crosscut.protocol.wire.UploadHeader;
import org.crosscut.spectral.sparsify.Sample;
import org.jspecify.annotations.Nullable;

/**
 * Codes and sends a sample. Each rank sends the parts that it has coded, and keeps only their
 * hashes for the index. The roster leaves at once. A sample that is likely to pass is coded before
 * it is measured, and travels meanwhile; the hub trusts none of it until the index follows.
 */
final class Uploading {
  private final Post post;
  private final Team team;
  private final CodedRoster roster;
  private @Nullable Parts ahead;

  /**
   * Some consecutive parts.
   *
   * @param unsent this rank's, numbered from {@code first}
   * @param entries at rank 0, all ranks' entries for the index
   * @param bytes of all ranks
   */
  private record Parts(int first, List<byte[]> unsent, byte[] entries, long bytes) {}

  private final Parts ofRoster;

  /** Collective. */
  Uploading(Post post) {
    this.post = post;
    this.team = post.map().team();
    this.roster = post.map().roster();
    this.ofRoster = parts(roster.firstPage(), roster.pages());
  }

  /** Sends what no sample changes. */
  void begin() {
    post.tellHub(RowCount.TOPIC, () -> RowCount.encode(rows()));
    send(ofRoster, false);
  }

  /** Collective. */
  void sendAhead(List<EdgeList> unmeasured) {
    ahead = encode(unmeasured);
    if (UploadFlow.mayGoUnmeasured(post.spec(), rows(), ofRoster.bytes + ahead.bytes)) {
      send(ahead, false);
    }
  }

  /** Sends the index of the sample that passed, and all that has not gone ahead. Collective. */
  void conclude(Sample sample) {
    boolean redrawn = ahead != null && sample.repairs() > 0;
    Parts pages = ahead == null || redrawn ? encode(sample.kept()) : ahead;
    byte[] entries = Packed.join(ofRoster.entries, pages.entries);
    post.tellHub(
        Upload.TOPIC,
        () -> Upload.index(post.spec().round(), post.bank(), header(sample), entries, redrawn));
    UploadFlow.awaitLeave(post.spec(), post.courier(), rows(), ofRoster.bytes + pages.bytes);
    send(pages, redrawn);
  }

  private UploadHeader header(Sample sample) {
    RowMap map = post.map();
    List<UploadHeader.Peer> peers =
        IntStream.range(0, post.spec().hub())
            .mapToObj(peer ->
                new UploadHeader.Peer(
                    post.cuts().get(peer), map.seats().length(peer), map.paid().length(peer)))
            .toList();
    Map<String, Double> errors =
        Map.of(
            UploadHeader.MEASURED,
            sample.error(),
            "bounded_pairs",
            (double) sample.boundedEdges(),
            "repairs",
            (double) sample.repairs());
    return new UploadHeader(rows(), peers, errors);
  }

  private Parts encode(List<EdgeList> edges) {
    Partition coders = Workers.deal(EdgePage.count(rows()), team);
    return parts(
        roster.count() + coders.first(team.rank()), Pages.encode(post.map(), coders, edges));
  }

  private Parts parts(int first, List<byte[]> bodies) {
    List<byte[]> entries = Parallel.map(bodies.size(), i -> Upload.entry(bodies.get(i)));
    return new Parts(
        first,
        new ArrayList<>(bodies),
        Packed.join(Collectives.gather(team, Packed.join(entries.toArray(byte[][]::new)))),
        Collectives.sum(team, bodies.stream().mapToLong(body -> body.length).sum()));
  }

  private void send(Parts parts, boolean redrawn) {
    RoundSpec spec = post.spec();
    int number = parts.first;
    for (byte[] body : parts.unsent) {
      byte[] part = Upload.part(spec.round(), post.bank(), post.cut(), number, body);
      post.courier().send(spec.hub(), Upload.partTopic(number++, redrawn), part);
    }
    parts.unsent.clear();
  }

  private int rows() {
    return post.map().seats().rows();
  }
}
