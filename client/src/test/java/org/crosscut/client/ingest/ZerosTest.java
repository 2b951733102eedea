package org.crosscut.client.ingest;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A correction to 0 has no sign, so it may be meant for a payment or for its refund. */
class ZerosTest extends Loading {
  private static final String COLUMNS = WITH_IDS + ",status";
  private static final String PAYMENT = "a,x,b,y,5,2027-03-01,T,booked";
  private static final String REFUND = "a,x,b,y,-3,2027-03-01,T,";
  private static final String ZERO = "a,x,b,y,0,2027-03-01,T,";
  private static final String CORRECT = "--correct";

  @ParameterizedTest
  @ValueSource(strings = {"booked", "pending", "failed"})
  void itIsRefusedBesideBoth(String status) {
    String refund = REFUND + status;
    assertRefused(file(COLUMNS, PAYMENT, refund, ZERO + "cancelled"), CORRECT, "amount of 0");
    assertRefused(file(COLUMNS, PAYMENT, refund, ZERO + "booked"), CORRECT, "amount of 0");
    assertRefused(
        file(COLUMNS + ",version", PAYMENT + ",1", refund + ",2", ZERO + "cancelled,3"),
        "",
        "line 4",
        "amount of 0");
    load(file(COLUMNS, PAYMENT, refund, REFUND + "cancelled"), CORRECT);
    assertSaved(1, "5");
  }

  @Test
  void alsoIfThePaymentWasSavedBefore() {
    load(file(COLUMNS, PAYMENT));
    assertRefused(file(COLUMNS, REFUND + "pending", ZERO + "cancelled"), CORRECT, "amount of 0");
  }

  @Test
  void butNotIfItCanOnlyBeOneRows() {
    load(file(COLUMNS, REFUND + "pending", ZERO + "cancelled"), CORRECT);
    String other = PAYMENT.replace(",T,", ",U,");
    load(file(COLUMNS, other, REFUND + "pending", ZERO.replace(",T,", ",U,") + "void"), CORRECT);
    assertSaved(0, "0");
  }

  @Test
  void norIfItsOwnFileHasSavedIt() {
    Path booking = file(COLUMNS, REFUND + "pending", ZERO + "booked");
    load(booking, CORRECT);
    load(booking, CORRECT);
    assertSaved(1, "0");
  }
}
