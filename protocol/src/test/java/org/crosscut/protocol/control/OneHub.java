package org.crosscut.protocol.control;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.crosscut.protocol.Manifest;

/** The promise "One hub", against a record of all that any site has ever told a client. */
final class OneHub {
  private final Simulation world;
  private final Map<Long, String> openedBy = new HashMap<>();
  private final Map<Long, String> results = new HashMap<>();
  private final TreeMap<Long, Clustering> published = new TreeMap<>();

  OneHub(Simulation world) {
    this.world = world;
  }

  /** Its log has taken an event. */
  void committed(SimulatedHub hub) {
    HubState state = hub.state;
    HubState.Current current = state.current();
    if (current != null && state.isHeard(state.attempt().round())) {
      String opener = hub.identity + " at " + current.requestedAt();
      assertEquals(
          openedBy.computeIfAbsent(state.attempt().round(), _ -> opener),
          opener,
          "ANumberIsGivenOnce");
    }
    for (Ended round : state.ended()) {
      if (round.refusal() == null) {
        assertTrue(published.containsKey(round.round()), "ABankServesWhatIsPublished");
      } else if (!round.forgotten() && state.isHeard(round.round())) {
        told(round.round(), "refused");
      }
    }
    for (Clustering shown : state.clusterings()) {
      assertTrue(published.containsKey(shown.manifest().id()), "ABankServesWhatAHubShows");
      told(shown);
    }
  }

  void serves(Clustering clustering) {
    published.put(clustering.manifest().id(), clustering);
    told(clustering);
  }

  private void told(Clustering clustering) {
    Manifest manifest = clustering.manifest();
    told(manifest.id(), manifest.requestedAt() + " " + clustering.outcome());
  }

  private void told(long round, String result) {
    assertEquals(results.computeIfAbsent(round, _ -> result), result, "OneResultARound");
  }

  /** Whatever one bank serves, each other has served or still can, unless it is in the past. */
  void noBankIsLeftOut() {
    if (published.isEmpty()) return;
    long newest = published.lastKey();
    Clustering last = published.lastEntry().getValue();
    // A clustering that only leavers serve may go with them.
    if (world.banks.stream()
        .noneMatch(
            bank -> world.admins.stays(bank, last) && bank.state.latestAttempt().round() == newest))
      return;
    for (SimulatedBank bank : world.banks) {
      if (!world.admins.stays(bank, last)) continue;
      BankState state = bank.state;
      assertTrue(
          state.latestAttempt().round() == newest
              || (state.prepared() != null && state.attempt().round() == newest),
          "NoBankIsLeftOut");
    }
  }
}
