package org.crosscut.client.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.crosscut.ledger.trace.Payment;
import org.junit.jupiter.api.Test;

/** A file's times reach both banks, and are no part of what makes a row the same. */
class TimesOfDayTest extends Loading {
  private void assertBookedAt(String... expected) {
    assertEquals(List.of(expected), times(banks.ledger(0).recent().statement("x", 0).out()));
    assertEquals(List.of(expected), times(banks.ledger(1).recent().statement("y", 0).in()));
  }

  private static List<String> times(List<Payment> payments) {
    return payments.stream().map(Payment::bookedAt).toList();
  }

  @Test
  void withoutIds() {
    load(file(",booked_at", "a,x,b,y,1,28.2.2027 9:05:07", "a,x,b,y,1,2027-03-01T00:59:59+01:00"));
    assertEquals(
        0, load(file(",booked_at", "a,x,b,y,1,2027-02-28", "a,x,b,y,1,2027-02-28")).added());
    assertBookedAt("2027-02-28T09:05:07Z", "2027-02-28T23:59:59Z");
  }

  @Test
  void withIdsAndVersions() {
    load(
        file(
            WITH_IDS + ",version",
            "a,x,b,y,1,2027-02-28T10:00:00Z,T1,3",
            "a,x,b,y,2,2027-02-28T11:00:00Z,T1,",
            "a,x,b,y,5,2027-02-27,T2,1"),
        "--correct");
    assertBookedAt("2027-02-27", "2027-02-28T11:00:00Z");
  }
}
