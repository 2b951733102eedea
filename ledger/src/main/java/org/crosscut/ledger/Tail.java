package org.crosscut.ledger;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.files.Disk;
import org.crosscut.ledger.store.DayTotals;
import org.crosscut.ledger.store.Decimal;
import org.crosscut.ledger.store.Parts;
import org.crosscut.ledger.store.Run;
import org.crosscut.ledger.store.Sums;

/**
 * All that a cut's owned sums have beyond those that a {@link Pin} found settled: the sums that
 * were set aside then, and every payment, reversal and correction since, as far as the cut's window
 * sees them. It is read from the voter's disk, in parts, in any order and on any threads.
 *
 * <p>It is a cache. A missing file throws {@link UncheckedIOException}, and a damaged or foreign
 * one {@link FormatException}. The caller then reads the ledger.
 *
 * <pre>
 * List    = Envelope("crosscut.tail-list", 1, Mark end:varint seen:bytes folder:string)
 * Aside   = Envelope("crosscut.tail-aside", 1, Mark parts:varint)
 * Part    = Envelope("crosscut.tail", 1, owner:u64 number:varint Posting*)
 * Posting = bin:varint payer:u32 payee:u32 sum:Decimal [tally:zigzag]    flagged if that is not 1
 * </pre>
 */
public final class Tail {
  /** A larger array would be costly for a voter's collector. */
  static final int PART_BYTES = 240 << 10;

  private static final String LIST = "crosscut.tail-list";
  private static final String ASIDE = "crosscut.tail-aside";
  private static final String PART = "crosscut.tail";
  private static final String ASIDE_FILE = "aside";

  /** Hears of postings, each of which is to be added to a directed pair's sum. */
  public interface Visitor {
    /**
     * @param sum of any sign, and only lent
     * @param tally see {@link org.crosscut.ledger.store.Tally}
     */
    void add(int payer, int payee, Decimal sum, long tally);
  }

  private final Mark mark;
  private final int end;
  private final BitSet seen;
  private final IntFunction<byte[]> stored;
  private final Path aside;
  private final int partsAside;

  /**
   * @param list from {@link Snapshot#tailSince}, and not empty
   * @param aside the folder that {@link #setAside} filled for the same mark
   */
  public Tail(byte[] list, Path aside) {
    this(list, aside, number -> file(list, number));
  }

  /** For a reader on another machine. {@code stored} gives what {@link #file} does at the voter. */
  public Tail(byte[] list, Path aside, IntFunction<byte[]> stored) {
    Listing listing = Listing.of(list);
    mark = listing.mark;
    end = listing.end;
    seen = listing.seen;
    this.stored = stored;
    this.aside = aside;
    ByteReader note = Envelope.read(ASIDE, 1, bytesOf(aside.resolve(ASIDE_FILE)));
    if (!Mark.read(note).equals(mark)) throw new FormatException(aside + " is of another moment");
    partsAside = note.readVarInt();
  }

  private record Listing(Mark mark, int end, BitSet seen, Path folder) {
    static Listing of(byte[] list) {
      ByteReader in = Envelope.read(LIST, 1, list);
      return new Listing(
          Mark.read(in), in.readVarInt(), BitSet.valueOf(in.readBytes()), Path.of(in.readString()));
    }
  }

  /** One of the numbered files of a list that this machine's voter has made. */
  public static byte[] file(byte[] list, int number) {
    return bytesOf(Parts.file(Listing.of(list).folder, number));
  }

  /**
   * Stores a pin's leaving sums in a folder, whose earlier contents go. Every pin needs this.
   *
   * @param leaving none, or one source of {@link Pin#leaving}
   */
  public static void setAside(byte[] mark, Path folder, ShardSource... leaving) throws IOException {
    Disk.deleteTree(folder);
    Files.createDirectories(folder);
    long owner = ownerOfAside(Mark.read(new ByteReader(mark)));
    AtomicInteger parts = new AtomicInteger();
    for (ShardSource source : leaving) {
      Parallel.forEach(
          Snapshot.SHARDS, shard -> setAside(source.shard(shard), folder, owner, parts));
    }
    byte[] count = new ByteWriter().writeVarInt(parts.get()).toArray();
    Files.write(folder.resolve(ASIDE_FILE), Envelope.seal(ASIDE, 1, mark, count));
  }

  private static void setAside(Shard shard, Path folder, long owner, AtomicInteger parts) {
    ByteWriter open = new ByteWriter();
    DayTotals totals = new DayTotals();
    Sums sums = shard.sums();
    for (int pairs = 1; pairs > 0; ) {
      pairs = totals.next(sums);
      for (int sum = 0; pairs > 0 && sum < totals.starts()[pairs]; sum++) {
        long key = totals.keys()[totals.keyOf()[sum]];
        int payer = shard.account(Run.major(key));
        write(
            open,
            totals.numbers()[sum],
            payer,
            Run.minor(key),
            totals.amount(sum),
            totals.tally(sum));
      }
      if (open.size() >= (pairs > 0 ? PART_BYTES : 1)) {
        int number = parts.getAndIncrement();
        try {
          Files.write(Parts.file(folder, number), seal(owner, number, open));
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
        open.clear();
      }
    }
  }

  public int parts() {
    return partsAside + end - mark.part();
  }

  /** A part has about 15,000 postings. */
  public void read(int part, Visitor visitor) {
    boolean isAside = part < partsAside;
    int number = isAside ? part : mark.part() + part - partsAside;
    byte[] file = isAside ? bytesOf(Parts.file(aside, number)) : stored.apply(number);
    ByteReader in = Envelope.read(PART, 1, file);
    if (in.readLong() != (isAside ? ownerOfAside(mark) : mark.tail())
        || in.readVarInt() != number) {
      throw new FormatException(
          "part " + number + " of a tail is not the one that it is named for");
    }
    for (Decimal sum = new Decimal(); in.remaining() > 0; ) {
      int bin = in.readVarInt();
      int payer = in.readInt();
      int payee = in.readInt();
      long tally = sum.read(in) ? in.readSignedVarLong() : 1;
      if (seen.get(bin)) visitor.add(payer, payee, sum, tally);
    }
  }

  static void write(ByteWriter out, int bin, int payer, int payee, Decimal sum, long tally) {
    sum.write(out.writeVarInt(bin).writeInt(payer).writeInt(payee), tally != 1);
    if (tally != 1) out.writeSignedVarLong(tally);
  }

  static byte[] seal(long owner, int number, ByteWriter postings) {
    byte[] head = new ByteWriter().writeLong(owner).writeVarInt(number).toArray();
    return Envelope.seal(PART, 1, head, postings.toArray());
  }

  static byte[] list(Mark mark, int end, BitSet seen, Path folder) {
    ByteWriter out = mark.write(new ByteWriter()).writeVarInt(end).writeBytes(seen.toByteArray());
    return Envelope.seal(LIST, 1, out.writeString(folder.toAbsolutePath().toString()).toArray());
  }

  private static long ownerOfAside(Mark mark) {
    return mark.tail()
        + 1
        + Integer.toUnsignedLong(Arrays.hashCode(mark.write(new ByteWriter()).toArray()));
  }

  private static byte[] bytesOf(Path file) {
    try {
      return Files.readAllBytes(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
