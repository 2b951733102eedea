package org.crosscut.ledger;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.BitSet;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.store.Decimal;
import org.crosscut.ledger.store.Parts;
import org.crosscut.ledger.store.Scratch;

/**
 * Writes the {@link Tail} from a voter's first {@link Pin} on. All calls but {@link End#since} need
 * the ledger's lock.
 */
final class TailWriter implements AutoCloseable {
  /** A tail of more than a quarter of the ledger's rows saves no time. */
  private static final int ROWS_A_POSTING = 4;

  private static final long LEAST_LIMIT = 1 << 20;

  private final long name = new SecureRandom().nextLong();
  private final Parts parts;
  private final ByteWriter open = new ByteWriter();

  private long postings;
  private long limit;

  TailWriter(Path parent, Scratch scratch) {
    parts = new Parts(parent.resolve(Long.toHexString(name)), scratch);
  }

  /** Where the tail stood at a cut. */
  record End(TailWriter writer, int part) {
    /** See {@link Snapshot#tailSince}. */
    byte[] since(Mark mark, BitSet seen) {
      if (mark.tail() != writer.name || mark.part() > part || !mark.suits(seen)) return new byte[0];
      try {
        writer.parts.save();
      } catch (IOException e) {
        return new byte[0];
      }
      return writer.isWhole(mark)
          ? Tail.list(mark, part, seen, writer.parts.folder())
          : new byte[0];
    }
  }

  void add(int bin, int payer, int payee, Decimal sum, long tally) {
    Tail.write(open, bin, payer, payee, sum, tally);
    postings++;
    if (open.size() >= Tail.PART_BYTES) endPart();
  }

  End end() {
    endPart();
    return new End(this, parts.end());
  }

  /** Marks the present moment, at which the ledger has so many rows. */
  Mark mark(long rows, Mark.Kinds bins) {
    endPart();
    limit = postings + Math.max(LEAST_LIMIT, rows / ROWS_A_POSTING);
    return new Mark(name, parts.end(), postings, bins);
  }

  boolean isWhole() {
    return parts.keepsFrom(parts.end());
  }

  boolean isWhole(Mark mark) {
    return mark.tail() == name && parts.keepsFrom(mark.part());
  }

  long postingsSince(Mark mark) {
    return postings - mark.postings();
  }

  void dropBefore(Mark mark) {
    if (mark.tail() == name) parts.dropBefore(mark.part());
  }

  void abandon() {
    parts.abandon();
  }

  private void endPart() {
    if (open.size() == 0) return;
    if (postings > limit) parts.abandon();
    if (isWhole()) parts.add(Tail.seal(name, parts.end(), open));
    open.clear();
  }

  @Override
  public void close() {
    parts.close();
  }
}
