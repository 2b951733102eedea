package org.crosscut.bank.standing;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.Tail;
import org.crosscut.ledger.store.Decimal;

/**
 * The whole bank's sums that are in no tile's file: those with an end that has no vertex, and the
 * wide ones. A fold takes them as it does the tail. One thread writes with each of these.
 *
 * <pre>
 * Content = (payer:u32 payee:u32 sum:Decimal count:zigzag)*
 * </pre>
 */
final class LooseSums {
  private static final int FILE_BYTES = 1 << 18;

  private final Path folder;
  private final long stamp;
  private final AtomicInteger files;
  private final ByteWriter open = new ByteWriter();

  /** {@code files} counts those of all writers. */
  LooseSums(Path folder, long stamp, AtomicInteger files) {
    this.folder = folder;
    this.stamp = stamp;
    this.files = files;
  }

  private static String name(int file) {
    return "loose-" + file;
  }

  void add(int payer, int payee, Decimal sum, long count) {
    sum.write(open.writeInt(payer).writeInt(payee), false);
    open.writeSignedVarLong(count);
    if (open.size() >= FILE_BYTES) flush();
  }

  void flush() {
    if (open.size() > 0)
      Head.writePart(folder, stamp, name(files.getAndIncrement()), open.toArray());
    open.clear();
  }

  static void read(Path folder, long stamp, int file, Tail.Visitor visitor) {
    ByteReader in = Head.readPart(folder, stamp, name(file));
    for (Decimal sum = new Decimal(); in.remaining() > 0; ) {
      int payer = in.readInt();
      int payee = in.readInt();
      sum.read(in);
      visitor.add(payer, payee, sum, in.readSignedVarLong());
    }
  }
}
