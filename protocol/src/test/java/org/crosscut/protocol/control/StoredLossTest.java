package org.crosscut.protocol.control;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.crosscut.protocol.Json;
import org.junit.jupiter.api.Test;

class StoredLossTest {
  @Test
  void aLossIsReadAsItWasStored() {
    BankState.Loss loss = new BankState.Loss(3, true, "mark", null);
    assertEquals(loss, Json.readStored(Json.write(loss), BankState.Loss.class));
  }
}
