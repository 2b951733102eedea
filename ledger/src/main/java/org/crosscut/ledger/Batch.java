package org.crosscut.ledger;

import java.util.Set;
import org.crosscut.base.Levels;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.Terms.Unchecked;
import org.crosscut.ledger.store.Prefix;
import org.jspecify.annotations.Nullable;

/**
 * A checked batch, with all the work done that does not need the ledger's state. The {@link Entry}
 * that holds it gives it its version and checksum.
 *
 * <pre>
 * Batch  = keyDigest:u8{12} bodyDigest:u64 currency:string Sender way:string part:string
 *          file:string members:varint count:varint known:Prefix rows:bytes
 * Prefix = cursor:varint digest:u64
 * Sender = source:string profileAt:varint disjointFrom:Sources changedOver:u8 correct:u8
 *          unchecked:u8              0 refuses, 1 adds, 2 skips; plus 4 times the Recovery's code
 * rows   = Transfer{count}
 * times  = second:u24{count}         of each row's day, or 0; see {@link Entry}
 * </pre>
 *
 * <p>Both digests are from SHA-256. The part and the file are written as their text, or as "".
 * {@code members} is {@code banks} plus 512 times {@code departures}.
 *
 * @param guarded whether it was read, and is decided, by the rules of {@link Levels#GUARDS}. One
 *     that was not keeps the rules of release 0.5 for ever, so that every replay ends alike.
 * @param revised whether it also needs the rules that came with version 7 of an {@link Entry}
 * @param banks how many had ever been members when it was read
 * @param departures how many of those had left
 * @param known the accounts that its rows may give by number
 * @param times empty if no row has a time of day, or the site's level keeps none
 */
record Batch(
    boolean guarded,
    boolean revised,
    byte[] keyDigest,
    long bodyDigest,
    String currency,
    Sender sender,
    Way way,
    Load.@Nullable Part part,
    @Nullable FileLoad file,
    int banks,
    int departures,
    int count,
    Prefix known,
    byte[] rows,
    byte[] times)
    implements Entry.Change {
  static final int KEY_DIGEST_BYTES = 12;
  private static final int A_DEPARTURE = 2 * Members.MAX_BANKS;

  /**
   * Who sent a batch, and what it has declared.
   *
   * @param profileAt the position of the stored profile by which the batch was read, or 0
   * @param changedOver whether it has a day of changeover. Earlier rows are already left out.
   */
  record Sender(
      String source,
      long profileAt,
      Set<String> disjointFrom,
      boolean changedOver,
      boolean correct,
      Unchecked unchecked,
      Recovery recovery) {

    private static Sender read(ByteReader in) {
      String source = in.readString();
      long profileAt = in.readVarLong();
      Set<String> disjointFrom = Entry.readSources(in);
      boolean changedOver = in.readBoolean();
      boolean correct = in.readBoolean();
      int codes = in.readByte();
      return new Sender(
          source,
          profileAt,
          disjointFrom,
          changedOver,
          correct,
          switch (codes & 3) {
            case 1 -> Unchecked.ADD;
            case 2 -> Unchecked.SKIP;
            default -> Unchecked.REFUSE;
          },
          Recovery.of(codes >> 2));
    }

    private void write(ByteWriter out) {
      Entry.writeSources(out.writeString(source).writeVarLong(profileAt), disjointFrom);
      out.writeBoolean(changedOver).writeBoolean(correct);
      int word =
          switch (unchecked) {
            case REFUSE -> 0;
            case ADD -> 1;
            case SKIP -> 2;
          };
      out.writeByte(recovery.code() << 2 | word);
    }
  }

  /** One with no rows, from a source that can have no profile. */
  static Batch empty(byte[] keyDigest, Members members) {
    Sender nobody =
        new Sender(
            Terms.EARLIER_RELEASE, 0, Set.of(), false, false, Unchecked.REFUSE, Recovery.NONE);
    return new Batch(
        true,
        false,
        keyDigest,
        0,
        "",
        nobody,
        Way.KEYS,
        null,
        null,
        members.names().size(),
        members.left().size(),
        0,
        Prefix.EMPTY,
        new byte[0],
        new byte[0]);
  }

  static Batch read(ByteReader in, int tag, byte[] times) {
    byte[] keyDigest = in.readRaw(KEY_DIGEST_BYTES);
    long bodyDigest = in.readLong();
    String currency = in.readString();
    Sender sender = Sender.read(in);
    Way way = new Way(in.readString());
    String part = in.readString();
    String file = in.readString();
    int members = in.readVarInt();
    return new Batch(
        tag != Entry.BATCH,
        tag == Entry.REVISED_BATCH,
        keyDigest,
        bodyDigest,
        currency,
        sender,
        way,
        part.isEmpty() ? null : Load.Part.parse(part),
        file.isEmpty() ? null : FileLoad.parse(file),
        members % A_DEPARTURE,
        members / A_DEPARTURE,
        in.readVarInt(),
        new Prefix(in.readVarInt(), in.readLong()),
        in.readBytes(),
        times);
  }

  Batch withoutTimes() {
    return new Batch(
        guarded,
        revised,
        keyDigest,
        bodyDigest,
        currency,
        sender,
        way,
        part,
        file,
        banks,
        departures,
        count,
        known,
        rows,
        new byte[0]);
  }

  boolean hasTimes() {
    return times.length > 0;
  }

  static void writeSecond(ByteWriter times, int second) {
    times.writeByte(second).writeByte(second >>> 8).writeByte(second >>> 16);
  }

  /** As {@link org.crosscut.ledger.rows.Facts#second} has it. */
  int second(int row) {
    return (times[3 * row] & 0xff) | (times[3 * row + 1] & 0xff) << 8 | times[3 * row + 2] << 16;
  }

  int payments() {
    ByteReader in = new ByteReader(rows);
    Transfer row = new Transfer();
    int payments = 0;
    for (int index = 0; index < count; index++) {
      if (!row.read(rows, in, index).isVoid && row.payment) payments++;
    }
    return payments;
  }

  @Override
  public byte[] encode() {
    int tag = revised ? Entry.REVISED_BATCH : guarded ? Entry.GUARDED_BATCH : Entry.BATCH;
    ByteWriter out = new ByteWriter(rows.length + times.length + 1024);
    if (hasTimes()) out.writeByte(Entry.TIMED_BATCH).writeBytes(times);
    out.writeByte(way.isKeyed() ? Entry.KEYED_BATCH : tag);
    out.writeRaw(keyDigest, 0, KEY_DIGEST_BYTES).writeLong(bodyDigest).writeString(currency);
    sender.write(out);
    out.writeString(way.name());
    out.writeString(part == null ? "" : part.toString());
    out.writeString(file == null ? "" : file.toString());
    out.writeVarInt(banks + A_DEPARTURE * departures).writeVarInt(count);
    return out.writeVarInt(known.cursor()).writeLong(known.digest()).writeBytes(rows).toArray();
  }
}
