package org.crosscut.protocol.wire;

import java.util.stream.IntStream;

/**
 * From the hub to a bank: the id under which each of the {@link Assignment}'s labels is published.
 * Ids go by the accounts that a cluster shares with earlier ones, which are known only once all
 * banks have refined. The message is the {@link LabelChanges} from the labels to their ids.
 */
public final class ClusterIds {
  public static final String TOPIC = "cluster-ids";

  private ClusterIds() {}

  /** The ids are by label. */
  public static byte[] encode(int[] ids) {
    int limit = ids.length;
    return LabelChanges.between(IntStream.range(0, limit).toArray(), ids, limit)
        .encode(limit, limit);
  }

  /** {@code limit} is the number of clusters and islands. */
  public static int[] decode(byte[] bytes, int limit) {
    LabelChanges changes = LabelChanges.decode(bytes, limit, limit);
    int[] ids = IntStream.range(0, limit).toArray();
    for (int i = 0; i < changes.places().length; i++) {
      ids[changes.places()[i]] = changes.labels()[i];
    }
    return ids;
  }
}
