package org.crosscut.ledger;

import java.util.List;
import java.util.Objects;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Packed;
import org.crosscut.ledger.rows.Digests;
import org.crosscut.ledger.rows.Facts;
import org.crosscut.ledger.rows.Operation;
import org.crosscut.ledger.store.Decimal;
import org.jspecify.annotations.Nullable;

/**
 * A reusable register for one row of a {@link Batch}. Its accounts are ranges of the batch's bytes.
 *
 * <pre>
 * Transfer = 255:u8                                        a row that only takes up an offset
 *          | 254:u8 Aliases                                such a row that an update may follow
 *          | 253:u8 Aliases                                the same, if it is an update itself
 *          | flags:u8 [day:zigzag] [leftBank:u8] [Named] [Change] payer:Account payee:Account amount:Decimal
 * flags    = bits 0-1 the Role, bit 2 set if it has a day, 3 if it is Named, 4 if leftBank,
 *            5 if it may book a pending row, 6 if it is of a change stream, 7 if it has a Change
 * Change   = kind:u8 Rank                                  its Operation's code, plus 4 if it is bare
 * Named    = marks:u8 name:u8{12} [version:varint] [written:u32] [copy:varint] [Aliases]
 * marks    = bits 0-2 which of those it has; 3 no payment, 4 corrects, 5 again, 6 Aliases,
 *            7 before the changeover
 * Aliases  = kinds:u8 name:u8{12}*                         a bit and a name for each Alias
 *          | 0:u8 kinds:varint name:u8{12}*                the same, with more than eight bits
 * Account  = length:u8 bank:u8 id:u8{length - 1}
 *          | 245:u8 bank:u8 number:u32                     one of the {@link KnownAccounts}
 *          | 253:u8 bank:u8 number:u32 digest:u64          such a payee of a row between banks
 * </pre>
 *
 * <p>An account that the bank does not keep has four bytes of {@link Books#payerTag} for an id, and
 * a non-member's bank is 0. A plain row is never longer than its line of CSV, but for such a tag.
 * Only entries of release 0.6 have the flags 5 and 6, a void row's aliases, or the aliases from
 * {@link Alias#ANY_DAY} to {@link Alias#PENDING}.
 */
final class Transfer {
  private static final int VOID = 255;

  private static final int VOID_UPDATE = 253;

  /** Added to an account's length if it is a number. No id is as long. */
  private static final int NUMBERED = 240;

  private static final int DATED = 4;
  private static final int NAMED = 8;
  private static final int LEFT = 16;
  private static final int MAY_BOOK = 32;
  private static final int STREAMED = 64;
  private static final int KEYED = 128;
  private static final int BARE = 4;
  private static final List<Operation> OPERATIONS =
      List.of(Operation.STATE, Operation.INSERT, Operation.UPDATE, Operation.DELETE);
  private static final int VERSIONED = 1;
  private static final int CONVERTED = 2;
  private static final int COPIED = 4;
  private static final int NO_PAYMENT = 8;
  private static final int CORRECTS = 16;
  private static final int AGAIN = 32;
  private static final int ALIASED = 64;
  private static final int BEFORE_CHANGEOVER = 128;

  static final int NO_BANK = -1;
  private static final int ALIASES = Alias.values().length;

  /** Another name under which a row with an id may be saved. Only a guarded batch has any. */
  enum Alias {
    /** With ids by account: as an entry in the other account's statement. */
    OTHER_ENTRY(0),

    /** Of an amount of zero, which has no sign: as a reversal. */
    REVERSAL(1),

    /** Of a receipt from a non-member: by that bank's name, whichever account paid. */
    BY_BANK(2),

    /** Of a change: with the other sign. */
    OTHER_SIGN(3),

    /** By its account at this bank, whoever is at the other end. See {@link Renames}. */
    BY_OWN_ACCOUNT(4),

    /** In a change stream with ids by day: by its sign and its two accounts, on whatever day. */
    ANY_DAY(5),

    /** In one with ids by account: by its other end, day and amount, in whatever statement. */
    ANY_ACCOUNT(6),

    /** By cells that a row has while it is pending too. See {@link AwaitedUpdates}. */
    AS_WRITTEN(7),

    /** Of a row that is no payment: as written, and by its status. See {@link Siblings}. */
    UNPAID(8),

    /** The same name, on a delete. */
    UNPAID_DELETED(9),

    /** Of a refund that is no payment, and of a zero that may be that refund's. */
    UNPAID_REFUND(10),

    /** Of an insert or a delete with a version of its own: by its name, version and commit. */
    IN_COMMIT(11),

    /** Of one with no version, in a stream of net effects: by the table's own id for its row. */
    ROW_ID(12),

    /** Of the same rows, with or without such an id: as written. */
    NET_ROW(13),

    /** No name. It says that a non-member's receipt is taken back only if this account paid it. */
    IMAGE(14),

    /** Under a column that may mark debits: its source's name. */
    SOURCE(15),

