package org.crosscut.protocol.control;

import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** Bytes through a site's gateways, by the other site's number. */
public record ByteCounts(List<Long> sent, List<Long> received) {
  public static ByteCounts of(int sites, IntToLongFunction sent, IntToLongFunction received) {
    return new ByteCounts(bySite(sites, sent), bySite(sites, received));
  }

  public ByteCounts since(ByteCounts earlier) {
    return add(earlier, -1);
  }

  public ByteCounts plus(ByteCounts other) {
    return add(other, 1);
  }

  long total() {
    return IntStream.range(0, sent.size()).mapToLong(i -> sent.get(i) + received.get(i)).sum();
  }

  private ByteCounts add(ByteCounts other, int sign) {
    return of(
        sent.size(),
        site -> sent.get(site) + sign * other.sent.get(site),
        site -> received.get(site) + sign * other.received.get(site));
  }

  private static List<Long> bySite(int sites, IntToLongFunction count) {
    return IntStream.range(0, sites).mapToLong(count).boxed().toList();
  }
}
