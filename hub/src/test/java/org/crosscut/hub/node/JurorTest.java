package org.crosscut.hub.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.Map;
import org.crosscut.hub.node.Juror.Open;
import org.crosscut.protocol.control.HubEvent;
import org.crosscut.protocol.control.Silence;
import org.crosscut.testing.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JurorTest {
  private static final Silence CALM = new Silence(Map.of(0, 500L), 0);
  private static final Silence OUTAGE = new Silence(Map.of(0, 9_000L, 1, 500L), 0);

  @TempDir Path folder;
  private Instant now = Instant.parse("2026-01-01T00:00:00Z");

  @Test
  void itNeverSupportsBothEndingsOfARound() {
    Juror juror = start();
    juror.beganAfter(0);
    assertTrue(juror.consent(open(1)));
    assertTrue(juror.refuse(refusal(2)));
    assertFalse(juror.refuse(refusal(1)));
    assertFalse(juror.consent(open(2)));
    assertTrue(juror.consent(open(3)));
  }

  @Test
  void itSupportsNoRefusalOfARoundThatAnEarlierProcessMayHaveLetThrough() {
    Juror juror = start();
    assertFalse(juror.refuse(refusal(7)));
    juror.beganAfter(7);
    juror.beganAfter(8);
    assertFalse(juror.refuse(refusal(7)));
    assertFalse(juror.consent(open(7)));
    assertTrue(juror.refuse(refusal(8)));
  }

  @Test
  void aRefusalCountsOnceItIsWrittenAndOutlastsARestart() {
    Juror juror = running(CALM);
    Open round = open(1);
    assertFalse(juror.refuse(refusal(1)));
    juror.write(CALM);
    assertTrue(juror.refuse(refusal(1)));
    assertFalse(start().consent(round));
  }

  @Test
  void withADeadDiskItSupportsARefusalOnlyOnceItsSuccessorsWouldBeUnsure() {
    Juror juror = running(OUTAGE);
    Open round = open(1);
    now = now.plusSeconds(3);
    assertFalse(juror.refuse(refusal(1)));
    now = now.plusSeconds(1);
    assertTrue(juror.refuse(refusal(1)));
    for (int restarts = 0; restarts < 2; restarts++) {
      juror = start();
      assertFalse(juror.consent(round));
      juror.write(CALM);
    }
    assertTrue(juror.consent(open(2)));
    juror.reassure(round);
    assertTrue(juror.consent(round));
  }

  @Test
  void aQuickRestartCostsNoRoundAndForgetsNoOutage() {
    running(OUTAGE);
    Open round = open(1);
    now = now.plusSeconds(2);
    assertTrue(start().consent(round));
    assertEquals(Map.of(0, 11_000L), diary().outages(now).millisBySite());
  }

  @Test
  void quickRestartsAreNotTakenForARestore() {
    running(OUTAGE);
    for (int restarts = 0; restarts < 3; restarts++) {
      now = now.plusSeconds(10);
      assertFollowsFrom(1);
    }
  }

  @Test
  void aCopyMayBeFromBeforeThePublicationHoweverFreshItIs() throws IOException {
    running(OUTAGE);
    Path backup =
        Files.copy(
            folder.resolve("jury"), folder.resolve("backup"), StandardCopyOption.COPY_ATTRIBUTES);
    Files.move(backup, folder.resolve("jury"), StandardCopyOption.REPLACE_EXISTING);
    for (int restarts = 0; restarts < 2; restarts++) assertFollowsFrom(2);
  }

  @Test
  void anOldPageMayBeOfASnapshotThatWasRolledBack() {
    running(OUTAGE);
    now = now.plusSeconds(60);
    assertFalse(start().followed(1));
  }

  @Test
  @KnownBug("a hub that was down for 13 s in a round tells no ending until it hears a bank")
  void aLongerStopIsNotTakenForARestoreEither() {
    running(OUTAGE);
    now = now.plusSeconds(14);
    assertTrue(start().followed(1));
  }

  /** Of a process that starts in round 1. */
  private void assertFollowsFrom(long round) {
    Juror juror = start();
    juror.beganAfter(1);
    assertFalse(juror.followed(round - 1));
    assertTrue(juror.followed(round));
    juror.write(OUTAGE);
  }

  private Juror running(Silence silence) {
    Juror juror = start();
    juror.beganAfter(0);
    now = now.plusSeconds(60);
    juror.write(silence);
    return juror;
  }

  private Juror start() {
    return new Juror(diary(), () -> now);
  }

  private Diary diary() {
    return new Diary(folder.resolve("jury"), now);
  }

  private Open open(long round) {
    return new Open(round, now);
  }

  private static HubEvent.Refused refusal(long round) {
    return new HubEvent.Refused(round, "cannot reach bank0", Instant.EPOCH);
  }
}
