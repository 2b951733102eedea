package org.crosscut.client.ingest;

import static org.crosscut.client.ingest.Overlap.Outcome.ALL;
import static org.crosscut.client.ingest.Overlap.Outcome.REFUSE;
import static org.crosscut.client.ingest.Overlap.Outcome.REST;

/**
 * What one day of a file with no ids is to the saved rows of all its banks, and what becomes of it:
 * with no option, under {@code --resume}, and under {@code --as-new}. An undated file is one day.
 */
enum Overlap {
  /** The rows in common, if there are any, are the same transfers. */
  SAME(REST, REST, REST),

  /** An earlier run has begun to add the day beside equal rows. */
  BEGUN(ALL, ALL, ALL),

  /** Only mirrors are in common, and those refuse nothing. */
  MIRRORS(REST, REST, ALL),

  /** Nothing says whether the rows in common are the same transfers. */
  DOUBT(REFUSE, REST, ALL),

  /** A new load id says that they are further ones. */
  NEW_NAME(ALL, REST, ALL),

  /** But a job may give each night's load an id of its own, although its exports overlap. */
  NIGHTLY_NAME(REFUSE, REST, ALL),

  /** An undated file is loaded again under a new load id, so all of it is in common. */
  RENAMED(ALL, REFUSE, ALL),

  /** The load id is that of another file. */
  TAKEN_NAME(REFUSE, REST, ALL),

  /** An undated file's load was killed, and {@code --resume} would leave out its rest unchecked. */
  UNFINISHED(REFUSE, REFUSE, REST),

  /** Release 0.5 may have been killed with this file saved at only some banks. */
  INTERRUPTED(REFUSE, REST, REFUSE);

  enum Outcome {
    /** The rows that equal no saved one are added. */
    REST,
    /** All are added, beside any equal ones. */
    ALL,
    REFUSE
  }

  private final Outcome unasked;
  private final Outcome resumed;
  private final Outcome asNew;

  Overlap(Outcome unasked, Outcome resumed, Outcome asNew) {
    this.unasked = unasked;
    this.resumed = resumed;
    this.asNew = asNew;
  }

  Outcome under(Doubts doubts) {
    return switch (doubts) {
      case REFUSE -> unasked;
      case SAVED -> resumed;
      case NEW -> asNew;
    };
  }
}
