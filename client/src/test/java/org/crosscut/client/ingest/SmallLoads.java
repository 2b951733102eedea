package org.crosscut.client.ingest;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.crosscut.client.Failure;
import org.crosscut.client.input.InputOptions;
import org.crosscut.client.input.PlainLines;
import org.junit.jupiter.api.AfterEach;

/** Writes and loads files whose rows are all inside the bank "a". */
abstract class SmallLoads {
  private final Path folder;
  final LocalBanks banks;

  SmallLoads(Path folder) {
    this.folder = folder;
    banks = new LocalBanks(folder);
  }

  @AfterEach
  void close() {
    banks.close();
  }

  static String rows(int from, int to, IntFunction<String> more) {
    return IntStream.range(from, to)
        .mapToObj(row -> "a,payer%d,a,payee,%d.5%s\n".formatted(row % 997, row, more.apply(row)))
        .collect(joining());
  }

  Path write(String name, String moreColumns, String rows) throws IOException {
    return Files.writeString(folder.resolve(name), PlainLines.HEADER + moreColumns + "\n" + rows);
  }

  void load(Path file) {
    banks.ingest(file, InputOptions.DEFAULT, "", Doubts.REFUSE);
  }

  /** As the refusal advises. */
  void loadAsNew(Path file) {
    refuse(file, "");
    addAsNew(file);
  }

  void refuse(Path file, String loadId) {
    refuse(file, loadId, Doubts.REFUSE, Doubts.WAYS_ON);
  }

  /** For a doubt that {@code --resume} must not settle. */
  void refuseEvenIfResumed(Path file, String advice) {
    refuse(file, "", Doubts.REFUSE, advice);
    refuse(file, "", Doubts.SAVED, advice);
  }

  void resume(Path file) {
    banks.ingest(file, InputOptions.DEFAULT, "", Doubts.SAVED);
  }

  void addAsNew(Path file) {
    banks.ingest(file, InputOptions.DEFAULT, "", Doubts.NEW);
  }

  private void refuse(Path file, String loadId, Doubts doubts, String advice) {
    long before = banks.ownedRows(0);
    Failure refusal =
        assertThrows(Failure.class, () -> banks.ingest(file, InputOptions.DEFAULT, loadId, doubts));
    assertTrue(String.valueOf(refusal.getMessage()).contains(advice), refusal.getMessage());
    assertSaved(before);
  }

  void assertSaved(long rows) {
    assertEquals(rows, banks.ownedRows(0));
  }
}
