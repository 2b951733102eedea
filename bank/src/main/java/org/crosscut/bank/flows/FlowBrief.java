package org.crosscut.bank.flows;

import java.util.List;
import java.util.Objects;
import java.util.function.LongUnaryOperator;
import org.crosscut.bank.align.Greeting;
import org.crosscut.bank.align.KeyedHash;
import org.crosscut.base.codec.Packed;
import org.crosscut.ledger.Bins;
import org.crosscut.ledger.Snapshot;
import org.crosscut.protocol.RoundSpec;
import org.jspecify.annotations.Nullable;

/**
 * What a voter tells the rank that searches for flows.
 *
 * @param newestDay as {@link Snapshot#newestDay}
 * @param key this round's, from which pseudonyms derive. It never leaves the bank.
 * @param memory a {@link org.crosscut.bank.rings.RingMemory} of the earlier flows; may be empty
 * @param watched the ids on the bank's watchlist
 * @param watchedBefore the remembered {@link WatchedFlows}; a voter of release 0.5 gives none
 * @param lastingKey the same in every round, for {@link Tracing.Step#pair}; likewise
 * @param revisions the memory's {@link org.crosscut.bank.rings.RingMemory#revisions}; likewise
 */
@SuppressWarnings("ArrayRecordComponent")
public record FlowBrief(
    int newestDay,
    int accounts,
    byte[] key,
    byte[] memory,
    List<String> watched,
    byte @Nullable [] watchedBefore,
    byte @Nullable [] lastingKey,
    int @Nullable [] revisions) {
  /** Null if no row has a booking day. */
  public static @Nullable FlowBrief of(
      RoundSpec spec, Snapshot cut, byte[] secret, FlowFile.Past past, List<String> watched) {
    if (cut.newestDay() == Bins.UNDATED) return null;
    byte[] key = Greeting.keyFor("flows", secret, spec.round());
    return new FlowBrief(
        cut.newestDay(),
        cut.accounts().size(),
        key,
        past.file().memory(),
        watched,
        past.file().watched().encode(),
        Greeting.keyFor("traced pairs", secret, 0),
        past.revisions());
  }

  /** A number that looks random to whoever lacks the key. */
  LongUnaryOperator scrambler() {
    return scramblerOf(key);
  }

  LongUnaryOperator lastingScrambler() {
    return scramblerOf(Objects.requireNonNull(lastingKey));
  }

  private static LongUnaryOperator scramblerOf(byte[] key) {
    KeyedHash hasher = new KeyedHash(key);
    return number -> {
      long[] hash = {0};
      hasher.hash(Packed.of(new long[] {number}), 0, Long.BYTES, hash, new int[1], 0);
      return hash[0];
    };
  }
}
