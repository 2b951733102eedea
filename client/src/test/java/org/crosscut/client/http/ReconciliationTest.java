package org.crosscut.client.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.crosscut.client.http.Reconciliation.Side;
import org.crosscut.protocol.Json;
import org.crosscut.site.http.Dealings;
import org.junit.jupiter.api.Test;

class ReconciliationTest {
  @Test
  void aBankThatIsYetToBeUpgradedIsComparedByItsSums() {
    String reply = "{\"bank\": \"south\", \"owned_rows\": 2, \"owned_amount\": 5}";
    Dealings.Peer old = Json.read(reply.getBytes(UTF_8), Dealings.Peer.class);
    Side owned = new Side(old.ownedRows(), old.ownedAmount(), old.ownedPayees());
    Side mirrored = new Side(2, old.ownedAmount(), Dealings.Payees.of(2, 77));
    assertEquals("", new Reconciliation("north", "south", owned, mirrored).difference());
  }
}
