package org.crosscut.bank.round.names;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.crosscut.bank.align.NameBins;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.ledger.rows.Cells;

/**
 * The account behind each row of a bank's upload, which names the hub's audit graph again. It is
 * made only in an audited round, and stays at the bank.
 *
 * <pre>
 * Index = Envelope("audit-pseudonyms", 3, part:string*)                 their content names, in order
 * Part  = Envelope("audit-pseudonyms", 2, (row:varint name:bytes)*)     earlier releases stored one
 * </pre>
 *
 * <p>Where a release before 0.5 made groups, a row has several accounts.
 */
public final class AuditPseudonyms {
  private static final String NAME = "audit-pseudonyms";
  private static final int PART = 2;
  private static final int INDEX = 3;
  private static final int ROWS_A_PART = 1 << 18;

  private AuditPseudonyms() {}

  /**
   * Hands this rank's parts to {@code store} with their numbers, and returns what it names them.
   */
  public static List<String> storeParts(
      Team team, RowMap map, BiFunction<Integer, byte[], String> store) {
    int parts = Math.max(1, Math.ceilDiv(map.rows(), ROWS_A_PART));
    Partition writers = Partition.even(parts, team.size());
    int first = writers.first(team.rank());
    int count = writers.count(team.rank());
    NameBins.Dealer dealer =
        (row, _, _, _) -> row / ROWS_A_PART < first + count ? row / ROWS_A_PART - first : -1;
    int[] rowOfId = map.rowsOfIds();
    try (NameBins bins = new NameBins(map.names(), id -> rowOfId[id], count, dealer)) {
      return Parallel.map(count, i -> store.apply(first + i, encodePart(bins.read(i))));
    }
  }

  private static byte[] encodePart(NameBins.Bin bin) {
    int[] nameOfRow = new int[bin.tags().length];
    for (int name = 0; name < nameOfRow.length; name++)
      nameOfRow[bin.tags()[name] % ROWS_A_PART] = name;
    ByteWriter out = new ByteWriter(bin.names().bytes().length);
    for (int name : nameOfRow) bin.names().write(name, out.writeVarInt(bin.tags()[name]));
    return Envelope.seal(NAME, PART, out.toArray());
  }

  /** The file that a clustering names, given its parts' names. */
  public static byte[] encodeIndex(List<String> parts) {
    ByteWriter out = new ByteWriter();
    parts.forEach(out::writeString);
    return Envelope.seal(NAME, INDEX, out.toArray());
  }

  /**
   * The parts of a clustering's file. All are found at once, and each is read only when it is
   * asked.
   *
   * @param find is given a content name
   */
  public static List<Supplier<byte[]>> parts(byte[] file, Function<String, Supplier<byte[]>> find) {
    if (Envelope.version(file) == PART) {
      return List.of(() -> file);
    }
    List<Supplier<byte[]>> parts = new ArrayList<>();
    for (ByteReader in = Envelope.read(NAME, INDEX, file); in.remaining() > 0; ) {
      parts.add(find.apply(in.readString()));
    }
    return parts;
  }

  /** Writes {@code pseudonym,account} with a header. It flushes the stream and leaves it open. */
  public static void writeCsv(List<Supplier<byte[]>> parts, OutputStream out) throws IOException {
    CsvWriter csv = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(out);
    try {
      csv.writeRecord("pseudonym", "account");
      for (Supplier<byte[]> part : parts) {
        for (ByteReader in = Envelope.read(NAME, PART, part.get()); in.remaining() > 0; ) {
          csv.writeRecord(Integer.toString(in.readVarInt()), Cells.inert(in.readString()));
        }
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    csv.flush();
  }
}
