package org.crosscut.bank.node;

import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;
import org.crosscut.base.codec.Sha256;
import org.crosscut.ledger.Ledger;
import org.crosscut.ledger.Terms;

/**
 * What a watermark says of the sources' profiles: 32 bits of a digest of them all, and then a Bloom
 * filter of the names of those that have one.
 */
final class ProfileDigest {
  private ProfileDigest() {}

  static long of(Map<String, String> profiles) {
    Sha256 digest = new Sha256();
    profiles.forEach((source, json) -> digest.add(source).add(json));
    return profiles.keySet().stream()
        .mapToLong(ProfileDigest::bitsOf)
        .reduce(first(digest) << Integer.SIZE, (a, b) -> a | b);
  }

  private static long first(Sha256 digest) {
    return HexFormat.fromHexDigitsToLong(digest.hex(), 0, 8);
  }

  /** The default source has a bit to itself. */
  private static long bitsOf(String source) {
    long hash = first(new Sha256().add(source));
    return source.equals(Terms.DEFAULT_SOURCE) ? 1 : 2L << (hash % 31) | 2L << (hash / 31 % 31);
  }

  /** Whether the source may have had another profile then. Sources added since do not count. */
  static boolean mayDiffer(long digest, String source, Ledger ledger) {
    if ((digest & bitsOf(source)) != bitsOf(source)) return false;
    Map<String, String> profiles = new TreeMap<>(ledger.profiles());
    while (of(profiles) != digest) {
      if (profiles.isEmpty()) return true;
      profiles.remove(
          Collections.max(profiles.keySet(), Comparator.comparingLong(ledger::declaredAt)));
    }
    return false;
  }
}
