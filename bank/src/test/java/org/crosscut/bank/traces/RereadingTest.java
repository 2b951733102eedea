package org.crosscut.bank.traces;

import static org.crosscut.bank.traces.Payments.DAY;
import static org.crosscut.ledger.trace.Payment.NO_DAY;
import static org.crosscut.ledger.trace.Payment.NO_TIME;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.crosscut.ledger.trace.Payment;
import org.junit.jupiter.api.Test;

class RereadingTest {
  private static final Payment WAS = paid("500", DAY, 3600);
  private static final Payment LATER = paid("500", DAY, 9000);
  private static final Payment TO_ANOTHER = Payments.toBank(1, "grocer", "500", DAY, 3600);

  private static Payment paid(String amount, int day, int second) {
    return Payments.toBank(1, "mule", amount, day, second);
  }

  @Test
  void aPaymentIsFoundOnceItIsCorrectedOrHasLostItsTimeOrDay() {
    for (Payment now :
        List.of(
            WAS,
            paid("510", DAY, 3600),
            paid("500", DAY + 1, 3600),
            paid("503", DAY, NO_TIME),
            paid("9000", NO_DAY, NO_TIME))) {
      assertEquals(List.of(now), Rereading.find(WAS, List.of(LATER, TO_ANOTHER, now)));
    }
  }

  @Test
  void noOtherStandsInForOneThatIsReversed() {
    assertEquals(
        List.of(), Rereading.find(WAS, List.of(LATER, TO_ANOTHER, paid("3", DAY, NO_TIME))));
  }

  @Test
  void aSumStandsForAllItsDaysRows() {
    List<Payment> all = List.of(WAS, LATER, TO_ANOTHER, paid("500", DAY + 1, 5));
    assertEquals(List.of(WAS, LATER), Rereading.find(paid("500", DAY, NO_TIME), all));
  }
}
