package org.crosscut.ledger.marks;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;

/**
 * A further column that helps to tell whether two equal transfers are one. A row has a mark of four
 * bytes for each of its file's clues, which is 0 if its cell says nothing.
 *
 * <pre>
 * Clues = count:varint (kind:u8 name:u32 odd:u8){count}
 * </pre>
 *
 * @param name a hash of the column's
 * @param odd of a date, whether the month may come first; of a code, whether most have letters
 */
public record Clue(Kind kind, int name, boolean odd) {
  /** Banks store the ordinals. */
  public enum Kind {
    /** The day, and perhaps the time, of a booking. */
    DATE,
    /** Differs from row to row, and is called a reference. */
    REFERENCE,
    /** Differs from row to row, but may be of the export's own making. */
    CODE,
    /** All other columns, as one. */
    REST,
    /**
     * In a file with no other date, that of a statement. One that all share may be the export's.
     */
    STATEMENT,
    /** In a file that is converted, the currency of a row whose rate is not 1. */
    CURRENCY
  }

  public static final Clue CURRENCY = new Clue(Kind.CURRENCY, 0, false);

  /** Unlike a reference, such a code is never an order's, which each of its payments repeats. */
  private static final Set<Integer> IDS_OF_A_TRANSFER =
      Stream.of("id", "uetr", "transactionid", "transferid", "txnid", "txid")
          .map(String::hashCode)
          .collect(Collectors.toSet());

  public static void write(List<Clue> clues, ByteWriter out) {
    out.writeVarInt(clues.size());
    for (Clue clue : clues) {
      out.writeByte(clue.kind.ordinal()).writeInt(clue.name).writeBoolean(clue.odd);
    }
  }

  public static List<Clue> read(ByteReader in) {
    List<Clue> clues = new ArrayList<>();
    for (int left = in.readVarInt(); left > 0; left--) {
      clues.add(new Clue(Kind.values()[in.readByte()], in.readInt(), in.readBoolean()));
    }
    return List.copyOf(clues);
  }

  /** A column that is only called "id" may be numbered anew by each export. */
  public boolean isLastingId() {
    return namesOneTransfer() && name != "id".hashCode();
  }

  public boolean namesOneTransfer() {
    return kind == Kind.REFERENCE && isNameOfAnId(name);
  }

  static boolean isNameOfAnId(int name) {
    return IDS_OF_A_TRANSFER.contains(name);
  }

  public boolean isCode() {
    return kind == Kind.REFERENCE || kind == Kind.CODE;
  }
}
