package org.crosscut.hub.round;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosscut.base.Parallel;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.wire.Upload;

/**
 * Fetches the parts of the uploads that one rank reads, from all banks at once, so that no bank
 * waits for a slower one. It needs no index, so each layer can be decoded while the next travels.
 * Nothing here is collective.
 */
final class Delivery {
  /** A part of one bank's upload. */
  record Part(int bank, int number) {}

  /** One layer of a part. */
  @SuppressWarnings("ArrayRecordComponent")
  record Layer(Part part, byte[] body) {}

  private final long round;
  private final int rank;
  private final Courier courier;
  private final Layout layout;
  private final Tiling tiling;
  private final Supplier<List<Upload>> indexes;
  private final boolean withRepairs;
  private final Map<Part, List<byte[]>> bodiesOfPart = new ConcurrentHashMap<>();
  private final Map<Part, byte[]> entries = new ConcurrentHashMap<>();

  /**
   * @param indexes waits for all of them. Its failure ends a delivery, since an upload that is too
   *     large for the bound is held up, but must be refused.
   * @param withRepairs whether to fetch all the layers that the indexes name. Otherwise a page that
   *     had no early pairs ends with its first layer, which its bank may still be measuring.
   */
  Delivery(
      long round,
      int rank,
      Courier courier,
      Layout layout,
      Tiling tiling,
      Supplier<List<Upload>> indexes,
      boolean withRepairs) {
    this.round = round;
    this.rank = rank;
    this.courier = courier;
    this.layout = layout;
    this.tiling = tiling;
    this.indexes = indexes;
    this.withRepairs = withRepairs;
  }

  Layout layout() {
    return layout;
  }

  Tiling tiling() {
    return tiling;
  }

  /** Gives {@code reader} this rank's pages of rosters, from several threads. */
  void rosters(Consumer<Layer> reader) {
    deliver(
        bank -> IntStream.of(tiling.rosterPagesOf(rank, bank, layout.rosterPages(bank))), reader);
  }

  /**
   * The same for its pages of edges. Each page's layers come one after the other. A page that has
   * all its pairs in early layers is left there for now.
   */
  void pairs(Consumer<Layer> reader) {
    deliver(
        bank ->
            IntStream.of(tiling.pagesOf(rank, bank)).map(page -> layout.rosterPages(bank) + page),
        reader);
  }

  /** How many pages wait for their weights. */
  int unfinished() {
    return bodiesOfPart.size();
  }

  /** The rest of those pages. */
  void weights(Consumer<Layer> reader) {
    deliver(
        bank ->
            bodiesOfPart.keySet().stream()
                .filter(p -> p.bank == bank)
                .mapToInt(Part::number)
                .sorted(),
        reader);
  }

  /** The {@link Upload#entry} of each part that has been delivered. */
  Map<Part, byte[]> entries() {
    return Map.copyOf(entries);
  }

  private void deliver(IntFunction<IntStream> numbersOfBank, Consumer<Layer> reader) {
    List<Feed.Source<Layer>> sources = new ArrayList<>();
    for (int bank : IntStream.range(0, layout.banks()).toArray()) {
      List<Part> parts = numbersOfBank.apply(bank).mapToObj(n -> new Part(bank, n)).toList();
      // A bank's ranks send at once, so pages do not come in order.
      Courier.inLanes(parts).forEach(some -> sources.add(sink -> receive(some, sink)));
    }
    Feed.drain(
        sources,
        () -> {
          var _ = indexes.get();
        },
        layers -> {
          List<List<Layer>> byPart =
              List.copyOf(layers.stream().collect(Collectors.groupingBy(Layer::part)).values());
          Parallel.forEach(byPart.size(), i -> byPart.get(i).forEach(reader));
        });
  }

  /** In the order in which they travel: each part's first layer, and then each one's next. */
  private void receive(List<Part> parts, Consumer<Layer> sink) {
    Set<Part> weighed = new HashSet<>();
    for (Queue<Part> due = new ArrayDeque<>(parts); !due.isEmpty(); ) {
      Part part = due.remove();
      List<byte[]> bodies = bodiesOfPart.computeIfAbsent(part, _ -> new ArrayList<>());
      if (weighed.contains(part) && !hasRepair(part, bodies.size())) {
        entries.put(part, Upload.entry(bodiesOfPart.remove(part)));
        continue;
      }
      byte[] sealed = courier.receive(part.bank, Upload.partTopic(part.number, bodies.size()));
      Upload.Layer layer =
          Upload.Layer.open(round, part.bank, layout.cut(part.bank), part.number, sealed);
      bodies.add(layer.body());
      sink.accept(new Layer(part, layer.body()));
      if (!layer.early() || bodies.size() > Upload.MOST_EARLY_LAYERS) {
        weighed.add(part);
      }
      if (weighed.contains(part) || bodies.size() < Upload.MOST_EARLY_LAYERS) {
        due.add(part);
      }
    }
  }

  /**
   * A bank that sends early pairs is held up by its link, and has measured its sample by the time
   * that the weights are here. So its index is worth the wait.
   */
  private boolean hasRepair(Part part, int layersRead) {
    return (withRepairs || layersRead > 1)
        && layersRead < indexes.get().get(part.bank).layers(part.number);
  }
}
