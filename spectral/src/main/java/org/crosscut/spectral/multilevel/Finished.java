package org.crosscut.spectral.multilevel;

/**
 * A draft, and the k clusters that were made of it.
 *
 * @param drafts made it; their core has its rings
 * @param label by slot: exactly k non-empty clusters, and -1 on islands
 */
@SuppressWarnings("ArrayRecordComponent")
record Finished(Drafts drafts, Draft draft, int[] label) {
  int weak() {
    return draft.verdict().weak();
  }
}
