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
  void committed(SimulatedHub hub, HubState before) {
    HubState state = hub.state;
    if (before.current() == null && state.current() != null) {
      String opener = hub.identity + " in epoch " + state.epoch();
      String earlier = openedBy.put(state.attempt().round(), opener);
      // A hub that loses its disks cannot know of a round that no bank had heard of.
      assertTrue(earlier == null || earlier.equals(opener), "ANumberIsGivenInOneEpoch");
      if (earlier != null) results.remove(state.attempt().round(), "refused");
    }
    for (Ended round : state.ended()) {
      if (round.refusal() == null) {
        assertTrue(published.containsKey(round.round()), "ABankServesWhatIsPublished");
      } else if (!round.forgotten()) {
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
