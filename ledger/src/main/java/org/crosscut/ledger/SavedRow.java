package org.crosscut.ledger;

import java.math.BigDecimal;
import java.util.Arrays;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.FormatException;
import org.crosscut.ledger.rows.Facts;
import org.crosscut.ledger.store.Decimal;
import org.crosscut.ledger.store.Tombstone;
import org.jspecify.annotations.Nullable;

/**
 * What a bank keeps under an id: enough to know the row again, and to take it back. Its day is its
 * shelf's, and a mirror's bank is part of its name.
 *
 * <pre>
 * Value = flags:u8 [past:varint] [mark:varint] [version:varint] [written:u32]
 *         [payer:End payee:End amount:Decimal]
 * flags = bits 0-1 the Role; bit 2 set if it has a version, 3 if written, 4 if a payment, 5 if past,
 *         6 if corrected, 7 if marked
 * past  = banks, plus 512 if it is followed, plus 1024 times changeFiles
 * End   = number:varint | tag:u32          a tag where the Role keeps no id
 * </pre>
 *
 * @param banks how many had joined when it was saved, if it may be found by another name than its
 *     own; or 0, as in all that release 0.5 saved
 * @param followed whether a change stream has shown the payment from its insert on
 * @param changeFiles how many {@linkplain Loads#changeFilesBefore files with updates} are older
 * @param corrected whether it took another row's place under the guards, or a feed meant it to
 * @param mark see {@link Turns}, and for a claim {@link PlainNames}
 */
