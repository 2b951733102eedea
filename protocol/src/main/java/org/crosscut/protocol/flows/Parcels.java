package org.crosscut.protocol.flows;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.crosscut.base.codec.Packed;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.wire.Topics;

/** Carries a message of any size as pieces of a megabyte. The first that is shorter is the last. */
public final class Parcels {
  private static final int PIECE_BYTES = 1 << 20;

  private Parcels() {}

  public static void send(Courier courier, int site, String topic, byte[] body) {
    for (int piece = 0; piece <= body.length / PIECE_BYTES; piece++) {
      int from = piece * PIECE_BYTES;
      int to = from + Math.min(PIECE_BYTES, body.length - from);
      courier.send(site, Topics.piece(topic, piece), Arrays.copyOfRange(body, from, to));
    }
  }

  /** Each site's message on the topic, in the order given. */
  public static List<byte[]> receive(Courier courier, int[] sites, String topic) {
    List<byte[]> firsts =
        courier.receiveAll(
            Arrays.stream(sites)
                .mapToObj(s -> new Courier.From(s, Topics.piece(topic, 0)))
                .toList());
    List<byte[]> bodies = new ArrayList<>();
    for (int i = 0; i < sites.length; i++) {
      List<byte[]> pieces = new ArrayList<>(List.of(firsts.get(i)));
      while (pieces.getLast().length == PIECE_BYTES) {
        pieces.add(courier.receive(sites[i], Topics.piece(topic, pieces.size())));
      }
      bodies.add(Packed.join(pieces.toArray(byte[][]::new)));
    }
    return bodies;
  }
}
