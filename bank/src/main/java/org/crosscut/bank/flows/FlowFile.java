package org.crosscut.bank.flows;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.bank.rings.RingMemory;
import org.crosscut.base.Room;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.Segments;
import org.crosscut.protocol.outcome.FlowTable;
import org.crosscut.protocol.outcome.Listing;
import org.crosscut.protocol.outcome.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * What a bank stores of a round's flows, beside its label table.
 *
 * <pre>
 * File = Envelope("crosscut.flows", 2, memory:bytes {@link WatchedFlows}:bytes ranks:ints {@link FlowCase case}:bytes*)
 * </pre>
 *
 * <p>The memory is the {@link RingMemory} of earlier flows that the round was given. A file that
 * knows of no watched flow has version 1, which lacks that field.
 */
public final class FlowFile {
  /** Of a bank that did not search. */
  public static final FlowFile NONE =
      new FlowFile(new byte[0], WatchedFlows.NONE, new int[0], List.of());

  private static final String FORMAT = "crosscut.flows";

  private final byte[] memory;
  private final WatchedFlows watched;
  private final int[] ranks;
  private final List<byte[]> cases;

  /** Once asked for: the hash of each member's id and then its flow's rank, ascending. */
  private long @Nullable [] members;

  /** {@code ranks} ascend, and each has an encoded case. */
  FlowFile(byte[] memory, WatchedFlows watched, int[] ranks, List<byte[]> cases) {
    this.watched = watched;
    this.memory = memory;
    this.ranks = ranks;
    this.cases = cases;
  }

  /** With the bank's watched flows after the hub's. */
  FlowFile followedBy(WatchedFlows own, List<FlowCase> evidence) {
    IntStream more = IntStream.rangeClosed(1, evidence.size()).map(i -> own.ranksBefore() + i);
    return new FlowFile(
        memory,
        own,
        IntStream.concat(ranks(), more).toArray(),
        Stream.concat(cases.stream(), evidence.stream().map(FlowCase::encode)).toList());
  }

  public byte[] encode() {
    byte[] own = watched.encode();
    ByteWriter out = new ByteWriter().writeBytes(memory);
    if (own.length > 0) out.writeBytes(own);
    return Envelope.seal(
        FORMAT, own.length > 0 ? 2 : 1, Segments.write(out.writeInts(ranks), cases).toArray());
  }

  public static FlowFile decode(byte[] bytes) {
    int version = Envelope.version(FORMAT, 1, 2, bytes);
    ByteReader in = Envelope.read(FORMAT, version, bytes);
    return new FlowFile(
        in.readBytes(),
        WatchedFlows.decode(version == 1 ? null : in.readBytes()),
        in.readInts(),
        Room.make(2L * bytes.length, () -> Segments.read(in)));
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

  /** Those that rank after the outcome's. */
  public FlowTable watchedFlows() {
    return watched.table();
  }

  /** What the flow around a watched account leaves out, and why. */
  public Optional<String> omittedAround(String account) {
    return listed()
        .filter(entry -> entry.account() == RingMemory.hash(account))
        .findAny()
        .flatMap(WatchedFlows.Entry::omittedInWords);
  }

  /** The same for a flow, if it is a watched one. */
  public Optional<String> omittedFrom(int rank) {
    return entryOf(rank).flatMap(WatchedFlows.Entry::omittedInWords);
  }

  /** The account whose flow it is, if it is a watched one. */
  public Optional<String> watchedIn(int rank) {
    return entryOf(rank)
        .flatMap(entry ->
            accounts(rank).stream().filter(id -> RingMemory.hash(id) == entry.account()).findAny());
  }

  private Optional<WatchedFlows.Entry> entryOf(int rank) {
    int place = rank - watched.ranksBefore() - 1;
    return place < 0 ? Optional.empty() : listed().skip(place).findFirst();
  }

  private Stream<WatchedFlows.Entry> listed() {
    return watched.entries().stream().limit(watched.table().flows().size());
  }

  /**
   * What the next round's {@link FlowBrief} is made from.
   *
   * @param file has no flows, and remembers all that the last one knew. If the next round does not
   *     search, it is that round's file.
   * @param revisions its memory's {@link RingMemory#revisions}
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Past(FlowFile file, int[] revisions) {
    /** Of a bank that has no earlier file. */
    public static final Past NONE = new Past(FlowFile.NONE, new int[0]);
  }

  /** The outcome is of this file's round. */
  public Past remembered(Outcome outcome, int bank) {
    long round = outcome.round();
    List<Listing> known = outcome.flows().known(round);
    RingMemory shared = RingMemory.of(round, known, memory, this::accounts, bank);
    return new Past(
        new FlowFile(shared.encode(), watched.remembered(round), new int[0], List.of()),
        RingMemory.revisions(known));
  }

  byte[] memory() {
    return memory;
  }

  WatchedFlows watched() {
    return watched;
  }
}
