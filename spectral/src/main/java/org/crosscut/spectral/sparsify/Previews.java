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

  /** The pairs in these files will all be kept, but not at these weights. Few will be added. */
  default void drawn(List<Pairs> files) {}

  /**
   * The sample before it is measured, which is the result unless that is {@link #patched} or {@link
   * Sample#redrawn}.
   *
   * @param added have just those of its pairs that were not shown as drawn
   */
  default void fitted(Pairs kept, List<Pairs> added) {}

  /**
   * The fitted sample has passed once these edges were added to it, or given these weights. Each is
   * there once, with its lower end first. It is called at most once.
   */
  default void patched(EdgeList edges) {}
}
