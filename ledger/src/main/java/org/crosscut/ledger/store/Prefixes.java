package org.crosscut.ledger.store;

import java.util.Arrays;
import java.util.BitSet;
import org.crosscut.base.Hashing;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;

/**
 * Digests of a dictionary's history: at its last sweep, and then whenever the records added since
 * come to a power of two or to whole pages. They are the same wherever the same records were added
 * and swept in the same order. In a checkpoint:
 *
 * <pre>
 * Prefixes = running:u64 added:varint count:varint (cursor:varint digest:u64){count}
 * </pre>
 */
final class Prefixes {
  private long running = 1;
  private int added;
  private volatile Prefix[] marks = {new Prefix(0, running)};

  /** Takes the record that brings the dictionary to this cursor. */
  void add(int cursor, byte[] source, int from, int to) {
    running = ByteHash.of(running, source, from, to);
    if (Integer.bitCount(++added) == 1 || added % Page.RECORDS == 0) {
      Prefix[] more = Arrays.copyOf(marks, marks.length + 1);
      more[marks.length] = new Prefix(cursor, running);
      marks = more;
    }
  }

  /** No earlier prefix holds any more, since its numbers may go to other records. */
  void sweep(BitSet free) {
    running = Hashing.mix(running, 1);
    for (long word : free.toLongArray()) running = Hashing.mix(running, word);
    added = 0;
    marks = new Prefix[] {new Prefix(0, running)};
  }

  /** Any thread may ask. */
  Prefix longest() {
    Prefix[] all = marks;
    return all[all.length - 1];
  }

  /** It changes with every sweep, and with nothing else. */
  long ofLastSweep() {
    return marks[0].digest();
  }

  boolean has(Prefix prefix) {
    return prefix.equals(Prefix.EMPTY) || Arrays.asList(marks).lastIndexOf(prefix) >= 0;
  }

  void write(ByteWriter out) {
    out.writeLong(running).writeVarInt(added).writeVarInt(marks.length);
    for (Prefix mark : marks) out.writeVarInt(mark.cursor()).writeLong(mark.digest());
  }

  void read(ByteReader in) {
    running = in.readLong();
    added = in.readVarInt();
    Prefix[] saved = new Prefix[in.readVarInt()];
    Arrays.setAll(saved, _ -> new Prefix(in.readVarInt(), in.readLong()));
    marks = saved;
  }
}
