package org.crosscut.bank.flows;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.bank.rings.RingMemory;
import org.crosscut.base.Room;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.Segments;
import org.crosscut.protocol.outcome.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * What a bank stores of a round's flows, beside its label table.
 *
 * <pre>
 * File = Envelope("crosscut.flows", 1, memory:bytes ranks:ints {@link FlowCase case}:bytes*)
 * </pre>
 *
 * <p>The memory is the {@link RingMemory} of earlier flows that the round was given.
 */
public final class FlowFile {
  /** Of a bank that did not search. */
  public static final FlowFile NONE = new FlowFile(new byte[0], new int[0], List.of());

  private static final String FORMAT = "crosscut.flows";

  private final byte[] memory;
  private final int[] ranks;
  private final List<byte[]> cases;

  /** Once asked for: the hash of each member's id and then its flow's rank, ascending. */
  private long @Nullable [] members;

  /** {@code ranks} ascend, and each has an encoded case. */
  FlowFile(byte[] memory, int[] ranks, List<byte[]> cases) {
    this.memory = memory;
    this.ranks = ranks;
    this.cases = cases;
  }

  byte[] encode() {
    ByteWriter out = new ByteWriter().writeBytes(memory).writeInts(ranks);
    return Envelope.seal(FORMAT, 1, Segments.write(out, cases).toArray());
  }

  public static FlowFile decode(byte[] bytes) {

    ByteReader in = Envelope.read(FORMAT, 1, bytes);
    return new FlowFile(
        in.readBytes(), in.readInts(), Room.make(2L * bytes.length, () -> Segments.read(in)));
  }

  /** Of the flows that have an account here, ascending. */
  public IntStream ranks() {
    return Arrays.stream(ranks);
  }

  /** It is empty if the flow has no account here. */
  public FlowCase get(int rank) {
    int place = Arrays.binarySearch(ranks, rank);
    return place < 0 ? new FlowCase(List.of(), List.of()) : FlowCase.decode(cases.get(place));
  }

  /** This bank's accounts in a flow. */
  public List<String> accounts(int rank) {
    return get(rank).accounts();
  }

  /** Of the flows that an account is in, ascending. */
  public IntStream ranksWith(String account) {
    long[] all = members();
    long hash = account.hashCode();
    return Arrays.stream(all, ~Arrays.binarySearch(all, hash << Integer.SIZE), all.length)
        .takeWhile(member -> member >> Integer.SIZE == hash)
        .mapToInt(member -> (int) member)
        .distinct()
        .filter(rank -> accounts(rank).contains(account));
  }

  private synchronized long[] members() {
    if (members == null) {
      members =
          ranks()
              .boxed()
              .flatMapToLong(rank ->
                  accounts(rank).stream()
                      .mapToLong(id -> (long) id.hashCode() << Integer.SIZE | rank))
              .sorted()
              .toArray();
    }
    return members;
  }

  /** For the next round's {@link FlowBrief}. The outcome is of this file's round. */
  public byte[] memoryAfter(Outcome outcome, int bank) {
    return RingMemory.of(
            outcome.round(), outcome.flows().known(outcome.round()), memory, this::accounts, bank)
        .encode();
  }
}
