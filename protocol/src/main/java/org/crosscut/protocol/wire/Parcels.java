package org.crosscut.protocol.wire;

import java.util.Arrays;
import org.crosscut.base.codec.Packed;
import org.crosscut.protocol.Courier;

/**
 * A courier that takes messages of any length. A message goes as pieces of {@link #PIECE_BYTES}
 * under the topics {@code TOPIC}, {@code TOPIC+1}, and so on; the first shorter piece ends it.
 */
public record Parcels(Courier courier) implements Courier {
  static final int PIECE_BYTES = 2 << 20;

  @Override
  public void send(int site, String topic, byte[] body) {
    if (body.length < PIECE_BYTES) {
      courier.send(site, topic, body);
      return;
    }
    for (int piece = 0; piece <= body.length / PIECE_BYTES; piece++) {
      int from = piece * PIECE_BYTES;
      int to = from + Math.min(PIECE_BYTES, body.length - from);
      courier.send(site, topic(topic, piece), Arrays.copyOfRange(body, from, to));
    }
  }

  @Override
  public byte[] receive(int site, String topic) {
    byte[][] pieces = {courier.receive(site, topic)};
    for (int piece = 1; pieces[piece - 1].length == PIECE_BYTES; piece++) {
      pieces = Arrays.copyOf(pieces, piece + 1);
      pieces[piece] = courier.receive(site, topic(topic, piece));
    }
    return pieces.length == 1 ? pieces[0] : Packed.join(pieces);
  }

  private static String topic(String topic, int piece) {
    return piece == 0 ? topic : topic + "+" + piece;
  }
}
