package org.crosscut.ledger.store;

import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Packed;

/**
 * Sums in ascending order of key, each key once. The segment or shard that holds a run gives it its
 * version and checksum.
 *
 * <pre>
 * Run = size:varint Sum{size}
 * Sum = keyGap:varint amount:Decimal [tally:zigzag]    the tally follows if the Decimal's flag is set
 * </pre>
 *
 * <p>The tally is the number of positive rows less the number of negative ones, plus 2^36 for each
 * negative one, so that tallies add up. Releases before 0.4 added no such term. Where it is left
 * out it is the amount's sign.
 */
public final class Run {
  private static final int MINOR_BITS = 31;
  static final int MAJOR_BITS = 23;
  static final int KEY_BITS = MAJOR_BITS + MINOR_BITS;

  private static final int NET_BITS = 36;

  private Run() {}

  static long tallyOfRow(int sign) {
    return sign < 0 ? (1L << NET_BITS) - 1 : sign;
  }

  /** Positive rows less negative ones. */
  static long net(long tally) {
    return tally << (Long.SIZE - NET_BITS) >> (Long.SIZE - NET_BITS);
  }

  static long positives(long tally) {
    return net(tally) + ((tally - net(tally)) >> NET_BITS);
  }

  /** Keys sort by {@code major}, which is below 2^23, and then by {@code minor}. */
  public static long key(int major, int minor) {
    return (long) major << MINOR_BITS | minor;
  }

  public static int major(long key) {
    return (int) (key >>> MINOR_BITS);
  }

  public static int minor(long key) {
    return (int) key & Integer.MAX_VALUE;
  }

  static int size(byte[] run) {
    return new ByteReader(run).readVarInt();
  }

  /** Takes rows in order of key and adds up those that share one. */
  public static final class Writer {
    private final ByteWriter out;
    private final Decimal sum = new Decimal();
    private long count;
    private long key = -1;
    private long writtenKey;
    private int size;

    public Writer(int expectedRows) {
      out = new ByteWriter(8 * expectedRows);
    }

    public void add(long rowKey, Decimal amount, long rowCount) {
      if (rowKey == key) {
        sum.add(amount);
        count += rowCount;
      } else {
        writeSum();
        key = rowKey;
        sum.set(amount);
        count = rowCount;
      }
    }

    public byte[] finish() {
      writeSum();
      return Packed.join(new ByteWriter().writeVarInt(size).toArray(), out.toArray());
    }

    private void writeSum() {
      // Only a sum that no later row could tell from an absent one may go: voters merge at
      // different moments and must still agree.
      if (count == 0 && sum.signum() == 0) {
        return;
      }
      boolean spellCount = count != sum.signum();
      sum.write(out.writeVarLong(key - writtenKey), spellCount);
      if (spellCount) {
        out.writeSignedVarLong(count);
      }
      writtenKey = key;
      size++;
    }
  }

  /** A position in one run. */
  static final class Reader {
    final Decimal amount = new Decimal();
    long key;
    long count;
    int remaining;
    private final ByteReader in;

    Reader(byte[] run) {
      in = new ByteReader(run);
      remaining = in.readVarInt();
    }

    /** From a sum within the run, given the key before it and how many sums are left. */
    Reader(byte[] run, int position, long keyBefore, int remaining) {
      this.in = new ByteReader(run, position, run.length);
      this.key = keyBefore;
      this.remaining = remaining;
    }

    int position() {
      return in.position();
    }

    boolean next() {
      if (remaining == 0) {
        in.expectEnd();
        return false;
      }
      remaining--;
      key += in.readVarLong();
      count = amount.read(in) ? in.readSignedVarLong() : amount.signum();
      return true;
    }
  }
}
