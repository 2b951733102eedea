package org.crosscut.bank.round.names;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.stream.IntStream;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Shuffle;
import org.crosscut.bsp.Team;
import org.crosscut.ledger.Names;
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

  /**
   * At rank 0, the file, with the accounts in the order of their own rows. Collective.
   *
   * @param sentAs by seat, the row under which the hub knows it
   */
  public static byte[] encode(RowMap map, OwnNames names, int[] sentAs) {
    Pieces seats = map.seats();
    Shuffle.Task toHolders =
        (slice, bin) -> {
          int[] rows = names.rows().get(slice);
          for (int i = 0; i < rows.length; i++) {
            ByteWriter out = bin.apply(seats.holders().owner(rows[i]));
            names.slices().get(slice).write(i, out).writeVarInt(rows[i]);
          }
        };
    Team team = map.team();
    Partition ranks = Partition.even(team.size(), team.size());
    byte[] records = Shuffle.run(team, ranks, names.slices().size(), toHolders).getFirst();
    IntArrayList rows = new IntArrayList();
    Names arrived = Names.read(records, in -> rows.add(in.readVarInt() - seats.first()));
    int[] nameOfRow = new int[rows.size()];
    IntStream.range(0, rows.size()).forEach(name -> nameOfRow[rows.getInt(name)] = name);
    ByteWriter out = new ByteWriter(records.length);
    for (int row = 0; row < nameOfRow.length; row++) {
      arrived.write(nameOfRow[row], out.writeVarInt(sentAs[row]));
    }
    return Envelope.seal(NAME, 2, Collectives.gather(team, out.toArray()));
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
