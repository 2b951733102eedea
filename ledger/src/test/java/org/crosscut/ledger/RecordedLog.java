package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Plays a ledger's log that a release has written. It uses only what release 0.6 has too, so that
 * release can say what each log ends in. A log has one step a line:
 *
 * <pre>
 * ledger BANKS SELF
 * entry POSITION BASE64
 * cut ROUND POSITION DATE SINCE ELAPSED WINDOW HUB_DATE JUMP
 * published ROUND | release ROUND | seat BANKS LEFT*
 * </pre>
 */
final class RecordedLog implements AutoCloseable {
  final Ledger ledger;
  long position;
  private final StringBuilder replies = new StringBuilder();

  RecordedLog(Path folder, List<String> steps) {
    String[] head = steps.getFirst().split(" ");
    ledger = new Ledger(folder, List.of(head[1].split(",")), Integer.parseInt(head[2]));
    steps.stream().skip(1).forEach(step -> take(step.split(" ")));
  }

  private void take(String[] step) {
    switch (step[0]) {
      case "entry" -> {
        position = Long.parseLong(step[1]);
        replies.append(
            Arrays.toString(ledger.apply(position, Base64.getDecoder().decode(step[2]))));
      }
      case "cut" -> {
        long[] at = Stream.of(step).skip(1).mapToLong(Long::parseLong).toArray();
        position = at[1];
        ledger.cut(
            at[0], at[1], new Stamp(at[2], at[3], at[4]), (int) at[5], new Clocks(at[6], at[7]));
      }
      case "published" -> ledger.published(Long.parseLong(step[1]));
      case "release" -> ledger.release(Long.parseLong(step[1]));
      case "seat" ->
          ledger.seat(
              List.of(step[1].split(",")),
              Stream.of(step).skip(2).map(Integer::valueOf).collect(Collectors.toSet()));
      default -> throw new IllegalArgumentException(step[0]);
    }
  }

  /** A digest of the replies to all entries. */
  String replies() {
    return digest(replies.toString());
  }

  /** The counts in words, and digests of every sum and of every value under a name. */
  String state() {
    long round = Long.MAX_VALUE;
    ledger.cut(round, ++position, Stamp.at(0), 0, new Clocks(0, 0));
    Snapshot cut = ledger.snapshot(round);
    StringBuilder sums = new StringBuilder(ledger.totals() + " " + ledger.holdings());
    for (int shard = 0; shard < Snapshot.SHARDS; shard++) {
      sums.append(Shards.paidBy(cut.shard(shard), Shards.Wanted.ALL))
          .append(Shards.mirroredTo(cut.mirrors(shard), Shards.Wanted.ALL))
          .append(Shards.outside(cut.outside(shard), Shards.Wanted.ALL));
    }
    String counts =
        "%d worth %s, %d names".formatted(cut.transfers(), cut.amount(), ledger.nameCount());
    ledger.release(round);
    return counts + ", sums " + digest(sums.toString()) + ", values " + digest(values());
  }

  private String values() {
    Set<String> values = new TreeSet<>();
    BitSet shelves = new BitSet();
    shelves.set(0, 1 << 16);
    return ledger.between(state -> {
      state
          .names
          .table()
          .scan(
              shelves,
              (name, bytes, from, to) ->
                  values.add(name + Arrays.toString(Arrays.copyOfRange(bytes, from, to))));
      return values.toString();
    });
  }

  private static String digest(String text) {
    return Long.toHexString(RowNames.ofBody(text.getBytes(UTF_8)));
  }

  @Override
  public void close() {
    ledger.close();
  }
}
