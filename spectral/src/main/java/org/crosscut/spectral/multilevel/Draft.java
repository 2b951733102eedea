package org.crosscut.spectral.multilevel;

import org.crosscut.spectral.search.Search.Verdict;

/**
 * One run's communities, of which there are at most k.
 *
 * @param community by owned vertex; negative on islands
 * @param hasHalo whether that goes on for all slots
 */
@SuppressWarnings("ArrayRecordComponent")
record Draft(int[] community, boolean hasHalo, Verdict verdict) {
  int communities() {
    return verdict.clusters();
  }
}
