package org.crosscut.protocol.wire;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.crosscut.base.Levels;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.FormatException;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.wire.PageBundles.Place;

/**
 * Carries what two banks say about the pieces of a list, for several pieces in one message. Both
 * must name the same pieces, in ascending order. A gateway passes only some thousand messages a
 * second, and a large bank's lists have that many pieces.
 *
 * <p>A <em>stretch</em> is the pieces whose numbers have one quotient by {@code most}. It is cut
 * into bundles by size, which are {@linkplain PageBundles#encode coded as those of pages}. A topic
 * names the first piece. One that ends its stretch travels bare, as all do with the hub and below
 * level 4.
 */
public record Bundles(RoundSpec spec, Courier courier, String topic, int most) {
  /** A bundle is longer only if it has one piece. */
  private static final int MOST_BYTES = 1 << 20;

  private int stretchOf(Place place) {
    boolean isBare = spec.level() < Levels.FOURTH || place.site() == spec.hub();
    return isBare ? place.page() : place.page() / most;
  }

  private int endOfStretch(List<Place> places, int first) {
    Place its = places.get(first);
    int end = first + 1;
    while (end < places.size()
        && places.get(end).site() == its.site()
        && stretchOf(places.get(end)) == stretchOf(its)) end++;
    return end;
  }

  private int[] stretches(List<Place> places) {
    return IntStream.iterate(
            0, first -> first < places.size(), first -> endOfStretch(places, first))
        .toArray();
  }

  /**
   * Several threads make the bodies, by their places' indices.
   *
   * @param isMyTurn is asked with a number for each stretch, by which a site's ranks can share them
   */
  public void send(List<Place> places, IntPredicate isMyTurn, IntFunction<byte[]> body) {
    int[] firsts =
        IntStream.of(stretches(places))
            .filter(first -> isMyTurn.test(places.get(first).site() + stretchOf(places.get(first))))
            .toArray();
    Parallel.forEach(
        firsts.length,
        stretch -> {
          int first = firsts[stretch];
          int end = endOfStretch(places, first);
          send(places.subList(first, end), Parallel.map(end - first, i -> body.apply(first + i)));
        });
  }

  private void send(List<Place> stretch, List<byte[]> bodies) {
    for (int from = 0, to = 0; from < bodies.size(); from = to) {
      long bytes = bodies.get(to++).length;
      while (to < bodies.size() && bytes + bodies.get(to).length <= MOST_BYTES)
        bytes += bodies.get(to++).length;
      Courier.From address = addressOf(stretch.get(from));
      courier.send(
          address.site(),
          address.topic(),
          from == bodies.size() - 1
              ? bodies.get(from)
              : PageBundles.encode(bodies.subList(from, to)));
    }
  }

  /** Waits for the body for each place. */
  public List<byte[]> receive(List<Place> places) {
    List<byte[]> bodies = new ArrayList<>(Collections.nCopies(places.size(), null));
    for (int[] firsts = stretches(places); firsts.length > 0; ) {
      List<byte[]> bundles =
          courier.receiveAll(
              IntStream.of(firsts).mapToObj(first -> addressOf(places.get(first))).toList());
      IntStream.Builder further = IntStream.builder();
      for (int i = 0; i < firsts.length; i++) {
        int next = firsts[i];
        int end = endOfStretch(places, next);
        for (byte[] body : open(bundles.get(i), end - next)) bodies.set(next++, body);
        if (next < end) further.add(next);
      }
      firsts = further.build().toArray();
    }
    return bodies;
  }

  /** Waits for only the first bundle of the places that are left. */
  public List<byte[]> receiveSome(List<Place> left) {
    Courier.From address = addressOf(left.getFirst());
    return open(courier.receive(address.site(), address.topic()), endOfStretch(left, 0));
  }

  private List<byte[]> open(byte[] bundle, int left) {
    List<byte[]> bodies = left == 1 ? List.of(bundle) : PageBundles.decode(bundle);
    if (bodies.size() > left) {
      throw new FormatException(
          "expected at most %d pieces of %s, found %d".formatted(left, topic, bodies.size()));
    }
    return bodies;
  }

  private Courier.From addressOf(Place place) {
    return new Courier.From(place.site(), Topics.piece(topic, place.page()));
  }
}
