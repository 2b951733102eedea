package org.crosscut.protocol.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.wire.PageBundles.Place;
import org.junit.jupiter.api.Test;

class PageBundlesTest {
  private record Echo(Map<From, byte[]> sent) implements Courier {
    @Override
    public void send(int site, String topic, byte[] body) {
      assertNull(sent.put(new From(site, topic), body));
    }

    @Override
    public byte[] receive(int site, String topic) {
      return Objects.requireNonNull(sent.get(new From(site, topic)), topic);
    }
  }

  @Test
  void anyPagesArriveHoweverTheSendersDivideThem() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      int pages = random.nextInt(1, 150);
      List<Place> all =
          IntStream.range(0, 3 * pages).mapToObj(i -> new Place(i / pages, i % pages)).toList();
      Echo echo = new Echo(new ConcurrentHashMap<>());
      PageBundles bundles = new PageBundles(echo, "topic");
      int ranks = 0;
      for (int from = 0; from < all.size(); ranks++) {
        List<Place> own =
            all.subList(from, Math.min(all.size(), from + random.nextInt(1, seed + 2)));
        bundles.send(own, own.stream().map(place -> place.toString().getBytes(UTF_8)).toList());
        from += own.size();
      }
      assertTrue(echo.sent.size() < ranks + 3 * Math.ceilDiv(pages, PageBundles.PAGES));

      List<Place> wanted = all.stream().filter(_ -> random.nextInt(4) == 0).toList();
      assertEquals(
          wanted.stream().map(Place::toString).toList(),
          bundles.receive(wanted).stream().map(body -> new String(body, UTF_8)).toList());
    }
  }
}
