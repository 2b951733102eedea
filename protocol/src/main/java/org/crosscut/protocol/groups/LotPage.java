package org.crosscut.protocol.groups;

import java.util.Arrays;
import java.util.BitSet;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;
import org.crosscut.protocol.wire.BitReader;
import org.crosscut.protocol.wire.BitWriter;

/**
 * The groups of one bank's accounts in one lot. The bank knows each row's cluster, so the rows need
 * no names: they go section by section, and ascend within each.
 *
 * <p>The page numbers the groups that span lots first, and then the lot's own, section by section.
 * Most accounts are in a group of their own section, whose number takes fewer bits.
 *
 * <pre>
 * Page = Envelope("groups.page", 1, firsts:ints ends:ints Bits(Row*))
 * Row  = code [number] [glimpse:u8]    0: no group; 1: the number follows; else the section's
 *                                      first + code - 2. A group's first row has its glimpse.
 * </pre>
 *
 * @param firsts each section's first number, and then the number of groups
 * @param ends where each section's rows end
 * @param group by row, a number or {@link #NONE}
 * @param glimpse by number; once decoded, only for the groups that have a row
 */
@SuppressWarnings("ArrayRecordComponent")
public record LotPage(int[] firsts, int[] ends, int[] group, byte[] glimpse) {
  public static final int NONE = -1;

  private static final String FORMAT = "groups.page";
  private static final int ELSEWHERE = 1;
  private static final int HERE = 2;

  public byte[] encode() {
    BitWriter out = new BitWriter(new ByteWriter().writeInts(firsts).writeInts(ends));
    BitSet told = new BitSet();
    int wide = BitWriter.widthBelow(firsts[ends.length]);
    for (int section = 0, row = 0; section < ends.length; section++) {
      int first = firsts[section];
      int width = BitWriter.widthBelow(HERE + firsts[section + 1] - first);
      for (; row < ends[section]; row++) {
        int number = group[row];
        boolean isHere = number >= first && number < firsts[section + 1];
        out.put(isHere ? HERE + number - first : number == NONE ? 0 : ELSEWHERE, width);
        if (number == NONE) continue;
        if (!isHere) out.put(number, wide);
        if (!told.get(number)) out.put(glimpse[number] & 0xff, Byte.SIZE);
        told.set(number);
      }
    }
    return Envelope.seal(FORMAT, 1, out.finish().toArray());
  }

  /** {@code rows} is what the bank counts in each of the lot's sections. */
  static LotPage decode(byte[] sealed, int[] rows) {
    ByteReader bytes = Envelope.read(FORMAT, 1, sealed);
    int[] firsts = bytes.readInts();
    int[] ends = bytes.readInts();
    int[] expected = rows.clone();
    Arrays.parallelPrefix(expected, Integer::sum);
    if (!Arrays.equals(ends, expected) || firsts.length != ends.length + 1) {
      throw new FormatException("a page of groups has other rows than this bank's clusters");
    }
    BitReader in = new BitReader(bytes);
    int[] group = new int[ends[ends.length - 1]];
    byte[] glimpse = new byte[firsts[ends.length]];
    BitSet told = new BitSet();
    for (int section = 0, row = 0; section < ends.length; section++) {
      for (; row < ends[section]; row++) {
        int code = in.getBelow(HERE + firsts[section + 1] - firsts[section]);
        int number =
            code >= HERE
                ? firsts[section] + code - HERE
                : code == ELSEWHERE ? in.getBelow(glimpse.length) : NONE;
        group[row] = number;
        if (number == NONE || told.get(number)) continue;
        glimpse[number] = (byte) in.get(Byte.SIZE);
        told.set(number);
      }
    }
    bytes.expectEnd();
    return new LotPage(firsts, ends, group, glimpse);
  }
}
