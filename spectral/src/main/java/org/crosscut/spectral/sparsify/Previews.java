package org.crosscut.spectral.sparsify;

import java.util.List;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.pairs.Pairs;

/**
 * Is shown a first sample as it takes shape, if it is likely to pass as it is or once mended. All
 * ranks make each call.
 */
public interface Previews {
  Previews IGNORED = new Previews() {};

  /** The pairs in these files will all be kept, but not at these weights. Few will be added. */
  default void drawn(List<Pairs> files) {}

  /**
   * The sample before it is measured, which is the result if that has no {@link Sample#repairs}.
   *
   * @param added have just those of its pairs that were not shown as drawn
   */
  default void fitted(Pairs kept, List<Pairs> added) {}

  /**
   * The first repair only gives these few edges between own accounts new weights, and is yet to be
   * measured. Each has its lower end first.
   */
  default void mended(EdgeList edges) {}
}
