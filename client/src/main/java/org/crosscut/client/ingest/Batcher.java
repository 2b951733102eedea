package org.crosscut.client.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.crosscut.client.input.PlainLines;
import org.crosscut.client.input.Transfer;

/**
 * Cuts the rows for one bank into batches of plain CSV. It takes transfers or lines, not both.
 *
 * <p>Idempotency keys name these batches. Changing their text or where they end would make a load
 * that an earlier version began look new, and so double it.
 */
final class Batcher {
  /** At three bytes a character, this still fits the largest batch that a bank takes. */
  private static final int BATCH_CHARS = 1_000_000;

  private final List<String> banks;
  private final Consumer<Batch> sink;
  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private final CsvWriter csv = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(bytes);
  private long rowsBefore;
  private int rows;
  private int chars;

  /** Rows {@code firstRow} to {@code firstRow + rows - 1} of a bank's, counted from 1. */
  record Batch(long firstRow, int rows, byte[] csv) {
    /** The text of a batch of some of its rows. They are numbered among the bank's, from 0. */
    byte[] select(IntPredicate wanted) {
      int at = skipRow(0);
      ByteArrayOutputStream text = new ByteArrayOutputStream();
      text.write(csv, 0, at);
      for (int row = (int) firstRow - 1; at < csv.length; row++) {
        int end = skipRow(at);
        text.write(csv, at, wanted.test(row) ? end - at : 0);
        at = end;
      }
      return text.toByteArray();
    }

    private int skipRow(int from) {
      int at = from;
      for (boolean quoted = false, ended = false; !ended; at++) {
        quoted ^= csv[at] == '"';
        ended = csv[at] == '\n' && !quoted;
      }
      return at;
    }
  }

  Batcher(List<String> banks, Consumer<Batch> sink) {
    this.banks = banks;
    this.sink = sink;
  }

  void add(Transfer transfer) {
    startRow();
    String[] fields = {
      banks.get(transfer.fromBank()),
      transfer.fromAccount(),
      banks.get(transfer.toBank()),
      transfer.toAccount(),
      transfer.amount()
    };
    csv.writeRecord(fields);
    for (String field : fields) {
      chars += field.length() + 1;
    }
    endRow();
  }

  /** Adds one of {@link PlainLines}, which is the text that {@link #add} would write for it. */
  void addLine(byte[] text, int from, int to) {
    startRow();
    bytes.write(text, from, to - from);
    bytes.write('\n');
    chars += to - from + 1;
    endRow();
  }

  private void startRow() {
    if (rows == 0) {
      bytes.writeBytes((PlainLines.HEADER + "\n").getBytes(UTF_8));
    }
  }

  private void endRow() {
    rows++;
    if (chars >= BATCH_CHARS) {
      flush();
    }
  }

  /** Ends the current batch, if it has any rows. */
  void flush() {
    if (rows == 0) {
      return;
    }
    try {
      csv.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    sink.accept(new Batch(rowsBefore + 1, rows, bytes.toByteArray()));
    bytes.reset();
    rowsBefore += rows;
    rows = 0;
    chars = 0;
  }
}
