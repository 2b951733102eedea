package org.crosscut.hub.round;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.FormatException;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.wire.EdgeLayers;
import org.crosscut.protocol.wire.Upload;

/**
 * Fetches the parts of the uploads that one rank reads, from all banks at once, so that no bank
 * waits for a slower one. It needs no index, so each part can be decoded while the next travels.
 * Nothing here is collective.
 */
final class Delivery implements Parts {
  /** One thread fetches all the parts of a bank that has no more. */
  private static final int FEW_PARTS = 16;

  private static final int MOST_LAYERS = 3;

  @SuppressWarnings("ArrayRecordComponent")
  private record Arrival(int place, int layer, Part part, byte[] body) {}

  private final long round;
  private final Courier courier;
  private final Layout layout;
  private final Supplier<List<Upload>> admission;
  private final Function<Part, String> topic;
  private final Map<Part, byte[]> entries = new ConcurrentHashMap<>();

  /**
   * @param admission waits for the indexes. Its failure ends a delivery, since an upload that is
   *     too large for the bound is held up, but must be refused.
   */
  Delivery(long round, Courier courier, Layout layout, Supplier<List<Upload>> admission) {
    this(round, courier, layout, admission, part -> Upload.partTopic(part.number()));
  }

  private Delivery(
      long round,
      Courier courier,
      Layout layout,
      Supplier<List<Upload>> admission,
      Function<Part, String> topic) {
    this.round = round;
    this.courier = courier;
    this.layout = layout;
    this.admission = admission;
    this.topic = topic;
  }

  /** A delivery that takes the pages that were sent again, where these indexes say so. */
  Delivery asNamedBy(List<Upload> indexes) {
    return new Delivery(
        round,
        courier,
        layout,
        () -> indexes,
        part -> indexes.get(part.bank()).topic(part.number()));
  }

  Layout layout() {
    return layout;
  }

  @Override
  public void fetch(List<Part> parts, ObjIntConsumer<byte[]> reader) {
    Map<Integer, List<Integer>> byBank =
        IntStream.range(0, parts.size())
            .boxed()
            .collect(Collectors.groupingBy(place -> parts.get(place).bank()));
    List<Feed.Source<Arrival>> sources = new ArrayList<>();
    for (List<Integer> all : byBank.values()) {
      // Pages come about in order, so only lanes that take turns fetch at once.
      int lanes = all.size() <= FEW_PARTS ? 1 : Courier.LANES;
      for (int first = 0; first < lanes; first++) {
        List<Integer> lane =
            IntStream.iterate(first, i -> i < all.size(), i -> i + lanes)
                .mapToObj(all::get)
                .toList();
        sources.add(sink -> receive(parts, lane, sink));
      }
    }
    Feed.drain(
        sources,
        () -> {
          var _ = admission.get();
        },
        arrived ->
            arrived.stream()
                .collect(Collectors.groupingBy(Arrival::layer, TreeMap::new, Collectors.toList()))
                .values()
                .forEach(layer -> read(layer, reader)));
  }

  private void receive(List<Part> parts, List<Integer> places, Consumer<Arrival> sink) {
    List<Integer> open = places;
    for (int layer = 0; layer < MOST_LAYERS; layer++) {
      List<Integer> further = new ArrayList<>();
      for (int place : open) {
        Arrival arrival = receive(place, layer, layout.after(parts.get(place), layer));
        if (EdgeLayers.hasNext(arrival.body)) further.add(place);
        sink.accept(arrival);
      }
      open = further;
    }
    if (!open.isEmpty()) throw new FormatException("a page has over " + MOST_LAYERS + " parts");
  }

  private Arrival receive(int place, int layer, Part part) {
    byte[] sealed = courier.receive(part.bank(), topic.apply(part));
    return new Arrival(
        place,
        layer,
        part,
        Upload.body(round, part.bank(), layout.cut(part.bank()), part.number(), sealed));
  }

  private void read(List<Arrival> arrived, ObjIntConsumer<byte[]> reader) {
    Parallel.forEach(
        arrived.size(),
        i -> {
          Arrival arrival = arrived.get(i);
          entries.put(arrival.part, Upload.entry(arrival.body));
          reader.accept(arrival.body, arrival.place);
        });
  }

  /** The {@link Upload#entry} of each part that has been delivered. */
  Map<Part, byte[]> entries() {
    return Map.copyOf(entries);
  }
}
