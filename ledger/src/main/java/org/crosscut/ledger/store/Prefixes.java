package org.crosscut.ledger.store;

import java.util.Arrays;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;

/**
 * Digests of a dictionary's first records, at each power of two and then at each full page. They
 * are the same wherever the same records were added in the same order. In a checkpoint:
 *
 * <pre>
 * Prefixes = running:u64 digests:longs
 * </pre>
 */
final class Prefixes {
  private long running;
  private volatile long[] digests = {};

  /** Takes the record that brings the dictionary to this size. */
  void add(int size, byte[] source, int from, int to) {
    running = ByteHash.of(running, source, from, to);
    if (size == sizeAt(digests.length)) {
      long[] more = Arrays.copyOf(digests, digests.length + 1);
      more[digests.length] = running;
      digests = more;
    }
  }

  /** Any thread may ask. */
  Prefix longest() {
    long[] all = digests;
    return all.length == 0 ? Prefix.EMPTY : new Prefix(sizeAt(all.length - 1), all[all.length - 1]);
  }

  boolean has(Prefix prefix) {
    if (prefix.size() == 0) return true;
    int at =
        prefix.size() < Page.RECORDS
            ? Integer.numberOfTrailingZeros(prefix.size())
            : Page.RECORD_BITS - 1 + prefix.size() / Page.RECORDS;
    return at < digests.length && digests[at] == prefix.digest();
  }

  private static int sizeAt(int at) {
    return at < Page.RECORD_BITS ? 1 << at : (at - Page.RECORD_BITS + 1) * Page.RECORDS;
  }

  void write(ByteWriter out) {
    out.writeLong(running).writeLongs(digests);
  }

  void read(ByteReader in) {
    running = in.readLong();
    digests = in.readLongs();
  }
}
