package org.crosscut.ledger.store;

import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;

/**
 * Where things lie in a {@link NameFile}, version 1. Fixed-width fields are little-endian.
 *
 * <pre>
 * File    = first:u32{groups + 1} Index{groups} gap Group{groups} Envelope(Ending) endingBytes:u32
 * Index   = length:u24 start:u40 groupCrc32c:u32 print:u16{its records} indexCrc32c:u32
 * Group   = Record*                                    in the order of their names
 * Record  = rest:u8{restBytes} head:u8 [length:u8] [place:varint] value:u8{length}
 * head    = hides:1 place:2 length:5                   all ones say that the field follows
 * Ending  = groupBits:u8 count:varint (bin:varint records:varint hiding:varint){count}
 * </pre>
 *
 * <p>A name's first {@code groupBits} bits are its group, the next 16 its print, and the last bytes
 * hold the rest. So no bit of a name is stored twice, and the prints serve as a filter: a name that
 * is absent costs one index block of about 80 bytes, and once in 2,000 times a read of the group.
 * {@code first} counts the records before a group, which gives its index block's place. The index
 * has room for as many records as the file might have had, and the gap is what is left of that. A
 * record's {@code place} is that of its bin in the ending.
 */
record NameLayout(int groupBits, List<Bin> bins) {
  static final int PRINT_BYTES = Short.BYTES;
  static final int PRINTS_AT = Long.BYTES + Integer.BYTES;
  static final int INDEX_OVERHEAD = PRINTS_AT + Integer.BYTES;
  static final int LENGTH_BITS = 24;
  static final int HIDES = 0x80;
  static final int PLACE_SHIFT = 5;
  static final int PLACE_FOLLOWS = 3;
  static final int LENGTH_FOLLOWS = 31;

  private static final String FORMAT = "crosscut.name-table";
  private static final int VERSION = 1;

  /** With fewer, the rest of a name would not fit a long. */
  private static final int LEAST_GROUP_BITS = 8;

  private static final int MOST_RECORDS_A_GROUP = 40;

  /**
   * @param hiding how many of the records hide older ones
   */
  record Bin(int number, long records, long hiding) {}

  static NameLayout forAtMost(long records) {
    long groups = Math.ceilDiv(Math.max(1, records), MOST_RECORDS_A_GROUP);
    int bits = Long.SIZE - Long.numberOfLeadingZeros(groups - 1);
    return new NameLayout(Math.max(LEAST_GROUP_BITS, bits), List.of());
  }

  static NameLayout read(byte[] sealed) {
    ByteReader in = Envelope.read(FORMAT, VERSION, sealed);
    int groupBits = in.readByte();
    int count = in.readVarInt();
    return new NameLayout(
        groupBits,
        Stream.generate(() -> new Bin(in.readVarInt(), in.readVarLong(), in.readVarLong()))
            .limit(count)
            .toList());
  }

  byte[] seal() {
    ByteWriter out = new ByteWriter().writeByte(groupBits).writeVarInt(bins.size());
    for (Bin bin : bins) {
      out.writeVarInt(bin.number).writeVarLong(bin.records).writeVarLong(bin.hiding);
    }
    return Envelope.seal(FORMAT, VERSION, out.toArray());
  }

  long records() {
    return bins.stream().mapToLong(Bin::records).sum();
  }

  /** How many records a merge would keep at most. */
  long needed(BitSet forgotten, boolean isOldest) {
    return bins.stream()
        .mapToLong(bin -> !forgotten.get(bin.number) ? bin.records : isOldest ? 0 : bin.hiding)
        .sum();
  }

  int groups() {
    return 1 << groupBits;
  }

  /** Where a group's index block begins, if so many records come before it. */
  long indexAt(int group, long first) {
    return (groups() + 1L) * Integer.BYTES + (long) group * INDEX_OVERHEAD + first * PRINT_BYTES;
  }

  int group(long lead) {
    return (int) (lead >>> Long.SIZE - groupBits);
  }

  short print(long lead) {
    return (short) (lead >>> leadBitsInRest());
  }

  int restBytes() {
    return Math.ceilDiv(leadBitsInRest() + NameCursor.TAIL_BITS, Byte.SIZE);
  }

  long rest(long lead, int tail) {
    return (lead & (1L << leadBitsInRest()) - 1) << NameCursor.TAIL_BITS | tail;
  }

  long lead(int group, short print, long rest) {
    long front = (long) group << Short.SIZE | Short.toUnsignedInt(print);
    return front << leadBitsInRest() | rest >>> NameCursor.TAIL_BITS;
  }

  private int leadBitsInRest() {
    return Long.SIZE - groupBits - Short.SIZE;
  }
}
