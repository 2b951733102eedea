package org.crosscut.upgrade;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.Envelope;
import org.crosscut.ledger.Payees;
import org.crosscut.ledger.PeerTotals;
import org.crosscut.ledger.store.Decimal;
import org.jspecify.annotations.Nullable;

/**
 * An entry in a bank's log. Version 1 of each kind is from 0.1 and 0.2, 2 from 0.3, and 3 from 0.4.
 *
 * <pre>
 * Transfers = Envelope("crosscut.transfers", Stamp Batch*)
 * Round     = (63 + version):u8 Stamp [Clocks] windowDays:varint event:bytes    Clocks in version 3
 * Stamp     = dateMillis:zigzag since:varint elapsedMillis:varint     version 1 has only the date,
 *                                                                     in a Round as a varint
 * Clocks    = hubDateMillis:zigzag jumpMillis:zigzag
 * Batch     = key:u8{12} bodyDigest:u64 Totals rows:bytes origin:bytes marks:bytes
 *                                                    origin from version 2 on, marks in version 3
 * Totals    = count:varint (bank:varint owned:varint Decimal mirrored:varint Decimal){count}
 * rows      = (payer:Account payee:Account Decimal)*
 * Account   = length:u8 bank:u8 id:u8{length - 1}
 * origin    = currency:string line:varint "ID FIRST LAST NOTE":string Payees
 * Payees    = count:varint (bank:varint rows:varint u64 rows:varint u64){count}
 * marks     = basis:string reliesOn:varint ...
 * </pre>
 */
sealed interface OldEntry {
  String FORMAT = "crosscut.transfers";
  int LAST_VERSION = 3;
  int BEFORE_ROUNDS = 63;
  int KEY_BYTES = 12;

  Stamp stamp();

  record Stamp(long dateMillis, long since, long elapsedMillis, boolean isDateOnly) {
    static Stamp dateOnly(long dateMillis) {
      return new Stamp(dateMillis, 0, 0, true);
    }

    static Stamp read(ByteReader in) {
      return new Stamp(in.readSignedVarLong(), in.readVarLong(), in.readVarLong(), false);
    }
  }

  record Clocks(long hubDateMillis, long jumpMillis) {}

  @SuppressWarnings("ArrayRecordComponent")
  record Round(Stamp stamp, @Nullable Clocks clocks, int windowDays, byte[] event)
      implements OldEntry {}

  record Transfers(Stamp stamp, List<Batch> batches) implements OldEntry {}

  /** A batch's place in a load. */
  record Part(String load, long first, long last, String note) {}

  /** What {@code ingest} had compared a batch with. */
  record Marks(String basis, long reliesOn) {}

  @SuppressWarnings("ArrayRecordComponent")
  record Batch(
      int version,
      String key,
      long bodyDigest,
      List<PeerTotals> totals,
      byte[] rows,
      String currency,
      @Nullable Part part,
      Map<Integer, Payees> payees,
      @Nullable Marks marks) {
    int owned() {
      return (int) totals.stream().mapToLong(PeerTotals::ownedRows).sum();
    }

    int mirrored() {
      return (int) totals.stream().mapToLong(PeerTotals::mirroredRows).sum();
    }

    BigDecimal ownedAmount() {
      return totals.stream().map(PeerTotals::ownedAmount).reduce(BigDecimal.ZERO, BigDecimal::add);
    }
  }

  static boolean isRound(byte[] entry) {
    return entry[0] > BEFORE_ROUNDS && entry[0] <= BEFORE_ROUNDS + LAST_VERSION;
  }

  static boolean isTransfers(byte[] entry) {
    ByteReader in = new ByteReader(entry);
    return entry[0] == FORMAT.length()
        && in.readString().equals(FORMAT)
        && in.readVarInt() <= LAST_VERSION;
  }

  static Round round(byte[] entry) {
    int version = entry[0] - BEFORE_ROUNDS;
    ByteReader in = new ByteReader(entry, 1, entry.length);
    return new Round(
        version == 1 ? Stamp.dateOnly(in.readVarLong()) : Stamp.read(in),
        version == 3 ? new Clocks(in.readSignedVarLong(), in.readSignedVarLong()) : null,
        in.readVarInt(),
        in.readBytes());
  }

  static OldEntry decode(byte[] entry) {
    if (isRound(entry)) return round(entry);
    int version = Math.clamp(Envelope.version(entry), 1, LAST_VERSION);
    ByteReader in = Envelope.read(FORMAT, version, entry);
    Stamp stamp = version == 1 ? Stamp.dateOnly(in.readSignedVarLong()) : Stamp.read(in);
    List<Batch> batches = new ArrayList<>();
    while (in.remaining() > 0) batches.add(readBatch(in, version));
    return new Transfers(stamp, batches);
  }

  private static Batch readBatch(ByteReader in, int version) {
    String key = readKey(in);
    long bodyDigest = in.readLong();
    List<PeerTotals> totals = readTotals(in);
    byte[] rows = in.readBytes();
    if (version == 1) return new Batch(1, key, bodyDigest, totals, rows, "", null, Map.of(), null);
    ByteReader origin = new ByteReader(in.readBytes());
    String currency = origin.readString();
    var _ = origin.readVarLong();
    String[] words = origin.readString().split(" ", -1);
    Part part =
        words.length == 1
            ? null
            : new Part(words[0], Long.parseLong(words[1]), Long.parseLong(words[2]), words[3]);
    Marks marks = version < 3 ? null : readMarks(new ByteReader(in.readBytes()));
    return new Batch(
        version, key, bodyDigest, totals, rows, currency, part, readPayees(origin), marks);
  }

  /** Those that a bank gave to a feed's rows decided nothing. */
  private static @Nullable Marks readMarks(ByteReader in) {
    if (in.remaining() == 0) return null;
    Marks marks = new Marks(in.readString(), in.readVarLong());
    return marks.basis.startsWith("feed ") ? null : marks;
  }

  /** A key's digest, in hexadecimal. */
  static String readKey(ByteReader in) {
    return HexFormat.of().formatHex(in.readRaw(KEY_BYTES));
  }

  static List<PeerTotals> readTotals(ByteReader in) {
    List<PeerTotals> totals = new ArrayList<>();
    for (int left = in.readVarInt(); left > 0; left--) {
      totals.add(
          new PeerTotals(
              in.readVarInt(),
              in.readVarLong(),
              Decimal.readValue(in),
              in.readVarLong(),
              Decimal.readValue(in)));
    }
    return totals;
  }

  static Map<Integer, Payees> readPayees(ByteReader in) {
    Map<Integer, Payees> payees = new HashMap<>();
    for (int left = in.readVarInt(); left > 0; left--) {
      payees.put(
          in.readVarInt(),
          new Payees(in.readVarLong(), in.readLong(), in.readVarLong(), in.readLong()));
    }
    return payees;
  }
}