    /** Of an update: its {@link #ANY_DAY} with the other sign. */
    OTHER_SIGN_ANY_DAY(16),

    /** No name. It says that a delete yields to a payment of its own version, which is a commit. */
    YIELDS(17),

    /** No name. It says that a delete with no version is of a row that had not counted. */
    PENDING(18),
    /** Of a change, whose own name is its row key: the name that it would have as a plain row. */
    ID(19);

    private final int code;

    Alias(int code) {
      this.code = code;
    }
  }

  final Decimal amount = new Decimal();

  /** Its place in the batch, from 0. */
  int index;

  /** If set, only its aliases and {@link #corrects} mean anything. */
  boolean isVoid;

  Role role = Role.OWNED;
  int day = Bins.UNDATED;

  /** The digest of its id or its content. {@link NameSlots} makes a name of it. */
  int high;

  long low;

  private int aliases;
  private final int[] aliasHighs = new int[ALIASES];
  private final long[] aliasLows = new long[ALIASES];

  /** In a guarded batch, the number of a non-member that was a member once. */
  int leftBank = NO_BANK;

  long version = Facts.NO_VERSION;

  /** A check of the amount before it was converted, or 0 if it was not. */
  int written;

  /** In a file with no ids: which of the equal rows it is, from 1. */
  int copy = 1;

  boolean payment = true;
  boolean corrects;

  /** Whether it is an update whose row may have been pending, which left no name. */
  boolean mayBook;

  /** Whether it is of a change stream, in a batch that keeps {@link AwaitedUpdates}. */
  boolean streamed;

  /** Whether it is from before its source's changeover, and so can only correct a saved row. */
  boolean beforeChangeover;

  /** While it is posted: the earlier bin that it goes to, or -1. */
  int bin = -1;

  /** While it is posted: a byte of the name by which it may be taken back, or 0. */
  int check;

  /**
   * In a file with no ids: whether it is another transfer than any equal one that is saved. Among
   * rows with ids: whether it has none, and is named by its content.
   */
  boolean again;

  /** Null unless it is a change. Its name is then its row key. */
  @Nullable Rank rank;

  Operation operation = Operation.STATE;

  /** Whether it is a tombstone whose role, accounts and amount mean nothing. */
  boolean isBare;

  byte[] bytes = new byte[0];

  /** Where each account's bank is, and its id then follows. */
  int payerAt;

  int payeeAt;

  Rank rank() {
    return Objects.requireNonNull(rank);
  }

  static void writeVoid(ByteWriter out) {
    out.writeByte(VOID);
  }

  /** Writes all that comes before the accounts. */
  void writeHead(ByteWriter out, boolean named) {
    out.writeByte(
        role.code
            | (day == Bins.UNDATED ? 0 : DATED)
            | (named ? NAMED : 0)
            | (rank == null ? 0 : KEYED)
            | (leftBank == NO_BANK ? 0 : LEFT));
    if (day != Bins.UNDATED) out.writeSignedVarLong(day);
    if (leftBank != NO_BANK) out.writeByte(leftBank);
    if (!named) return;
    int marks =
        (version == Facts.NO_VERSION ? 0 : VERSIONED)
            | (written == 0 ? 0 : CONVERTED)
            | (copy == 1 ? 0 : COPIED)
            | (payment ? 0 : NO_PAYMENT)
            | (corrects ? CORRECTS : 0)
            | (again ? AGAIN : 0)
            | (aliases == 0 ? 0 : ALIASED)
            | (beforeChangeover ? BEFORE_CHANGEOVER : 0);
    out.writeByte(marks).writeInt(high).writeLong(low);
    if ((marks & VERSIONED) != 0) out.writeVarLong(version);
    if ((marks & CONVERTED) != 0) out.writeInt(written);
    if ((marks & COPIED) != 0) out.writeVarInt(copy);
    writeAliases(out);
    if (rank != null)
      rank.write(out.writeByte(OPERATIONS.indexOf(operation) | (isBare ? BARE : 0)));
  }

  private void writeAliases(ByteWriter out) {
    if (aliases == 0) return;
    if (aliases >> Byte.SIZE == 0) {
      out.writeByte(aliases);
    } else {
      out.writeByte(0).writeVarInt(aliases);
    }
    for (int at = 0; at < ALIASES; at++) {
      if ((aliases >> at & 1) != 0) out.writeInt(aliasHighs[at]).writeLong(aliasLows[at]);
    }
  }

  private void readAliases(ByteReader in) {
    aliases = in.readByte();
    if (aliases == 0) aliases = in.readVarInt();
    for (int at = 0; at < ALIASES; at++) {
      if ((aliases >> at & 1) == 0) continue;
      aliasHighs[at] = in.readInt();
      aliasLows[at] = in.readLong();
    }
  }

  void clearAliases() {
    aliases = 0;
  }

  void set(Alias alias, int itsHigh, long itsLow) {
    aliases |= 1 << alias.code;
    aliasHighs[alias.code] = itsHigh;
    aliasLows[alias.code] = itsLow;
  }

