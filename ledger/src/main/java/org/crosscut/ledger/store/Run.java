package org.crosscut.ledger.store;

import static org.crosscut.ledger.store.RunPieces.LONGEST_SUM_BYTES;

import org.crosscut.base.Hoist;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Packed;
import org.jspecify.annotations.Nullable;

/**
 * Sums in ascending order of key and then of bin. A key is not negative, and below 2^63 − 1. The
 * segment or shard that holds a run gives it its version and checksum.
 *
 * <pre>
 * Run = keys:varint sums:varint Sum{sums}
 * Sum = step:varint [binChange:zigzag] amount:Decimal [tally:zigzag]
 * </pre>
 *
 * <p>The step is twice the gap from the key before, plus one if the bin changes. Both begin at 0.
 * So a key is spelled once, and a run of one bin pays a bit a sum for it. The {@link Tally} follows
 * if the Decimal's flag is set, and is otherwise the amount's sign.
 */
public final class Run {
  private static final int MINOR_BITS = 31;

  private static final int LONGEST_SHORT_SUM_BYTES = 5 * Long.BYTES;
  private static final int BYTES_AFTER_A_JUMP = 1 << 15;

  private Run() {}

  /** Keys sort by {@code major} and then by {@code minor}. Neither is negative. */
  public static long key(int major, int minor) {
    return (long) major << MINOR_BITS | minor;
  }

  public static int major(long key) {
    return (int) (key >>> MINOR_BITS);
  }

  public static int minor(long key) {
    return (int) key & Integer.MAX_VALUE;
  }

  static int sums(byte[] run) {
    ByteReader in = new ByteReader(run);
    in.readVarInt();
    return in.readVarInt();
  }

  /**
   * Takes rows in order of key, with their bins in any order, and adds up those that share both.
   */
  static final class Writer {
    private final ByteWriter out;
    private long key = -1;

    // Most keys have one row, which waits here. From the second on, all are in the sums.
    private boolean isAlone;
    private int bin;
    private long units;
    private int scale;
    private long tally;
    private final KeySums open = new KeySums();
    private final Decimal first = new Decimal();

    private long writtenKey;
    private int writtenBin;
    private int keys;
    private int sums;

    Writer(int expectedBytes) {
      out = new ByteWriter(expectedBytes + LONGEST_SHORT_SUM_BYTES);
    }

    void add(long rowKey, int rowBin, Decimal amount, long rowTally) {
      if (rowKey == key || amount.isWide() || rowTally == 0) {
        addToSums(rowKey, rowBin, amount, rowTally);
        return;
      }
      writeKey();
      isAlone = true;
      key = rowKey;
      bin = rowBin;
      units = amount.units();
      scale = amount.scale();
      tally = rowTally;
    }

    private void addToSums(long rowKey, int rowBin, Decimal amount, long rowTally) {
      if (rowKey != key) writeKey();
      if (isAlone) open.add(bin, first.set(units, scale), tally);
      isAlone = false;
      key = rowKey;
      open.add(rowBin, amount, rowTally);
    }

    byte[] finish() {
      writeKey();
      return Packed.join(
          new ByteWriter().writeVarInt(keys).writeVarInt(sums).toArray(), out.toArray());
    }

    private void writeKey() {
      if (isAlone) {
        boolean spellTally = tally != Long.signum(units);
        writeStep(bin);
        Decimal.write(out, units, scale, spellTally);
        if (spellTally) out.writeSignedVarLong(tally);
        keys++;
        isAlone = false;
      } else {
        writeSums();
      }
    }

    private void writeSums() {
      for (int i = 0; i < open.size(); i++) {
        boolean spellTally = open.tally(i) != open.amount(i).signum();
        writeStep(open.bin(i));
        open.amount(i).write(out, spellTally);
        if (spellTally) out.writeSignedVarLong(open.tally(i));
      }
      keys += Integer.signum(open.size());
      open.clear();
    }

    private void writeStep(int toBin) {
      out.writeVarLong((key - writtenKey) << 1 | (toBin == writtenBin ? 0 : 1));
      if (toBin != writtenBin) out.writeSignedVarLong((long) toBin - writtenBin);
      writtenKey = key;
      writtenBin = toBin;
      sums++;
    }
  }

  /** A position in one run, which passes over the bins that a map leaves out. */
  static final class Reader {
    final Decimal amount = new Decimal();
    long key;
    long tally;

    /** What the map makes of the sum's bin. */
    int number;

    private final BinMap map;
    private final @Nullable RunPieces pieces;
    private byte[] held;
    private ByteReader in;
    private int bin;
    private final long[] ignored = new long[1];
    private final int[] ignoredNumber = new int[1];

    /** The place in the run of the first byte that is held. */
    private int base;

    /** From this place among the bytes held, there is more to do than to read on. */
    private int limit;

    private boolean hasJumped;

    Reader(byte[] run, BinMap map) {
      this(run, null, map);
      limit = run.length;
    }

    Reader(RunPieces run, BinMap map) {
      this(run.head(), run, map);
    }

    private Reader(byte[] head, @Nullable RunPieces pieces, BinMap map) {
      this.held = head;
      this.in = new ByteReader(head);
      this.pieces = pieces;
      this.map = map;
      this.number = map.numberOf(0);
      in.readVarInt();
      in.readVarInt();
    }

