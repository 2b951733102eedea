package org.crosscut.ledger;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.crosscut.base.Levels;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.UnsupportedFormat;

/**
 * One entry of a bank's log, version 4, or 5 if it has a sweep, 6 with the tag 6 or 7, 7 with the
 * tag 8, and 8 with a later one. Its first byte is the length of the format's name, which is below
 * 64 as the ledger's entries must be.
 *
 * <pre>
 * Entry  = Envelope(Stamp Record*)
 * Record = 1:u8 Batch
 *        | 2:u8 name:string profile:string disjointFrom:Sources    a source's profile
 *        | 3:u8 code:string                                        the cluster's currency
 *        | 4:u8 names:varint                                       the horizon's limit
 *        | 5:u8 leftBanks:bytes                                    a sweep; a bit for each bank
 *        | 6:u8 Batch                                              a {@linkplain Batch#guarded guarded} one
 *        | 7:u8                                                    the guards begin
 *        | 8:u8 Batch                                              a {@linkplain Batch#revised revised} one
 *        | 9:u8 Batch                                              one of changes, by their row keys
 *        | 10:u8 times:bytes Record                                a batch, and its rows' times of day
 *        | 11:u8 days:varint                                       how long those are kept
 * Sources = count:varint name:string{count}
 * </pre>
 *
 * <p>Its reply is one {@link Verdict} for each record. A later release adds tags, and an entry that
 * has one of those is of a later version.
 */
record Entry(Stamp stamp, List<Entry.Change> changes) {
  private static final String FORMAT = "crosscut.transfers";
  private static final int VERSION = 4;
  private static final int VERSION_OF_SWEEPS = 5;

  private static final int VERSION_OF_GUARDS = 6;
  private static final int VERSION_OF_REVISIONS = 7;
  private static final int NEWEST = 8;
  static final int BATCH = 1;
  private static final int SOURCE = 2;
  private static final int CURRENCY = 3;
  private static final int LIMIT = 4;
  private static final int SWEEP = 5;
  static final int GUARDED_BATCH = 6;
  private static final int GUARDS = 7;
  static final int REVISED_BATCH = 8;
  static final int KEYED_BATCH = 9;
  static final int TIMED_BATCH = 10;
  private static final int TIMED_DAYS = 11;

  /** One record. */
  sealed interface Change permits Batch, Source, Currency, Limit, Sweep, Guards, TimedDays {
    /** With its tag. */
    byte[] encode();
  }

  /** The state machine never reads the profile's JSON, so what it needs of that stands apart. */
  record Source(String name, String profile, Set<String> disjointFrom) implements Change {
    @Override
    public byte[] encode() {
      ByteWriter out = new ByteWriter().writeByte(SOURCE).writeString(name).writeString(profile);
      return writeSources(out, disjointFrom).toArray();
    }
  }

  /** It has no effect on a ledger that has one. */
  record Currency(String code) implements Change {
    @Override
    public byte[] encode() {
      return new ByteWriter().writeByte(CURRENCY).writeString(code).toArray();
    }
  }

  record Limit(long names) implements Change {
    @Override
    public byte[] encode() {
      return new ByteWriter().writeByte(LIMIT).writeVarLong(names).toArray();
    }
  }

  record TimedDays(int days) implements Change {
    @Override
    public byte[] encode() {
      return new ByteWriter().writeByte(TIMED_DAYS).writeVarInt(days).toArray();
    }
  }

  /**
   * Has the ledger forget the ids that it no longer needs. It has no effect while a cut is held.
   */
  record Sweep(BitSet leftBanks) implements Change {
    @Override
    public byte[] encode() {
      return new ByteWriter().writeByte(SWEEP).writeBytes(leftBanks.toByteArray()).toArray();
    }
  }

  /** The rules of {@link Levels#GUARDS} hold from here on, as they do after any guarded batch. */
  record Guards() implements Change {
    @Override
    public byte[] encode() {
      return new byte[] {GUARDS};
    }
  }

  private static int versionOf(byte[] change) {
    return switch (change[0]) {
      case KEYED_BATCH, TIMED_BATCH, TIMED_DAYS -> NEWEST;
      case REVISED_BATCH -> VERSION_OF_REVISIONS;
      case GUARDED_BATCH, GUARDS -> VERSION_OF_GUARDS;
      case SWEEP -> VERSION_OF_SWEEPS;
      default -> VERSION;
    };
  }

  static byte[] encode(Stamp stamp, List<byte[]> encodedChanges) {
    List<byte[]> parts = new ArrayList<>(encodedChanges);
    parts.addFirst(stamp.write(new ByteWriter()).toArray());
    int version = encodedChanges.stream().mapToInt(Entry::versionOf).reduce(VERSION, Math::max);
    return Envelope.seal(FORMAT, version, parts.toArray(byte[][]::new));
  }

  /** The log has checked the bytes, so an entry of another kind is from a later release. */
  static void checkFormat(byte[] bytes) {
    if (bytes[0] != FORMAT.length() || !new ByteReader(bytes).readString().equals(FORMAT)) {
      throw UnsupportedFormat.newer("it is of a kind that this release does not know");
    }
    UnsupportedFormat.checkVersion(FORMAT, Envelope.version(bytes), VERSION, NEWEST);
  }

  static Entry decode(byte[] bytes) {
    int version = Math.clamp(Envelope.version(bytes), VERSION, NEWEST);
    ByteReader in = Envelope.read(FORMAT, version, bytes);
    Stamp stamp = Stamp.read(in);
    List<Change> changes = new ArrayList<>();
    while (in.remaining() > 0) {
      int tag = in.readByte();
      changes.add(
          switch (tag) {
            case BATCH, GUARDED_BATCH, REVISED_BATCH, KEYED_BATCH ->
                Batch.read(in, tag, new byte[0]);
            case TIMED_BATCH -> {
              byte[] times = in.readBytes();
              yield Batch.read(in, in.readByte(), times);
            }
            case TIMED_DAYS -> new TimedDays(in.readVarInt());
            case GUARDS -> new Guards();
            case SOURCE -> new Source(in.readString(), in.readString(), readSources(in));
            case CURRENCY -> new Currency(in.readString());
            case LIMIT -> new Limit(in.readVarLong());
            case SWEEP -> new Sweep(BitSet.valueOf(in.readBytes()));
            default ->
                throw UnsupportedFormat.newer("an entry of " + FORMAT + " has the tag " + tag);
          });
    }
    return new Entry(stamp, changes);
  }

  static ByteWriter writeSources(ByteWriter out, Set<String> names) {
    out.writeVarInt(names.size());
    new TreeSet<>(names).forEach(out::writeString);
    return out;
  }

  static Set<String> readSources(ByteReader in) {
    Set<String> names = new TreeSet<>();
    for (int left = in.readVarInt(); left > 0; left--) {
      names.add(in.readString());
    }
    return names;
  }
}
