package org.crosscut.bank.round.upload;

import java.util.List;
import java.util.Map;
import org.crosscut.base.Aside;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.Packed;
import org.crosscut.base.codec.WeightCode;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.wire.Upload;
import org.crosscut.protocol.wire.UploadHeader;
import org.crosscut.spectral.sparsify.Sample;
import org.jspecify.annotations.Nullable;

/**
 * Codes and sends a sample as it grows. Each rank sends the parts that it has coded. The header and
 * the roster leave at once. Each draw of early pairs, a sample that has yet to be measured, and its
 * repair are each one more layer on the pages. The hub works on them as they come, but sends no
 * label until the index follows.
 */
final class Uploading implements AutoCloseable {
  private final Post post;
  private final Team team;
  private final List<byte[]> roster;
  private final Pages pages;

  private int layers;

  private boolean hasWeights;

  /** The last layer is coded and sent meanwhile, mostly while the rank waits for the others. */
  private @Nullable Aside<Boolean> sending;

  /** Sends what no sample changes. Collective. */
  Uploading(Post post) {
    this.post = post;
    this.team = Team.SOLO;
    this.roster = post.map().rosterPages();
    post.tellHub(UploadHeader.TOPIC, header(Map.of())::encode);
    send(0, 0, roster, false);
    this.pages = new Pages(post.map());
  }

  /** The pairs all weigh one, whose step is zero. Some may have been sent before. Collective. */
  void sendEarly(List<EdgeList> pairs) {
    addLayer(pairs, true);
  }

  /** Collective. */
  void sendAhead(List<EdgeList> unmeasured) {
    hasWeights = true;
    addLayer(unmeasured, false);
  }

  /** Sends what has not gone ahead of the sample that passed, and then its index. Collective. */
  void conclude(Sample sample) {
    if (!hasWeights || sample.repairs() > 0) {
      addLayer(sample.kept(), false);
    }
    awaitSent();
    byte[] entries =
        Packed.join(entries(roster.stream().map(List::of).toList()), entries(pages.layersOfPage()));
    post.tellHub(
        Upload.TOPIC,
        () ->
            Upload.index(
                post.spec().round(), post.bank(), header(errors(sample)), entries, layers));
  }

  void awaitSent() {
    if (sending != null) {
      sending.await();
    }
  }

  @Override
  public void close() {
    if (sending != null) {
      sending.close();
    }
  }

  private void addLayer(List<EdgeList> edges, boolean early) {

    long[][] routed = pages.route(edges);
    int layer = layers++;
    awaitSent();
    sending = new Aside<>("upload", () -> codeAndSend(routed, layer, early));
  }

  /** A few pages at a time, so that the link need not wait for the last. */
  private boolean codeAndSend(long[][] routed, int layer, boolean early) {
    int count = pages.layersOfPage().size();
    for (int done = 0; done < count; done += Parallel.threads()) {
      int first = done;
      List<byte[]> bodies =
          Parallel.map(
              Math.min(Parallel.threads(), count - first),
              i -> pages.addLayer(first + i, routed, early));
      send(roster.size() + pages.first() + first, layer, bodies, early);
    }
    return true;
  }

  private UploadHeader header(Map<String, Double> errors) {
    return post.map().header(errors);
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

  /** At rank 0, what the index says of all ranks' parts. Collective. */
  private byte[] entries(List<List<byte[]>> parts) {
    List<byte[]> entries = Parallel.map(parts.size(), i -> Upload.entry(parts.get(i)));
    return Packed.join(Collectives.gather(team, Packed.join(entries.toArray(byte[][]::new))));
  }

  /** One layer of some consecutive parts. */
  private void send(int first, int layer, List<byte[]> bodies, boolean early) {
    RoundSpec spec = post.spec();
    for (int i = 0; post.team().rank() == 0 && i < bodies.size(); i++) {
      byte[] part =
          Upload.part(spec.round(), post.bank(), post.cut(), first + i, bodies.get(i), early);
      post.courier().send(spec.hub(), Upload.partTopic(first + i, layer), part);
    }
  }
}
