package org.crosscut.hub.round;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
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
  private final Consumer<Layout> admit;
  private final byte[][] indexes;
  private final AtomicInteger indexesMissing;

  /** {@code admit} is called once, as soon as the last index has come. */
  Delivery(RoundSpec spec, int rank, Courier courier, Tiling tiling, Consumer<Layout> admit) {
    this.spec = spec;
    this.rank = rank;
    this.courier = courier;
    this.tiling = tiling;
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
    List<Feed.Source<Part>> banks =
        IntStream.range(0, spec.hub())
            .<Feed.Source<Part>>mapToObj(bank -> sink -> receiveFromBank(bank, sink))
            .toList();
    Feed.drain(banks, parts -> Parallel.forEach(parts.size(), i -> reader.accept(parts.get(i))));
  }

  private void receiveFromBank(int bank, Consumer<Part> sink) {
    Upload upload = upload(bank);
    for (int number : tiling.partsOf(rank, upload)) {
      sink.accept(new Part(upload, number, fetch(courier, upload, number)));
    }
  }

  /** Waits for one part. */
  static byte[] fetch(Courier courier, Upload upload, int number) {
    return courier.receive(upload.stamp().bank(), upload.partTopic(number));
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
    return upload;
  }
}