record SavedRow(
    Role role,
    int banks,
    boolean followed,
    int changeFiles,
    boolean corrected,
    long version,
    int written,
    boolean payment,
    int payer,
    int payee,
    Decimal amount,
    int mark) {
  private static final int VERSIONED = 4;
  private static final int CONVERTED = 8;
  private static final int PAYMENT = 16;
  private static final int PAST = 32;
  private static final int CORRECTED = 64;
  private static final int MARKED = 128;
  private static final int FOLLOWED = 2 * Members.MAX_BANKS;
  private static final long A_CHANGE_FILE = 2 * FOLLOWED;

  SavedRow(
      Role role,
      int banks,
      boolean corrected,
      long version,
      int written,
      boolean payment,
      int payer,
      int payee,
      Decimal amount) {
    this(
        role,
        banks,
        false,
        0,
        corrected,
        version,
        written,
        payment,
        payer,
        payee,
        amount,
        Turns.IN_TURN);
  }

  static SavedRow of(Transfer row, int banks, boolean corrected, int payer, int payee) {
    return new SavedRow(
        row.role, banks, corrected, row.version, row.written, true, payer, payee, row.amount);
  }

  static SavedRow noPayment(Role role, int banks, long version) {
    return new SavedRow(role, banks, false, version, 0, false, 0, 0, new Decimal());
  }

  /** Of a name that is otherwise unknown. No other value is corrected and no payment. */
  static SavedRow onlyAMark(Role role, int mark) {
    return new SavedRow(
        role, 0, false, 0, true, Facts.NO_VERSION, 0, false, 0, 0, new Decimal(), mark);
  }

  boolean isOnlyAMark() {
    return corrected && !payment;
  }

  SavedRow withVersion(long newVersion) {
    return new SavedRow(
        role,
        banks,
        followed,
        changeFiles,
        corrected,
        newVersion,
        written,
        payment,
        payer,
        payee,
        amount,
        mark);
  }

  SavedRow withPast(boolean isFollowed, int filesBefore) {
    return isFollowed == followed && filesBefore == changeFiles
        ? this
        : new SavedRow(
            role,
            banks,
            isFollowed,
            filesBefore,
            corrected,
            version,
            written,
            payment,
            payer,
            payee,
            amount,
            mark);
  }

  SavedRow withMark(int newMark) {
    return newMark == mark
        ? this
        : new SavedRow(
            role,
            banks,
            followed,
            changeFiles,
            corrected,
            version,
            written,
            payment,
            payer,
            payee,
            amount,
            newMark);
  }

  static SavedRow read(ByteReader in) {
    int flags = in.readByte();
    Role role = Role.of(flags);
    long past = (flags & PAST) == 0 ? 0 : in.readVarLong();
    int banks = (int) (past % FOLLOWED);
    int changeFiles = (int) (past / A_CHANGE_FILE);
    int mark = (flags & MARKED) == 0 ? Turns.IN_TURN : in.readVarInt();
    long version = (flags & VERSIONED) == 0 ? Facts.NO_VERSION : in.readVarLong();
    if ((flags & (PAYMENT | CORRECTED)) == CORRECTED) return onlyAMark(role, mark);
    if ((flags & PAYMENT) == 0)
      return noPayment(role, banks, version).withPast(false, changeFiles).withMark(mark);
    int written = (flags & CONVERTED) == 0 ? 0 : in.readInt();
    int payer = role.knowsPayer() ? in.readVarInt() : in.readInt();
    int payee = role.knowsPayee() ? in.readVarInt() : in.readInt();
    Decimal amount = new Decimal();
    amount.read(in);
    boolean followed = (past & FOLLOWED) != 0;
    boolean corrected = (flags & CORRECTED) != 0;
    return new SavedRow(
        role,
        banks,
        followed,
        changeFiles,
        corrected,
        version,
        written,
        true,
        payer,
        payee,
        amount,
        mark);
  }

  /**
   * Null unless the value reads as a non-member's receipt from before the guards. A shelf also has
   * aliases, whose values are any bytes.
   */
  static @Nullable SavedRow asEarlyReceipt(byte[] value, int from, int to) {
    if (from == to || (value[from] & (PAYMENT | PAST)) != PAYMENT) return null;
    if (Role.of(value[from]) != Role.FROM_OUTSIDER) return null;
    try {
      return read(new ByteReader(value, from, to));
    } catch (FormatException | IllegalArgumentException _) {
      return null;
    }
  }

  void write(ByteWriter out) {
    long past = banks + (followed ? FOLLOWED : 0) + A_CHANGE_FILE * changeFiles;
    out.writeByte(
        role.code
            | (version == Facts.NO_VERSION ? 0 : VERSIONED)
            | (written == 0 ? 0 : CONVERTED)
            | (payment ? PAYMENT : 0)
            | (past == 0 ? 0 : PAST)
            | (corrected ? CORRECTED : 0)
            | (mark == Turns.IN_TURN ? 0 : MARKED));
    if (past != 0) out.writeVarLong(past);
    if (mark != Turns.IN_TURN) out.writeVarInt(mark);
    if (version != Facts.NO_VERSION) out.writeVarLong(version);
    if (written != 0) out.writeInt(written);
    if (payment) {
      writeEnd(out, payer, role.knowsPayer());
      writeEnd(out, payee, role.knowsPayee());
      amount.write(out, false);
    }
  }

  private static void writeEnd(ByteWriter out, int end, boolean numbered) {
    if (numbered) {
      out.writeVarInt(end);
    } else {
      out.writeInt(end);
    }
  }

  /** Spelled out, to be compared with a row. */
  Content content(int day, int otherBank, Accounts accounts) {
    if (!payment) return new Content(role, false, day, End.NONE, End.NONE, BigDecimal.ZERO, 0);
    return new Content(
        role,
        true,
        day,
        role.knowsPayer()
            ? End.of(accounts, payer)
            : End.tagged(role == Role.MIRROR ? otherBank : 0, payer),
        role.knowsPayee() ? End.of(accounts, payee) : End.tagged(0, payee),
        amount.toBigDecimal(),
        written);
  }

  /** An account, with its id or its tag as a {@link Transfer} has them. */
  record End(int bank, byte[] id) {
    static final End NONE = new End(0, new byte[0]);

    static End of(Transfer row, int at, Accounts accounts) {
      return row.number(at) >= 0
          ? new End(row.bank(at), accounts.name(row.number(at)))
          : new End(row.bank(at), Arrays.copyOfRange(row.bytes, at + 1, row.end(at)));
    }

    static End of(Accounts accounts, int number) {
      return new End(accounts.bank(number), accounts.name(number));
    }

    static End tagged(int bank, int tag) {
      return new End(bank, new ByteWriter(Integer.BYTES).writeInt(tag).toArray());
    }

    boolean is(End other) {
      if (bank != other.bank) return false;
      return isWithheld() || other.isWithheld()
          ? tag() == other.tag()
          : Arrays.equals(id, other.id);
    }

    /** Of an account at a bank that has left, only the tag is known. */
    private boolean isWithheld() {
      return Tombstone.isRest(id, 0, id.length);
    }

    int tag() {
      return Books.payerTag(id, 0, id.length);
    }
  }

  /** What a row says, whether it is saved or not. */
  record Content(
      Role role, boolean payment, int day, End payer, End payee, BigDecimal amount, int written) {

    static Content of(Transfer row, Accounts accounts) {
      return new Content(
          row.role,
          row.payment,
          row.day,
          End.of(row, row.payerAt, accounts),
          End.of(row, row.payeeAt, accounts),
          row.amount.toBigDecimal(),
          row.written);
    }

    /** The same payment between members, as it would be saved if its other bank were none. */
    Content outside() {
      return new Content(
          role.outside(),
          payment,
          day,
          role.knowsPayer() ? payer : new End(0, payer.id),
          role.knowsPayer() ? End.tagged(0, payee.tag()) : payee,
          amount,
          written);
    }

    /** The first thing in which another differs, or "" if they are one transfer. */
    String difference(Content other) {
      if (payment != other.payment) return "another standing as a payment";
      if (!payment) return "";
      if (!payer.is(other.payer)) return "another payer";
      if (role != other.role || !payee.is(other.payee)) return "another payee";
      if (!hasAmountOf(other)) return "another amount";
      return isOnDayOf(other) ? "" : "another booking day";
    }

    /** Whether they are one transfer, though its other bank may have joined or left between. */
    boolean agreesWith(Content other) {
      if (!payment || !other.payment || role.isOutside() == other.role.isOutside()) {
        return difference(other).isEmpty();
      }
      return (role.isOutside() ? difference(other.outside()) : outside().difference(other))
          .isEmpty();
    }

    /** An undated row may be of any day. */
    boolean isOnDayOf(Content other) {
      return day == Bins.UNDATED || other.day == Bins.UNDATED || day == other.day;
    }

    /** Rates change from day to day, so converted amounts are compared as they were written. */
    boolean hasAmountOf(Content other) {
      return written != 0 && other.written != 0
          ? written == other.written
          : amount.compareTo(other.amount) == 0;
    }
  }
}
