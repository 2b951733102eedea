package org.crosscut.protocol.wire;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import org.crosscut.base.Hashing;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;

/**
 * Check sums of what a bank's accounts paid to a peer's accounts on the {@link Watchlist}: of how
 * many payments less reversals each had, and of their rounded sum. The peer makes the same from its
 * mirrors. Where many are watched, neighbours share a check sum, so that a ghost costs a fraction
 * of a bit.
 *
 * <pre>
 * Credits = Envelope("credits", 2, check:u24*)
 * </pre>
 */
public final class Credits {
  public static final String TOPIC = "credits";

  private static final int LEAST_CHECKS = 16;
  private static final int GHOSTS_A_CHECK = 128;
  private static final int CHECK_BITS = 24;

  private final int mostChecks;
  private final SortedMap<Integer, Integer> hashByPlace = new TreeMap<>();

  /** For a list of so many ghosts. */
  public Credits(int ghosts) {
    mostChecks = LEAST_CHECKS + ghosts / GHOSTS_A_CHECK;
  }

  /** Takes in the payee at a place of the list. */
  public void add(int place, long payments, double amount) {
    long rounded = Double.doubleToLongBits(LogScale.SUMS.round(amount));
    hashByPlace.put(
        place, (int) (Hashing.mix(place, payments, rounded) >>> (Long.SIZE - CHECK_BITS)));
  }

  public byte[] encode() {
    BitWriter out = new BitWriter(new ByteWriter());
    groups().forEach(group -> out.put(check(group), CHECK_BITS));
    return Envelope.seal(TOPIC, 2, out.finish().toArray());
  }

  /** The places of the payees whose check sum is the same in the other bank's message. */
  public Set<Integer> confirmedBy(byte[] message) {
    ByteReader fields = Envelope.read(TOPIC, 2, message);
    BitReader in = new BitReader(fields);
    List<List<Map.Entry<Integer, Integer>>> groups = groups();
    Set<Integer> confirmed = new HashSet<>();
    for (int i = 0; fields.remaining() > 0; i++) {
      long check = in.get(CHECK_BITS);
      if (i < groups.size() && check == check(groups.get(i))) {
        groups.get(i).forEach(payee -> confirmed.add(payee.getKey()));
      }
    }

    return confirmed;
  }

  private List<List<Map.Entry<Integer, Integer>>> groups() {
    int size = Math.max(1, Math.ceilDiv(hashByPlace.size(), mostChecks));
    return hashByPlace.entrySet().stream().gather(Gatherers.windowFixed(size)).toList();
  }

  private static int check(List<Map.Entry<Integer, Integer>> group) {
    return group.stream().mapToInt(Map.Entry::getValue).reduce(0, (a, b) -> a ^ b);
  }
}
