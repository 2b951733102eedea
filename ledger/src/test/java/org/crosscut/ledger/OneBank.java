package org.crosscut.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.function.Executable;

/** Sends rows to one bank. In a row, @3 is the third day. */
abstract class OneBank {
  static final String[] OUTSIDERS = {"Outsiders", "true"};
  static final String[] CORRECT = {"Correct", "true"};
  static final String BY_ACCOUNT = "{\"id_scope\": [\"account\"]}";
  static final String[] BY_ID = {"Profile", "{\"row_key\": \"transaction_id\"}"};
  static final List<String> WITH_D = List.of("a", "b", "c", "d");

  final Replica bank;

  OneBank(Path folder) {
    bank = new Replica(folder, 64);
  }

  @AfterEach
  void close() {
    bank.close();
  }

  static String csv(String further, String... rows) {
    return Pattern.compile("@(-?\\d+)")
        .matcher(Replica.HEADER.strip() + further + "\n" + String.join("\n", rows) + "\n")
        .replaceAll(day -> DayCount.text(20_000 + Integer.parseInt(day.group(1))));
  }

  static String dated(String... rows) {
    return csv(",booking_date", rows);
  }

  static String ids(String... rows) {
    return csv(",booking_date,transaction_id", rows);
  }

  static String versions(String... rows) {
    return csv(",booking_date,transaction_id,version,status", rows);
  }

  static String keyed(String... rows) {
    return csv(",booking_date,transaction_id,version,op", rows);
  }

  static void assertCounts(String expected, Receipt receipt) {
    assertEquals(expected, Replica.counts(receipt));
  }

  void assertRefused(String cause, Executable send) {
    Watermark before = bank.ledger.watermark();
    assertEquals(cause, assertThrows(Refused.class, send).refusal().cause());
    assertEquals(before, bank.ledger.watermark());
  }
}
