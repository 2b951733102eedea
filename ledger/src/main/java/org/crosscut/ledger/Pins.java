package org.crosscut.ledger;

import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.store.Decimal;
import org.crosscut.ledger.store.PairStore;
import org.crosscut.ledger.store.Scratch;
import org.jspecify.annotations.Nullable;

/**
 * One voter's {@link Pin}s, and the tail that they need. None of it is in a checkpoint, or changes
 * what an entry does. The store knows them by negative numbers.
 */
final class Pins implements AutoCloseable {
  /** No number comes twice in a process, so a reader from before a restore meets no other pin. */
  private static final AtomicLong LAST_NUMBER = new AtomicLong();

  private final Window window;
  private final PairStore pairs;
  private final Scratch scratch;
  private final Map<Long, Cut> held = new ConcurrentHashMap<>();
  private @Nullable TailWriter tail;

  Pins(Window window, PairStore pairs, Scratch scratch) {
    this.window = window;
    this.pairs = pairs;
    this.scratch = scratch;
  }

  Pin pin(
      Path tails,
      long position,
      long nowMillis,
      int days,
      List<PeerTotals> totals,
      Accounts accounts) {
    BitSet settled = window.expected(nowMillis + Pin.HORIZON.toMillis(), days);
    BitSet leaving = window.expected(nowMillis, days);
    BitSet gone = window.allBut(leaving);
    leaving.andNot(settled);
    long number = LAST_NUMBER.addAndGet(-2);
    Cut ofSettled = hold(number, position, window.viewOf(settled, nowMillis), totals, accounts);
    Optional<Cut> ofLeaving =
        Optional.of(leaving)
            .filter(bins -> !bins.isEmpty())
            .map(bins ->
                hold(number - 1, position, window.viewOf(bins, nowMillis), totals, accounts));
    if (tail == null || !tail.isWhole()) {
      close();
      tail = new TailWriter(tails, scratch);
    }
    Mark mark = tail.mark(ofSettled.transfers(), new Mark.Kinds(settled, gone));
    return new Pin(
        ofSettled.round(),
        ofSettled,
        ofLeaving.map(Snapshot.class::cast),
        mark.write(new ByteWriter()).toArray(),
        () -> {
          release(ofSettled);
          ofLeaving.ifPresent(this::release);
        });
  }

  private Cut hold(
      long number, long position, Window.View view, List<PeerTotals> totals, Accounts accounts) {
    pairs.pin(number, view.bins());
    Cut cut = new Cut(number, position, view, totals, accounts, pairs, null);
    held.put(number, cut);
    return cut;
  }

  private void release(Cut cut) {
    if (held.remove(cut.round()) != null) pairs.unpin(cut.round());
  }

  /** Any thread may ask. */
  @Nullable Snapshot snapshot(long number) {
    return held.get(number);
  }

  void add(int bin, int payer, int payee, Decimal sum, long tally) {
    if (tail != null) tail.add(bin, payer, payee, sum, tally);
  }

  TailWriter.@Nullable End endOfTail() {
    return tail == null ? null : tail.end();
  }

  /** See {@link Ledger#postingsSince}. */
  OptionalLong postingsSince(byte[] encoded, long nowMillis, int days) {
    Mark mark = Mark.read(new ByteReader(encoded));
    return tail != null && tail.isWhole(mark) && mark.suits(window.expected(nowMillis, days))
        ? OptionalLong.of(tail.postingsSince(mark))
        : OptionalLong.empty();
  }

  void dropTailBefore(byte[] mark) {
    if (tail != null) tail.dropBefore(Mark.read(new ByteReader(mark)));
  }

  /** The accounts' numbers are about to get other meanings. */
  void endAll() {
    held.values().forEach(this::release);
    if (tail != null) tail.abandon();
  }

  @Override
  public void close() {
    if (tail != null) tail.close();
  }
}
