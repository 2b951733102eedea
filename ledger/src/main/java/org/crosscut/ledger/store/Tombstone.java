package org.crosscut.ledger.store;

import java.util.Arrays;
import org.crosscut.base.codec.Packed;

/**
 * What stands for a record whose text must go while its number is still in use.
 *
 * <pre>
 * Tombstone = first:u8 255:u8 hash:u32         of the rest, which is UTF-8 and so has no 255
 * </pre>
 */
public final class Tombstone {
  private static final byte MARK = (byte) 0xff;
  private static final int REST_BYTES = 1 + Integer.BYTES;

  private Tombstone() {}

  /** A tombstone stays as it is. */
  static byte[] of(byte[] record, int from, int to) {
    byte[] stone = Arrays.copyOf(new byte[] {record[from], MARK}, 1 + REST_BYTES);
    Packed.INTS.set(stone, 2, hash(record, from + 1, to));
    return stone;
  }

  /** Whether this is what follows a tombstone's first byte. */
  public static boolean isRest(byte[] rest, int from, int to) {
    return to - from == REST_BYTES && rest[from] == MARK;
  }

  /** Of what follows a record's first byte. It is the same for the record's tombstone. */
  public static int hash(byte[] rest, int from, int to) {
    return isRest(rest, from, to)
        ? (int) Packed.INTS.get(rest, from + 1)
        : (int) ByteHash.of(0, rest, from, to);
  }
}
