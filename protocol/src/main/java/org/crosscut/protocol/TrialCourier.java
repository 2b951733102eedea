package org.crosscut.protocol;

import java.util.List;

/** Gives the second trial of a round with groups its own topics. */
public final class TrialCourier implements Courier {
  private final Courier courier;
  private final String suffix;

  private TrialCourier(Courier courier, int trial) {
    this.courier = courier;
    this.suffix = "/trial-" + trial;
  }

  /** Trial 0 has the round's own topics. */
  public static Courier of(Courier courier, int trial) {
    return trial == 0 ? courier : new TrialCourier(courier, trial);
  }

  @Override
  public void send(int site, String topic, byte[] body) {
    courier.send(site, topic + suffix, body);
  }

  @Override
  public byte[] receive(int site, String topic) {
    return courier.receive(site, topic + suffix);
  }

  @Override
  public List<byte[]> receiveAll(List<From> messages) {
    return courier.receiveAll(
        messages.stream().map(from -> new From(from.site(), from.topic() + suffix)).toList());
  }
}
