package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * A bank's intake and ledger with no log between them, for rounds run inside one process. Nothing
 * in it is durable. One thread fills it.
 */
public final class LocalLedger implements AutoCloseable {
  private static final String HEADER = "from_bank,from_account,to_bank,to_account,amount\n";
  private static final int BATCH_CHARS = 1 << 19;
  private static final Terms LITERAL = Terms.of(Map.of("Literal-Ids", "true", "Outsiders", "true"));

  private final String name;
  private final Ledger ledger;
  private final Intake intake;
  private final StringWriter unsent = new StringWriter();
  private final CsvWriter rows = CsvWriter.builder().bufferSize(0).build(unsent);
  private long position;

  public LocalLedger(Path folder, List<String> banks, int bank) {
    name = banks.get(bank);
    ledger = new Ledger(folder, banks, bank);
    intake = new Intake(ledger, this::append);
  }

  /**
   * Adds a transfer, a mirror or a payment with a non-member. A row between two other banks is
   * ignored.
   */
  public void add(
      String fromBank, String fromAccount, String toBank, String toAccount, String amount) {
    if (fromBank.equals(name) || toBank.equals(name)) {
      rows.writeRecord(fromBank, fromAccount, toBank, toAccount, amount);
      if (unsent.getBuffer().length() >= BATCH_CHARS) {
        sendRows();
      }
    }
  }

  /** Adds one batch, with its header, as {@link Intake#submit} would. */
  public Receipt addCsv(byte[] csv) {
    return intake.submit("batch " + position, csv);
  }

  /** A snapshot of all that has been added. It is held until this ledger is closed. */
  public Snapshot cut() {
    sendRows();
    position++;
    ledger.cut(position, position, Stamp.at(0), 0, new Clocks(0, 0));
    return ledger.snapshot(position);
  }

  @Override
  public void close() {
    ledger.close();
  }

  private void sendRows() {
    byte[] csv = (HEADER + unsent).getBytes(UTF_8);
    unsent.getBuffer().setLength(0);
    // Whoever added the rows has judged their ids.
    intake.submit("batch " + position, csv, LITERAL);
  }

  private CompletableFuture<byte[]> append(byte[] entry) {
    return CompletableFuture.completedFuture(ledger.apply(++position, entry));
  }
}