    /** Moves on to the first sum with at least this key, if there is one. */
    boolean skipTo(long least) {
      if (pieces != null) jump(pieces, pieces.marks().before(least));
      while (next()) {
        if (key >= least) return true;
        var _ = readShortSums(least, ignored, ignored, ignored, ignoredNumber, 0, 1, 0);
      }
      return false;
    }

    private void jump(RunPieces run, RunPieces.Mark mark) {
      int ahead = mark.position() - base - in.position();
      if (ahead <= 0) return;
      hasJumped = true;
      if (ahead <= in.remaining()) in.skip(ahead);
      else fetch(run, mark.position(), BYTES_AFTER_A_JUMP);
      key = mark.key();
      bin = mark.bin();
      number = map.numberOf(bin);
    }

    private void fetch(RunPieces run, int from, int bytes) {
      int to = from + Math.min(bytes, run.length() - from);
      held = from == to ? new byte[0] : run.fetch().bytes(from, to);
      in = new ByteReader(held);
      base = from;
      limit = 0;
    }

    /** Returns whether a sum follows, which is then held whole. */
    private boolean proceed() {
      if (pieces == null) return false;
      int position = base + in.position();
      if (position == pieces.length()) return false;
      if (in.remaining() <= LONGEST_SUM_BYTES && in.remaining() < pieces.length() - position) {
        fetch(pieces, position, hasJumped ? BYTES_AFTER_A_JUMP : pieces.pieceBytes());
        hasJumped = false;
      }
      int end = position + in.remaining();
      int safe = end == pieces.length() ? end : end - LONGEST_SUM_BYTES;
      limit = (int) Math.min(safe, pieces.marks().pass(position, key, bin)) - base;
      return true;
    }

    /**
     * Passes the following sums on for as long as their keys are below {@code end}, their fields
     * fit a word each, and there is room. That costs a third of what {@link #next} does, which must
     * be called afterwards.
     */
    void giveShortSums(long end, int room, Totals into) {
      into.size =
          readShortSums(
              end,
              into.keys,
              into.units,
              into.notes,
              into.numbers,
              into.size,
              Math.min(room, into.keys.length),
              1);
    }

    /** Each sum moves the place in the arrays on by {@code stride}, and the last is returned. */
    private int readShortSums(
        long end,
        long[] keys,
        long[] units,
        long[] notes,
        int[] numbers,
        int size,
        int room,
        int stride) {
      byte[] bytes = held;
      Hoist.arrays(bytes, keys, units, notes, numbers);
      int done = in.position();
      long lastKey = key;
      int lastBin = bin;
      BinMap numberOfBin = map;
      for (int stop = Math.min(limit, bytes.length - LONGEST_SHORT_SUM_BYTES);
          done < stop && size < room; ) {
        long word = (long) Packed.LONGS.get(bytes, done);
        long nextKey = lastKey + (ByteReader.varValue(word) >>> 1);
        int at = done + ByteReader.varLength(word);
        if (nextKey >= end || at - done > Long.BYTES) break;
        // Whether the bin changes is a coin toss, so that is arithmetic, for up to two bytes.
        int isChanged = (int) word & 1;
        int change = (int) Packed.INTS.get(bytes, at) & -isChanged;
        int isLong = change >>> 7 & 1;
        if ((change >>> 15 & isLong) != 0) break;
        at += isChanged + isLong;

        int head = bytes[at++];
        word = (long) Packed.LONGS.get(bytes, at);
        if ((head & Decimal.WIDE_BIT) != 0 || ByteReader.varLength(word) > Long.BYTES) break;
        long value = ByteReader.signed(ByteReader.varValue(word));
        long itsTally = Long.signum(value);
        at += ByteReader.varLength(word);
        if ((head & Decimal.FLAG_BIT) != 0) {
          word = (long) Packed.LONGS.get(bytes, at);
          if (ByteReader.varLength(word) > Long.BYTES) break;
          itsTally = ByteReader.signed(ByteReader.varValue(word));
          at += ByteReader.varLength(word);
        }
        lastBin += (int) ByteReader.signed(change & 0x7f | change >>> 1 & 0x3f80 & -isLong);
        int itsNumber = numberOfBin.numberOf(lastBin);
        keys[size] = nextKey;
        units[size] = value;
        numbers[size] = itsNumber;
        notes[size] = Totals.note(itsTally, Decimal.scaleOf(head));
        size += itsNumber == BinMap.LEFT_OUT ? 0 : stride;
        lastKey = nextKey;
        done = at;
      }
      in.skip(done - in.position());
      key = lastKey;
      bin = lastBin;
      number = map.numberOf(bin);
      return size;
    }

    boolean next() {
      while (in.position() < limit || proceed()) {
        long step = in.readVarLong();
        key += step >>> 1;
        if ((step & 1) != 0) {
          bin += (int) in.readSignedVarLong();
          number = map.numberOf(bin);
        }
        tally = amount.read(in) ? in.readSignedVarLong() : amount.signum();
        if (number != BinMap.LEFT_OUT) {
          return true;
        }
      }
      return false;
    }
  }
}
