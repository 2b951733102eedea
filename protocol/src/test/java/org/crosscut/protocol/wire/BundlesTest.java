package org.crosscut.protocol.wire;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import org.crosscut.base.Levels;
import org.crosscut.base.Method;
import org.crosscut.base.Weighting;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.wire.PageBundles.Place;
import org.junit.jupiter.api.Test;

class BundlesTest {
  private static final RoundSpec SPEC =
      new RoundSpec(1, 1, 0.5, 1, Method.MULTILEVEL, List.of("a", "b"), false, Weighting.AMOUNT);

  private final Map<Courier.From, byte[]> sent = new ConcurrentHashMap<>();
  private final Courier loop =
      new Courier() {
        @Override
        public void send(int site, String topic, byte[] body) {
          assertNull(sent.put(new From(site, topic), body));
        }

        @Override
        public byte[] receive(int site, String topic) {
          return Objects.requireNonNull(sent.get(new From(site, topic)));
        }
      };

  @Test
  void anyPiecesOfAnySizesArriveFromAnyNumberOfRanks() {
    Random random = new Random(1);
    for (int trial = 0; trial < 40; trial++) {
      sent.clear();
      List<Place> places = new ArrayList<>();
      List<byte[]> bodies = new ArrayList<>();
      for (int piece = 0; piece < 60; piece += 1 + random.nextInt(3)) {
        places.add(new Place(piece / 20, piece % 20));
        bodies.add(
            new byte[random.nextInt(4) == 0 ? random.nextInt(1_200_000) : random.nextInt(9)]);
        random.nextBytes(bodies.getLast());
      }
      Bundles bundles = new Bundles(SPEC, loop, "topic", 8);
      int ranks = 1 + trial % 3;
      for (int rank = 0; rank < ranks; rank++) {
        int its = rank;
        bundles.send(places, turn -> turn % ranks == its, bodies::get);
      }
      assertTrue(sent.size() < places.size());
      assertTrue(sent.values().stream().allMatch(body -> body.length < 1_200_010));
      assertArrayEquals(bodies.toArray(), bundles.receive(places).toArray());
      List<byte[]> heard = new ArrayList<>();
      while (heard.size() < places.size()) {
        heard.addAll(bundles.receiveSome(places.subList(heard.size(), places.size())));
      }
      assertArrayEquals(bodies.toArray(), heard.toArray());
    }
  }

  @Test
  void belowLevelFourEachPieceIsAMessageAsItIs() {
    byte[] body = {7};
    new Bundles(SPEC.atLevel(Levels.FOURTH - 1), loop, "topic", 8)
        .send(List.of(new Place(1, 0), new Place(1, 1)), _ -> true, _ -> body);
    assertEquals(
        Map.of(new Courier.From(1, "topic/0"), body, new Courier.From(1, "topic/1"), body), sent);
  }
}
