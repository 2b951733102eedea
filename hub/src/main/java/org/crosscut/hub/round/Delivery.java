package org.crosscut.hub.round;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosscut.base.Parallel;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.wire.Upload;

/**
 * Fetches the parts of the uploads that one rank reads, from all banks at once, so that no bank
 * waits for a slower one. It needs no index, so each part can be decoded while the next travels.
 * Nothing here is collective.
 */
final class Delivery implements Parts {
  /** One thread fetches all the parts of a bank that has no more. */
  private static final int FEW_PARTS = 16;

  @SuppressWarnings("ArrayRecordComponent")
  private record Arrival(int place, byte[] sealed) {}

  private final long round;
  private final Courier courier;
  private final Layout layout;
  private final Runnable admission;
  private final Function<Part, String> topic;
  private final Map<Part, byte[]> entries = new ConcurrentHashMap<>();

  /**
   * @param admission waits for the indexes. Its failure ends a delivery, since an upload that is
   *     too large for the bound is held up, but must be refused.
   */
  Delivery(long round, Courier courier, Layout layout, Runnable admission) {
    this(round, courier, layout, admission, part -> Upload.partTopic(part.number()));
  }

  private Delivery(
      long round,
      Courier courier,
      Layout layout,
      Runnable admission,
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
        round, courier, layout, admission, part -> indexes.get(part.bank()).topic(part.number()));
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
      // A bank's ranks send at once, so pages do not come in order.
      for (List<Integer> lane : all.size() <= FEW_PARTS ? List.of(all) : Courier.inLanes(all)) {
        sources.add(sink -> lane.forEach(i -> sink.accept(new Arrival(i, receive(parts.get(i))))));
      }
    }
    Feed.drain(
        sources,
        admission,
        arrived ->
            Parallel.forEach(
                arrived.size(),
                i -> {
                  Arrival arrival = arrived.get(i);
                  reader.accept(open(parts.get(arrival.place), arrival.sealed), arrival.place);
                }));
  }

  private byte[] receive(Part part) {
    return courier.receive(part.bank(), topic.apply(part));
  }

  private byte[] open(Part part, byte[] sealed) {
    byte[] body = Upload.body(round, part.bank(), layout.cut(part.bank()), part.number(), sealed);
    entries.put(part, Upload.entry(body));
    return body;
  }

  /** The {@link Upload#entry} of each part that has been delivered. */
  Map<Part, byte[]> entries() {
    return Map.copyOf(entries);
  }
}
