package org.crosscut.net.gateway;

import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.crosscut.net.socket.RawSocket;

/** The bytes that this process has exchanged with each other site, TLS and retries included. */
public final class Meter {
  private final AtomicLong[] sent;
  private final AtomicLong[] received;

  Meter(int sites) {
    sent = Stream.generate(AtomicLong::new).limit(sites).toArray(AtomicLong[]::new);
    received = Stream.generate(AtomicLong::new).limit(sites).toArray(AtomicLong[]::new);
  }

  public long sent(int site) {
    return sent[site].get();
  }

  public long received(int site) {
    return received[site].get();
  }

  /** To all sites together. */
  public long sent() {
    return Stream.of(sent).mapToLong(AtomicLong::get).sum();
  }

  /** From all sites together. */
  public long received() {
    return Stream.of(received).mapToLong(AtomicLong::get).sum();
  }

  void watch(RawSocket socket, int site) {
    socket.chargeTo(sent[site], received[site]);
  }
}
