package org.crosscut.site.engine;

/** What a rank does of its site's round. */
public enum Part {
  /** The one program that all ranks of its team run. */
  WHOLE,
  /** A bank's search for flows. It is rank 0, and exchanges nothing with the others. */
  SPEAKER,
  /** A bank's work on pairs. The ranges are a team of their own, numbered from 0. */
  RANGE
}
