package org.crosscut.client.input;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import org.crosscut.client.Failure;
import org.crosscut.ledger.rows.Facts;

/** Reads an INPUT for the banks "a" and "b". */
final class Reading {
  static final List<String> BANKS = List.of("a", "b");

  private Reading() {}

  static Path write(Path file, String text) throws IOException {
    Files.createDirectories(file.getParent());
    return Files.writeString(file, text);
  }

  /** Each as "a/x>b/y 12.5 DAY ID", after a tilde if it is a mirror. */
  static List<String> rows(Path input, InputOptions options) {
    List<String> rows = new ArrayList<>();
    for (InputFile file : TransferInput.open(input, options, BANKS).files()) {
      file.read(_ -> {});
      file.readPostings(row -> {
        Transfer paid = row.transfer();
        int day = row.facts().day();
        rows.add(
            "%s%s/%s>%s/%s %s %s %s"
                .formatted(
                    file.owns(paid) ? "" : "~",
                    nameOf(paid.fromBank()),
                    paid.fromAccount(),
                    nameOf(paid.toBank()),
                    paid.toAccount(),
                    paid.amount(),
                    day == Facts.UNDATED ? "" : LocalDate.ofEpochDay(day),
                    row.facts().id())
                .strip());
      });
    }
    return rows;
  }

  private static String nameOf(int bank) {
    return bank == Transfer.OUTSIDER ? "?" : BANKS.get(bank);
  }

  static void assertRefused(Path input, InputOptions options, String cause) {
    String message =
        String.valueOf(assertThrows(Failure.class, () -> rows(input, options)).getMessage());
    assertTrue(message.contains(cause), message);
  }
}
