package org.crosscut.hub.round;

import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.protocol.Courier;

/** Talk with all banks at once. */
final class Banks {
  private Banks() {}

  /** Waits for each bank's message on a topic. */
  static List<byte[]> hear(Courier courier, int banks, String topic) {
    return courier.receiveAll(
        IntStream.range(0, banks).mapToObj(bank -> new Courier.From(bank, topic)).toList());
  }

  static void tell(Courier courier, int banks, String topic, byte[] body) {
    IntStream.range(0, banks).forEach(bank -> courier.send(bank, topic, body));
  }
}
