package org.crosscut.protocol.wire;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.protocol.Courier;

/**
 * Carries what is said about each page of a bank's rows, for many pages in one message. A page's
 * labels take a few kilobytes, and a gateway passes only some thousand messages a second.
 *
 * <p>A bundle has consecutive pages, each with its length, and its topic names the first. It ends
 * at a multiple of {@link #PAGES}, or earlier where the sending rank's pages end.
 */
public record PageBundles(Courier courier, String topic) {
  public static final int PAGES = 32;

  /** {@code site} is at the other end. */
  public record Place(int site, int page) {
    private Place plus(int pages) {
      return new Place(site, page + pages);
    }

    private Place start() {
      return plus(-(page % PAGES));
    }
  }

  public static byte[] encode(List<byte[]> bodies) {
    ByteWriter out = new ByteWriter();
    bodies.forEach(out::writeBytes);
    return out.toArray();
  }

  public static List<byte[]> decode(byte[] bundle) {
    ByteReader in = new ByteReader(bundle);
    List<byte[]> bodies = new ArrayList<>();
    do {
      bodies.add(in.readBytes());
    } while (in.remaining() > 0);
    return bodies;
  }

  /** Sends a body for each place. Between them, a site's ranks must send every page once. */
  public void send(List<Place> places, List<byte[]> bodies) {
    send(places, bodies::get);
  }

  /**
   * The same, where several threads make the bodies, and each bundle leaves once it has its own.
   */
  public void send(List<Place> places, IntFunction<byte[]> bodies) {
    int[] starts =
        IntStream.rangeClosed(0, places.size()).filter(i -> isBorder(places, i)).toArray();
    Parallel.forEach(
        starts.length - 1,
        bundle -> {
          int from = starts[bundle];
          byte[] coded =
              encode(Parallel.map(starts[bundle + 1] - from, i -> bodies.apply(from + i)));
          courier.send(places.get(from).site, Topics.piece(topic, places.get(from).page), coded);
        });
  }

  private static boolean isBorder(List<Place> places, int i) {
    return i == 0
        || i == places.size()
        || places.get(i).page % PAGES == 0
        || !places.get(i).equals(places.get(i - 1).plus(1));
  }

  /** Waits for the body for each place. */
  public List<byte[]> receive(List<Place> places) {
    Map<Place, Integer> lastByStart = new LinkedHashMap<>();
    places.forEach(place -> lastByStart.merge(place.start(), place.page, Math::max));
    Map<Place, byte[]> bodies = new HashMap<>();
    for (List<Place> firsts = List.copyOf(lastByStart.keySet()); !firsts.isEmpty(); ) {
      List<byte[]> bundles = courier.receiveAll(firsts.stream().map(this::from).toList());
      List<Place> further = new ArrayList<>();
      for (int i = 0; i < firsts.size(); i++) {
        Place next = firsts.get(i);
        int last = Objects.requireNonNull(lastByStart.get(next.start()));
        for (byte[] body : decode(bundles.get(i))) {
          bodies.put(next, body);
          next = next.plus(1);
        }
        if (next.page <= last) further.add(next);
      }
      firsts = further;
    }
    return places.stream().map(place -> Objects.requireNonNull(bodies.get(place))).toList();
  }

  private Courier.From from(Place first) {
    return new Courier.From(first.site, Topics.piece(topic, first.page));
  }
}
