package org.crosscut.bank.round.names;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.ledger.rows.Cells;

/**
 * The account, or the group of accounts, behind each row of a bank's upload, which names the hub's
 * audit graph again. It is made only in an audited round, and stays at the bank.
 *
 * <pre>
 * Pseudonyms = Envelope("audit-pseudonyms", 2, (row:varint name:bytes)*)
 * </pre>
 */
public final class AuditPseudonyms {
  private static final String NAME = "audit-pseudonyms";

  private AuditPseudonyms() {}

  public static byte[] encode(int accounts, IntUnaryOperator row, IntFunction<byte[]> name) {
    ByteWriter out = new ByteWriter();
    for (int account = 0; account < accounts; account++) {
      out.writeVarInt(row.applyAsInt(account)).writeBytes(name.apply(account));
    }
    return Envelope.seal(NAME, 2, out.toArray());
  }

  /** Writes {@code pseudonym,account} with a header. It flushes the stream and leaves it open. */
  public static void writeCsv(byte[] encoded, OutputStream out) throws IOException {
    ByteReader in = Envelope.read(NAME, 2, encoded);
    CsvWriter csv = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(out);
    try {
      csv.writeRecord("pseudonym", "account");
      while (in.remaining() > 0) {
        csv.writeRecord(Integer.toString(in.readVarInt()), Cells.inert(in.readString()));
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    csv.flush();
  }
}
