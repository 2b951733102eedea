package org.crosscut.ledger.rows;

import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.crosscut.base.Hashing;

/**
 * Digests of short texts that can be added up, to compare two sets of rows in any order. They catch
 * accidents, not forgery. Banks store the sums, so the function is fixed: two standard checksums,
 * which processors compute, then mixed. It belongs to one thread.
 */
public final class Digests {
  private final CRC32 high = new CRC32();
  private final CRC32C low = new CRC32C();

  public long of(byte[] text, int from, int to) {
    high.reset();
    low.reset();
    high.update(text, from, to - from);
    low.update(text, from, to - from);
    return Hashing.mix(to - from, high.getValue() << Integer.SIZE | low.getValue());
  }
}
