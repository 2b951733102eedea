package org.crosscut.protocol.wire;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.crosscut.graph.Aborted;
import org.crosscut.graph.Method;
import org.crosscut.graph.Weighting;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;
import org.junit.jupiter.api.Test;

/** Each end runs in turn until it would wait, so what is on its way can be counted exactly. */
class UploadFlowTest {
  private static final RoundSpec SPEC =
      new RoundSpec(1, 2, 0.1, 1, Method.MULTILEVEL, 1, List.of("a"), false, Weighting.AMOUNT);

  /** Two make a window, and the roster's joins the first. */
  private static final int PAGES = 9;

  private static final Upload.Sealed SEALED =
      Upload.seal(
          1,
          0,
          new UploadHeader(
              PAGES * EdgePage.ROWS, List.of(new UploadHeader.Peer(1, 0, 0)), Map.of()),
          List.of(new byte[1]),
          Collections.nCopies(PAGES, new byte[UploadFlow.WINDOW_BYTES / 2]));

  private final Map<String, byte[]> sent = new HashMap<>();
  private final Courier courier =
      new Courier() {
        @Override
        public void send(int site, String topic, byte[] body) {
          sent.put(topic, body);
        }

        @Override
        public byte[] receive(int site, String topic) {
          if (!sent.containsKey(topic)) {
            throw new Aborted("would wait");
          }
          return sent.get(topic);
        }
      };
  private final UploadFlow hub = new UploadFlow(SPEC, courier, Upload.open(SEALED.index(), 1, 0));

  @Test
  void aBankStaysTwoWindowsAheadOfTheHub() {
    for (int parts : new int[] {5, 9}) {
      assertThrows(Aborted.class, () -> SEALED.send(courier, SPEC, 0));
      assertEquals(parts, partsSent());
      assertThrows(Aborted.class, () -> hub.receive((_, _) -> {}));
    }
    SEALED.send(courier, SPEC, 0);
    List<byte[]> received = new ArrayList<>();
    hub.receive((part, number) -> received.add(number, part));
    assertArrayEquals(SEALED.parts().toArray(), received.toArray());
  }

  @Test
  void aHubThatHasTheUploadLetsTheBankGoOnWithoutSendingTheRest() {
    hub.decline();
    SEALED.send(courier, SPEC, 0);
    assertEquals(5, partsSent());
  }

  private long partsSent() {
    return IntStream.rangeClosed(0, PAGES)
        .mapToObj(Upload::partTopic)
        .filter(sent::containsKey)
        .count();
  }
}
