package org.crosscut.net.gateway;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.crosscut.net.gateway.Packet.Fingerprint;

/**
 * Guesses which of a lost porter's bodies will be wanted next, since asking for each in its turn
 * would cost a round trip apiece. Ranks read about in the order of sending. It looks further the
 * more it has been needed, so one damaged body brings no other over the link.
 */
final class ReadAhead {
  /** Two ranges send in turns, each in no fixed order, and a page's weights are short. */
  static final int MOST_BODIES = 256;

  private static final int GROWTH = 8;

  private static final class Load {
    final List<Fingerprint> bodies = new ArrayList<>();
    final Set<Fingerprint> read = new HashSet<>();
  }

  private record Place(Load load, int index) {}

  private final Map<String, Load> byPorter = new HashMap<>();
  private final Map<Fingerprint, Place> places = new HashMap<>();
  private final Set<Fingerprint> asked = new HashSet<>();

  synchronized void placed(Fingerprint body, String porter) {
    if (places.containsKey(body)) return;
    Load load = byPorter.computeIfAbsent(porter, _ -> new Load());
    places.put(body, new Place(load, load.bodies.size()));
    load.bodies.add(body);
  }

  /** The further bodies to ask for, now that this one is read here and not at its porter. */
  synchronized List<Fingerprint> after(Fingerprint body) {
    Place place = places.get(body);
    if (place == null || !place.load.read.add(body)) return List.of();
    asked.add(body);
    List<Fingerprint> all = place.load.bodies;
    int reach = Math.min(MOST_BODIES, GROWTH * (place.load.read.size() - 1));
    return Stream.concat(
            all.subList(place.index, all.size()).stream().limit(1 + reach),
            all.subList(0, place.index).reversed().stream().limit(reach / 2))
        .filter(asked::add)
        .toList();
  }
}
