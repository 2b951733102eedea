package org.crosscut.hub.round;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.crosscut.base.Aborted;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.FormatException;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.wire.Upload;

/**
 * Fetches the parts of the uploads that one rank reads, from all banks at once, so that no bank
 * waits for a slower one. Nothing here is collective.
 */
final class Delivery {
  /** One part of an upload, still sealed. */
  @SuppressWarnings("ArrayRecordComponent")
  record Part(Upload upload, int number, byte[] bytes) {
    int bank() {
      return upload.stamp().bank();
    }
  }

  private final RoundSpec spec;
  private final int rank;
  private final Courier courier;
  private final Tiling tiling;
  private final IntUnaryOperator rosterPages;
  private final Consumer<Layout> admit;
  private final byte[][] indexes;
  private final AtomicInteger indexesMissing;

  /**
   * @param rosterPages from a bank's rows, how many parts come before its edges
   * @param admit is called once, as soon as the last index has come
   */
  Delivery(
      RoundSpec spec,
      int rank,
      Courier courier,
      Tiling tiling,
      IntUnaryOperator rosterPages,
      Consumer<Layout> admit) {
    this.spec = spec;
    this.rank = rank;
    this.courier = courier;
    this.tiling = tiling;
    this.rosterPages = rosterPages;
    this.admit = admit;
    this.indexes = new byte[spec.hub()][];
    this.indexesMissing = new AtomicInteger(spec.hub());
  }

  /** Waits for all the indexes, the first time. */
  Layout layout() {
    IntStream.range(0, spec.hub()).filter(bank -> indexes[bank] == null).forEach(this::upload);
    return Layout.of(spec.round(), Arrays.asList(indexes));
  }

  /** Gives {@code reader} each part that this rank reads, from several threads. */
  void deliver(Consumer<Part> reader) {
    List<Feed.Source<Part>> sources = new ArrayList<>();
    for (int bank : IntStream.range(0, spec.hub()).toArray()) {
      BlockingQueue<Upload> index = new ArrayBlockingQueue<>(1);
      // A thread of its own: an upload too large for the bound is held up, but must be refused.
      sources.add(_ -> index.add(upload(bank)));
      sources.add(sink -> receiveFromBank(bank, index, sink));
    }
    Feed.drain(sources, parts -> Parallel.forEach(parts.size(), i -> reader.accept(parts.get(i))));
  }

  /** Most of an upload comes long before its index, and is taken off the gateway meanwhile. */
  private void receiveFromBank(int bank, BlockingQueue<Upload> index, Consumer<Part> sink) {
    int[] numbers = tiling.partsOf(rank, bank, rosterPages.applyAsInt(tiling.banks().count(bank)));
    Map<String, byte[]> ahead = Upload.receiveAhead(courier, bank, numbers);
    Upload upload = await(index);
    for (int number : numbers) {
      sink.accept(new Part(upload, number, upload.receive(courier, number, ahead)));
    }
  }

  /** If the index cannot be had, its own thread says why, and this one is interrupted. */
  private static Upload await(BlockingQueue<Upload> index) {
    try {
      return index.take();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Aborted("interrupted", e);
    }
  }

  /** From one thread for each bank at a time. */
  private Upload upload(int bank) {
    if (indexes[bank] == null) {
      indexes[bank] = courier.receive(bank, Upload.TOPIC);
      if (indexesMissing.decrementAndGet() == 0) {
        admit.accept(layout());
      }
    }
    Upload upload = Upload.open(indexes[bank], spec.round(), bank);
    if (upload.header().vertices() != tiling.banks().count(bank)) {
      throw new FormatException(
          "bank %d announced %d rows, but uploaded %d"
              .formatted(bank, tiling.banks().count(bank), upload.header().vertices()));
    }
    if (upload.rosterPages() != rosterPages.applyAsInt(upload.header().vertices())) {
      throw new FormatException(
          "bank %d's roster has %d pages".formatted(bank, upload.rosterPages()));
    }
    return upload;
  }
}
