package org.crosscut.bank.align;

import java.util.function.IntFunction;
import org.bouncycastle.crypto.macs.SipHash;
import org.bouncycastle.crypto.params.KeyParameter;
import org.crosscut.graph.Parallel;

/** SipHash-2-4 of accounts' names, in bulk. Without the key its values look random. */
final class KeyedHash {
  static final int KEY_BYTES = 16;

  private static final int GRAIN = 1 << 16;

  /** Names are fetched a batch ahead of hashing, so that their cache misses overlap. */
  private static final int BATCH = 64;

  private KeyedHash() {}

  /** The hash of each id's name, under the first {@link #KEY_BYTES} bytes of the key. */
  static long[] of(byte[] key, int[] ids, IntFunction<byte[]> name) {
    long[] hashes = new long[ids.length];
    Parallel.forRange(
        ids.length,
        GRAIN,
        (from, to) -> {
          SipHash sipHash = new SipHash();
          sipHash.init(new KeyParameter(key, 0, KEY_BYTES));
          byte[][] names = new byte[BATCH][];
          for (int first = from; first < to; first += BATCH) {
            int count = Math.min(BATCH, to - first);
            for (int i = 0; i < count; i++) names[i] = name.apply(ids[first + i]);
            hashBatch(sipHash, names, count, hashes, first);
          }
        });
    return hashes;
  }

  private static void hashBatch(SipHash sipHash, byte[][] names, int count, long[] into, int at) {
    for (int i = 0; i < count; i++) {
      sipHash.update(names[i], 0, names[i].length);
      into[at + i] = sipHash.doFinal();
    }
  }
}
