package org.crosscut.protocol.control;

import java.util.List;
import java.util.stream.IntStream;

/** Bytes through one gateway, by the other site's number. */
public record ByteCounts(List<Long> sent, List<Long> received) {
  ByteCounts since(ByteCounts earlier) {
    return new ByteCounts(minus(sent, earlier.sent), minus(received, earlier.received));
  }

  long total() {
    return IntStream.range(0, sent.size()).mapToLong(i -> sent.get(i) + received.get(i)).sum();
  }

  private static List<Long> minus(List<Long> later, List<Long> earlier) {
    return IntStream.range(0, later.size()).mapToObj(i -> later.get(i) - earlier.get(i)).toList();
  }
}