  boolean hasAliases() {
    return aliases != 0;
  }

  boolean has(Alias alias) {
    return (aliases >> alias.code & 1) != 0;
  }

  int high(Alias alias) {
    return aliasHighs[alias.code];
  }

  long low(Alias alias) {
    return aliasLows[alias.code];
  }

  static void writeAccount(ByteWriter out, int bank, byte[] id, int from, int to, boolean kept) {
    if (kept) {
      out.writeByte(to - from + 1).writeByte(bank).writeRaw(id, from, to);
    } else {
      out.writeByte(1 + Integer.BYTES).writeByte(bank).writeInt(Books.payerTag(id, from, to));
    }
  }

  static int numberedBytes(boolean digested) {
    return 1 + Integer.BYTES + (digested ? Long.BYTES : 0);
  }

  /** The caller adds the digest. */
  static void writeNumbered(ByteWriter out, byte bank, int number, boolean digested) {
    out.writeByte(NUMBERED + numberedBytes(digested)).writeByte(bank).writeInt(number);
  }

  /** Takes the next row from {@code in}, which reads {@code rows}. */
  Transfer read(byte[] rows, ByteReader in, int rowIndex) {
    // Storing a reference in a register that has grown old costs the collector's barrier.
    if (bytes != rows) bytes = rows;
    index = rowIndex;
    int flags = in.readByte();
    isVoid = flags >= VOID_UPDATE;
    corrects = flags == VOID_UPDATE;
    aliases = 0;
    if (isVoid && flags != VOID) readAliases(in);
    if (isVoid) return this;
    if (role != Role.of(flags)) role = Role.of(flags);
    day = (flags & DATED) == 0 ? Bins.UNDATED : (int) in.readSignedVarLong();
    leftBank = (flags & LEFT) == 0 ? NO_BANK : in.readByte();
    mayBook = (flags & MAY_BOOK) != 0;
    streamed = (flags & STREAMED) != 0;
    int marks = 0;
    if ((flags & NAMED) != 0) {
      marks = in.readByte();
      high = in.readInt();
      low = in.readLong();
    }
    version = (marks & VERSIONED) == 0 ? Facts.NO_VERSION : in.readVarLong();
    written = (marks & CONVERTED) == 0 ? 0 : in.readInt();
    copy = (marks & COPIED) == 0 ? 1 : in.readVarInt();
    if ((marks & ALIASED) != 0) readAliases(in);
    if ((flags & KEYED) != 0) readChange(in);
    payment = (marks & NO_PAYMENT) == 0;
    corrects = (marks & CORRECTS) != 0;
    beforeChangeover = (marks & BEFORE_CHANGEOVER) != 0;
    bin = -1;
    check = 0;
    again = (marks & AGAIN) != 0;
    payerAt = skipAccount(in);
    payeeAt = skipAccount(in);
    amount.read(in);
    return this;
  }

  /** All rows of a batch are changes, or none. */
  private void readChange(ByteReader in) {
    int kind = in.readByte();
    operation = OPERATIONS.get(kind % BARE);
    isBare = kind >= BARE;
    rank = Rank.read(in);
  }

  private static int skipAccount(ByteReader in) {
    int length = in.readByte();
    int at = in.position();
    in.skip(length % NUMBERED);
    return at;
  }

  /** Where the account at {@code at} ends. */
  int end(int at) {
    return at + (bytes[at - 1] & 0xff) % NUMBERED;
  }

  /** Enters the start and end of the account at {@code at} as the n-th of the ranges. */
  void mark(int at, int[] ranges, int n) {
    ranges[2 * n] = at;
    ranges[2 * n + 1] = end(at);
  }

  /** The number that stands for the account at {@code at}, or -1 if it is spelled out. */
  int number(int at) {
    return (bytes[at - 1] & 0xff) > NUMBERED ? (int) Packed.INTS.get(bytes, at + 1) : -1;
  }

  /** The number of a kept account, or -1 if it is not known. */
  int find(int at, Books books) {
    return number(at) >= 0 ? number(at) : books.find(bytes, new int[] {at, end(at)}, 1)[0];
  }

  /** Of the payee's id, in a row between banks. */
  long payeeDigest(Digests digests) {
    return number(payeeAt) >= 0
        ? (long) Packed.LONGS.get(bytes, payeeAt + 1 + Integer.BYTES)
        : digests.of(bytes, payeeAt + 1, end(payeeAt));
  }

  int bank(int at) {
    return bytes[at] & 0xff;
  }

  /** The bank that is not this one, or this one's if both ends are here. */
  int otherBank() {
    return bank(role.knowsPayer() ? payeeAt : payerAt);
  }

  /** The same, also if it has left. */
  int otherBankEver() {
    return leftBank == NO_BANK ? otherBank() : leftBank;
  }

  /** Of an account that the bank does not keep. */
  int tag(int at) {
    return (int) Packed.INTS.get(bytes, at + 1);
  }
}
