package org.crosscut.bank.round.names;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.bsp.Owners;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Tables;
import org.crosscut.ledger.Names;
import org.crosscut.ledger.rows.Cells;

/**
 * The account behind each row of a bank's upload, which names the hub's audit graph again. It is
 * made only in an audited round, and stays at the bank.
 *
 * <pre>
 * Index = Envelope("audit-pseudonyms", 3, part:string*)                 their content names, by rank
 * Part  = Envelope("audit-pseudonyms", 2, (row:varint name:bytes)*)     earlier releases stored one
 * </pre>
 *
 * <p>Where a release before 0.5 made groups, a row has several accounts.
 */
public final class AuditPseudonyms {
  private static final String NAME = "audit-pseudonyms";
  private static final int PART = 2;
  private static final int INDEX = 3;

  private AuditPseudonyms() {}

  /** This rank's part, with the accounts of its seats in the order of their rows. Collective. */
  public static byte[] encodePart(RowMap map, OwnNames names) {
    Team team = map.team();
    int[] rows = Tables.join(names.rows());
    int[] holder = Arrays.stream(rows).map(new Owners(map.seats().holders())::of).toArray();
    NameShuffle shuffle = new NameShuffle(team, Partition.even(team.size(), team.size()), holder);
    Names arrived = shuffle.names(names.slices()).getFirst();
    int[] itsRows = shuffle.values(rows).getFirst();
    int[] nameOfRow = new int[itsRows.length];
    for (int name = 0; name < itsRows.length; name++) {
      nameOfRow[itsRows[name] - map.seats().first()] = name;
    }
    ByteWriter out = new ByteWriter(arrived.bytes().length);
    for (int row = 0; row < nameOfRow.length; row++) {
      arrived.write(nameOfRow[row], out.writeVarInt(map.seats().first() + row));
    }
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
