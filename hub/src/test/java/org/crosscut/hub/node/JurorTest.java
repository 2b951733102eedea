package org.crosscut.hub.node;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Instant;
import org.crosscut.protocol.control.HubEvent;
import org.junit.jupiter.api.Test;

class JurorTest {
  private final Juror juror = new Juror();

  @Test
  void itNeverSupportsBothEndingsOfARound() {
    juror.beganAfter(0);
    assertTrue(juror.consent(1));
    assertTrue(juror.refuse(refusal(2)));
    assertFalse(juror.refuse(refusal(1)));
    assertFalse(juror.consent(2));
    assertTrue(juror.consent(3));
  }

  @Test
  void itSupportsNoRefusalOfARoundThatAnEarlierProcessMayHaveLetThrough() {
    assertFalse(juror.refuse(refusal(7)));
    juror.beganAfter(7);
    juror.beganAfter(8);
    assertFalse(juror.refuse(refusal(7)));
    assertFalse(juror.consent(7));
    assertTrue(juror.refuse(refusal(8)));
  }

  private static HubEvent.Refused refusal(long round) {
    return new HubEvent.Refused(round, "cannot reach bank0", Instant.EPOCH);
  }
}
