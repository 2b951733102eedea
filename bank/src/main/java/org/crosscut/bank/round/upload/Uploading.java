package org.crosscut.bank.round.upload;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.crosscut.base.Depot;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.protocol.wire.Upload;
import org.crosscut.protocol.wire.UploadHeader;
import org.crosscut.spectral.sparsify.Sample;
import org.jspecify.annotations.Nullable;

/**
 * Codes and sends one attempt's sample. A sample that is likely to pass is coded before it is
 * measured, and travels meanwhile. The hub reads none of it until the index follows.
 */
final class Uploading {
  /** What ranks other than 0 have for an upload. */
  static final Upload.Sealed ELSEWHERE = new Upload.Sealed(new byte[0], List.of());

  private final Graph share;
  private final @Nullable Post post;
  private final List<Long> cuts;
  private Upload.@Nullable Sealed ahead;
  private int partsSent;

  /** {@code post} is null, and {@code cuts} are empty, except at rank 0. */
  Uploading(Graph share, @Nullable Post post, List<Long> cuts) {
    this.share = share;
    this.post = post;
    this.cuts = cuts;
  }

  /** Collective. */
  void sendAhead(List<EdgeList> unmeasured) {
    ahead = seal(unmeasured);
    partsSent = post == null ? 0 : post.uploadAhead(ahead);
  }

  /** At rank 0, the upload of the sample that passed. Collective. */
  Upload.Sealed conclude(Sample sample) {
    boolean redrawn = ahead != null && sample.repairs() > 0;
    Upload.Sealed sealed = ahead == null || redrawn ? seal(sample.kept()) : ahead;
    partsSent = redrawn ? 0 : partsSent;
    Map<String, Double> errors =
        Map.of(
            UploadHeader.MEASURED,
            sample.error(),
            "bounded_pairs",
            (double) sample.boundedEdges(),
            "repairs",
            (double) sample.repairs());
    return post == null ? sealed : sealed.measured(errors, redrawn);
  }

  /** As rank 0, sends all that has not gone ahead. The upload may be an earlier attempt's. */
  void send(Upload.Sealed upload) {
    Objects.requireNonNull(post).upload(upload, partsSent);
  }

  private Upload.Sealed seal(List<EdgeList> edges) {
    if (post == null) {
      Pages.encode(share, edges, null, Depot.HEAP);
      return ELSEWHERE;
    }
    return post.seal(cuts, Pages.encode(share, edges, post.rowMap(), post.depot()));
  }
}
