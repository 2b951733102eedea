package org.crosscut.protocol.control;

/** How a leader keeps outcomes, and passes them to other sites. No method blocks. */
public interface OutcomeFiles {
  /**
   * Answers a site with a {@link Signal.Piece} of a stored outcome, or with {@link Signal.Lacking}
   * if it is lost.
   *
   * @param urgent whether a round waits, so that a copy out of reach is as good as lost
   */
  void supply(int site, Signal.Fetch asked, boolean urgent);

  /** Begins to put an outcome that had to be fetched on a majority of the site's disks. */
  void store(byte[] outcome);

  /** How the storing of the outcome with this name stands. */
  Custody custody(String outcome);

  /** Frees what was kept to store again. */
  void forget();
}
