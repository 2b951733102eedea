package org.crosscut.site.node;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class LeaseTest {
  private final Lease lease = new Lease();

  @Test
  void runsFromTheTicketAndNotFromItsReturn() {
    lease.renew(lease.ticket(1000), 3000);
    assertTrue(lease.holds(1000 + Lease.MILLIS - 1));
    assertFalse(lease.holds(1000 + Lease.MILLIS));
  }

  @Test
  void theTicketOfAnEarlierProcessGivesNone() {
    lease.renew(new Lease().ticket(1000), 1000);
    assertFalse(lease.holds(1000));
  }
}
