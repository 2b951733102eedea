package org.crosscut.spectral.sparsify;

import java.util.List;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.pairs.Pairs;

/**
 * Is shown a first sample as it takes shape, if it is likely to pass as it is or once patched. All
 * ranks make each call.
 */
public interface Previews {
  Previews IGNORED = new Previews() {};

  /**
   * The pairs in these files will all be kept, but not at these weights. They are nearly all that
   * will join two tiles, and none lies inside one.
   *
   * @param edges about how many the whole sample will have
   */
  default void drawn(List<Pairs> files, long edges) {}

  /**
   * The sample before it is measured, which is the result unless that is {@link #patched} or {@link
   * Sample#redrawn}.
   */
  default void fitted(Pairs kept) {}

  /**
   * The fitted sample has passed once these edges were added to it, or given these weights. Each is
   * there once, with its lower end first. It is called at most once.
   */
  default void patched(EdgeList edges) {}
}
