package org.crosscut.client.input;

import java.util.List;

/** One transaction of an ISO 20022 message. */
record Payment(
    End from,
    End to,
    String amount,
    String currency,
    String id,
    String day,
    String status,
    Entry entry) {
  static final List<String> HEADER =
      List.of(
          "from_bank,from_account,to_bank,to_account,amount,currency,transaction_id,booking_date,status"
              .split(","));
  static final String BOOKED = "BOOK";

  record End(String bank, String account) {
    static final End NONE = new End("", "");
  }

  static Payment leftOut(Entry why) {
    return new Payment(End.NONE, End.NONE, "", "", "", "", BOOKED, why);
  }
}
