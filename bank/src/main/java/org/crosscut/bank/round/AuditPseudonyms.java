package org.crosscut.bank.round;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.function.IntFunction;
import org.crosscut.graph.codec.ByteReader;
import org.crosscut.graph.codec.ByteWriter;
import org.crosscut.graph.codec.Envelope;

/**
 * The account behind each row of a bank's upload, which names the hub's audit graph again. It is
 * made only in an audited round, and stays at the bank.
 *
 * <pre>
 * Pseudonyms = Envelope("audit-pseudonyms", 1, name:bytes*)      by row
 * </pre>
 */
public final class AuditPseudonyms {
  private static final String NAME = "audit-pseudonyms";

  private AuditPseudonyms() {}

  static byte[] encode(int rows, IntFunction<byte[]> name) {
    ByteWriter out = new ByteWriter();
    for (int row = 0; row < rows; row++) {
      out.writeBytes(name.apply(row));
    }
    return Envelope.seal(NAME, 1, out.toArray());
  }

  /** Writes {@code pseudonym,account} with a header. It flushes the stream and leaves it open. */
  public static void writeCsv(byte[] encoded, OutputStream out) throws IOException {
    ByteReader in = Envelope.read(NAME, 1, encoded);
    CsvWriter csv = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(out);
    try {
      csv.writeRecord("pseudonym", "account");
      for (int row = 0; in.remaining() > 0; row++) {
        csv.writeRecord(Integer.toString(row), in.readString());
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    csv.flush();
  }
}
