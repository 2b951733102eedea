package org.crosscut.bank.align;

import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.bouncycastle.crypto.macs.SipHash;
import org.bouncycastle.crypto.params.KeyParameter;
import org.crosscut.graph.Parallel;

/** SipHash-2-4 of accounts' names, in bulk. Without the key its values look random. */
final class KeyedHash {
  static final int KEY_BYTES = 16;

  private static final int GRAIN = 1 << 14;

  private final KeyParameter key;

  /** The key is the {@link #KEY_BYTES} bytes from {@code offset}. */
  KeyedHash(byte[] keys, int offset) {
    key = new KeyParameter(keys, offset, KEY_BYTES);
  }

  /** The hash of each id's name. */
  long[] of(int[] ids, IntFunction<byte[]> name) {
    long[] hashes = new long[ids.length];
    Parallel.forRange(ids.length, GRAIN, (from, to) -> hashInto(hashes, from, ids, from, to, name));
    return hashes;
  }

  /** The ids whose hash passes the test, in order, without holding all the hashes at once. */
  int[] select(int[] ids, IntFunction<byte[]> name, LongPredicate test) {
    int[][] parts = new int[Math.ceilDiv(ids.length, GRAIN)][];
    Parallel.forRange(
        ids.length,
        GRAIN,
        (from, to) -> {
          long[] hashes = new long[to - from];
          hashInto(hashes, 0, ids, from, to, name);
          parts[from / GRAIN] =
              IntStream.range(from, to)
                  .filter(i -> test.test(hashes[i - from]))
                  .map(i -> ids[i])
                  .toArray();
        });
    return Arrays.stream(parts).flatMapToInt(Arrays::stream).toArray();
  }

  /** The leading 0 to 30 bits of a hash. */
  static int prefix(long hash, int bits) {
    return (int) (hash >>> Integer.SIZE >>> (Integer.SIZE - bits));
  }

  /** The hashes' distinct prefixes, ascending. */
  static int[] prefixes(long[] hashes, int bits) {
    int[] sorted = Arrays.stream(hashes).mapToInt(hash -> prefix(hash, bits)).toArray();
    Arrays.sort(sorted);
    return IntStream.range(0, sorted.length)
        .filter(i -> i == 0 || sorted[i] != sorted[i - 1])
        .map(i -> sorted[i])
        .toArray();
  }

  private void hashInto(
      long[] hashes, int at, int[] ids, int from, int to, IntFunction<byte[]> name) {
    SipHash sipHash = new SipHash();
    sipHash.init(key);
    for (int i = from; i < to; i++) {
      byte[] bytes = name.apply(ids[i]);
      sipHash.update(bytes, 0, bytes.length);
      hashes[at + i - from] = sipHash.doFinal();
    }
  }
}
