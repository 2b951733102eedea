package org.crosscut.ledger;

import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;

/**
 * Why nothing of a batch was saved. It is the body of the HTTP reply.
 *
 * <pre>
 * Refusal = detail:string cause:string line:varint day:string way:string source:string
 * </pre>
 *
 * @param cause one of the constants here, from which a program can word its own advice
 * @param line of the row at fault, or 0. Until the {@link Intake} has seen it, it counts rows.
 * @param day that row's, as {@link DayCount} writes it, if it matters; or ""
 * @param way how the rows that stand in the way were named, or ""
 * @param source who sent those, or ""
 */
public record Refusal(
    String detail, String cause, long line, String day, String way, String source) {
  public static final String BAD_BATCH = "bad_batch";
  public static final String CURRENCY = "currency";
  public static final String KEY_REUSED = "key_reused";
  public static final String CONFLICT = "conflict";
  public static final String HORIZON = "horizon";
  public static final String OTHER_WAY = "other_way";
  public static final String LEVEL = "level";
  public static final String RENAMED = "renamed";
  public static final String ORDER = "order";
  public static final String OFFSET = "offset";
  public static final String BEGUN = "begun";
  public static final String STALE_BASIS = "stale_basis";

  /** The {@link #way} of a conflict with a change stream's row. */
  public static final String OF_CHANGES = "changes";

  /** The batch was read by an outdated profile, or list of members. No sender hears of this. */
  static final String STALE_RULES = "stale_rules";

  /**
   * Its accounts were numbered before a sweep, or in another history. Nor does one hear of this.
   */
  static final String OTHER_NUMBERS = "other_numbers";

  static Refusal of(String cause, String detail) {
    return new Refusal(detail, cause, 0, "", "", "");
  }

  static Refusal ofRow(String cause, Transfer row, String detail) {
    return new Refusal(detail, cause, row.index + 1, DayCount.text(row.day), "", "");
  }

  /** The detail without its line, and with a command's options in place of the headers. */
  public String inOptions() {
    return detail
        .replaceFirst("^line \\d+: ", "")
        .replaceAll("([Ss]end the header )?Unchecked: add", "use --as-new")
        .replace("Unchecked: skip", "--resume")
        .replaceAll("[Ss]end the header Outsiders: true", "add --outsiders")
        .replaceAll("[Ss]end the header Literal-Ids: true", "add --literal-ids")
        .replaceAll("([Ss]end )?the header Correct: true", "add --correct");
  }

  Refusal atLine(long newLine) {
    return new Refusal("line " + newLine + ": " + detail, cause, newLine, day, way, source);
  }

  static Refusal read(ByteReader in) {
    return new Refusal(
        in.readString(),
        in.readString(),
        in.readVarLong(),
        in.readString(),
        in.readString(),
        in.readString());
  }

  void write(ByteWriter out) {
    out.writeString(detail).writeString(cause).writeVarLong(line);
    out.writeString(day).writeString(way).writeString(source);
  }
}
