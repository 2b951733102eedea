package org.crosscut.client.input;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One transaction of an ISO 20022 message. */
record Payment(
    End from,
    End to,
    String amount,
    String currency,
    String id,
    String day,
    String status,
    Entry entry,
    @Nullable Reference reference) {
  static final List<String> HEADER =
      List.of(
          "from_bank,from_account,to_bank,to_account,amount,currency,transaction_id,booking_date,status"
              .split(","));
  static final String BOOKED = "BOOK";

  record End(String bank, String account) {
    static final End NONE = new End("", "");
  }

  static Payment leftOut(Entry why, String amount, String currency) {
    return new Payment(End.NONE, End.NONE, amount, currency, "", "", BOOKED, why, null);
  }
}
