package org.crosscut.protocol.wire;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosscut.base.Aborted;
import org.crosscut.base.Method;
import org.crosscut.base.Weighting;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;
import org.junit.jupiter.api.Test;

/** Each end runs in turn until it would wait, so what is on its way can be counted exactly. */
class UploadFlowTest {
  private static final RoundSpec SPEC =
      new RoundSpec(1, 2, 0.1, 1, Method.MULTILEVEL, 1, List.of("a"), false, Weighting.AMOUNT);

  /** Two pages make a window, and the roster's joins the first. */
  private static final Upload.Sealed SEALED = seal(13, UploadFlow.WINDOW_BYTES / 2);

  private static final Map<String, Double> ERRORS = Map.of(UploadHeader.MEASURED, 0.05);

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
  void aBankStaysThreeWindowsAheadOfTheHub() {
    for (int parts : new int[] {7, 13}) {
      assertThrows(Aborted.class, () -> SEALED.send(courier, SPEC, 0, 0));
      assertEquals(parts, partsSent());
      assertThrows(Aborted.class, () -> hub.receive((_, _) -> {}));
    }
    SEALED.send(courier, SPEC, 0, 0);
    List<byte[]> received = new ArrayList<>();
    hub.receive((part, number) -> received.add(number, part));
    assertArrayEquals(SEALED.parts().toArray(), received.toArray());
  }

  @Test
  void aHubThatHasTheUploadLetsTheBankGoOnWithoutSendingTheRest() {
    hub.decline();
    SEALED.send(courier, SPEC, 0, 0);
    assertEquals(7, partsSent());
  }

  @Test
  void partsThatWentAheadAreNotSentAgain() {
    int ahead = SEALED.sendAhead(courier, SPEC, 0);
    assertEquals(7, ahead);
    assertEquals(7, sent.size());
    sent.clear();
    hub.decline();
    SEALED.measured(ERRORS, false).send(courier, SPEC, 0, ahead);
    assertEquals(0, partsSent());
    Upload upload = Upload.open(courier.receive(0, Upload.TOPIC), 1, 0);
    assertEquals(ERRORS, upload.header().errors());
    assertEquals(Upload.open(SEALED.index(), 1, 0).stamp(), upload.stamp());
  }

  @Test
  void theHubReadsNothingOfASampleThatWasRedrawn() {
    seal(1, 100).sendAhead(courier, SPEC, 0);
    Set<String> stale = Set.copyOf(sent.keySet());
    Upload.Sealed redrawn = seal(1, 200).measured(ERRORS, true);
    redrawn.send(courier, SPEC, 0, 0);
    assertEquals(2, stale.size());
    sent.keySet().removeAll(stale);
    List<byte[]> received = new ArrayList<>();
    new UploadFlow(SPEC, courier, Upload.open(redrawn.index(), 1, 0))
        .receive((part, number) -> received.add(number, part));
    assertArrayEquals(redrawn.parts().toArray(), received.toArray());
  }

  @Test
  void nothingGoesAheadUnlessTheBoundCouldSpareIt() {
    int half = (int) (SPEC.boundBytes(EdgePage.ROWS) / 2);
    assertEquals(0, seal(1, half).sendAhead(courier, SPEC, 0));
    assertEquals(Map.of(), sent);
  }

  private static Upload.Sealed seal(int pages, int pageBytes) {
    List<UploadHeader.Peer> peers = List.of(new UploadHeader.Peer(1, 0, 0));
    UploadHeader header = new UploadHeader(pages * EdgePage.ROWS, peers, Map.of());
    return Upload.seal(
        1, 0, header, List.of(new byte[1]), Collections.nCopies(pages, new byte[pageBytes]));
  }

  private long partsSent() {
    return sent.keySet().stream().filter(topic -> topic.startsWith(Upload.TOPIC + "/")).count();
  }
}
